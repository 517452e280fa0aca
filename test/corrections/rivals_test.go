package corrections

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// This file tests that the job of a statement meets other clients as its transaction would have.

func withHooks(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{Hooks: true, Shards: 4})
}

// commit runs some statements as one transaction, and returns its first error.
func (f *fixture) commit(statements ...string) error {
	tx, err := f.db.Begin()
	require.NoError(f.t, err)
	for _, statement := range statements {
		if _, err := tx.Exec(statement); err != nil {
			require.NoError(f.t, tx.Rollback())
			return err
		}
	}
	return tx.Commit()
}

// orphans has a rival lock a row and give it an order, while a DELETE of the rows without one is at a step.
func orphans(t *testing.T, c *testcluster.Cluster, step string) (rivalsCode int, _ []string) {
	f := fixtureOn(t, c, parcels)
	f.exec("CREATE TABLE orders (parcel INT PRIMARY KEY)")
	f.load("", night(1, 0, 20, "old"))
	held := f.Hook(step)
	done := f.begin("DELETE FROM t WHERE id NOT IN (SELECT parcel FROM orders)")
	held.Reached()
	err := f.through(2).commit("SELECT id FROM t WHERE id = 7 FOR UPDATE", "INSERT INTO orders VALUES (7)")
	held.Release()
	require.NoError(t, <-done)
	require.NoError(t, f.commit("SELECT id FROM t FOR UPDATE", "INSERT INTO t (id, night) VALUES (99, 1)"))
	return testcluster.ErrorCode(err), f.lines("SELECT parcel FROM orders WHERE parcel NOT IN (SELECT id FROM t)")
}

func TestAJobFromAQueryHeedsLockingReads(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Hooks: true, Mutable: true, Shards: 4})
	c.Hook("divert-writes", "node-1")
	for step, want := range map[string]int{"after-diversion": 0, "before-prepare": 0, "before-closing": 0, "before-publish": 1213} {
		code, left := orphans(t, c, step)
		require.Empty(t, left, step)
		require.Equal(t, want, code, step)
	}
	for guard, step := range map[string]string{"no-check-of-lockers": "before-closing", "no-closing": "before-publish"} {
		without := c.Hook(guard)
		_, left := orphans(t, c, step)
		require.Equal(t, []string{"7"}, left, guard)
		without.Release()
	}
}

func TestACopyDoesNotMissACorrectionThatSawNoCopy(t *testing.T) {
	t.Parallel()
	c := asJobs(t)
	f := fixtureOn(t, c, "id INT PRIMARY KEY, amount INT")
	f.exec("CREATE TABLE invoices LIKE t")
	f.exec("INSERT INTO t VALUES (5, 100)")
	const copying = "INSERT INTO invoices SELECT * FROM t"
	for _, scope := range []string{"", "SESSION"} {
		require.EqualValues(t, 1, f.session(1, "SET "+scope+" TRANSACTION ISOLATION LEVEL SERIALIZABLE").exec(copying))
		require.Empty(t, f.jobs("insert"))
		f.exec("DELETE FROM invoices")
	}
	held := f.Hook("before-prepare")
	done := f.begin(copying)
	held.Reached()
	require.NoError(t, f.through(2).commit("SELECT id FROM invoices WHERE id = 5 FOR SHARE", "UPDATE t SET amount = 7"))
	held.Release()
	require.NoError(t, <-done)
	require.Equal(t, []string{"7"}, f.lines("SELECT amount FROM invoices"))
}

func TestAJobFromAQueryRunsAgainOnlyForADuplicateThatIsNew(t *testing.T) {
	t.Parallel()
	c := diverting(t)
	for _, test := range []struct {
		missing, rival string
		code           int
		jobs           []string
	}{
		{"id", "(2, 1, 'other')", 0, []string{"failed", "succeeded"}},
		{"code", "(8, 1, 'b')", 0, []string{"failed", "succeeded"}},
		{"night", "(8, 1, 'other')", 1062, []string{"failed"}},
	} {
		f := fixtureOn(t, c, "id INT PRIMARY KEY, night INT, code VARCHAR(9) UNIQUE")
		f.exec("CREATE TABLE staged LIKE t")
		f.exec("INSERT INTO t VALUES (1, 1, 'a')")
		f.exec("INSERT INTO staged VALUES (1, 2, 'a'), (2, 2, 'b'), (3, 2, 'c')")
		held := f.Hook("after-diversion")
		done := f.begin(fmt.Sprintf("INSERT INTO t SELECT * FROM staged WHERE %s NOT IN (SELECT %[1]s FROM t)", test.missing))
		held.Reached()
		f.exec("INSERT INTO t VALUES " + test.rival)
		held.Release()
		require.Equal(t, test.code, testcluster.ErrorCode(<-done), test)
		require.Equal(t, test.jobs, f.jobs("insert"), test)
	}
}

func TestAJobEndsWhenTheLockOfItsLostConnectionIsTaken(t *testing.T) {
	f := newFixture(t, "id INT PRIMARY KEY, price INT")
	f.exec("INSERT INTO t VALUES (1, 5)")
	defer f.Hook("write-as-job").Release()
	held := f.Hook("before-publish")
	defer held.Release()
	first := f.session(1, "SELECT GET_LOCK('deploy', 60)")
	ctx, hangUp := context.WithCancel(t.Context())
	go func() { _, _ = first.db.ExecContext(ctx, "UPDATE t SET price = price * 100") }()
	held.Reached()
	hangUp()
	require.Equal(t, []string{"1"}, f.session(2).lines("SELECT GET_LOCK('deploy', 60)"))
	held.Release()
	f.awaitRow("SHOW IMPORT JOBS WHERE finished IS NOT NULL AND database_name = '" + f.database + "'")
	require.Equal(t, []string{"5"}, f.lines("SELECT price FROM t"))
}

func TestAJobThatJoinsItsOwnTableKeepsNoRowsInMemory(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Memory: "256MiB"}), parcels+", long_note TEXT")
	f.load("", night(1, 0, 8000, "old"))
	require.EqualValues(t, 7999, f.exec("UPDATE t JOIN t later ON later.id = t.id + 1 SET t.long_note = RPAD(later.code, 10000, 'x')"))
	require.Equal(t, []string{"7999"}, f.lines("SELECT COUNT(*) FROM t WHERE long_note LIKE CONCAT('c', id + 1, 'x%')"))
}

func TestACopyDoesNotKeepLosingToRowsThatItNeverRead(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, asJobs(t), "id INT PRIMARY KEY, night INT")
	f.exec("CREATE TABLE archive LIKE t")
	f.exec("INSERT INTO t VALUES (1, 1), (2, 50)")
	held := f.Hook("before-closing")
	done := f.begin("INSERT INTO archive SELECT * FROM t WHERE night < 10")
	for range 2 {
		held.Reached()
		require.NoError(t, f.through(2).commit("SELECT id FROM archive WHERE id = -1 FOR UPDATE", "UPDATE t SET night = night + 1 WHERE id = 2"))
		if len(f.jobs("insert")) == 1 {
			between := f.Hook("before-claim")
			held.Release()
			between.Reached()
			held = f.Hook("before-closing")
			between.Release()
		}
	}
	held.Release()
	require.NoError(t, <-done)
	require.Equal(t, []string{"failed", "succeeded"}, f.jobs("insert"))
	require.Equal(t, []string{"1,1"}, f.lines("SELECT * FROM archive"))
}

func TestDuplicatesAreRemovedBesideALockedUpdateOfAnotherRow(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Hooks: true, Mutable: true, Shards: 4})
	c.Hook("divert-writes", "node-1")
	tries := func(lookup string) int {
		f := fixtureOn(t, c, parcels)
		f.exec("INSERT INTO t VALUES (0, 0, 'c0', 'same'), (1, 1, 'c1', 'same'), (2, 1, 'c2', 'same')")
		held := f.Hook("after-diversion")
		done := f.begin(removeDuplicates)
		held.Reached()
		require.NoError(t, f.through(2).commit("SELECT night FROM t WHERE "+lookup+" FOR UPDATE", "UPDATE t SET night = 2 WHERE id = 0"))
		held.Release()
		require.NoError(t, <-done)
		f.holds("0,2,c0,same")
		return len(f.jobs("delete"))
	}
	for _, others := range []string{"id = 0", "code = 'c0'", "id < 1", "id > 2", "id = 9", "night = 0", "TRUE ORDER BY id LIMIT 1"} {
		require.Equal(t, 1, tries(others), others)
	}
	for _, own := range []string{"id = 1", "code = 'c2'", "id < 2", "id >= 2", "night = 1", "note = 'none'", "TRUE ORDER BY id DESC LIMIT 1"} {
		require.Equal(t, 2, tries(own), own)
	}
	defer c.Hook("no-log-of-locks").Release()
	require.Equal(t, 1, tries("id = 1"))
}

func TestAJobFromAQueryHeedsALockOnTheValueThatItAdds(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Hooks: true, Mutable: true, Shards: 4})
	c.Hook("divert-writes", "node-1")
	copied := func(lookup string) []string {
		f := fixtureOn(t, c, parcels)
		f.exec("CREATE TABLE staged LIKE t")
		f.exec("INSERT INTO staged VALUES (1, 5, 'c1', 'stale')")
		held := f.Hook("before-prepare")
		done := f.begin("INSERT INTO t SELECT * FROM staged")
		held.Reached()
		require.NoError(t, f.through(2).commit("SELECT id FROM t WHERE "+lookup+" FOR SHARE", "UPDATE staged SET note = 'fresh'"))
		held.Release()
		require.NoError(t, <-done)
		return f.lines("SELECT note FROM t")
	}
	for _, lookup := range []string{"night = 5", "night > 4", "code = 'c1'"} {
		require.Equal(t, []string{"fresh"}, copied(lookup), lookup)
	}
	defer c.Hook("no-locks-on-entries").Release()
	require.Equal(t, []string{"stale"}, copied("night = 5"))
}

func TestAFewDuplicatesAreRemovedBesideLocksOnOtherRows(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Hooks: true, Mutable: true, Shards: 4})
	// A second try finds no duplicate.
	ranAgain := func(lookup string) bool {
		f := fixtureOn(t, c, parcels)
		f.exec("INSERT INTO t VALUES (0, 0, 'c0', 'same'), (1, 1, 'c1', 'same')")
		held := f.Hook("before-prewrite", "node-1")
		done := f.begin(removeDuplicates)
		held.Reached()
		require.NoError(t, f.through(2).commit("SELECT night FROM t WHERE "+lookup+" FOR SHARE", "UPDATE t SET note = 'other' WHERE id = 0"))
		held.Release()
		require.NoError(t, <-done)
		return len(f.lines("SELECT id FROM t")) == 2
	}
	for lookup, meets := range map[string]bool{"id < 1": false, "night = 0": false, "id < 2": true, "night = 1": true, "id = 1": true} {
		require.Equal(t, meets, ranAgain(lookup), lookup)
	}
	defer c.Hook("no-log-of-locks").Release()
	require.False(t, ranAgain("id = 1"))
}
