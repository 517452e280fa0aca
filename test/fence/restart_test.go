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
