//go:build testhooks

package virtual

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
)

// Every lease lapses while the meta stands still. A job that was sent meanwhile begins with no live node in its map.
func TestAJobThatBeginsWithNoLiveNodeStillComparesItsRows(t *testing.T) {
	withHooks(t, func(k *ticking) {
		night := k.batch("1,a,5", "")
		k.succeeds(k.send(0, night))
		execute(k.T, k.db, "UPDATE t SET id = 101, code = 'moved'")
		k.Pause(k.Meta)
		again := k.send(0, night+" WITH detached")
		time.Sleep(7500 * time.Millisecond)
		k.Heal()
		require.GreaterOrEqual(k, k.Logged("live=false"), len(k.Nodes))

		job, err := sqlclient.Follow(k.Context(), k.db, k.succeeds(again), func(sqlclient.Job) {})
		require.ErrorContains(k, cmp.Or(err, job.Err()), "already loaded")
		require.Equal(k, "101,moved,5", k.rows())
	})
}
