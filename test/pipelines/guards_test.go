//go:build testhooks

package pipelines_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/mutation"
)

func TestEachGuardIsNeeded(t *testing.T) {
	t.Parallel()
	if mutation.Rerun(t) {
		return
	}
	for guard, test := range map[string]string{
		"pipeline-gets-no-receipt":       "TestAnOwnerIsLostBetweenAPublicationAndATruncate",
		"pipeline-asks-only-the-rows":    "TestAFileThatTheTableHasHadIsNeverLoaded",
		"pipeline-loads-what-was-undone": "TestAFileThatTheTableHasHadIsNeverLoaded",
		"pipeline-loads-a-changed-file":  "TestNoFileIsLoadedAgainExceptByName",
		"pipeline-blames-a-file":         "TestAFileWaitsForItsExport",
		"pipeline-forgets-contents":      "TestAMovedFileIsKnownAfterItsTableHasForgottenIt",
		"pipeline-forgets-listed-files":  "TestAManifestsFilesLoadTogetherAndOnce",
		"pipeline-passes-a-shared-key":   "TestUnderSkipOnlyFilesThatShareAKeyTakeTurns",
		"pipeline-passes-a-setback":      "TestUnderSkipNoFilePassesOneThatIsSetBack",
		"pipeline-ends-a-round-early":    "TestTheQuickerListingDoesNotDecideTheOrder",
		"pipeline-passes-a-freed-value":  "TestAFileTakesTheUniqueValueThatTheOneBeforeFrees",
		"pipeline-keeps-no-ticket":       "TestARetriedFileLeavesLaterCorrectionsAlone",
		"pipeline-forgets-runs":          "TestAGrownCopyBringsNoRowBackAfterATruncate",
		"pipeline-surveys-once":          "TestAHeldUpFileLeavesALaterOneAloneThatIsImportedMeanwhile",
		"undo-takes-a-yielded-key":       "TestAnUndoTakesNoRowThatARetriedFileHasLeftOut",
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
