package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/wait"
)

// A snapshot takes its room before the replica that it replaces gives any back. So snapshots arrive side by side only
// while all of them leave the disk plenty, and otherwise one at a time.

// arrivalStalls is how long a snapshot whose sender has paused holds up the others.
const arrivalStalls = 10 * time.Second

// arrivals are the snapshots that a node is receiving.
type arrivals struct {
	mu  sync.Mutex
	all []*arrival
}

type arrival struct {
	// left is about how many bytes are yet to come.
	left    atomic.Int64
	movedAt atomic.Pointer[time.Time]
}

func (a *arrival) advance(bytes int) {
	a.left.Add(-int64(bytes))
	a.movedAt.Store(new(time.Now()))
}

// begin returns nil if a snapshot must wait for others. spare is what the disk can give without running short.
func (a *arrivals) begin(bytes, spare int64) *arrival {
	a.mu.Lock()
	defer a.mu.Unlock()
	moving := false
	for _, other := range a.all {
		spare -= max(other.left.Load(), 0)
		moving = moving || time.Since(*other.movedAt.Load()) < arrivalStalls
	}
	if moving && bytes > spare {
		return nil
	}
	own := new(arrival)
	own.left.Store(bytes)
	own.advance(0)
	a.all = append(a.all, own)
	return own
}

func (a *arrivals) end(own *arrival) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.all = slices.DeleteFunc(a.all, func(other *arrival) bool { return other == own })
}

// admitSnapshot waits for a snapshot's turn.
func (h *Host) admitSnapshot(ctx context.Context, header snapshotHeader) (*arrival, error) {
	for {
		_, spare, err := headroom.ForHistory().Room(h.config.Dir)
		if err != nil {
			return nil, err
		}
		if own := h.arrivals.begin(header.Bytes, int64(spare)); own != nil {
			return own, nil
		}
		if !wait.Sleep(ctx, h.config.Tick) {
			return nil, ctx.Err()
		}
	}
}

// checkFits refuses a snapshot that would only fill the disk and fail. The sender's size may count deleted rows.
func (h *Host) checkFits(header snapshotHeader) error {
	free, usable, err := h.reserve(header.Shard).Room(h.config.Dir)
	if err == nil && int64(usable) < header.Bytes/2 {
		return fault.New(fault.NoSpace, "the shard takes about %d MiB, and the disk that holds %s has only %d MiB left",
			header.Bytes>>20, h.config.Dir, free>>20)
	}
	return err
}
