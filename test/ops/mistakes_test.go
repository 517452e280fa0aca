package ops

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// oneSession returns what runs statements on a new connection, and gives the last one's rows.
func oneSession(t *testing.T, db *sql.DB) func(statements ...string) string {
	conn, err := db.Conn(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return func(statements ...string) (rows string) {
		for _, statement := range statements {
			result, err := testcluster.Query(t.Context(), conn, statement)
			if code := testcluster.ErrorCode(err); code != 0 {
				return fmt.Sprint("ERROR ", code)
			}
			require.NoError(t, err, statement)
			rows = strings.Join(result.Lines(",", "NULL"), " ")
		}
		return rows
	}
}

// auditedChanges gives each line about changed rows, and what AS OF its time shows of the table t.
func auditedChanges(cluster *testcluster.Cluster, run func(...string) string) (told []string) {
	for text := range strings.Lines(cluster.Log("node-1")) {
		var line struct {
			Log, Msg, User, Statement string
			AsOf                      string `json:"as_of"`
			Rows                      int
			Committed                 bool
		}
		if json.Unmarshal([]byte(text), &line) == nil && line.Log == "audit" && line.Msg == "rows changed" {
			before := run("SELECT COUNT(*), SUM(n) FROM t AS OF TIMESTAMP '" + line.AsOf + "'")
			told = append(told, fmt.Sprintf("%s|%s|%d|%t|%s", line.User, line.Statement, line.Rows, line.Committed, before))
		}
	}
	return told
}

func TestAuditLogHasATimeBeforeEachLargeChange(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Hooks: true})
	cluster.Hook("clock-ahead", "node-1").Reached()
	run := oneSession(t, cluster.DB(1))
	require.Empty(t, run("SET time_zone = '+05:00'", "CREATE TABLE t (id INT PRIMARY KEY, n INT, note TEXT)",
		"INSERT INTO t WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 500) SELECT i, 1, 'secret' FROM r",
		"UPDATE t SET n = 2 WHERE note = 'secret'", "DELETE FROM t WHERE id = 500",
		"BEGIN", "DELETE FROM t WHERE id > 399", "COMMIT"))
	for _, hook := range []string{"write-as-job", "divert-writes"} {
		forced := cluster.Hook(hook)
		require.Empty(t, run("UPDATE t SET n = n + 1"))
		forced.Release()
	}
	defer cluster.Hook("delete-as-job").Release()
	require.Empty(t, run("DELETE FROM t WHERE id > 99"))

	require.Equal(t, []string{
		"root@%|UPDATE t SET n = ? WHERE note = ?|500|true|500,500",
		"root@%|DELETE FROM t WHERE id > ?|100|false|499,998",
		"root@%|UPDATE t SET n = n + ?|399|true|399,798",
		"root@%|UPDATE t SET n = n + ?|399|true|399,1197",
		"root@%|DELETE FROM t WHERE id > ?|300|true|399,1596",
	}, auditedChanges(cluster, run))
	require.NotContains(t, cluster.Log("node-1"), "secret")
}

func TestAuditedTimeHasTheRowsThatCameWhileAWriteWaited(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 2, Hooks: true})
	run, other := oneSession(t, cluster.DB(1)), oneSession(t, cluster.DB(2))
	require.Empty(t, run("CREATE TABLE t (id INT PRIMARY KEY, n INT)",
		"INSERT INTO t WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 300) SELECT i, 1 FROM r"))
	held, deleted := cluster.Hook("before-prewrite", "node-1"), make(chan error, 1)
	go func() {
		_, err := cluster.DB(1).ExecContext(t.Context(), "DELETE FROM t WHERE id > 200")
		deleted <- err
	}()
	held.Reached()
	require.Empty(t, other("UPDATE t SET n = 51 WHERE id = 300"))
	held.Release()
	require.NoError(t, <-deleted)
	require.Equal(t, []string{"root@%|DELETE FROM t WHERE id > ?|100|true|300,350"}, auditedChanges(cluster, run))
}

func TestSessionsBeginWithTheClustersLimits(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 2})
	const limits = "SELECT @@max_execution_time, @@long_query_time, @@sql_safe_updates"
	earlier := oneSession(t, cluster.DB(1))
	for _, bad := range []string{"max_execution_time = -1", "max_execution_time = 1.5", "long_query_time = 'soon'", "sql_safe_updates = 2"} {
		require.Equal(t, "ERROR 1231", earlier("SET GLOBAL "+bad))
	}
	require.Equal(t, "0,10,0", earlier("CREATE TABLE t (id INT PRIMARY KEY)",
		"SET GLOBAL max_execution_time = 50, GLOBAL long_query_time = 0, GLOBAL sql_safe_updates = ON", limits))
	require.Equal(t, "ERROR 3024", earlier("SET max_execution_time = DEFAULT", "SELECT SLEEP(600) FROM (SELECT 1 UNION SELECT 2) two"))
	require.Empty(t, earlier("SET max_execution_time = 0"))

	cluster.Stop("node-2")
	cluster.Restart("node-2")
	later := oneSession(t, cluster.DB(2))
	require.Equal(t, "ERROR 3024", later("SELECT SLEEP(600) FROM (SELECT 1 UNION SELECT 2) two"))
	require.Equal(t, "ERROR 1175", later("DELETE FROM t"))
	require.Contains(t, clientLines(cluster, "node-2"), "slow statement|root@%|DELETE FROM t|1175")

	require.Empty(t, earlier("SET GLOBAL max_execution_time = DEFAULT, GLOBAL long_query_time = DEFAULT, GLOBAL sql_safe_updates = DEFAULT"))
	require.Empty(t, later("SET max_execution_time = 0"))
	require.Eventually(t, func() bool { return later(strings.ReplaceAll(limits, "@@", "@@global.")) == "0,10,0" }, time.Minute, 20*time.Millisecond)
}
