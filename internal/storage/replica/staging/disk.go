package staging

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/headroom"
)

const parallelSyncs = 8

// disk moves staged bytes to the device, a little at a time and in the order written.
type disk struct {
	dirty  chan extent // its capacity is how far writers may run ahead of the device
	syncs  chan struct{}
	fullAt atomic.Pointer[time.Time] // when a file last did not fit

	mu sync.Mutex
	// The lesser of these holds.
	forRows, forJobs depth
	writing          int
	direct           []chan struct{} // the direct writes that wait for their turn
}

type extent struct {
	file         *writeback
	offset, size int64
}

// writeback follows one file's extents.
type writeback struct {
	fd      int
	pending sync.WaitGroup
	dropped atomic.Bool
	failure atomic.Pointer[error]
}

func newDisk(buffersAhead int) *disk {
	return &disk{
		dirty: make(chan extent, buffersAhead), syncs: make(chan struct{}, parallelSyncs),
		forRows: depth{urgency: ofRows}, forJobs: depth{urgency: ofJobs},
	}
}

// Logged says that an append to the Raft log has ended, and whether it had a statement's rows.
// Files leave the log as much of the disk as it needs.
func (s *Store) Logged(began time.Time, rows bool) { s.disk.logged(began, rows) }

func (d *disk) logged(began time.Time, rows bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	follower := &d.forJobs
	if rows {
		follower = &d.forRows
	}
	follower.logged(began, time.Now(), d.busy())
}

// limit needs mu.
func (d *disk) limit() int { return min(d.forRows.limit(time.Now()), d.forJobs.limit(time.Now())) }

func (s *Store) checkRoom(reserve headroom.Reserve) error {
	err := reserve.Check(s.config.Dir)
	if err != nil {
		s.disk.fullAt.Store(new(time.Now()))
	}
	return err
}

// Full reports whether a file has been refused lately for lack of space.
func (s *Store) Full() bool {
	const lately = 5 * time.Second
	at := s.disk.fullAt.Load()
	return at != nil && time.Since(*at) < lately
}

// rationed reports whether statements or batches need a share of the disk.
func (d *disk) rationed() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.limit() < depthAlone
}

// enqueue blocks while too much is dirty.
func (d *disk) enqueue(e extent) {
	e.file.pending.Add(1)
	d.dirty <- e
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dispatch()
}

// inTurn runs a direct write once the depth allows. It goes ahead of the extents, for which no stream waits.
func (d *disk) inTurn(write func()) {
	turn := make(chan struct{})
	d.mu.Lock()
	d.direct = append(d.direct, turn)
	d.dispatch()
	d.mu.Unlock()
	<-turn
	d.take(write)
}

// dispatch starts the oldest writes, as far as the depth allows. It needs mu.
func (d *disk) dispatch() {
	for limit := d.limit(); d.writing < limit && d.busy(); d.writing++ {
		if len(d.direct) > 0 {
			close(d.direct[0])
			d.direct = d.direct[1:]
		} else {
			go d.take((<-d.dirty).write)
		}
	}
}

func (d *disk) busy() bool { return len(d.direct)+len(d.dirty) > 0 }

// take uses a turn that dispatch has given, and passes it on.
func (d *disk) take(write func()) {
	began := time.Now()
	write()
	d.mu.Lock()
	defer d.mu.Unlock()
	if rest := max(d.forRows.rest(time.Now()), d.forJobs.rest(time.Now())); rest > 0 {
		d.mu.Unlock()
		time.Sleep(min(time.Duration(rest*float64(time.Since(began))), ofRows.lately))
		d.mu.Lock()
	}
	d.writing--
	d.dispatch()
}

func (e extent) write() {
	defer e.file.pending.Done()
	if e.file.dropped.Load() {
		return
	}
	if err := e.toDevice(); err != nil {
		e.file.failure.Store(&err) // a later fsync would not report it again
	}
}

func (w *writeback) wait() error {
	w.pending.Wait()
	if failure := w.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// sync makes a file or a folder durable, once its writeback, if any, has ended.
func (d *disk) sync(path string, w *writeback) error {
	if w != nil {
		if err := w.wait(); err != nil {
			return &os.PathError{Op: "write", Path: path, Err: err}
		}
	}
	d.syncs <- struct{}{}
	defer func() { <-d.syncs }()
	return syncPath(path)
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}
