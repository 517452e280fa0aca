//go:build linux

package faults

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/check"
	"bulkhead/test/faults/workload"
	"bulkhead/test/testcluster"
)

// The checker's own tests doctor histories. This one doctors the cluster, and so covers the workload too.
func TestJudgeCatchesAClusterThatShowsRowsLate(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Hooks: true})
	round, err := workload.Begin(t.Context(), workload.Config{
		Nodes: pools(c), Database: "sabotaged", Rows: 1000, Dir: filepath.Join(c.Local.FileRoot, "sabotaged"), Publish: workload.InPlace,
	})
	require.NoError(t, err)
	c.Hook("no-link-before-read")
	c.Hook("before-link")
	require.NoError(t, round.Load(t.Context(), workload.RacedNight))

	_, broken, err := round.Judge(t.Context())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(broken, func(v check.Violation) bool { return v.Promise == check.AllOrNothing }), "%v", broken)
}
