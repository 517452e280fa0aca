package sources_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const (
	copyToFresh = "IMPORT INTO fresh FROM TABLE t"
	swapInFresh = "RENAME TABLE t TO old, fresh TO t"
	staleCopy   = "has changed since it was copied"
)

// copied returns a client with one connection, whose table t has two rows and has been copied to fresh.
func copied(t *testing.T, cluster *testcluster.Cluster) *client {
	c := connect(t, cluster, notes, "INSERT INTO t VALUES (1, 'a'), (2, 'b')",
		"CREATE TABLE fresh (id BIGINT PRIMARY KEY, note VARCHAR(200))", copyToFresh)
	c.db.SetMaxOpenConns(1)
	return c
}

func (c *client) run(statements ...string) {
	c.t.Helper()
	for _, statement := range statements {
		c.lines("%s", statement)
	}
}

// on returns a client of the same database on a node.
func (c *client) on(node int) *client {
	return &client{t: c.t, cluster: c.cluster, name: c.name, db: c.cluster.Open(node, c.name)}
}

// start runs a statement in the background.
func (c *client) start(statement string) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := c.query(statement)
		done <- err
	}()
	return done
}

func TestASwapIsRefusedIfItsSourceHasChanged(t *testing.T) {
	t.Parallel()
	const insert, second = "INSERT INTO t VALUES (3, 'c')", "CREATE TABLE second LIKE fresh"
	const remove = "DELETE FROM t WHERE id = 2"
	for name, statements := range map[string][]string{
		"an insert":     {insert, swapInFresh},
		"an update":     {"UPDATE t SET note = 'x' WHERE id = 1", swapInFresh},
		"a delete":      {remove, swapInFresh},
		"a job":         {second, "INSERT INTO second VALUES (3, 'c')", "IMPORT INTO t FROM TABLE second", swapInFresh},
		"a truncate":    {"TRUNCATE t", swapInFresh},
		"a new table":   {"DROP TABLE t", notes, insert, "RENAME TABLE t TO old", "RENAME TABLE fresh TO t"},
		"two renames":   {insert, "RENAME TABLE t TO old", "RENAME TABLE fresh TO T"},
		"alter table":   {insert, "ALTER TABLE t RENAME TO old", "ALTER TABLE fresh RENAME TO t"},
		"an exchange":   {insert, "RENAME TABLE t TO spare, fresh TO t, spare TO fresh"},
		"a new name":    {insert, "RENAME TABLE t TO u", "RENAME TABLE u TO old", "RENAME TABLE fresh TO u"},
		"a moved copy":  {insert, "RENAME TABLE fresh TO u", "CREATE INDEX i ON u (note)", "RENAME TABLE t TO old, u TO t"},
		"a copied copy": {insert, second, "IMPORT INTO second FROM TABLE fresh", "DROP TABLE fresh", "RENAME TABLE t TO old, second TO t"},
		"another copy":  {second, "IMPORT INTO second FROM TABLE t", "RENAME TABLE t TO older, second TO t", insert, swapInFresh},
		"a swap undone": {swapInFresh, "RENAME TABLE t TO fresh, old TO t", insert, swapInFresh},

		"a write and a drop": {insert, "DROP TABLE t", "RENAME TABLE fresh TO t"},
		"a job and a drop":   {"IMPORT INTO t FROM TABLE fresh WITH replace_where = 'id > 0'", "DROP TABLE t", "RENAME TABLE fresh TO t"},
		"a new name dropped": {insert, "RENAME TABLE t TO u", "DROP TABLE u", "RENAME TABLE fresh TO u"},

		"a second copy that keeps a deleted row": {remove, copyToFresh + " WITH on_duplicate = 'replace'", swapInFresh},
		"a second copy over some rows":           {remove, copyToFresh + " WITH replace_where = 'id = 1'", swapInFresh},
		"a second copy that skips an update":     {"UPDATE t SET note = 'x'", copyToFresh + " WITH on_duplicate = 'skip'", swapInFresh},
		"a dry run of a second copy":             {insert, copyToFresh + " WITH replace_where = 'id > 0', dry_run", swapInFresh},
	} {
		t.Run(name, func(t *testing.T) {
			c, swap := copied(t, shared.Get(t)), statements[len(statements)-1]
			c.run(statements[:len(statements)-1]...)
			tables := c.lines("SHOW TABLES")
			c.refused(swap, staleCopy, "allow_stale_copy")
			require.Equal(t, tables, c.lines("SHOW TABLES"))
			for _, table := range tables {
				c.lines("INSERT INTO %s VALUES (99, 'still writable')", table)
			}
			c.run("SET allow_stale_copy = ON", swap)
		})
	}
}

func TestASwapThatLosesNothingSucceeds(t *testing.T) {
	t.Parallel()
	const insert, exchange = "INSERT INTO t VALUES (3, 'c')", "RENAME TABLE t TO spare, fresh TO t, spare TO fresh"
	const anew = copyToFresh + " WITH replace_where = 'id > 0'"
	for name, statements := range map[string][]string{
		"reads":               {"BEGIN", "SELECT * FROM t FOR UPDATE", "COMMIT", "CHECK TABLE t"},
		"an index":            {"CREATE UNIQUE INDEX i ON t (note)"},
		"a load of no row":    {"CREATE TABLE vacant LIKE t", "IMPORT INTO t FROM TABLE vacant"},
		"a rollback":          {"BEGIN", insert, "ROLLBACK"},
		"a write of no row":   {"DELETE FROM t WHERE id = 7", "UPDATE t SET note = note"},
		"a write to the copy": {"UPDATE fresh SET note = 'mended'", "CREATE INDEX i ON fresh (note)"},
		"a copy from scratch": {insert, "TRUNCATE fresh", copyToFresh},
		"an emptied copy":     {insert, "DELETE FROM fresh", copyToFresh},
		"a replaced copy":     {"DELETE FROM t WHERE id = 2", anew},
		"every row replaced":  {insert, copyToFresh + " WITH on_duplicate = 'replace'"},
		"to and fro":          {exchange, insert, anew, exchange, "DELETE FROM t WHERE id = 1", anew},
		"a second migration": {
			swapInFresh, insert, "DELETE FROM old", "RENAME TABLE old TO older", "CREATE TABLE fresh LIKE t", copyToFresh,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := copied(t, shared.Get(t))
			c.run(statements...)
			ids := c.lines("SELECT id FROM t ORDER BY id")
			c.run(swapInFresh)
			require.Equal(t, ids, c.lines("SELECT id FROM t ORDER BY id"))
			c.run("INSERT INTO t VALUES (99, 'x')", "INSERT INTO old VALUES (99, 'x')")
		})
	}
}

func TestACopyTakesTheNameOfADroppedSourceThatHadNotChanged(t *testing.T) {
	t.Parallel()
	c := copied(t, shared.Get(t))
	c.run("DROP TABLE t", "RENAME TABLE fresh TO t")
	c.requireCount(2)
}

func TestACopyThatHasReplacedItsSourceIsAnOrdinaryTable(t *testing.T) {
	t.Parallel()
	const insert, exchange = "INSERT INTO t VALUES (3, 'c')", "RENAME TABLE t TO spare, old TO t, spare TO old"
	const refill = "UPDATE old SET note = CONCAT(note, 'x')"
	for name, statements := range map[string][]string{
		"away and back":       {"DELETE FROM old", "RENAME TABLE t TO away", "RENAME TABLE away TO t"},
		"a later swap undone": {"DROP TABLE old", insert, "CREATE TABLE fresh LIKE t", swapInFresh, "RENAME TABLE t TO fresh, old TO t"},
		"another is staging":  {"DROP TABLE old", "CREATE TABLE old LIKE t", exchange, insert, exchange, exchange},
		"its source is too":   {refill, exchange, refill, exchange, refill, exchange, refill, exchange},
	} {
		t.Run(name, func(t *testing.T) {
			c := copied(t, shared.Get(t))
			c.run(swapInFresh)
			c.run(statements...)
		})
	}
}

func TestWritersThatRaceASwapLoseNothing(t *testing.T) {
	const rounds, writers = 20, 3
	for round := range rounds {
		c := copied(t, shared.Get(t))
		var group sync.WaitGroup
		var confirmed atomic.Int64
		for i := range writers {
			writer := c.on(1 + i)
			writer.run("SELECT 1")
			group.Go(func() {
				time.Sleep(time.Duration(round) * 2 * time.Millisecond) // so that the rounds meet each step of the swap
				_, err := writer.query(fmt.Sprintf("INSERT INTO t VALUES (%d, 'raced')", 10+i))
				if assert.NoError(t, err) {
					confirmed.Add(1)
				}
			})
		}
		_, err := c.query(swapInFresh)
		group.Wait()
		if err != nil {
			require.ErrorContains(t, err, staleCopy)
		}
		c.requireCount(2 + int(confirmed.Load()))
	}
}

func TestEachStepOfASwap(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	const insert = "INSERT INTO t VALUES (3, 'c')"
	hold := func(c *client, hook, statement string) (*testcluster.Hook, <-chan error) {
		held := c.cluster.Hook(hook)
		done := c.start(statement)
		held.Reached()
		return held, done
	}

	t.Run("a commit that is stamped before the freeze fails the swap", func(t *testing.T) {
		c := copied(t, cluster)
		checked, swap := hold(c, "before-freeze", swapInFresh)
		stamped, write := hold(c.on(2), "before-decision", insert)
		checked.Release()
		require.Never(t, func() bool { return len(swap) > 0 }, 500*time.Millisecond, 50*time.Millisecond)
		stamped.Release()
		require.NoError(t, <-write)
		require.ErrorContains(t, <-swap, staleCopy)
		c.run("INSERT INTO t VALUES (4, 'thawed')")
		c.requireCount(4)
	})
	t.Run("a write after the freeze goes to the copy", func(t *testing.T) {
		c := copied(t, cluster)
		frozen, swap := hold(c, "before-swap", swapInFresh)
		write := c.on(2).start(insert)
		require.Never(t, func() bool { return len(write) > 0 }, 500*time.Millisecond, 50*time.Millisecond)
		frozen.Release()
		require.NoError(t, <-swap)
		require.NoError(t, <-write)
		c.requireCount(3)
	})
	t.Run("a load into a source that has left its name fails the swap", func(t *testing.T) {
		c := copied(t, cluster)
		c.run("RENAME TABLE t TO old")
		verified, load := hold(c.on(2), "before-publish", "IMPORT INTO old FROM '"+c.write("a.csv", numbered(5, 6))+"'")
		frozen, swap := hold(c, "before-swap", "RENAME TABLE fresh TO t")
		verified.Release()
		require.NoError(t, <-load)
		frozen.Release()
		require.ErrorContains(t, <-swap, staleCopy)
	})
	t.Run("a node that pauses under the freeze frees the source and swaps nothing", func(t *testing.T) {
		c := copied(t, cluster)
		frozen, swap := hold(c, "before-swap", swapInFresh)
		c.cluster.Pause("node-1")
		c.on(2).run(insert)
		c.cluster.Resume("node-1")
		frozen.Release()
		require.Error(t, <-swap)
		c.on(2).requireCount(3)
	})
	t.Run("a deletion is remembered after its collection and a restart", func(t *testing.T) {
		c := copied(t, cluster)
		c.run("SET GLOBAL version_retention_seconds = 1", "DELETE FROM t WHERE id = 2")
		metas, _ := c.asMember()
		deleted, _, err := metas.Now(t.Context())
		require.NoError(t, err)
		require.Eventually(t, func() bool { return metas.SafePoints().Lowest() > deleted }, time.Minute, 100*time.Millisecond)
		c.cluster.Wipe("node-1")
		c.cluster.Restart("node-1")
		c.on(1).refused(swapInFresh, staleCopy)
	})
}
