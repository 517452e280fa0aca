// Package worker is a node's side of bulk jobs. It encodes tasks, serves their
// output to builders, collects the entries of the shards that it owns, and builds, verifies and stages shards.
// Row data moves only between workers, never through a coordinator.
package worker

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/exchange"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/slowlink"
	"bulkhead/internal/storage/store"
)

// Config is what bulk work needs of its node.
type Config struct {
	Node placement.NodeID
	// Dir is scratch space, emptied at start.
	Dir string
	// Memory is for bulk work alone: half keeps task outputs, and half encodes and sorts.
	Memory  int64
	Catalog *catalog.Catalog
	Store   *store.Store
	Sources *source.Sources
	Server  *wire.Server
	Client  *wire.Client
}

// Worker serves the calls of this package.
type Worker struct {
	Config
	kept      *exchange.Budget
	waves     *exchange.Budget    // a part of the other half
	working   *semaphore.Weighted // bytes of the other half
	building  atomic.Int64        // shards that share the sort memory
	checking  *semaphore.Weighted // shards
	limit     *rateLimit
	unclaimed *share
	batches   *share
	link      *slowlink.Monitor
	pulses    pulses

	precedence *precedence

	mu       sync.Mutex
	sessions map[sessionKey]*session
}

// New registers the worker's calls on the node's server.
func New(config Config) (*Worker, error) {
	if err := errors.Join(os.RemoveAll(config.Dir), os.MkdirAll(config.Dir, 0o700)); err != nil {
		return nil, err
	}
	w := &Worker{
		Config:   config,
		kept:     &exchange.Budget{Limit: config.Memory / 2},
		waves:    &exchange.Budget{Limit: config.Memory / waveShare},
		working:  semaphore.NewWeighted(config.Memory / 2),
		checking: semaphore.NewWeighted(int64(config.Store.ChecksAtOnce())),
		limit:    newRateLimit(func() int64 { return config.Catalog.Settings().RateLimit }, config.Memory/8),
		link:     config.Store.Host().Link(),
		sessions: map[sessionKey]*session{},
	}
	w.precedence = newPrecedence(w.pulses.demand)
	w.unclaimed, w.batches = w.limit.newShare(unclaimedTurn), w.limit.newShare(jobTurn)
	desk := worklist.NewDesk(w.Server)
	Encode.Handle(desk, w.runTask)
	Build.Handle(desk, w.buildAndStage)
	BuildInline.Handle(w.Server, inSession(w, unlessSlow((*session).buildInline)))
	CheckKeys.Handle(w.Server, inSession(w, (*session).checkKeys))
	Locate.Handle(w.Server, inSession(w, (*session).locate))
	Inventory.Handle(w.Server, inSession(w, unlessSlow((*session).inventory)))
	Heartbeat.Handle(w.Server, w.pulses.heartbeat)
	Delays.Handle(w.Server, w.pulses.delays)
	Underway.Handle(w.Server, inSession(w, (*session).underway))
	BackUp.Handle(w.Server, inSession(w, unlessSlow((*session).backUp)))
	RecentHistory.Handle(w.Server, inSession(w, unlessSlow((*session).recentHistory)))
	FindStretches.Handle(w.Server, inSession(w, unlessSlow((*session).findStretches)))
	Screen.Handle(desk, forEachShard(w, (*session).screen))
	FindMissed.Handle(w.Server, inSession(w, unlessSlow((*session).findMissed)))
	CheckSlice.Handle(w.Server, inSession(w, unlessSlow((*session).checkSlice)))
	Export.Handle(w.Server, inSession(w, unlessSlow((*session).export)))
	FeedShard.Handle(w.Server, w.feedShard)
	Hash.Handle(w.Server, w.hash)
	Inspect.Handle(w.Server, w.inspect)
	Space.Handle(w.Server, w.space)
	Check.Handle(w.Server, w.check)
	Survey.Handle(w.Server, w.survey)
	DigestEntries.Handle(w.Server, inSession(w, unlessSlow(afterLoads((*session).digestEntries))))
	ProbeIndex.Handle(w.Server, inSession(w, unlessSlow((*session).probeIndex)))
	Glance.Handle(desk, forEachShard(w, (*session).glance))
	CountRows.Handle(desk, forEachShard(w, (*session).countRows))
	JoinRows.Handle(w.Server, inSession(w, unlessSlow((*session).joinRows)))
	pullEntries.Handle(w.Server, w.serveEntries)
	Sample.Handle(w.Server, w.sample)
	Weigh.Handle(w.Server, w.weigh)
	pull.Handle(w.Server, w.servePull)
	pullDraft.Handle(w.Server, w.serveDraft)
	return w, nil
}

// reserve waits for working memory. A need above all there is runs alone.
func (w *Worker) reserve(ctx context.Context, bytes int64) (release func(), err error) {
	bytes = min(bytes, w.Memory/2)
	defer delay.Begin(ctx, delay.Memory)()
	defer yield.Waiting(ctx)()
	if err := w.working.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { w.working.Release(bytes) }), nil
}

// yielding returns the context of work that gives way to statements.
func (w *Worker) yielding(ctx context.Context) context.Context {
	layout, _ := w.Catalog.Map()
	w.Store.Gate().SetCores(layout.OwnCores(w.Node), runtime.GOMAXPROCS(0))
	return w.Store.Gate().EnterJob(ctx)
}

func (w *Worker) space(context.Context, struct{}) (Disk, error) {
	var dir syscall.Stat_t
	free, usable, err := headroom.ForFiles().Room(w.Dir)
	err = errors.Join(err, syscall.Stat(w.Dir, &dir))
	return Disk{Device: dir.Dev, Free: free, Usable: usable}, err
}
