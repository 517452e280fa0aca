package catalog

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/batch"
	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/notary"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// Nothing is confirmed that rests on a revision until that revision is noted: see package notary.

// keeper knows up to which revision the catalog is noted.
type keeper struct {
	kept atomic.Int64
	// rounds have a revision noted on enough disks, and saves do so on this node's.
	rounds batch.Batcher[int64, struct{}]
	saves  batch.Batcher[struct{}, struct{}]
}

func (k *keeper) raise(revision int64) {
	for kept := k.kept.Load(); kept < revision && !k.kept.CompareAndSwap(kept, revision); {
		kept = k.kept.Load()
	}
}

func (c *Catalog) startKeeper() {
	c.keeper.rounds.Serve = func(revisions []int64) ([]struct{}, error) {
		callers := make([]struct{}, len(revisions))
		if slices.Max(revisions) <= c.keeper.kept.Load() {
			return callers, nil
		}
		return callers, c.noteAllSeen()
	}
	c.keeper.saves.Serve = func(callers []struct{}) ([]struct{}, error) {
		if err := c.life.Err(); err != nil {
			return nil, err
		}
		return callers, c.metas.witness.saveDurably()
	}
}

// keep returns once a revision that this node has seen is noted.
func (c *Catalog) keep(ctx context.Context, revision int64) error {
	if revision <= c.keeper.kept.Load() {
		return nil
	}
	_, err := c.keeper.rounds.Do(ctx, revision)
	return err
}

// keepForAll is keep that then tells the elected meta, which tells the other nodes with their timestamps. One note serves all.
func (c *Catalog) keepForAll(ctx context.Context, revision int64) error {
	if revision <= c.keeper.kept.Load() {
		return nil
	}
	err := c.keep(ctx, revision)
	if err == nil {
		go c.Now(c.life) //nolint:errcheck // the others then take their own notes
	}
	return err
}

func (c *Catalog) keepAllSeen(ctx context.Context) error {
	return c.keep(ctx, c.metas.witness.get().Revision)
}

// showingLimit bounds each wait that comes before jobs are shown.
const showingLimit = 5 * time.Second

// KeepSuccesses comes before a user is shown some jobs, since a success among them confirms that job. It gives up after
// a while, so that the jobs can still be seen when no shard has a majority.
func (c *Catalog) KeepSuccesses(ctx context.Context, jobs ...Job) {
	if slices.ContainsFunc(jobs, c.mayBeUnnoted) {
		ctx, cancel := context.WithTimeout(ctx, showingLimit)
		defer cancel()
		_ = c.keepAllSeen(ctx)
	}
}

// mayBeUnnoted reports whether a job has succeeded, and it or its group is yet to be settled, which takes its Spec.
func (c *Catalog) mayBeUnnoted(job Job) bool {
	state := c.mirror.state.Load()
	_, groupIsUnsettled := state.Job(job.Group)
	return job.State == Succeeded && (job.Spec != nil || groupIsUnsettled || job.Version.Revision() > state.Revision)
}

// noteAllSeen asks the nodes. If that takes long, the elected meta does so too, since it may reach more of them.
func (c *Catalog) noteAllSeen() error {
	seen := c.metas.witness.get()
	ctx, cancel := context.WithTimeoutCause(c.life, patience, notary.ErrUnnoted)
	defer cancel()
	noted := make(chan struct{}, 2)
	insist := func(try func() error) {
		for try() != nil {
			if !wait.Sleep(ctx, notary.Hedge) {
				return
			}
		}
		noted <- struct{}{}
	}
	go insist(func() error {
		m, _ := c.Map()
		me := c.member.Load()
		if me == nil {
			_, err := c.note(ctx, seen)
			return err
		}
		return notary.Gather(ctx, m, me.ID, func(ctx context.Context, node placement.NodeID) (bool, error) {
			if node == me.ID {
				return c.note(ctx, seen)
			}
			return metarpc.Note.Call(ctx, c.metas.client, m.Nodes[node].Addr, seen)
		})
	})
	defer time.AfterFunc(hedgeAfter+deadline.Leeway(c.mirror.nodes()), func() {
		insist(func() error {
			_, err := call(ctx, c.metas, metarpc.HaveNoted, seen.Revision, metarpc.PollTime)
			return err
		})
	}).Stop()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-noted:
		c.keeper.raise(seen.Revision)
		return nil
	}
}

// note reports whether this node's disk has a state of the catalog, and not only its memory.
func (c *Catalog) note(ctx context.Context, seen topology.Witness) (bool, error) {
	w := c.metas.witness
	if w.get().Era == seen.Era {
		w.note(seen)
	} else if err := c.refresh(ctx); err != nil { // only the metas can say that one era continues another
		return false, err
	}
	if w.saved.Load() >= seen.Revision {
		return true, nil
	}
	_, err := c.keeper.saves.Do(ctx, struct{}{})
	if stopped := cmp.Or(ctx.Err(), c.life.Err()); stopped != nil {
		return false, stopped
	}
	if err != nil {
		slog.Warn("could not note the catalog's revision", "error", err)
	}
	return err == nil, nil
}

// Accept takes the operator's word for a catalog that waits for silent nodes. It still gives way to one that objects.
func Accept(ctx context.Context, client *wire.Client, addrs []string) error {
	metas, err := newRouter(Config{Metas: addrs, Client: client}, &witness{})
	if err != nil {
		return err
	}
	_, err = commitTo(ctx, metas, func(tx *kv.Tx) error {
		if roll := topology.ReadRollCall(tx); roll.Doubt != topology.Current {
			roll.Doubt = topology.Current
			roll.Store(tx)
		}
		return nil
	})
	return err
}
