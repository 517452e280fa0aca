package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// The hook damage-task stands for a release that stages other rows for the same input.
func TestJobThatAnEarlierReleaseStagedOtherwiseBeginsAgain(t *testing.T) {
	inlineAndStaged(t, func(t *testing.T, options testcluster.Options) {
		f, load := startMutantWith(t, options)
		f.exec(addIndex)
		f.Hook("earlier-rules")
		f.Hook("delete-as-job")
		for _, statement := range []string{load, "DELETE FROM t WHERE zone < 25", load + " WITH on_duplicate = 'replace', reload"} {
			other, restarted, done := f.Hook("damage-task"), f.Hook("after-restart"), make(chan error, 1)
			go func() {
				_, err := f.db.Exec(statement)
				done <- err
			}()
			restarted.Reached()
			other.Release()
			restarted.Release()
			require.NoError(t, <-done, statement)
			require.Equal(t, "OK", f.checkTable())
		}
		f.requireSorted("by_ref", "ref", byRef)

		f.Hook("damage-task")
		_, err := f.db.Exec("DELETE FROM t WHERE zone < 25")
		require.ErrorContains(t, err, refused, "a job begins again only once")
	})
}

// A draft's files are never read again, so verification could not tell.
func TestDraftOfAnEarlierReleaseIsNotPublished(t *testing.T) {
	f, load := startMutant(t)
	f.Hook("earlier-rules")
	drafted, restarted := f.Hook("after-draft"), f.Hook("after-restart")
	_, err := f.job(load + " WITH on_duplicate = 'replace', detached")
	require.NoError(t, err)
	drafted.Reached()
	f.Kill("node-1", "node-2", "node-3")
	drafted.Release()
	f.Restart("node-1", "node-2", "node-3")
	restarted.Reached()
	restarted.Release()
	f.exec(addIndex) // which waits for the job
	f.requireSorted("by_ref", "ref", byRef)
}

// The mutation no-entry-owner-check is 0.4's writer, which could hide a duplicate from a build that had read the table.
func TestIndexBuildOfAnEarlierReleaseReadsTheTableAgain(t *testing.T) {
	for name, c := range map[string]struct {
		writes       []string
		state, cause string
	}{
		"a hidden duplicate": {[]string{"REPLACE INTO t VALUES (3, 'c', 'r1', 0), (1, 'a', 'r1', 0)"}, "failed", "Duplicate entry"},
		"values that moved":  {[]string{"UPDATE t SET ref = 'r3' WHERE id = 1", "UPDATE t SET ref = 'r1' WHERE id = 2", "INSERT INTO t VALUES (3, 'c', 'r2', 0)"}, "succeeded", ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, testcluster.Options{}, 0)
			f.exec("INSERT INTO t VALUES (1, 'a', 'r1', 0), (2, 'b', 'r2', 0)")
			f.Hook("earlier-rules")
			writer, claimed := f.Hook("no-entry-owner-check"), f.Hook("after-claim")
			built := f.background("CREATE UNIQUE INDEX by_ref ON t (ref)")
			claimed.Reached()
			for _, write := range c.writes {
				f.exec(write)
			}
			writer.Release()
			f.Kill("node-1", "node-2", "node-3")
			_, err := built()
			require.Error(t, err)
			claimed.Release()
			f.Restart("node-1", "node-2", "node-3")

			f.exec("ALTER TABLE t COMMENT 'after the build'")
			job, err := f.job("SHOW IMPORT JOBS")
			require.NoError(t, err)
			require.Equal(t, c.state, job["state"], job["error"])
			require.Contains(t, job["error"], c.cause)
			require.Equal(t, "OK", f.checkTable())
		})
	}
}
