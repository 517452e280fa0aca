//go:build testhooks

package feeds_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/mutation"
)

func TestAFeedNeedsEachOfItsGuards(t *testing.T) {
	t.Parallel()
	if mutation.Rerun(t) {
		return
	}
	for guard, test := range map[string]string{
		"feed-reuses-names":             "TestAFileThatTheStoreTakesLateAltersNoStep",
		"feed-replaces-a-marker":        "TestAMarkerThatTheStoreTakesLateAltersNoStepOfALaterFeed",
		"feed-holds-no-past":            "TestAPausedFeedKeepsThePastThatItNeeds",
		"feed-holds-no-rewritten-table": "TestAPausedFeedKeepsThePastThatItNeeds",
		"feed-passes-a-new-key":         "TestAFeedDeliversAllBeforeItsTablesEndAndThenFails",
		"feed-passes-a-rename":          "TestAFeedDeliversAllBeforeItsTablesEndAndThenFails",
		"feed-misses-migrations":        "TestAMigrationChangesTheRowsWhoseValuesItChanges",
		"feed-misses-loads":             "TestAStepIsTheNetChangeOfJobs",
		"feed-shares-a-folder":          "TestAFeedWaitsForAFolderThatItDoesNotFindOrThatAnotherUses",
		"feed-sweeps-its-draft":         "TestALongStepGoesOnWhereItsLostOwnerLeftIt",
	} {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			hooks := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(hooks, guard), nil, 0o600))
			without := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+test+"$")
			without.Env = append(os.Environ(), "BULKHEAD_HOOKS="+hooks, "TMPDIR="+t.TempDir())
			out, _ := without.CombinedOutput()
			require.Contains(t, string(out), "Error Trace:", "%s passes without the guard", test)
		})
	}
}
