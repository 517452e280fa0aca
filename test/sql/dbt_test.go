package sql_test

import (
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/unmet"
)

// TestDbtBuildsItsModelsAgainAndAgain needs a dbt that has the adapter dbt-mysql. testdata/dbt.txt has its statements.
func TestDbtBuildsItsModelsAgainAndAgain(t *testing.T) {
	if _, err := exec.LookPath("dbt"); err != nil {
		unmet.Skip(t, "dbt is not installed")
	}
	c := connect(t, "CREATE TABLE shipments (id INT PRIMARY KEY, partner INT, charge DECIMAL(9, 2), night INT)",
		"INSERT INTO shipments VALUES (1, 1, 10.55, 1), (2, 2, 4, 1)")
	config, err := mysql.ParseDSN(c.cluster.DSN(2, c.database))
	require.NoError(t, err)
	host, port, err := net.SplitHostPort(config.Addr)
	require.NoError(t, err)
	project := t.TempDir()
	require.NoError(t, os.CopyFS(project, os.DirFS("testdata/dbt")))
	builds := func(want string, options ...string) {
		dbt := exec.CommandContext(t.Context(), "dbt", append([]string{"build"}, options...)...)
		dbt.Dir, dbt.Env = project, append(os.Environ(), "SQL_HOST="+host, "SQL_PORT="+port, "SQL_DATABASE="+c.database, "MYSQL_PWD="+config.Passwd)
		output, err := dbt.CombinedOutput()
		require.NoError(t, err, string(output))
		c.gives(want, "SELECT * FROM totals ORDER BY name")
		c.gives("latest named partners shipments totals", "SHOW TABLES")
	}
	builds("Bergen,4.00 Oslo,10.55")
	c.do("REPLACE INTO shipments VALUES (2, 2, 5, 2), (3, 1, 1, 2)", "DELETE FROM shipments WHERE id = 1")
	builds("Bergen,5.00 Oslo,11.55")
	builds("Bergen,5.00 Oslo,11.55", "--vars", "named: table")
	builds("Bergen,5.00 Oslo,1.00", "--full-refresh")
}
