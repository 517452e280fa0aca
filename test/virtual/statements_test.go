package virtual

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
)

// statementCosts are those of one statement, in the whole cluster. The one meta asks no other who leads.
type statementCosts struct{ Messages, Syncs, ToMeta float64 }

func (c *Cluster) spentSoFar() statementCosts {
	spent := statementCosts{Messages: float64(wire.Sent().Messages), ToMeta: float64(c.Meta.Packets())}
	for _, node := range c.Nodes {
		spent.Syncs += float64(node.Syncs())
	}
	return spent
}

// costOf sends statements so far apart that they share nothing, as on a node of a large cluster. The catalog changes
// after every fifth. It takes off what the same time and those changes cost without the statements.
func costOf(t *testing.T, c *Cluster, dbs []*sql.DB, statement func(n int) string) statementCosts {
	const statements = 200
	run := func(send bool) statementCosts {
		before := c.spentSoFar()
		for n := range statements {
			next := time.After(100 * time.Millisecond)
			if n%5 == 0 {
				execute(t, dbs[0], fmt.Sprint("SET GLOBAL bulk_rate_limit = ", 1e9+n))
			}
			if send {
				execute(t, dbs[n%len(dbs)], statement(n))
			}
			<-next
		}
		time.Sleep(3 * time.Second)
		after := c.spentSoFar()
		return statementCosts{after.Messages - before.Messages, after.Syncs - before.Syncs, after.ToMeta - before.ToMeta}
	}
	busy, idle := run(true), run(false)
	return statementCosts{(busy.Messages - idle.Messages) / statements, (busy.Syncs - idle.Syncs) / statements, (busy.ToMeta - idle.ToMeta) / statements}
}

func TestALoneStatementSendsAndSyncsLittle(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 9, Shards: 36}, func(t *testing.T, c *Cluster) {
		createTable(t, c)
		var dbs []*sql.DB
		var rows []string
		for n := range 400 {
			rows = append(rows, fmt.Sprintf("(%d, 'T%[1]d')", n))
		}
		execute(t, c.Nodes[0].DB("d"), "ALTER TABLE t ADD charge INT DEFAULT 0", "INSERT INTO t (id, tracking) VALUES "+strings.Join(rows, ","))
		time.Sleep(20 * time.Second)
		for _, node := range c.Nodes { // each learns who leads
			dbs = append(dbs, node.DB("d"))
			execute(t, dbs[len(dbs)-1], "UPDATE t SET charge = charge + 1")
			require.Equal(t, len(rows), count(t, dbs[len(dbs)-1], "SELECT COUNT(*) FROM t"))
		}
		time.Sleep(20 * time.Second)
		for _, kind := range []struct {
			text string
			most statementCosts
		}{
			{"SELECT * FROM t WHERE id = %d", statementCosts{Messages: 5, ToMeta: 1.3}},
			{"SELECT * FROM t WHERE tracking = 'T%d'", statementCosts{Messages: 8, ToMeta: 1.3}},
			{"UPDATE t SET charge = charge + 1 WHERE id = %d", statementCosts{Messages: 44, Syncs: 6.5, ToMeta: 7}},
			{"INSERT INTO t VALUES (1000 + %d, 'new %[1]d', 0)", statementCosts{Messages: 49, Syncs: 12.5, ToMeta: 6}},
		} {
			spent := costOf(t, c, dbs, func(n int) string { return fmt.Sprintf(kind.text, n) })
			t.Logf("%s: %+v", kind.text, spent)
			require.LessOrEqual(t, spent.Messages, kind.most.Messages, kind.text)
			require.LessOrEqual(t, spent.Syncs, kind.most.Syncs, kind.text)
			require.LessOrEqual(t, spent.ToMeta, kind.most.ToMeta, kind.text)
		}
	})
}

// staleReads cuts the leader of some shards off from the other nodes, while it sleeps and can still reach the meta.
// It changes every row through another node, and counts the old rows that the former leader's clients then get.
func staleReads(t *testing.T, c *Cluster, change func(db *sql.DB, rows int)) (stale int) {
	const rows = 24
	former, other := c.Nodes[0].DB("d"), c.Nodes[1].DB("d")
	execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, version INT)")
	for id := range rows {
		execute(t, former, fmt.Sprintf("INSERT INTO t VALUES (%d, 1)", id))
	}
	time.Sleep(20 * time.Second)
	for id := range 2 * rows {
		require.Equal(t, 1, count(t, former, fmt.Sprint("SELECT version FROM t WHERE id = ", id%rows)))
	}
	time.Sleep(5 * time.Second)
	for _, node := range c.Nodes[1:] {
		c.Cut(c.Nodes[0], node)
		c.Cut(node, c.Nodes[0])
	}
	change(other, rows)
	answers := make(chan int, rows)
	for id := range rows {
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			var version int
			_ = former.QueryRowContext(ctx, fmt.Sprint("SELECT version FROM t WHERE id = ", id)).Scan(&version) // it may well get none
			answers <- version
		}()
	}
	for range rows {
		if <-answers == 1 {
			stale++
		}
	}
	return stale
}

func byCommit(t *testing.T, _ *Cluster) func(*sql.DB, int) {
	return func(db *sql.DB, _ int) { execute(t, db, "UPDATE t SET version = 2") }
}

func byImport(t *testing.T, c *Cluster) func(*sql.DB, int) {
	return func(db *sql.DB, rows int) {
		text := "id,version\n"
		for id := range rows {
			text += fmt.Sprint(id, ",2\n")
		}
		c.WriteFile("new.csv", text)
		execute(t, db, "IMPORT INTO t FROM 'file://new.csv' WITH on_duplicate = 'replace'")
	}
}

var waysToChange = map[string]func(*testing.T, *Cluster) func(*sql.DB, int){"a commit": byCommit, "an import": byImport}

func TestALeaderThatWasReplacedInItsSleepGivesNoOldRow(t *testing.T) {
	t.Parallel()
	for name, way := range waysToChange {
		t.Run(name, func(t *testing.T) {
			Test(t, Config{}, func(t *testing.T, c *Cluster) { require.Zero(t, staleReads(t, c, way(t, c))) })
		})
	}
}
