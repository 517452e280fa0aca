package txn

import (
	"context"

	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/admission"
)

// Replicas hold a commit's locks in memory until its cleanup. A node's own memory bounds what it sends them, but that
// says nothing of a smaller node's. So the large commits of one node together lock at most half as much again as the
// largest transaction may write, which is about what the smallest node could send.

const (
	// A room has so many parts, of which the largest transaction takes partsOfLargest.
	roomParts, partsOfLargest = 1500, 1000
	// A commit of up to needsNoRoom bytes never waits.
	needsNoRoom = 1 << 20
)

func newRoom() *semaphore.Weighted { return semaphore.NewWeighted(roomParts) }

// awaitRoom comes before the first lock, so that no commit which has room waits for one that has none.
func (t *Txn) awaitRoom(ctx context.Context, size int) (leave func(), _ error) {
	if size <= needsNoRoom || t.background {
		return func() {}, nil
	}
	layout, _ := t.client.catalog.Map()
	room, parts := t.client.room, int64(min(size*partsOfLargest/largestOn(layout)+1, roomParts))
	if !room.TryAcquire(parts) {
		admission.StepAside(ctx)
		if err := room.Acquire(ctx, parts); err != nil {
			return nil, err
		}
	}
	return func() { room.Release(parts) }, nil
}
