//go:build testhooks

package virtual

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/mutation"
)

func TestTheShortcutsOfAReadNeedTheirGuards(t *testing.T) {
	t.Parallel()
	if mutation.Rerun(t) {
		return
	}
	for _, guard := range []string{"no-announcement-of-a-lead", "no-news-of-leads", "no-barrier-after-a-lead"} {
		for name, way := range waysToChange {
			t.Run(guard+", "+name, func(t *testing.T) {
				Test(t, Config{}, func(t *testing.T, c *Cluster) {
					testhook.Set(guard)
					require.NotZero(t, staleReads(t, c, way(t, c)))
				})
			})
		}
	}
	for guard, change := range map[string]struct{ own, others string }{
		"point-outlives-its-table":    {own: "COMMIT", others: "ALTER TABLE d.t ADD w INT"},
		"point-outlives-its-grant":    {own: "BEGIN", others: "REVOKE SELECT ON *.* FROM guest"},
		"point-outlives-its-settings": {own: "SET sql_select_limit = 0", others: "SELECT 1"},
	} {
		t.Run(guard, func(t *testing.T) {
			Test(t, Config{}, func(t *testing.T, c *Cluster) {
				const query = "SELECT * FROM t WHERE id = 1"
				testhook.Set(guard)
				debug.SetGCPercent(-1) // a connection's points are weak
				admin := c.Nodes[0].DB("")
				execute(t, admin, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)",
					"CREATE USER guest", "GRANT SELECT ON *.* TO guest")
				r := newReader(t, c.Nodes[0].DBAs("guest", "", "d"))
				before := r.ask(query)
				r.execute(change.own, "SELECT id FROM t")
				execute(t, admin, change.others)
				require.Equal(t, before, r.ask(query))
				require.NotEqual(t, before, r.ask(query+" AND 1"))
			})
		})
	}
}

func TestTemporaryTablesNeedTheirGuards(t *testing.T) {
	t.Parallel()
	if mutation.Rerun(t) {
		return
	}
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		testhook.Set("lost-temporary-table-hides-nothing")
		testhook.Set("temporary-table-goes-before-its-transaction")
		require.NotContains(t, outlivesItsTable(t, c), "was lost")
		r := newReader(t, c.Nodes[1].DB("d"))
		r.execute("BEGIN", "CREATE TEMPORARY TABLE u SELECT 1 n", "DROP TEMPORARY TABLE u")
		require.Contains(t, r.ask("COMMIT"), "Error")
	})
}
