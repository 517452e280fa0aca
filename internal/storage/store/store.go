// Package store is a node's shard service. It joins the state machine of
// package shard to Raft and the network, serves the calls of package remote,
// and has package resolver find out whatever a shard is blocked on.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/volatile"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/damage"
	"bulkhead/internal/storage/replica"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// Config describes a node's store.
type Config struct {
	Node placement.NodeID
	Dir  string
	// DataDir is as in replica.Config.
	DataDir string
	// Disk is what the store and the Raft logs write through. Nil is the operating system's.
	Disk  vfs.FS
	Marks volatile.Place
	// Memory is for the data and the Raft logs together.
	Memory  int64
	Catalog *catalog.Catalog
	Server  *wire.Server
	Client  *wire.Client
	// Restart, if set, starts the process anew when a Raft log has become unreadable.
	Restart func(cause error)
	// Reached and Cutoffs are what the catalog had at the node's start.
	Cutoffs placement.Cutoffs
	Reached map[int]placement.Position
	// PeersIndependent is as damage.Watch.Condemn needs it. Only a repair calls it.
	PeersIndependent func(context.Context) bool
}

// Store serves the replicas on one node.
type Store struct {
	node    placement.NodeID
	dir     string
	damage  *damage.Watch
	catalog *catalog.Catalog
	machine *shard.Machine
	host    *replica.Host
	remote  *remote.Client
	client  *wire.Client
	gate    *yield.Gate
	memory  int64
	cores   int
	filter  atomic.Pointer[Filter]
	// longRows has the bytes for which scans of very long rows take turns.
	longRows *semaphore.Weighted
	// cursors bounds the open ones of all statements' scans. None waits for anything while it is open.
	cursors *semaphore.Weighted

	peersIndependent func(context.Context) bool

	outcomes  loadOutcomes
	idleTimes idleTimes
	barriers  barriers
	heat      *heat
	// inquiries has a sharedInquiry for the start of each transaction that readers have just waited for.
	inquiries sync.Map

	// life ends when Close begins. users counts all that may touch the machine.
	life    context.Context
	stop    context.CancelFunc
	closing sync.RWMutex
	users   sync.WaitGroup
}

// Open opens the store, joins its replicas to their groups, and starts its upkeep.
func Open(c Config) (*Store, error) {
	watch, err := damage.Open(c.Dir)
	if err != nil {
		return nil, err
	}
	s := &Store{
		node: c.Node, dir: c.Dir, damage: watch, catalog: c.Catalog, remote: remote.NewClient(c.Catalog, c.Client),
		client: c.Client, gate: yield.NewGate(),
		memory: c.Memory, cores: runtime.GOMAXPROCS(0), peersIndependent: c.PeersIndependent,
	}
	s.longRows, s.cursors = semaphore.NewWeighted(c.Memory), semaphore.NewWeighted(max(c.Memory/codec.MaxRowSize, 2))
	s.life, s.stop = context.WithCancel(context.Background())
	s.heat = s.newHeat()
	opened := make(chan struct{})
	options := mvcc.StoreOptions(c.Memory * 3 / 4)
	disk := budgetedFS{cmp.Or(c.Disk, options.FS), s.life, s.gate}
	options.FS, options.EventListener = headroom.Patient(s.life, mvcc.Paced(disk)), watch.Listener()
	s.machine, err = shard.Open(shard.Config{
		Node:     c.Node,
		Dir:      c.Dir,
		Options:  options,
		FilePath: func(id int, f replica.File) string { return replica.FilePath(raftDir(c.Dir), id, f) },
		Room: func() (uint64, error) {
			_, usable, err := headroom.ForFiles().Room(c.Dir)
			return usable, err
		},
		RoomToFree: func() (uint64, error) {
			_, usable, err := headroom.ForRows().Room(c.Dir)
			return usable, err
		},
		Now:        time.Now,
		EraseAfter: func() time.Duration { return cmp.Or(c.Catalog.Settings().EraseAfter, access.DefaultEraseAfter) },
		SweepLogs:  func(patience time.Duration) { s.host.SweepLogsSoon(patience) },
		Repair: func(id int, files []replica.File) error {
			select {
			case <-opened:
				return s.host.RepairFiles(s.life, id, files)
			default:
				return fault.New(fault.Unavailable, "the node is starting") // the entry comes again
			}
		},
	})
	if err != nil {
		return nil, unopened(fmt.Errorf("%w: %w", errInData, err))
	}
	host := hostConfig(c, watch)
	host.Machine, host.MissingLoads, host.SetAside = s.machine, s.machine.MissingLoads, s.setAside
	host.SnapshotBytes = s.machine.SnapshotBytes
	if s.host, err = replica.Open(host); err != nil {
		return nil, errors.Join(unopened(err), s.machine.Close())
	}
	close(opened)
	s.serve(c.Server)
	s.users.Go(s.upkeep)
	s.startRewriting()
	s.users.Go(s.reclaim)
	s.users.Go(s.followPressure)
	s.users.Go(func() { s.catalog.TellDisk(s.life, s.disk) })
	s.users.Go(func() { s.catalog.TellCatchingUp(s.life, s.host.CatchingUp, s.host.Behind) })
	s.users.Go(s.resolveLingering)
	s.users.Go(func() { s.catalog.RecordReached(s.life, s.host.Reached) })
	return s, nil
}

func hostConfig(c Config, watch *damage.Watch) replica.Config {
	incarnation, predecessor := c.Catalog.Incarnations()
	return replica.Config{
		Incarnation: incarnation, Predecessor: predecessor,
		Node: c.Node, Dir: raftDir(c.Dir), DataDir: c.DataDir, Disk: c.Disk, Marks: c.Marks, Directory: c.Catalog, Confirming: c.Catalog.NoteConfirmed,
		AnnounceLead: c.Catalog.AnnounceLead,
		CopyLimit:    func() int64 { return c.Catalog.Settings().RateLimit },
		Server:       c.Server, Client: c.Client, Memory: c.Memory / 4, Events: watch.Listener(), LogFailed: c.Restart,
		Quarantined: watch.Record().Quarantined, Reached: c.Reached, Cutoffs: c.Cutoffs, Urgent: shard.OfTransaction,
	}
}

// Close ends the calls in progress and closes the store.
func (s *Store) Close() error {
	s.closing.Lock()
	s.stop()
	s.closing.Unlock()
	s.users.Wait()
	return errors.Join(s.host.Close(), s.machine.Close())
}

// Host returns the node's Raft host.
func (s *Store) Host() *replica.Host { return s.host }

// Gate returns what makes bulk work give way to the statements that this store serves.
func (s *Store) Gate() *yield.Gate { return s.gate }

// noteStatement makes bulk work give way, unless it is a job itself that reads or writes.
func (s *Store) noteStatement(index schema.IndexID) {
	if index != schema.LoadedFilesID {
		s.gate.Statement()
	}
}

// Metrics returns the figures of the Pebble store that holds the data.
func (s *Store) Metrics() *pebble.Metrics { return s.machine.Metrics() }

// use runs work with the store held open. Close cancels it.
func (s *Store) use(ctx context.Context, work func(context.Context) error) error {
	errClosed := func() error { return fault.New(fault.Unavailable, "the node is shutting down") }
	if !s.enter() {
		return errClosed()
	}
	defer s.users.Done()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	err := work(ctx)
	if err != nil && s.life.Err() != nil {
		return errClosed()
	}
	return s.elsewhere(err)
}

// enter adds a user, unless the store is closing.
func (s *Store) enter() bool {
	s.closing.RLock()
	defer s.closing.RUnlock()
	if s.life.Err() != nil {
		return false
	}
	s.users.Add(1)
	return true
}

// propose logs a command, again after each thing that blocks it has ended.
func (s *Store) propose(ctx context.Context, p remote.Proposal) (result shard.Result, err error) {
	if err := s.mayLog(ctx, p); err != nil {
		return result, err
	}
	var files []replica.File
	var writer mvcc.Timestamp
	switch command := p.Command; {
	case command.Prepare != nil:
		files = command.Prepare.Attached()
	case command.Prewrite != nil:
		s.noteStatement(codec.IndexOf(command.Prewrite.Mutations[0].Key))
		writer = command.Prewrite.Txn.Start
	case command.End != nil:
		return result, s.end(ctx, p.Shard, *command.End)
	}
	encoded := p.Command.Encode()
	err = s.replica(p.Shard).Retry(ctx, writer, func() error {
		return s.unlessFull(ctx, p.Shard, func(ctx context.Context) error {
			if err := s.rehearse(ctx, p.Shard, p.Command); err != nil {
				return err
			}
			testhook.Wait(ctx, "after-rehearsal")
			result, err = resultOf(s.host.Propose(ctx, p.Shard, encoded, files))
			return err
		})
	})
	return result, err
}

// resultOf makes a command's refusal an error too.
func resultOf(applied any, err error) (shard.Result, error) {
	if err != nil {
		return shard.Result{}, err
	}
	return applied.(shard.Result), applied.(shard.Result).Err
}
