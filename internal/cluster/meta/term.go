package meta

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/batch"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/rowqueue"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// restPerNode spaces the writes of joins and births. Each reads all nodes or all
// shards, and is then sent to every node, so a large cluster needs few.
const restPerNode = 250 * time.Microsecond

// term is one stretch as the elected meta. All that it keeps in memory starts afresh,
// and nothing is unsafe if an old term runs on for a while beside its successor.
type term struct {
	*session
	ctx context.Context

	oracle  oracle
	schemas schemas
	stamps  batch.Batcher[metarpc.StampRequest, metarpc.Stamps]
	joins   batch.Batcher[placement.Node, placement.NodeID]
	births  batch.Batcher[[]int, struct{}]
	// markings raise marked, the revision up to which most metas have a mark.
	markings   batch.Batcher[int64, struct{}]
	marked     atomic.Int64
	gatherings batch.Batcher[struct{}, placement.Positions]
	notes      batch.Batcher[int64, struct{}]
	roll       rollCall
	clock      clock
	chart      chart
	// addedAt is a revision by which the map had all its shards, if it has ever grown.
	addedAt atomic.Int64
	// horizon is the catalog's receipts.Horizon, or more.
	horizon atomic.Int64

	rows       rowqueue.Queues
	contention contention
	rightOfWay rightOfWay

	idsMu sync.Mutex
	ids   map[schema.TableID]*tables.IDBlock
}

// serveTerm returns when another meta leads, or may.
func (s *session) serveTerm(ctx context.Context, newLeader <-chan struct{}) {
	var controllers sync.WaitGroup
	defer controllers.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	controllers.Go(func() {
		defer end()
		for ctx.Err() == nil && s.mayServe() {
			select {
			case <-newLeader:
				return
			case <-time.After(pollEvery):
			case <-ctx.Done():
			}
		}
	})

	t := &term{session: s, ctx: ctx, oracle: oracle{store: s.store, deposed: end}, ids: map[schema.TableID]*tables.IDBlock{}}
	t.stamps.Serve = func(requests []metarpc.StampRequest) ([]metarpc.Stamps, error) { return t.oracle.serve(ctx, requests) }
	t.stamps.OnCaller = true
	t.oracle.confirm, t.oracle.applied = s.newLeadCheck().confirm, s.etcd.AppliedIndex
	t.chart.nodes = s.ExpectNodes
	t.joins.Serve, t.births.Serve, t.markings.Serve = t.recordJoins, t.recordBirths, t.serveMarkings
	t.gatherings.Serve, t.notes.Serve = t.serveGatherings, t.serveNotes
	t.joins.Rest = time.Duration(s.ExpectNodes) * restPerNode
	t.births.Rest = t.joins.Rest
	err := t.oracle.elect(ctx)
	if err == nil {
		err = t.update(func(tx *kv.Tx) error {
			t.horizon.Store(receipts.Horizon(tx))
			return nil
		})
	}
	if err == nil {
		err = t.openRoll()
	}
	if err != nil {
		slog.Warn("could not begin a term", "error", err)
		return
	}
	t.oracle.spares.open(t.lastWork(), time.Now())
	controllers.Go(t.saveMoments) // before any call, since replies wait for it
	s.term.Store(t)
	defer s.term.Store(nil)
	s.changed.Notify()
	slog.Info("this meta is elected")
	if err := t.callRoll(); err != nil {
		slog.Warn("could not finish asking the nodes what they have seen", "error", err)
		return
	}
	controllers.Go(t.keepRoll)
	t.startControllers(&controllers)
	<-ctx.Done()
	slog.Info("this meta is no longer elected")
}

// update applies a transition. An error is Unavailable if the term ended first.
func (t *term) update(transition func(*kv.Tx) error) error {
	_, err := kv.Update(t.ctx, t.store, transition)
	if err != nil && t.ctx.Err() != nil {
		return classify(err)
	}
	return err
}

func (t *term) timestamps(ctx context.Context, request metarpc.StampRequest) (metarpc.Stamps, error) {
	stamps, err := t.stamps.Do(ctx, request)
	if err == nil && request.Commits {
		err = t.oracle.moments.awaitCovered(t.ctx)
	}
	if err == nil && request.Count > 0 && request.Schema != stamps.Schema {
		stamps.Schemas, err = t.schemas.since(ctx, t.store, request.Schema, stamps)
	}
	return stamps, err
}

// join is batched, since a thousand nodes that start at once would each undo the others' compare-and-swap.
func (t *term) join(ctx context.Context, node placement.Node) (placement.NodeID, error) {
	if node.Name == "" {
		return 0, fault.New(fault.BadInput, "a node needs a name")
	}
	return t.joins.Do(ctx, node)
}

func (t *term) recordJoins(nodes []placement.Node) (ids []placement.NodeID, err error) {
	err = t.update(func(tx *kv.Tx) error {
		ids = topology.Join(tx, nodes)
		return nil
	})
	return ids, err
}

func (t *term) markBorn(ctx context.Context, shards []int) (struct{}, error) {
	return t.births.Do(ctx, shards)
}

func (t *term) recordBirths(requests [][]int) ([]struct{}, error) {
	return make([]struct{}, len(requests)), t.update(func(tx *kv.Tx) error {
		topology.MarkBorn(tx, slices.Concat(requests...))
		return nil
	})
}

// sync renews a node's lease, and answers when the watched keys have changed.
func (t *term) sync(ctx context.Context, poll metarpc.Poll) (metarpc.Changes, error) {
	if !poll.Waits() {
		err := t.feed.catchUp(ctx)
		return t.feed.since(poll.After), err
	}
	number, suspect := t.chart.polled(poll, t.clock.now(), time.Now())
	poll.Brief = poll.Brief || suspect
	// A fixed hold could keep step with a node that runs in bursts, and hide its lag.
	held, cancel := context.WithTimeout(ctx, poll.Hold()-rand.N(poll.Hold()/4))
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	changes := t.feed.await(held, poll)
	if errors.Is(context.Cause(ctx), wire.ErrDisconnected) {
		t.chart.hungUp(poll.Lease, number, t.clock.now())
	} else if ctx.Err() == nil {
		t.chart.answered(poll.Lease, time.Now())
	}
	return changes, nil
}

// takeIDs serves AUTO_INCREMENT values from memory, and writes the catalog once per block.
func (t *term) takeIDs(ctx context.Context, request tables.IDRequest) (uint64, error) {
	// The oracle proves that no successor, whose values are higher, had been elected when the call came.
	now, err := t.timestamps(ctx, metarpc.StampRequest{})
	if err != nil {
		return 0, err
	} else if request.View != 0 && request.View != now.Schema {
		return 0, fault.New(fault.Conflict, "the schema or the accounts have changed")
	}
	t.idsMu.Lock()
	defer t.idsMu.Unlock()
	block := t.ids[request.Table]
	if block == nil {
		block = new(tables.IDBlock)
	}
	if first, ok := block.Take(request); ok {
		return first, nil
	}
	var next tables.IDBlock
	err = t.update(func(tx *kv.Tx) (err error) {
		next, err = tables.ExtendIDs(tx, *block, request)
		return err
	})
	if err != nil {
		return 0, err
	}
	t.ids[request.Table] = &next
	first, _ := next.Take(request)
	return first, nil
}
