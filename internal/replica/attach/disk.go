package attach

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"bulkhead/internal/fault"
	"bulkhead/internal/replica/headroom"
)

// How many buffers a node has at the device at once. The Raft log's fsync queues behind them,
// so this bounds a statement's latency during an import. A deeper queue moves more bytes.
const (
	depthAlone      = 32
	depthBesideRows = 4
	parallelSyncs   = 8
)

// disk moves staged bytes from the page cache to the device, a little at a time and in the order written.
type disk struct {
	dirty  chan extent // its capacity is how far writers may run ahead of the device
	depth  *semaphore.Weighted
	syncs  chan struct{}
	fullAt atomic.Int64 // when a file last did not fit
	rowsAt atomic.Int64 // when rows were last logged, in Unix nanoseconds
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
		dirty: make(chan extent, buffersAhead), depth: semaphore.NewWeighted(depthAlone),
		syncs: make(chan struct{}, parallelSyncs),
	}
}

// Yield says that someone is waiting for the Raft log. Files then leave more of the disk to it for a while.
func (s *Store) Yield() { s.disk.rowsAt.Store(time.Now().UnixNano()) }

func (s *Store) checkRoom(reserve headroom.Reserve) error {
	err := reserve.Check(s.config.Dir)
	if err != nil {
		s.disk.fullAt.Store(time.Now().UnixNano())
	}
	return err
}

// Full reports whether a file has been refused lately for lack of space.
func (s *Store) Full() bool {
	const lately = 5 * time.Second
	return time.Since(time.Unix(0, s.disk.fullAt.Load())) < lately
}

// enqueue blocks while too much is dirty.
func (d *disk) enqueue(e extent) {
	e.file.pending.Add(1)
	d.dirty <- e
	go func() {
		weight := int64(1)
		if time.Since(time.Unix(0, d.rowsAt.Load())) < time.Second {
			weight = depthAlone / depthBesideRows
		}
		_ = d.depth.Acquire(context.Background(), weight) // fails only with its context
		defer d.depth.Release(weight)
		(<-d.dirty).write() // the oldest, which need not be e
	}()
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

// syncFile makes a file and its name durable, once its writeback, if any, has ended.
func (d *disk) syncFile(path string, w *writeback) error {
	if w != nil {
		if err := w.wait(); err != nil {
			return err
		}
	}
	d.syncs <- struct{}{}
	defer func() { <-d.syncs }()
	return errors.Join(syncPath(path), syncPath(filepath.Dir(path)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

func diskError(err error) error {
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fault.New(fault.NoSpace, "the disk is full: %w", err)
	}
	return err
}
