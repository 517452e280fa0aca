package fence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheHeadOfABacklogNeedsToAskForAFreeSeat(t *testing.T) {
	w := newWorld(t)
	seats := maxSharers(1)
	var jobs []Hold
	for i := range seats + 2 {
		job, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1, Shared: true})
		require.NoError(t, err)
		require.Equal(t, i < seats, w.claim(job.Hold()).Job.Claimed)
		jobs = append(jobs, job.Hold())
	}
	head, last := jobs[seats], jobs[seats+1]
	require.NotNil(t, w.state().SureBlocker(head))
	require.NoError(t, w.publish(jobs[3], Publication{}))
	require.Nil(t, w.state().SureBlocker(head))
	require.Equal(t, head.Job, w.state().SureBlocker(last).Job)
	require.True(t, w.claim(head).Job.Claimed)
	require.NoError(t, w.cancel(last))
	require.Nil(t, w.state().SureBlocker(last), "it must ask, and so learn that it has ended")
}

func TestNoTwoSharersConfirmTheSameImport(t *testing.T) {
	w := newWorld(t)
	share := func() Job {
		job, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1, Shared: true})
		require.NoError(t, err)
		return w.claim(job.Hold()).Job
	}
	first := share()
	require.NoError(t, w.publish(first.Hold(), Publication{Provenance: Provenance{Sealed: true}}))
	second := share()
	require.Equal(t, []uint64{first.ID}, second.Confirms)
	require.Empty(t, share().Confirms)
	require.NoError(t, w.cancel(second.Hold()))
	require.Equal(t, []uint64{first.ID}, share().Confirms)
}
