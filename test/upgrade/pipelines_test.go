package upgrade

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

// The earlier release did not record what an import took of its files.
func TestAPipelineDoubtsAnOldFileThatWasImportedWithOtherColumns(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	f.run("CREATE TABLE t"+givesKeys, "IMPORT INTO t (id, @note)"+f.from("in/1.csv", 0, 9))
	f.upgrade()
	f.run("CREATE PIPELINE p AS IMPORT INTO t FROM '" + f.URL("in/*.csv") + "'")
	var state string
	for deadline := time.Now().Add(3 * time.Minute); state != "loaded" && state != "failed"; time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the file is %q", state)
		state = f.run("SELECT state AS state FROM information_schema.pipeline_files")["state"]
	}
	knownbug.Open(t, "pipeline-takes-an-old-file-for-loaded-whatever-its-columns", func() error {
		if state == "loaded" && f.run("SELECT COUNT(note) AS notes FROM t")["notes"] == "0" {
			return errors.New("the file is loaded, and no row has its note")
		}
		return nil
	})
}
