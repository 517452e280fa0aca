package fence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAJobChecksAgainOnlyForARivalThatMayHaveBeenPublished(t *testing.T) {
	w := newWorld(t)
	job, refused, published := w.share(), w.share(), w.share()
	require.NoError(t, w.abort(refused))
	require.NoError(t, w.publish(published, Publication{}))
	require.False(t, w.contend(job, refused))
	require.True(t, w.contend(job, published))
	require.True(t, w.contend(job, Hold{Job: 1000}), "nothing is known of that one")
}
