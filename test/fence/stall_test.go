package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// Each batch takes so long here that the read-back alone outlasts the stall limit, as it does on a very large shard.
func TestASlowStepIsNoStallAndAStuckOneIs(t *testing.T) {
	f := start(t, testcluster.Options{Nodes: 1, Shards: 1}, 60_000)
	f.exec("SET GLOBAL bulk_stall_seconds = 8")
	statement := "IMPORT INTO t FROM '" + f.write(1, f.WriteFile) + "'"

	stuck := f.Hook("before-prepare")
	_, err := f.job(statement)
	require.ErrorContains(t, err, "made no progress")
	stuck.Release()

	testcluster.PresetHook(t, f.Local.Dir(), "node-1", "slow-work", "80ms")
	job, err := f.job(statement)
	require.NoError(t, err)
	require.Equal(t, "60000", job["rows"])
}
