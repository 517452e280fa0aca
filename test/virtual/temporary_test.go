package virtual

import (
	"database/sql"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// withSlowImport gives a session on the first node a temporary table, and returns what tells that the table is gone:
// the end of a job that would otherwise take many minutes.
func withSlowImport(t *testing.T, c *Cluster) (owner *reader, isGone func() bool) {
	other, db := c.Nodes[1].DB(""), c.Nodes[0].DB("d")
	db.SetMaxIdleConns(0)
	c.WriteFile("rows.csv", "n\n"+strings.Repeat("1234567\n", 500_000))
	execute(t, other, "CREATE DATABASE d", "CREATE TABLE d.t (n INT)", "INSERT INTO d.t VALUES (7)", "SET GLOBAL bulk_rate_limit = 1000")
	owner = newReader(t, db)
	owner.execute("CREATE TEMPORARY TABLE t (n INT)", "IMPORT INTO t FROM 'file://rows.csv' WITH detached")
	return owner, func() bool { return countJobs(t, other, "cancelled") == 1 }
}

func countJobs(t *testing.T, db *sql.DB, state string) (n int) {
	rows, err := db.QueryContext(t.Context(), "SHOW IMPORT JOBS WHERE state = '"+state+"'")
	require.NoError(t, err)
	defer rows.Close()
	for rows.Next() {
		n++
	}
	require.NoError(t, rows.Err())
	return n
}

func TestATemporaryTableEndsWithItsSession(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*Cluster, *reader){
		"dropped": func(_ *Cluster, owner *reader) {
			owner.execute("BEGIN", "SELECT * FROM t", "DROP TEMPORARY TABLE t", "COMMIT")
		},
		"closed":    func(_ *Cluster, owner *reader) { _ = owner.conn.Close() },
		"restarted": func(c *Cluster, _ *reader) { c.Nodes[0].Kill(); c.Nodes[0].Start() },
		"lost":      func(c *Cluster, _ *reader) { c.Nodes[0].LosePower() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Config{}, func(t *testing.T, c *Cluster) {
				owner, isGone := withSlowImport(t, c)
				execute(t, c.Nodes[1].DB(""), "SET GLOBAL replica_rebuild_seconds = 30")
				time.Sleep(30 * time.Second)
				require.False(t, isGone())
				end(c, owner)
				time.Sleep(70 * time.Second)
				require.True(t, isGone())
				require.Equal(t, 7, count(t, c.Nodes[1].DB("d"), "SELECT n FROM t"))
			})
		})
	}
}

// outlivesItsTable returns what a session reads of its temporary table, after its node was cut off for a while and then for long.
func outlivesItsTable(t *testing.T, c *Cluster) string {
	owner, isGone := withSlowImport(t, c)
	cutOff := func(long time.Duration) {
		for _, m := range c.Members() {
			if m != c.Nodes[0] {
				c.Cut(m, c.Nodes[0])
				c.Cut(c.Nodes[0], m)
			}
		}
		time.Sleep(long)
		c.Heal()
		c.AwaitServing()
	}
	cutOff(30 * time.Second)
	require.False(t, isGone())
	execute(t, c.Nodes[1].DB(""), "SET GLOBAL replica_rebuild_seconds = 30")
	cutOff(70 * time.Second)
	require.True(t, isGone())
	return owner.ask("SELECT n FROM t")
}

func TestALostTemporaryTableStillHidesItsNamesake(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) { require.Contains(t, outlivesItsTable(t, c), "was lost") })
}

func TestJobsWriteToATemporaryTableAndNotToItsNamesake(t *testing.T) {
	t.Parallel()
	for _, hooks := range []string{"write-as-job delete-as-job", "divert-writes"} {
		t.Run(hooks, func(t *testing.T) {
			Test(t, Config{}, func(t *testing.T, c *Cluster) {
				root := c.Nodes[1].DB("")
				execute(t, root, "CREATE DATABASE d", "CREATE TABLE d.t (n INT)", "INSERT INTO d.t VALUES (1), (2), (4)", "CREATE TABLE d.u (n INT)",
					"CREATE USER guest", "GRANT SELECT, CREATE TEMPORARY TABLES ON d.* TO guest", "GRANT INSERT ON d.u TO guest")
				for hook := range strings.FieldsSeq(hooks) {
					testhook.Set(hook)
				}
				newReader(t, c.Nodes[0].DBAs("guest", "", "d")).execute("CREATE TEMPORARY TABLE t SELECT n FROM t",
					"UPDATE t SET n = d.t.n * 10", "DELETE FROM t WHERE t.n = 20", "INSERT INTO u SELECT n FROM t")
				require.Equal(t, 4, countJobs(t, root, "succeeded"))
				require.Equal(t, 50, count(t, root, "SELECT SUM(n) FROM d.u"))
				require.Equal(t, 7, count(t, root, "SELECT SUM(n) FROM d.t"))
			})
		})
	}
}
