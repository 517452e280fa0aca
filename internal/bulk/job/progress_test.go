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
			p.Beat()
			p.Finish(done + 1)
		}
		job.Progress = p.Now()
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

func TestASliceThatStandsStillDoesNotKeepItsJobAlive(t *testing.T) {
	job, slice := newProgress(catalog.Job{}, 0), newProgress(catalog.Job{}, 0)
	job.Within(0.5, 0.75)
	job.ContinueFrom(10, 1000)
	slice.Enter(PhaseBuild)
	slice.Show(20, 0)
	slice.Reach(0.5)
	slice.Finish(3)
	job.Adopt(slice)
	require.Equal(t, PhaseBuild, job.Now().Phase)
	shown := job.Now()
	require.Equal(t, catalog.Progress{Phase: PhaseBuild, Mark: 1, Furthest: 13, Fraction: 0.625, Rows: 1020}, shown)
	job.Adopt(slice)
	require.Equal(t, shown, job.Now())
}
