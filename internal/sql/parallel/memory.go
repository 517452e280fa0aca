package parallel

import (
	"bulkhead/internal/base/memory"
)

// Work on a node never waits for memory, since nodes could wait for each other. What it cannot have, it does without,
// by using the disk sooner. These are the parts of the statements' memory that it may ask for.
const (
	// outputShare is for the outputs of all queries' stages together.
	outputShare = 4
	// broadcastShare is for the tables that all workers of a task probe.
	broadcastShare = 4
	// workerShare is divided between a task's workers, for each buffer that one has.
	workerShare = 16
	// tableBuffers is how many buffers a table or a sort counts as, if it must hold all of a bucket.
	tableBuffers = 3
	// partitionShare is for one partition of a window, which cannot be split.
	partitionShare = 2
	// resultShare is for the gateway's last sort.
	resultShare = 8
)

const (
	// leastRoom is never refused, and so not counted. The workers of a node are few.
	leastRoom = 128 << 10
	// mostRoom keeps the places in a vector's text within 32 bits.
	mostRoom = 1 << 30
)

// room is the memory of one table or buffer.
type room struct {
	account     *memory.Account
	least, most int
	held        int
}

// fits reports whether the room may have so many bytes.
func (r *room) fits(bytes int) bool {
	if bytes <= r.least+r.held {
		return true
	}
	more := min(bytes+bytes/8, r.most) - r.least - r.held
	if bytes > r.most || !r.account.TryGrow(int64(more)) {
		return false
	}
	r.held += more
	return true
}

func (r *room) release() {
	r.account.Shrink(int64(r.held))
	r.held = 0
}

// newRoom returns one for up to most bytes, which lasts as long as the worker.
func (w *worker) newRoom(most int) *room {
	r := &room{account: w.account, least: leastRoom, most: min(most, mostRoom)}
	if w.service.Spill {
		r.least, r.most = 0, 0
	}
	w.cleanups = append(w.cleanups, r.release)
	return r
}

// buffer is how much a worker may have for each of its buffers.
func (s *Service) buffer() int { return s.memory / workerShare / s.workers }

// mostText bounds what a worker cannot send to disk: its expressions' values for one batch, or those of a few groups.
func (s *Service) mostText() int { return max(s.buffer(), 4*longestComputed) }
