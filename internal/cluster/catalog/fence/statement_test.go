//go:build testhooks

package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

func TestAWriteKeepsOnePlaceThroughItsJobs(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		w := newWorld(t)
		first, write := w.arrive(deletion), deletion
		write.Statement = Statement{Turn: "write", Tried: true}
		tried, later := w.arrive(write), w.arrive(batch)
		if hasLeft {
			get(w, func(tx *kv.Tx) bool { return Leave(tx, "write") })
		}
		w.must(func(tx *kv.Tx) error { return Abort(tx, tried.Hold(), fault.New(fault.LockWait, "busy"), now) })
		require.Equal(t, hasLeft, w.step(later).Claimed)
		if hasLeft {
			continue
		}

		write.Statement.Tried = false
		patient := w.arrive(write)
		w.step(first)
		require.False(t, w.step(later).Claimed)
		require.True(t, w.step(patient).Claimed)
		require.True(t, w.step(later).Claimed)
	}
}
