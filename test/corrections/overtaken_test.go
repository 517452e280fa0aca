package corrections

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// This file tests the DELETE or UPDATE that runs again after imports have gone on beside its job.

func TestAStatementThatRunsAgainSparesTheRowsImportedBesideItsJob(t *testing.T) {
	t.Parallel()
	c := diverting(t)
	run := func(statement, imported string) (*fixture, error) {
		f := fixtureOn(t, c, parcels)
		f.load("", night(1, 0, 2, "old"))
		held := f.Hook("after-claim", "node-1")
		done := f.begin(statement)
		held.Reached()
		require.NoError(t, f.through(2).commit("UPDATE t SET note = 'scanned' WHERE id = 0"))
		f.through(2).load("", []string{imported})
		held.Release()
		return f, <-done
	}
	for _, statement := range []string{"DELETE FROM t WHERE night = 1", "UPDATE t SET note = 'void' WHERE night = 1"} {
		f, err := run(statement, "9,1,c9,new")
		require.EqualValues(t, 1213, testcluster.ErrorCode(err), err)
		f.holds("0,1,c0,scanned", "1,1,c1,old", "9,1,c9,new")
	}
	f, err := run("DELETE FROM t WHERE night = 1", "9,2,c9,new")
	require.NoError(t, err)
	f.holds("9,2,c9,new")
}

func TestAStatementThatRunsAgainSparesAnImportedRowThatWasRewritten(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Hooks: true, Mutable: true, Shards: 4})
	c.Hook("divert-writes", "node-1")
	// The job loses to the scan of row 0. Between its tries a line is imported, and its row rewritten.
	run := func(imported, rewrite string) (code int, left []string) {
		f := fixtureOn(t, c, parcels)
		f.load("", append(night(1, 0, 2, "old"), "5,2,c5,old"))
		held, between := f.Hook("after-claim", "node-1"), f.Hook("between-diversions")
		done := f.begin("DELETE FROM t WHERE night = 1")
		held.Reached()
		f.through(2).exec("UPDATE t SET note = 'scanned', code = 'other' WHERE id = 0")
		f.through(2).load("", []string{"7,2,c7,beside"})
		held.Release()
		between.Reached()
		f.through(2).load("on_duplicate = 'replace'", []string{imported})
		f.through(2).exec(rewrite)
		between.Release()
		return testcluster.ErrorCode(<-done), f.lines("SELECT note FROM t WHERE note = 'new'")
	}
	for _, test := range []struct{ imported, rewrite, guard string }{
		{"9,1,c9,new", "UPDATE t SET code = 'x' WHERE id = 9", "no-sparing-of-loads"},
		{"9,1,c9,new", "UPDATE t SET id = 10, code = 'x' WHERE id = 9", "no-sparing-of-loads"},
		{"1,1,c1,new", "UPDATE t SET code = 'x' WHERE id = 1", "no-search-for-loaded-versions"},
	} {
		code, left := run(test.imported, test.rewrite)
		require.Equal(t, []string{"new"}, left, test)
		require.Equal(t, 1213, code, test)
		without := c.Hook(test.guard)
		_, left = run(test.imported, test.rewrite)
		require.Empty(t, left, test)
		without.Release()
	}
	code, left := run("9,2,c9,new", "UPDATE t SET code = 'x' WHERE id = 9")
	require.Zero(t, code)
	require.Equal(t, []string{"new"}, left)
}
