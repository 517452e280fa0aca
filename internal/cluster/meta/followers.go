package meta

import (
	"context"
	"sync/atomic"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/data/mvcc"
)

// followed has the highest ticket of the metarpc.Followers, by the hashes of their rows. Only the oracle writes it.
type followed [lockSlots]atomic.Uint64

func (f *followed) note(all []metarpc.Followers) {
	for _, some := range all {
		for _, hash := range some.Rows {
			slot := &f[hash%lockSlots]
			slot.Store(max(slot.Load(), uint64(some.Ticket)))
		}
	}
}

func (t *term) lastFollowed(ctx context.Context, rows []uint32) (last metarpc.Followed, _ error) {
	// The oracle proves that no successor had stamped a commit when the call came.
	if _, err := t.timestamps(ctx, metarpc.StampRequest{}); err != nil {
		return last, err
	}
	last.Since = mvcc.At(t.oracle.elected.Load(), 0)
	for _, hash := range rows {
		last.Ticket = max(last.Ticket, mvcc.Timestamp(t.oracle.followed[hash%lockSlots].Load()))
	}
	return last, nil
}
