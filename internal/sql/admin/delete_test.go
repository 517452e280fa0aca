package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// Beside the others, a DELETE that fits in a transaction stays one, however long that takes.
func TestTheJobsBesideWhichADeleteBecomesAJob(t *testing.T) {
	for _, job := range []catalog.Job{
		{Kind: fence.Import, Shared: true}, {Kind: fence.IndexBuild, AdmitsLoads: true}, {Kind: fence.Backup}, {Kind: fence.Export},
	} {
		require.True(t, letsDeletesPass(job), job.Kind)
	}
	for _, job := range []catalog.Job{{Kind: fence.Import}, {Kind: fence.IndexBuild}, {Kind: fence.Delete, Shared: true}, {Kind: fence.Update}} {
		require.False(t, letsDeletesPass(job), job.Kind)
	}
}
