package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestUndropBringsBackRowsLabelsAndIDs(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	load := "IMPORT INTO t FROM '" + c.WriteFile(c.database+".csv", night(1, 3000)) + "' WITH label = 'night'"
	c.do("CREATE TABLE t (id BIGINT PRIMARY KEY AUTO_INCREMENT, code VARCHAR(20) UNIQUE, kg DECIMAL(8,2))", load,
		"INSERT INTO t VALUES (), ()", "DELETE FROM t WHERE id > 2990")
	want := c.contents()
	c.do("DROP TABLE t")
	c.in(2, c.database).do("UNDROP TABLE t")
	require.Equal(t, want, c.contents())
	require.Equal(t, "1", c.row(load)["attached"])
	c.do("INSERT INTO t VALUES ()")
	require.Equal(t, []string{"1"}, c.lines("SELECT MAX(id) > 3001 FROM t"))

	first := c.rowsOf("t")
	c.do("TRUNCATE t", "INSERT INTO t VALUES (7, 'x', 1)", "TRUNCATE t")
	c.refuses("UNDROP TABLE t", "AS another name")
	c.do("UNDROP TABLE t AS second", "UNDROP TABLE $db.T AS before")
	require.Equal(t, [][]string{first, {"7|x|1.00"}}, [][]string{c.rowsOf("`before`"), c.rowsOf("second")})
	c.refuses("UNDROP TABLE t AS third", "no dropped table")

	c.do("CREATE USER $db IDENTIFIED BY 'secret'", "GRANT ALL ON test.* TO $db", "GRANT DROP ON $db.* TO $db")
	clerk := c.as(c.database, "secret")
	clerk.do("DROP TABLE `before`")
	clerk.refuses("UNDROP TABLE before AS test.$db", "SELECT")

	c.do("DROP DATABASE $db")
	c.refuses("UNDROP TABLE $db.second", "1049")
	c.do("CREATE DATABASE $db", "UNDROP TABLE $db.second")
	require.Equal(t, []string{"7|x|1.00"}, c.rowsOf("$db.second"))
}

func TestAnUndroppedTableOutlivesTheTimeOfItsDrop(t *testing.T) {
	t.Parallel()
	c := connect(t, testcluster.Start(t, testcluster.Options{Shards: 3}))
	url := c.WriteFile("night.csv", night(1, 3000))
	c.do("CREATE TABLE t "+parcels, "IMPORT INTO t FROM '"+url+"'", "CREATE TABLE other (id INT)")
	want := c.rowsOf("t")
	c.do("DROP TABLE t")
	c.Restart("meta-1", "node-1")
	c = c.in(2, c.database)
	c.do("UNDROP TABLE t", "DROP TABLE other", "SET GLOBAL version_retention_seconds = 1")
	// The name is taken, so this changes nothing, and fails for another reason once the table has expired.
	require.Eventually(t, func() bool {
		_, err := c.db.Exec("UNDROP TABLE other AS t")
		return !strings.Contains(err.Error(), "already exists")
	}, patience, 100*time.Millisecond)
	require.Equal(t, want, c.rowsOf("t"))
	require.Equal(t, "OK", c.row("CHECK TABLE t")["Msg_text"])
}
