package fence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The hook damage-task stands for a release that stages other rows for the same input.
func TestJobThatAnEarlierReleaseStagedOtherwiseBeginsAgain(t *testing.T) {
	f, load := startMutant(t)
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
