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
