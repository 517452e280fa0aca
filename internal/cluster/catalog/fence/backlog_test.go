package fence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheHeadOfABacklogNeedsToAskForAFreeSeat(t *testing.T) {
	w := newWorld(t)
	var jobs []Hold
	for i := range maxSharers + 2 {
		job, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1, Shared: true})
		require.NoError(t, err)
		require.Equal(t, i < maxSharers, w.claim(job.Hold()).Job.Claimed)
		jobs = append(jobs, job.Hold())
	}
	head, last := jobs[maxSharers], jobs[maxSharers+1]
	require.NotNil(t, w.state().SureBlocker(head))
	require.NoError(t, w.publish(jobs[3], Publication{}))
	require.Nil(t, w.state().SureBlocker(head))
	require.Equal(t, head.Job, w.state().SureBlocker(last).Job)
	require.True(t, w.claim(head).Job.Claimed)
	require.NoError(t, w.cancel(last))
	require.Nil(t, w.state().SureBlocker(last), "it must ask, and so learn that it has ended")
}
