// Package catalog is a node's way to the cluster's shared state: tables, jobs and
// the fence, timestamps, members and the shard map.
//
// The rules are in package fence, as transitions that kv.Update applies. This
// package adds the I/O: it reaches the metas, repeats calls whose replies were
// lost, keeps a watched copy of the small state, and waits. A call that finds no
// majority of metas for half a minute gives fault.Unavailable. The writes that users
// ask for cannot be cancelled, so that an error means no change, unless it is fault.Undecided.
package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/batch"
	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/volatile"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/confirmed"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// The records that callers see are package fence's.
type (
	Job         = fence.Job
	Kind        = fence.Kind
	State       = fence.JobState
	Progress    = fence.Progress
	PhaseStart  = fence.PhaseStart
	Hold        = fence.Hold
	Claim       = fence.Claim
	Publication = fence.Publication
	Outcome     = fence.Outcome
	BadRow      = fence.BadRow
	View        = tables.View
	Database    = tables.Database
	Name        = order.Name
	Access      = access.Access
	Privilege   = access.Privilege
	Settings    = access.Settings
	Users       = access.Users
	MetaStatus  = metarpc.Status
)

// Kinds of job, states of a job, and outcomes of a load.
const (
	Import     = fence.Import
	IndexBuild = fence.IndexBuild
	DryRun     = fence.DryRun
	Delete     = fence.Delete

	Running   = fence.Running
	Succeeded = fence.Succeeded
	Failed    = fence.Failed
	Cancelled = fence.Cancelled

	Pending   = fence.Pending
	Committed = fence.Committed
	Aborted   = fence.Aborted
)

// Config says how to reach the metas.
type Config struct {
	Metas  []string
	Client *wire.Client
	// Dir is where the node remembers which catalog it has seen, and how far.
	Dir   string
	Marks volatile.Place
	// Name is the node's, if the caller is one.
	Name string
}

// Catalog is safe for concurrent use.
type Catalog struct {
	metas  *router
	mirror *mirror
	keeper keeper
	herald herald
	marks  volatile.Place
	// confirmed outlasts the process once Reached has been called.
	confirmed  *confirmed.Marks
	stamps     batch.Batcher[stampRequest, stamp]
	backdating backdating
	idRequests batch.Batcher[tables.IDRequest, takenIDs]
	changes    changes
	latest     atomic.Pointer[stamp]
	counters   [keptCounters]atomic.Pointer[counter]
	// view is the newest that Now has read.
	view atomic.Pointer[View]
	// member is this process, once it has joined.
	member       atomic.Pointer[placement.Node]
	predecessor  uint64 // set before member
	leaseDropped atomic.Bool
	slowLink     atomic.Bool
	catchingUp   atomic.Bool
	trailsBy     atomic.Int64
	disk         atomic.Pointer[placement.Disk]
	// recollection is what commitRehearsed goes by.
	recollection kv.Recollection
	// tableIDs and jobIDs are the lines of updateInLine.
	tableIDs, jobIDs line
	submissions      batch.Batcher[submission, submitted]
	// Every call of commitRehearsed passes rehearsed, since each holds its own copy of the latest changes. Those that a
	// whole backlog may make at once first pass joining or reporting, and so leave room for the jobs that are at work.
	rehearsed, joining, reporting line
	// claiming is for queued jobs. All loads share their table, so many come free at once, and their claims void each other.
	claiming line
	// silence ticks while no news comes.
	silence   *time.Ticker
	isolation isolation
	stranding stranding

	// current ends once the cluster has gone on to a version that this binary does not know.
	current  context.Context
	outdated context.CancelCauseFunc

	life  context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup
}

// Connect waits until the metas answer or ctx ends. It is fault.Corrupt if their
// catalog is another cluster's, or behind what this node has seen. A new node goes by the others.
func Connect(ctx context.Context, config Config) (*Catalog, error) {
	w, err := loadWitness(config.Dir)
	if err != nil {
		return nil, err
	}
	metas, err := newRouter(config, w)
	if err != nil {
		return nil, err
	}
	noted := metas.witness.get()
	c := &Catalog{metas: metas, mirror: newMirror(), tableIDs: make(line, 1), jobIDs: make(line, 1), silence: time.NewTicker(patience)}
	c.rehearsed, c.joining, c.reporting = make(line, 24), make(line, 1), make(line, 4)
	c.claiming, c.isolation.news = make(line, 4), time.NewTicker(isolatedAfter)
	c.backdating.calls.Serve = c.fetchBackdated
	c.stamps.Serve, c.submissions.Serve, c.idRequests.Serve = c.fetchStamps, c.recordSubmissions, c.takeIDs
	c.current, c.outdated = context.WithCancelCause(context.Background())
	c.confirmed, c.marks = confirmed.New(), config.Marks
	c.startKeeper()
	c.startHerald()
	c.view.Store(&View{})
	metas.findServing(ctx)
	if err := untilReached(ctx, func() error { return c.poll(ctx, 0) }); err != nil {
		return nil, err
	}
	compat.Reach(c.mirror.state.Load().Map.Version)
	if noted == (topology.Witness{}) {
		if err := untilReached(ctx, func() error { return c.consultNodes(ctx) }); err != nil {
			return nil, err
		}
	}
	if err := metas.witness.saveDurably(); err != nil {
		return nil, err
	}
	c.life, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	c.isolation.renew(c.life)
	c.tasks.Go(c.follow)
	c.tasks.Go(c.watchSilence)
	c.tasks.Go(c.watchIsolation)
	c.tasks.Go(c.leaveStrandedPlaces)
	c.tasks.Go(c.keepMetasTold)
	c.tasks.Go(func() { metas.witness.keepSaved(c.life, c.mirror.nodes) })
	return c, nil
}

// Close stops watching, and lets the node's lease lapse.
func (c *Catalog) Close() error {
	c.stop()
	c.tasks.Wait()
	c.confirmed.Close()
	return c.metas.witness.save()
}

func untilReached(ctx context.Context, call func() error) error {
	for {
		err := call()
		if ctx.Err() != nil || !fault.Is(err, fault.Unavailable) {
			return err
		}
		slog.Warn("waiting for the metas", "error", err)
	}
}

// update applies a transition, and runs it again after a lost reply.
func (c *Catalog) update(ctx context.Context, transition func(*kv.Tx) error) error {
	_, err := c.commit(ctx, transition)
	return err
}

// updateInLine is update for a transition that takes the next id of some kind. Of those that run at once only one
// wins, and another could lose until it timed out. So a node's go in turn.
func (c *Catalog) updateInLine(ctx context.Context, l line, transition func(*kv.Tx) error) error {
	return c.inLine(ctx, l, func() error {
		_, err := c.commitThrough(ctx, &prefetcher{Catalog: c, backsOff: l == c.jobIDs}, transition)
		return err
	})
}

func (c *Catalog) commit(ctx context.Context, transition func(*kv.Tx) error) (revision int64, err error) {
	return commitTo(ctx, &contender{prefetcher: prefetcher{Catalog: c}}, transition)
}

func commitTo(ctx context.Context, store kv.Store, transition func(*kv.Tx) error) (revision int64, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*patience, errNoMetas)
	defer cancel()
	var first int64
	lost := -1
	return kv.Update(ctx, store, func(tx *kv.Tx) error {
		lost++
		pauseAfterLosses(ctx, lost)
		if first != 0 && first < receipts.Horizon(tx) {
			return receipts.ErrForgotten
		}
		err := transition(tx)
		first = cmp.Or(first, tx.Revision())
		return err
	})
}

// decide makes a write that a user's statement asked for. Cancelling ctx, as KILL does, does not interrupt it,
// since the write could land all the same. If the metas don't answer, or not by ctx's deadline, it is fault.Undecided.
func (c *Catalog) decide(ctx context.Context, write func(context.Context) error) error {
	testhook.Wait(ctx, "before-catalog-write")
	lasting := context.WithoutCancel(ctx)
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		lasting, cancel = context.WithDeadline(lasting, deadline)
		defer cancel()
	}
	err := write(lasting)
	if err == nil {
		err = c.keepAllSeen(lasting)
	}
	if fault.Is(err, fault.Unavailable) && !errors.Is(err, fence.ErrLostPlace) || err != nil && lasting.Err() != nil {
		return fault.Undecided(err)
	}
	return err
}

// change decides a transition, and then waits until this node's copy of the watched state shows it.
func (c *Catalog) change(ctx context.Context, transition func(*kv.Tx) error) error {
	return c.decide(ctx, func(ctx context.Context) error {
		if err := c.update(ctx, transition); err != nil {
			return err
		}
		return c.refresh(ctx)
	})
}

// result is update for a transition that returns something.
func result[T any](ctx context.Context, c *Catalog, transition func(*kv.Tx) (T, error)) (T, error) {
	return resultOf(ctx, c.update, transition)
}

type updater = func(context.Context, func(*kv.Tx) error) error

func resultOf[T any](ctx context.Context, update updater, transition func(*kv.Tx) (T, error)) (value T, err error) {
	err = update(ctx, func(tx *kv.Tx) (err error) {
		value, err = transition(tx)
		return err
	})
	if err != nil {
		var zero T
		return zero, err
	}
	return value, nil
}

// once makes a transition safe to repeat.
func once(transition func(*kv.Tx) error) func(*kv.Tx) error {
	token := rand.Text()
	return func(tx *kv.Tx) error {
		_, err := receipts.Once(tx, token, func() (uint64, error) { return 0, transition(tx) })
		return err
	}
}

// eventually applies a transition in the background, however long the metas are away.
func (c *Catalog) eventually(transition func(*kv.Tx) error) {
	go func() {
		err := untilReached(c.life, func() error { return c.update(c.life, transition) })
		if err != nil && c.life.Err() == nil {
			slog.Error("could not clean up in the catalog", "error", err)
		}
	}()
}
