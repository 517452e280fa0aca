// Package raftlog keeps the Raft logs of all of a node's shards in one Pebble
// store. Writes are asynchronous and ordered, and all that wait share one fsync.
package raftlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/damage"
	"bulkhead/internal/storage/replica/membership"
)

// format covers the keys, State, and the encoding of entries and attached files.
const format = "1"

const (
	formatKey   = "format"
	statePrefix = 's' // shard -> State
	entryPrefix = 'e' // shard, index -> entry
)

func stateKey(shard int) []byte {
	return binary.BigEndian.AppendUint32([]byte{statePrefix}, uint32(shard))
}

func entryKey(shard int, index uint64) []byte {
	key := append(make([]byte, 0, 13), entryPrefix)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, uint32(shard)), index)
}

// Store holds the logs.
type Store struct {
	db      *pebble.DB
	options *pebble.Options
	dir     string
	stop    context.CancelFunc
	stopped chan struct{}
	pending chan struct{}
	// overdrawn counts the bytes that were offered since the disk came down to the reserve.
	overdrawn atomic.Int64
	// Cork holds back its writer. The writer in turn holds it while it reports what has been written.
	Cork wait.Cork

	mu    sync.Mutex
	queue []write
}

type write struct {
	fill func(*pebble.Batch) error
	sync bool
	done func()
}

// Open opens or creates the store in dir. memory is the whole node's budget.
func Open(disk vfs.FS, dir string, memory int64, events *pebble.EventListener) (*Store, error) {
	memtable := min(max(memory/128, 2<<20), 32<<20)
	ctx, stop := context.WithCancel(context.Background())
	options := &pebble.Options{
		FS:                          headroom.Patient(ctx, mvcc.Paced(disk)), // Pebble's own choice adds a ticker for each open file
		FormatMajorVersion:          pebble.FormatVirtualSSTables,
		MemTableSize:                uint64(memtable),
		MemTableStopWritesThreshold: 4,
		CacheSize:                   2 * memtable,
		L0StopWritesThreshold:       1000,
		Logger:                      mvcc.Logger{},
		EventListener:               events,
	}
	// The default wakes ten times a second to notice a rise in concurrency, which is fixed here.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	db, err := damage.OpenPebble(dir, options)
	if err != nil {
		stop()
		return nil, fmt.Errorf("open the Raft logs: %w", err)
	}
	if err := checkFormat(db, dir); err != nil {
		stop()
		return nil, errors.Join(err, db.Close())
	}
	s := &Store{db: db, options: options, dir: dir, stop: stop, stopped: make(chan struct{}), pending: make(chan struct{}, 1)}
	go s.run(ctx)
	return s, nil
}

func checkFormat(db *pebble.DB, dir string) error {
	stored, closer, err := db.Get([]byte(formatKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return db.Set([]byte(formatKey), []byte(format), pebble.Sync)
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if string(stored) != format {
		return fault.New(fault.Unsupported, "the Raft logs in %s have format %q, and this binary knows only %q", dir, stored, format)
	}
	return nil
}

// Close drops the writes that have not begun, as a crash would.
func (s *Store) Close() error {
	s.stop()
	<-s.stopped
	return s.db.Close()
}

// ReadFiles is damage.ReadFiles for this store.
func (s *Store) ReadFiles(pace damage.Pace) error {
	return damage.ReadFiles(s.db, s.dir, s.options, pace)
}

// Sweep takes the entries that have been truncated off the disk, which Pebble would do only under further writes.
func (s *Store) Sweep(ctx context.Context) error {
	if err := damage.RenewLogs(ctx, s.db, s.options); err != nil {
		return err
	}
	return s.db.Compact(ctx, []byte{entryPrefix}, []byte{entryPrefix + 1}, false)
}

// Shards lists the shards that have a log.
func (s *Store) Shards() ([]int, error) {
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{statePrefix}, UpperBound: []byte{statePrefix + 1}})
	if err != nil {
		return nil, err
	}
	var shards []int
	for iter.First(); iter.Valid(); iter.Next() {
		shards = append(shards, int(binary.BigEndian.Uint32(iter.Key()[1:])))
	}
	return shards, iter.Close()
}

// Ends returns where each log ends, in a store that is not open.
func Ends(dir string) (map[int]membership.Position, error) {
	s, err := Open(vfs.Default, dir, 0, &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}, BackgroundError: func(error) {}})
	if err != nil {
		return nil, err
	}
	ends := map[int]membership.Position{}
	shards, err := s.Shards()
	for _, shard := range shards {
		var state State
		err = errors.Join(err, s.get(stateKey(shard), func(b []byte) error { return wire.Unmarshal(b, &state) }))
		ends[shard] = state.Last
	}
	if err = errors.Join(err, s.Close()); err != nil {
		return nil, err
	}
	return ends, nil
}

// Sync waits until every earlier write is durable.
func (s *Store) Sync(ctx context.Context) error {
	synced := make(chan struct{})
	s.enqueue(write{
		fill: func(b *pebble.Batch) error { return b.LogData(nil, nil) },
		sync: true,
		done: func() { close(synced) },
	})
	select {
	case <-synced:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Store) enqueue(w write) {
	s.mu.Lock()
	s.queue = append(s.queue, w)
	s.mu.Unlock()
	s.Cork.Nudge(s.pending)
}

func (s *Store) run(ctx context.Context) {
	defer close(s.stopped)
	for {
		select {
		case <-s.pending:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		writes := s.queue
		s.queue = nil
		s.mu.Unlock()
		// While the disk is full nothing is acknowledged, and this node's replicas lag.
		for err := s.commit(writes); err != nil; err = s.commit(writes) {
			slog.Error("cannot write the Raft log", "error", err)
			if !wait.Sleep(ctx, time.Second) {
				return
			}
		}
		s.Cork.Hold()
		for _, w := range writes {
			w.done()
		}
		s.Cork.Release()
	}
}

func (s *Store) commit(writes []write) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	var options pebble.WriteOptions
	for _, w := range writes {
		if err := w.fill(batch); err != nil {
			return err
		}
		options.Sync = options.Sync || w.sync
	}
	switch err := headroom.ForLog().Check(s.dir); {
	case err == nil:
		s.overdrawn.Store(0)
	case !fault.Is(err, fault.NoSpace) || s.overdrawn.Add(charge(batch)) > overdraft:
		return err
	}
	return batch.Commit(&options)
}

// overdraft is how much the logs may still write once the disk is down to their reserve. New rows have stopped by
// then, but a read may need an election, or the outcome of a write that was under way.
const overdraft = 1 << 20

func charge(batch *pebble.Batch) int64 {
	if testhook.On("no-overdraft") {
		return overdraft + 1
	}
	return int64(batch.Len())
}

// Full reports whether writes wait for room on the disk.
func (s *Store) Full() bool { return s.overdrawn.Load() > overdraft }

// Checkpoint makes dir a copy of the store, mostly of hard links.
func (s *Store) Checkpoint(dir string) error { return s.db.Checkpoint(dir, pebble.WithFlushedWAL()) }
