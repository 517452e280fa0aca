package corrections

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// generator makes writes of hundreds of rows, and transactions that meet a few of those.
type generator struct{ *rand.Rand }

func (g generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

// write returns one that reads the table orders if joins is set, and one that fails if it is not sound.
func (g generator) write(joins, sound bool) string {
	where := fmt.Sprintf(" WHERE t.id %% 4 <> %d", g.IntN(4))
	if joins {
		where += g.pick(" AND t.id NOT IN (SELECT parcel FROM orders)", " AND NOT EXISTS (SELECT 1 FROM orders WHERE parcel = t.id)")
	}
	if !sound {
		return g.pick("UPDATE t SET code = 'same'", "UPDATE t SET night = NULL", "UPDATE t SET note = REPEAT('x', 41)",
			"UPDATE t SET night = id + 2147483647", "INSERT INTO t (id, night) SELECT id + 1, 2 FROM t") + where
	}
	return g.pick("DELETE FROM t", "UPDATE t SET night = night + 1", "UPDATE t SET note = CONCAT(note, night), code = CONCAT('x', code)",
		"INSERT INTO t (id, night, note) SELECT id + 1000, night, note FROM t") + where
}

func (g generator) rival() (statements []string) {
	id := g.IntN(300)
	for _, statement := range []string{
		g.pick("SELECT id FROM t WHERE id = %d FOR UPDATE", "SELECT id FROM t WHERE id = %d FOR SHARE", "SELECT id FROM t WHERE id = %d"),
		g.pick("INSERT INTO orders VALUES (%d)", "INSERT INTO orders VALUES (%d)", "UPDATE t SET night = 50 WHERE id = %d",
			"DELETE FROM t WHERE id = %d", "INSERT INTO t (id, night) VALUES (500 + %d, 9)", "INSERT INTO t (id, night) VALUES (1000 + %d, 9)"),
	} {
		statements = append(statements, fmt.Sprintf(statement, id))
	}
	return statements
}

// told runs a write, and returns its count or its error.
func (f *fixture) told(statement string) string {
	result, err := f.db.Exec(statement)
	if err != nil {
		return fmt.Sprint("error ", testcluster.ErrorCode(err))
	}
	affected, _ := result.RowsAffected()
	return fmt.Sprint(affected, " rows")
}

// beside has a rival commit while a write is at a step, or first if there is none. It returns all that both can tell.
func beside(t *testing.T, c *testcluster.Cluster, node int, step, write string, rival []string) []string {
	f := fixtureOn(t, c, parcels)
	f.exec("CREATE TABLE orders (parcel INT PRIMARY KEY)")
	f.load("", night(1, 0, 300, "old"))
	writer, told := f.through(node), make(chan string, 1)
	if step == "" {
		require.NoError(t, f.through(3).commit(rival...))
		told <- writer.told(write)
	} else {
		held := f.Hook(step, fmt.Sprint("node-", node))
		go func() { told <- writer.told(write) }()
		held.Reached()
		require.NoError(t, f.through(3).commit(rival...))
		held.Release()
	}
	return append([]string{<-told}, f.lines("SELECT * FROM t ORDER BY id")...)
}

func TestAWriteMeansTheSameBothWays(t *testing.T) {
	t.Parallel()
	c := withHooks(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g, c := generator{rand.New(rand.NewPCG(seed, 50))}, c.For(t)
			fromQuery, sound := seed%3 != 0, seed%4 != 0
			write, rival := g.write(fromQuery, sound), g.rival()
			// A job with a condition reads at its claim, and so is like a transaction that begins after the rival.
			hooks, inJob, inTransaction := []string{"write-as-job", "delete-as-job"}, "before-claim", ""
			if fromQuery {
				hooks, inJob, inTransaction = []string{"divert-writes"}, g.pick("after-diversion", "after-claim"), "before-prewrite"
			}
			if !sound {
				inJob, inTransaction = "", ""
			}
			for _, hook := range hooks {
				defer c.Hook(hook, "node-1").Release()
			}
			require.Equal(t, beside(t, c, 2, inTransaction, write, rival), beside(t, c, 1, inJob, write, rival), "%s beside %q", write, rival)
		})
	}
}

func TestALoadMeansTheSameBothWays(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := generator{rand.New(rand.NewPCG(seed, 50))}
			how, lines := g.pick("", "IGNORE", "REPLACE", "REPLACE"), make([]string, 2+g.IntN(3))
			for i := range lines {
				lines[i] = fmt.Sprintf("%s,%s,%d", g.pick("1", "3", "3", "4", "9", `\N`), g.pick("a", "b", "c", "d", "e", `\N`), i)
			}
			var outcomes [2][]string
			for autocommit := range outcomes {
				f := newFixture(t, "id INT AUTO_INCREMENT PRIMARY KEY, code CHAR(1) UNIQUE, line INT").
					session(1, "INSERT INTO t (code) VALUES ('a')", fmt.Sprint("SET autocommit = ", autocommit))
				outcomes[autocommit] = append([]string{f.told(f.loading(how, lines...))}, f.lines("SELECT * FROM t ORDER BY id")...)
			}
			require.Equal(t, outcomes[0], outcomes[1], "%s of %q", how, lines)
		})
	}
}
