package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/batch"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/damage"
	"bulkhead/internal/storage/replica"
)

// Config says where a Machine keeps its data.
type Config struct {
	// Node is named in the Lineage of copies.
	Node placement.NodeID
	Dir  string
	// Options come from mvcc.StoreOptions.
	Options *pebble.Options
	// FilePath locates a file that is attached to a log entry.
	FilePath func(shard int, f replica.File) string
	// Repair, if set, is called before staged files are used, to replace any that are lost or damaged.
	Repair func(shard int, files []replica.File) error
	// Room, if set, returns how many bytes of the disk RewriteRuns may still take. RoomToFree does so for the work
	// that gives room back.
	Room, RoomToFree func() (uint64, error)
	// Now and EraseAfter, if set, give the time, and how long masked entries may stay on the disk.
	Now        func() time.Time
	EraseAfter func() time.Duration
	// SweepLogs, if set, is called when the Raft logs are to give up the rows that they hold. It must not wait.
	// They may keep those that a member has lacked for less than patience.
	SweepLogs func(patience time.Duration)
}

// Machine holds all of a node's shards. It implements replica.Machine.
type Machine struct {
	node       placement.NodeID
	db         *pebble.DB
	options    *pebble.Options
	fs         vfs.FS
	filePath   func(int, replica.File) string
	repair     func(int, []replica.File) error
	room       func() (uint64, error)
	roomToFree func() (uint64, error)
	now        func() time.Time
	eraseAfter func() time.Duration
	sweepLogs  func(patience time.Duration)
	jobsAtWork func(context.Context) bool
	// keyChecks bounds those of large loads.
	keyChecks *semaphore.Weighted
	// leastMasked is the entries from which collection masks a run, and leaves its pages.
	leastMasked int64
	// mostApart is the constant, but for tests.
	mostApart int64
	dataDir   string
	// scratch holds files on their way into the store.
	scratch      string
	scratchFiles atomic.Uint64
	memoryFS     vfs.FS
	// sweepFailedAt is in Unix seconds.
	sweepFailedAt atomic.Int64
	// pools is read by flushes, which must wait for no lock that a writer may hold.
	pools     atomic.Pointer[pools]
	poolsPath string

	unions  unions
	tending tending
	flusher flusher
	inflow  inflow
	links   batch.Batcher[[]string, struct{}]

	mu     sync.Mutex
	shards map[int]*state
}

// header is the part of a shard's state that seldom changes. It is replaced, never modified.
type header struct {
	// Safe is the oldest start of a transaction that may still prewrite, and the oldest version of a load that may
	// still be prepared. It is also the base of the tables' safe points, unless Kept has a lower one.
	Safe mvcc.Timestamp
	Kept mvcc.Timestamp `cbor:",omitempty"`
	// Collected was used by releases before 0.6.
	Collected []byte
	// Prepared has, for each series, one load or some that are Shared. Ended has the last version of each.
	Prepared []prepared
	Ended    []LoadID
	// Seen has, for tables that a load has deleted from, a load that every reader sees.
	Seen []LoadID `cbor:",omitempty"`
}

// state mirrors in memory what a shard stores beside its data. Whoever applies
// may read it freely, and changes it together with the store under mu.
type state struct {
	id      int
	mu      sync.RWMutex
	applied uint64
	// dropped is set from Drop until the shard has state again.
	dropped bool
	header  header
	locks   *lockTable
	safe    safePoints
	// lastHeader is a copy for those who must not wait for mu, which is held for as long as the disk holds up a write.
	lastHeader atomic.Pointer[header]
	// lastDecided is no lower than the start of any transaction that has a record, and lastCommits caches some of
	// the tables' last commits. Only who applies uses them.
	lastDecided mvcc.Timestamp
	lastCommits map[schema.TableID]mvcc.Timestamp
	// queueHeads has the first entry of each garbage queue that is not empty.
	queueHeads map[schema.TableID]queueEntry
	// runs also changes when some are rewritten, so even who applies reads it under mu.
	runs packed.Runs
	// retired changes likewise, when some are purged.
	retired packed.Retirements
	// placed has the runs that prepared loads have put into the store, or are about to: see place.go.
	placed []placedRun
	// placing is held, before erasing, by whoever places or ends a load that has files, or replaces all data.
	placing sync.Mutex
	// erasing is held, before mu, by whoever takes entries away, stores copies of them or links a load.
	erasing wait.Mutex
	// installs counts the times that all its data was replaced. It changes under both locks.
	installs int
	// freed counts the bytes collected from each index since it was last compacted.
	freed map[Index]uint64
	// purgedAt has the Unix time at which each purgeOf last ended, since this process began.
	purgedAt sync.Map
	guesses  guesses
	// dead lists the deleted ranges whose files are still there.
	dead []pebble.KeyRange
}

// Open opens the store in c.Dir, or makes it.
func Open(c Config) (*Machine, error) {
	c.Options.EnsureDefaults()
	if c.Repair == nil {
		c.Repair = func(int, []replica.File) error { return nil }
	}
	if c.Room == nil {
		c.Room = func() (uint64, error) { return math.MaxUint64, nil }
	}
	if c.RoomToFree == nil {
		c.RoomToFree = c.Room
	}
	if c.SweepLogs == nil {
		c.SweepLogs = func(time.Duration) {}
	}
	if c.Now == nil {
		c.Now, c.EraseAfter = func() time.Time { return time.Time{} }, func() time.Duration { return math.MaxInt64 }
	}
	fs := c.Options.FS
	m := &Machine{
		node: c.Node, options: c.Options, fs: fs, filePath: c.FilePath, repair: c.Repair, room: c.Room, roomToFree: c.RoomToFree,
		now: c.Now, eraseAfter: c.EraseAfter, sweepLogs: c.SweepLogs, leastMasked: smallLoad, mostApart: mostApart, memoryFS: vfs.NewMem(),
		jobsAtWork: yield.JobsAtWork, keyChecks: semaphore.NewWeighted(keyChecksFor(c.Options.CacheSize)),
		dataDir: fs.PathJoin(c.Dir, "data"), scratch: fs.PathJoin(c.Dir, "scratch"), poolsPath: fs.PathJoin(c.Dir, "pools"),
		shards: map[int]*state{},
	}
	m.poolFiles()
	db, err := damage.OpenPebble(m.dataDir, c.Options)
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", c.Dir, err)
	}
	fs = c.Options.FS // which now has checks around it
	m.db, m.fs = db, fs
	m.flusher.db, m.links.Serve = m.db, m.ingestLinks
	if err := m.checkFormat(); err != nil {
		return nil, errors.Join(err, m.db.Close())
	}
	if err := errors.Join(fs.RemoveAll(m.scratch), fs.MkdirAll(m.scratch, 0o700), m.unions.open(fs, fs.PathJoin(c.Dir, "filters")), m.loadAll(), m.checkFirstPages()); err != nil {
		return nil, errors.Join(err, m.db.Close())
	}
	return m, nil
}

// Close closes the store. Every cursor and snapshot must be closed first.
func (m *Machine) Close() error { return m.db.Close() }

// Metrics returns the store's own figures.
func (m *Machine) Metrics() *pebble.Metrics { return m.db.Metrics() }

// get returns a copy of a state key's value, or nil.
func (m *Machine) get(userKey []byte) ([]byte, error) {
	value, closer, err := m.db.Get(mvcc.Bare(userKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// walk visits the stored keys of a span until visit returns false.
func walk(r pebble.Reader, span Span, visit func(stored, value []byte) (bool, error)) error {
	iter, err := r.NewIter(span.options())
	if err != nil {
		return err
	}
	for more := iter.First(); more && err == nil; more = more && iter.Next() {
		var value []byte
		if value, err = iter.ValueAndErr(); err == nil {
			more, err = visit(iter.Key(), value)
		}
	}
	return errors.Join(err, iter.Close())
}

func (m *Machine) loadAll() error {
	return m.eachStored(func(shard int) error { return m.load(m.shard(shard)) })
}

// eachStored visits the shards that have state in the store.
func (m *Machine) eachStored(visit func(shard int) error) error {
	iter, err := m.db.NewIter(allState().options())
	if err != nil {
		return err
	}
	for more := iter.First(); more && err == nil; {
		id := int(binary.BigEndian.Uint16(iter.Key()[2:]))
		err = visit(id)
		more = iter.SeekGE(mvcc.Bare(stateSpan(id).Hi))
	}
	return errors.Join(err, iter.Close())
}

// load replaces what s mirrors with what the store holds.
func (m *Machine) load(s *state) error {
	defer func() { s.lastHeader.Store(new(s.header)) }()
	s.locks.discard()
	s.applied, s.header, s.dead, s.lastCommits = 0, header{}, nil, nil
	s.placed = nil
	if err := m.loadRuns(s); err != nil {
		return err
	}
	if applied, err := m.get(stateKey(s.id, kindApplied)); err != nil {
		return err
	} else if applied != nil {
		s.applied = binary.BigEndian.Uint64(applied)
	}
	if stored, err := m.get(stateKey(s.id, kindHeader)); err != nil {
		return err
	} else if stored != nil {
		if err := wire.Unmarshal(stored, &s.header); err != nil {
			return err
		}
	}
	if err := errors.Join(m.loadSafePoints(s), m.loadQueueHeads(s), m.loadInline(s), m.loadLastDecided(s), m.loadRetirements(s)); err != nil {
		return err
	}
	return walk(m.db, kindSpan(s.id, kindLocks), func(_, value []byte) (bool, error) {
		var set lockSet
		if err := wire.Unmarshal(value, &set); err != nil {
			return false, err
		}
		s.locks.add(&set)
		return true, nil
	})
}

func (m *Machine) shard(id int) *state {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.shards[id]
	if s == nil {
		s = &state{id: id, locks: newLockTable(), freed: map[Index]uint64{}, queueHeads: map[schema.TableID]queueEntry{}}
		s.lastHeader.Store(new(header))
		m.shards[id] = s
	}
	return s
}

// held returns every shard that has been used, in order.
func (m *Machine) held() []*state {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.SortedFunc(maps.Values(m.shards), func(a, b *state) int { return a.id - b.id })
}

// Applied implements replica.Machine.
func (m *Machine) Applied(shard int) (uint64, error) {
	s := m.shard(shard)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.applied, nil
}

// Sync implements replica.Machine.
func (m *Machine) Sync() error { return m.db.LogData(nil, pebble.Sync) }

// Files implements replica.Machine.
func (m *Machine) Files(shard int) ([]replica.File, error) {
	var files []replica.File
	for _, load := range m.Prepared(shard) {
		files = append(files, load.Attached()...)
	}
	return files, nil
}
