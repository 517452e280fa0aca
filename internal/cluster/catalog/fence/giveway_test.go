//go:build testhooks

package fence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARemovalThatHasGivenWayHoldsItsRowsThroughARewriteUntilItEnds(t *testing.T) {
	w := newWorld(t)
	r := w.rewrite()
	job := w.arrive(deletion)
	w.giveWay(job)
	r.pass(Extent{})
	turn := r.freeze()
	require.True(t, r.swaps(turn, w.present()))
	require.Equal(t, r.hidden.ID, w.table().ID)
	require.Equal(t, job.ID, w.table().Removing.Job)

	require.NoError(t, w.abort(w.job(job.Hold()).Hold()))
	require.Nil(t, w.table().Removing)
}
