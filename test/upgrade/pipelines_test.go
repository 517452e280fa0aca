package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The earlier release did not record what an import took of its files.
func TestAPipelineDoubtsAnOldFileThatWasImportedWithOtherColumns(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	f.run("CREATE TABLE t"+givesKeys, "IMPORT INTO t (id, @note)"+f.from("in/1.csv", 0, 9))
	f.upgrade()
	f.run("CREATE PIPELINE p AS IMPORT INTO t FROM '" + f.URL("in/*.csv") + "'")
	settled := func() (state string) {
		for deadline := time.Now().Add(3 * time.Minute); state != "loaded" && state != "failed"; time.Sleep(50 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the file is %q", state)
			state = f.run("SELECT state AS state FROM information_schema.pipeline_files")["state"]
		}
		return state
	}
	require.Equal(t, "failed", settled())
	require.Contains(t, f.run("SELECT error AS error FROM information_schema.pipeline_files")["error"], "mark_loaded")
	f.run("IMPORT INTO t FROM '"+f.URL("in/*.csv")+"' WITH mark_loaded", "RETRY PIPELINE p")
	require.Equal(t, "loaded", settled())
	require.Equal(t, "0", f.run("SELECT COUNT(note) AS notes FROM t")["notes"])
}
