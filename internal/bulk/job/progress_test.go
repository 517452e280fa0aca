package job

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
)

func TestCoordinatorsThatOnlyRedoWorkDoNotKeepAJobAlive(t *testing.T) {
	var job catalog.Job
	// moves has one more coordinator outlast its probation and get so far. It reports whether the metas would see progress.
	moves := func(units int) bool {
		p, before := newProgress(job, 0), job.Progress.Mark
		for done := range units {
			p.beat()
			p.finish(done + 1)
		}
		job.Progress = p.now()
		return job.Progress.Mark > before
	}
	for _, units := range []int{5, 6} {
		require.True(t, moves(units), "it got further than any before")
		for range maxRedoers {
			require.True(t, moves(units), "lost work may take long to redo")
		}
		require.False(t, moves(units))
	}
}
