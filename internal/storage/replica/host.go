package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/volatile"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/raftlog"
	"bulkhead/internal/storage/replica/scavenger"
	"bulkhead/internal/storage/replica/staging"
	"bulkhead/internal/storage/slowlink"
)

// File names an attached file by its content.
type File = staging.File

// FileWriter writes an attached file here and on the shard's other replicas.
type FileWriter = staging.Writer

// Directory is the part of the catalog that says where shards belong.
type Directory interface {
	Map() (m *placement.Map, changed <-chan struct{})
	// MarkBorn records that shards have been bootstrapped, with their targets as members.
	MarkBorn(ctx context.Context, shards ...int) error
	// RecordReplicas stores a shard's members, unless a later version is stored.
	RecordReplicas(ctx context.Context, shard int, replicas []placement.NodeID, version uint64) error
	// Evidence returns what the shards are known to have held, with the positions of the given nodes.
	Evidence(ctx context.Context, givenUp []placement.NodeID) (placement.Evidence, error)
	// RecordCutoffs stores what next returns, for Config.Cutoffs in this node's next run.
	RecordCutoffs(ctx context.Context, next func() placement.Cutoffs) error
}

// Config sets up a Host.
type Config struct {
	Node      placement.NodeID
	Dir       string
	Disk      vfs.FS // for the logs; nil is the operating system's
	Marks     volatile.Place
	DataDir   string // the node's whole folder, if that is more than Dir. The marks outlast its absence.
	Machine   Machine
	Directory Directory
	Server    *wire.Server
	Client    *wire.Client
	Memory    int64 // the whole node's budget, of which the Host takes about a tenth
	// Events are told of damage to the log store and to staged files. LogFailed, if set, is called when Raft needs
	// an entry that cannot be read, and must end the process. Open would fail on the same entry.
	Events    *pebble.EventListener
	LogFailed func(error)
	// Quarantined are the shards that Host.Quarantine was called for in an earlier run.
	Quarantined []int
	// Reached is what Host.Reached gave in an earlier run. A shard whose every log ends before that is lost.
	Reached map[int]placement.Position
	// Confirming, if set, is called before any proposal up to that entry returns. It must not block.
	Confirming func(shard int, entry placement.Position)
	// AnnounceLead, if set, must succeed in each term before its leader logs a command: see Tenure.
	AnnounceLead func(context.Context) error
	// Incarnation is that of this process, and Predecessor that of the node's last one, or 0.
	Incarnation, Predecessor uint64
	// Cutoffs are those that the Directory has from earlier runs.
	Cutoffs placement.Cutoffs
	// MissingLoads, if set, returns the loads that are neither in the Machine nor among a shard's unapplied commands.
	MissingLoads func(shard int, loads []placement.Load, unapplied [][]byte) []placement.Load
	// SetAside, if set, keeps a copy of the node's store. It must copy Dir with checkpoint first, and then the Machine.
	SetAside func(checkpoint func(dir string) error) error
	// Urgent, if set, picks the commands for whose appends staged files make room at the disk. Otherwise all without files are.
	Urgent func(command []byte) bool
	// CopyLimit, if set, gives the bytes a second that the node may spend on snapshots, or 0 for no limit.
	CopyLimit func() int64
	// SnapshotBytes, if set, says about how much room a snapshot of a shard takes.
	SnapshotBytes func(shard int) int64
	// Tick is the unit of every timeout here. The default is 100 ms.
	Tick time.Duration
}

// Timeouts, in ticks.
const (
	electionTicks = 12 // and up to as many again, at random
	idleTicks     = 10 // before a group with nothing to do sleeps
	requestTicks  = 30 // that a request waits for a leader
	stallTicks    = 30 // before a replica that gets nowhere tries something else
	barrierTicks  = 100
	refusalTicks  = 100  // before a replica that could not store a file leads again
	cleanTicks    = 20   // between truncations and sweeps
	graceTicks    = 600  // that a file waits for its entry
	laggardTicks  = 3000 // that a log is kept for a member that doesn't advance, even if room is short
	damageTicks   = 3000 // before a replica that could not read its data is tried again
)

// Host holds a node's replicas.
type Host struct {
	config      Config
	logs        *raftlog.Store
	marks       *volatile.File
	files       *staging.Store
	transport   *transport
	link        *slowlink.Monitor
	rowRoom     headroom.Gauge
	fullPeers   sync.Map // when each last said that its disk is full
	roomAskedAt sync.Map // when each peer was last asked about that
	dropping    atomic.Pointer[[]int]
	logStuckAt  atomic.Pointer[time.Time]
	logsFirst   logsFirst
	layout      atomic.Pointer[placement.Map]
	cutoffs     *cutoffs
	stopCutoffs func()
	beforeCopy  atomic.Pointer[CopyCheck]
	retiring    atomic.Bool                   // it may be about to discard its replicas
	sweepDue    atomic.Pointer[time.Duration] // see SweepLogsSoon

	settingAside wait.Mutex                 // taken before a group's mu
	setAsideAt   map[int]placement.Position // where the logs ended in the last copy that was set aside

	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	clock       chan struct{} // a group woke
	unsurveyed  chan struct{} // a group has reason to ask its peers
	snapshotOut chan struct{} // bounds the snapshots being sent
	urgentOut   chan struct{} // and those that a majority needs, which wait for no others
	arrivals    arrivals
	copies      *rate.Limiter
	scavenger   *scavenger.Scavenger

	mu     sync.RWMutex // taken after a group's lock, never before
	closed bool
	groups map[int]*group
	awake  map[*group]struct{}
}

// Open loads the replicas in config.Dir. None takes part until its peers have vouched for it.
func Open(config Config) (*Host, error) {
	if config.Tick == 0 {
		config.Tick = 100 * time.Millisecond
	}
	logs, err := raftlog.Open(cmp.Or(config.Disk, vfs.Default), logDir(config.Dir), config.Memory, config.Events)
	if err != nil {
		return nil, err
	}
	const parallelSnapshots = 4
	h := &Host{
		config: config, logs: logs, groups: map[int]*group{}, awake: map[*group]struct{}{},
		clock: make(chan struct{}, 1), unsurveyed: make(chan struct{}, 1),
		copies:      rate.NewLimiter(rate.Inf, copyBurst),
		scavenger:   scavenger.New(),
		cutoffs:     newCutoffs(config),
		snapshotOut: make(chan struct{}, parallelSnapshots),
		urgentOut:   make(chan struct{}, parallelSnapshots),
		rowRoom:     headroom.Gauge{Reserve: headroom.ForRows(), Dir: config.Dir},
	}
	h.ctx, h.stop = context.WithCancel(context.Background())
	h.transport, h.stopCutoffs = newTransport(h), func() {}
	h.link = slowlink.New(slowlink.Config{Node: config.Node, Map: config.Directory.Map, Server: config.Server, Client: config.Client})
	layout, _ := config.Directory.Map()
	h.layout.Store(layout)
	h.files, err = staging.Open(h.ctx, staging.Config{
		Node: config.Node, Dir: filesDir(config.Dir), Memory: config.Memory, Grace: h.ticks(graceTicks),
		Holds:   func(shard int) bool { return h.group(shard) != nil },
		Peer:    func(id placement.NodeID) placement.Node { return h.layout.Load().Nodes[id] },
		Reserve: h.reserve, Peers: h.peers, Slow: h.link.Slow, Server: config.Server, Client: config.Client,
	})
	if err == nil {
		err = h.loadGroups()
	}
	if err == nil {
		err = h.openMarks()
	}
	if err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.stopCutoffs = h.startCutoffs() // only now, since it reads the groups
	raftStream.Handle(config.Server, h.transport.receive)
	askPeer.Handle(config.Server, h.answerSurvey)
	pingPeer.Handle(config.Server, h.answerPing)
	askCopies.Handle(config.Server, h.answerCopies)
	sendSnapshot.Handle(config.Server, h.receiveSnapshot)
	h.place(layout)
	for _, loop := range []func(){h.followLayout, h.keepTime, h.survey} {
		h.spawn(loop)
	}
	if !h.logsOnly() {
		h.spawn(h.clean)
	}
	return h, nil
}

// Close stops the replicas. The Machine is not called after it returns.
func (h *Host) Close() error {
	h.stopCutoffs()
	h.cutOffAll()
	h.mu.Lock()
	h.closed = true
	h.mu.Unlock()
	for _, g := range h.allGroups() {
		g.mu.Lock()
		g.halt()
		g.mu.Unlock()
	}
	h.stop()
	h.tasks.Wait()
	defer h.marks.Close()
	return h.logs.Close()
}

// enter admits a task that Close must wait for. The task ends with h.tasks.Done.
func (h *Host) enter() bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if !h.closed {
		h.tasks.Add(1)
	}
	return !h.closed
}

func (h *Host) spawn(task func()) {
	if h.enter() {
		goroutines.Go(func() {
			defer h.tasks.Done()
			task()
		})
	}
}

func (h *Host) ticks(n int) time.Duration { return time.Duration(n) * h.config.Tick }

// pause reports false if the Host closes first.
func (h *Host) pause(d time.Duration) bool { return wait.Sleep(h.ctx, d) }

func (h *Host) group(shard int) *group {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.groups[shard]
}

func (h *Host) allGroups() []*group {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.Collect(maps.Values(h.groups))
}

func logDir(dir string) string   { return filepath.Join(dir, "log") }
func filesDir(dir string) string { return filepath.Join(dir, "files") }

// FilePath is where the Host with the given Config.Dir keeps a shard's file.
func FilePath(dir string, shard int, f File) string { return staging.Path(filesDir(dir), shard, f) }

// FilePath is where a shard's file is on this node.
func (h *Host) FilePath(shard int, f File) string { return FilePath(h.config.Dir, shard, f) }

// Link is the verdict on this node's link. While that is slow, other replicas lead.
func (h *Host) Link() *slowlink.Monitor { return h.link }

// CreateFile starts a file for a later Propose on any of the shard's replicas. This node need not be one.
// The file is dropped if ctx ends before Close, and otherwise kept while ctx lasts and most of a minute more.
func (h *Host) CreateFile(ctx context.Context, shard int) *FileWriter {
	return h.files.Create(ctx, shard)
}

// RepairFiles checks that files are still whole, and fetches again any that are not.
// It costs a stat for a file that has not changed since this process hashed it.
func (h *Host) RepairFiles(ctx context.Context, shard int, files []File) error {
	return h.files.Secure(ctx, shard, files)
}

// RecheckFile is staging.Store.Recheck.
func (h *Host) RecheckFile(ctx context.Context, shard int, file File) error {
	return h.files.Recheck(ctx, shard, file)
}
