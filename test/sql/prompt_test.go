package sql_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// interactive sets CLIENT_INTERACTIVE in a login, for which the driver has no option.
type interactive struct {
	net.Conn
	hasLoggedIn bool
}

func (c *interactive) Write(packet []byte) (int, error) {
	if !c.hasLoggedIn {
		c.hasLoggedIn, packet = true, slices.Clone(packet)
		packet[5] |= 1 << 2
	}
	return c.Conn.Write(packet)
}

func TestOnlyThePromptGetsAShortReplyToAnImport(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY)")
	columnsFor := func(program, rows string) string {
		result, err := testcluster.Query(t.Context(), c.with(func(config *mysql.Config) {
			config.ConnectionAttributes, config.TLS, config.TLSConfig = "program_name:"+program, nil, "false"
			config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				return &interactive{Conn: conn}, err
			}
		}).Conn, "IMPORT INTO t FROM '"+c.cluster.WriteFile(c.database+"/"+program+".csv", []byte("id\n"+rows))+"' WITH max_bad_rows = 1")
		require.NoError(t, err)
		require.Equal(t, "2", result.Records("NULL")[0]["rows"])
		return strings.Join(result.Columns, " ")
	}
	require.Equal(t, "job_id table_name state files rows skipped_rows", columnsFor("mysql", "1\nx\n2\n"))
	require.Contains(t, columnsFor("MySQLWorkbench", "3\n4\n"), "timeline")
}

func TestRemovalInAnotherServersCommentGetsAWarning(t *testing.T) {
	c := connect(t, "CREATE TABLE t (at DATETIME) /*T![ttl] TTL=`at` + INTERVAL 3 MONTH */ /*T![ttl] TTL_ENABLE='ON' */")
	require.Contains(t, c.query("SHOW WARNINGS"), "Warning,1235,TTL in another server's comment")
	c.do("ALTER TABLE t ADD n INT /*M! , TRUNCATE PARTITION p0 */")
	require.Contains(t, c.query("SHOW WARNINGS"), "Warning,1235,TRUNCATE PARTITION")
	c.do("CREATE TABLE u (id INT PRIMARY KEY /*T![clustered_index] CLUSTERED */, ttl INT /* ttl */) COMMENT '/*T![ttl] TTL */'")
	c.gives("", "SHOW WARNINGS")
}
