package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// A build has no claim while it sizes up its table, so rows with a column that it has not heard of may come meanwhile.
func TestAColumnIsAddedWhileABuildSurveysItsTable(t *testing.T) {
	f := start(t, testcluster.Options{}, 2000)
	f.exec("IMPORT INTO t FROM '" + f.write(4, f.WriteFile) + "'")
	held := f.Hook("before-survey")
	f.background(addIndex)
	held.Reached()
	f.exec("ALTER TABLE t ADD COLUMN weight INT")
	f.exec("UPDATE t SET weight = 7 WHERE id < 1000")
	held.Release()
	job := f.awaitJob("2", hasEnded)
	require.Equal(t, "succeeded", job["state"], job["error"])
	f.requireSorted("by_ref", "ref", byRef)
}
