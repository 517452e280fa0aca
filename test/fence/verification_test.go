package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// inlineAndStaged runs a test with its import's files in the shards' logs, and again with them staged as a night's are.
func inlineAndStaged(t *testing.T, test func(*testing.T, testcluster.Options)) {
	t.Parallel()
	t.Run("inline", func(t *testing.T) { test(t, testcluster.Options{}) })
	t.Run("staged", func(t *testing.T) { test(t, testcluster.Options{StagesFiles: true}) })
}

func startMutant(t *testing.T) (f *fixture, load string) {
	return startMutantWith(t, testcluster.Options{})
}

func startMutantWith(t *testing.T, options testcluster.Options) (f *fixture, load string) {
	f = start(t, options, 5000)
	return f, "IMPORT INTO t FROM '" + f.write(10, f.WriteFile) + "'"
}

func (f *fixture) checkTable() string {
	f.t.Helper()
	result, err := testcluster.Query(f.t.Context(), f.db, "CHECK TABLE t")
	require.NoError(f.t, err)
	return result.Records("")[0]["Msg_text"]
}

func TestFaultyIndexBuildIsNotPublished(t *testing.T) {
	f, load := startMutant(t)
	f.exec(load)
	for _, fault := range []string{"short-scan", "altered-entry", "wrong-column", "empty-filters", "filter-short-of-a-key"} {
		hook := f.Hook(fault)
		_, err := f.db.Exec(addIndex)
		require.ErrorContains(t, err, refused, fault)
		hook.Release()
	}
	f.exec(addIndex)
	f.requireSorted("by_ref", "ref", byRef)
}

func TestShortCopyIsNotPublished(t *testing.T) {
	f, load := startMutant(t)
	f.exec(load)
	f.exec("RENAME TABLE t TO old")
	f.exec(createTable)
	f.Hook("short-scan")
	_, err := f.job("IMPORT INTO t FROM TABLE old")
	require.ErrorContains(t, err, "but its scan gave")
	f.requireEmptyAndFree()
}

func TestFaultyCorrectionIsNotPublished(t *testing.T) {
	f, load := startMutant(t)
	f.exec(load)
	f.exec(addIndex)
	f.Hook("delete-as-job")
	refusedWith := func(statement string, faults ...string) {
		for _, fault := range faults {
			hook := f.Hook(fault)
			_, err := f.db.Exec(statement)
			require.ErrorContains(t, err, refused, "%s with %s", statement, fault)
			hook.Release()
		}
	}
	const deletion = "DELETE FROM t WHERE zone < 25"
	refusedWith(deletion, "damage-drop", "damage-wrong-row", "damage-task", "short-scan", "altered-entry")
	rows := f.Hook("damage-rows")
	refusedWith(deletion, "damage-drop", "damage-wrong-row")
	refusedWith(load+" WITH on_duplicate = 'skip'", "damage-drop", "damage-wrong-row")
	rows.Release()

	// A task is lost from one pass at a time. Which guard meets the loss from both depends on how the input was split.
	replace := load + " WITH on_duplicate = 'replace'"
	lost, drafted := f.Hook("damage-task"), f.Hook("after-draft")
	replaced := f.background(replace)
	drafted.Reached()
	lost.Release()
	drafted.Release()
	_, err := replaced()
	require.ErrorContains(t, err, refused, "the draft lacks rows")

	drafted = f.Hook("after-draft")
	replaced = f.background(replace)
	drafted.Reached()
	lost = f.Hook("damage-task")
	drafted.Release()
	_, err = replaced()
	// Either the draft's rows meet those that the task would have removed, or rows that it would have written are missing.
	require.Regexp(t, "Duplicate entry|"+refused, err)
	lost.Release()

	f.requireSorted("by_ref", "ref", byRef)
	require.Equal(t, "OK", f.checkTable())
}

func TestACorrectionThatLeavesTheWrongEntriesIsNotPublished(t *testing.T) {
	f, load := startMutant(t)
	f.exec(load)
	f.exec("UPDATE t SET code = CONCAT('was ', code) WHERE zone = 1")
	refusedWith := func(fault string) {
		defer f.Hook(fault).Release()
		for _, option := range []string{"replace", "update"} {
			_, err := f.db.Exec(load + " WITH on_duplicate = '" + option + "'")
			require.ErrorContains(t, err, refused, "%s with %s", option, fault)
		}
	}
	refusedWith("changed-entry-stays")
	refusedWith("unchanged-entry-goes")
	refusedWith("no-entry-travels")
	require.Equal(t, "OK", f.checkTable())
}

func TestCheckTableFindsAlteredEntries(t *testing.T) {
	f, load := startMutant(t)
	f.exec(load)
	altered := f.Hook("altered-entry")
	f.Hook("no-verdict")
	_, err := f.db.Exec(addIndex)
	require.ErrorContains(t, err, refused, "by the build's last check")
	f.Hook("no-index-check")
	f.exec(addIndex)
	require.Contains(t, f.checkTable(), "by_ref", "while the fault is still in the code")
	altered.Release()
	require.Contains(t, f.checkTable(), "by_ref")
}

func TestCheckTableDoesNotTrustTheScanOfABuild(t *testing.T) {
	f, load := startMutant(t)
	f.exec(load)
	f.Hook("short-scan")
	require.Contains(t, f.checkTable(), "but its scan gave")
}

func TestEmptyFiltersAreFound(t *testing.T) {
	inlineAndStaged(t, func(t *testing.T, options testcluster.Options) {
		f, load := startMutantWith(t, options)
		f.Hook("empty-filters")
		_, err := f.job(load)
		require.ErrorContains(t, err, refused)
		f.requireEmptyAndFree()

		f.Hook("unread-filters")
		f.exec(load)
		require.Contains(t, f.checkTable(), "a filter denies a key")
	})
}
