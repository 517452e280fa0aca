package catalog

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"time"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/confirmed"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// Only the catalog can tell that every replica of a shard has started from an old copy. So each node records how far its logs have come.

const (
	// A node whose logs grow does so this often, and all nodes together at most 20 times a second.
	recordEvery   = 2 * time.Second
	recordPerNode = 50 * time.Millisecond
	// lastRecordTime is all that a node that stops waits for the metas, which may be stopping too.
	lastRecordTime = 500 * time.Millisecond
)

// Reached returns, by shard, how far this node's earlier processes have held the committed log.
// A node calls it once, before its store opens.
func (c *Catalog) Reached(ctx context.Context) (positions map[int]placement.Position, err error) {
	c.confirmed = confirmed.Open(c.marks, filepath.Dir(c.metas.witness.path))
	err = untilReached(ctx, func() error {
		return c.update(ctx, func(tx *kv.Tx) error {
			cluster, err := topology.ReadCluster(tx)
			positions = evidence.RaiseReached(tx, c.lease(), c.confirmed.All().In(cluster))
			return err
		})
	})
	if err == nil && c.confirmed.Clear() == nil {
		c.confirmed.See(c.metas.witness.get())
	}
	return positions, err
}

// NoteConfirmed is called before a node answers that a shard's entry is committed.
func (c *Catalog) NoteConfirmed(shard int, entry placement.Position) { c.confirmed.Raise(shard, entry) }

// Evidence returns what else the shards are known to have held, with the positions of nodes that were given up.
func (c *Catalog) Evidence(ctx context.Context, givenUp []placement.NodeID) (placement.Evidence, error) {
	told, err := c.askMetas(ctx)
	if err != nil {
		return placement.Evidence{}, err
	}
	return result(ctx, c, func(tx *kv.Tx) (placement.Evidence, error) {
		evidence := evidence.Read(tx, givenUp)
		evidence.Told = told
		return evidence, nil
	})
}

// RecordReached keeps the catalog's record current until ctx ends, and once more then.
func (c *Catalog) RecordReached(ctx context.Context, reached func() map[int]placement.Position) {
	var recorded map[int]placement.Position
	record := func(ctx context.Context, store kv.Store) error {
		testhook.Wait(ctx, "before-recording-logs")
		now := reached()
		if recorded != nil && maps.Equal(now, recorded) {
			return nil
		}
		_, err := commitTo(ctx, store, func(tx *kv.Tx) error {
			evidence.RecordReached(tx, c.lease(), now)
			return nil
		})
		if err == nil {
			recorded = now
			c.confirmed.See(c.metas.witness.get())
		}
		return err
	}
	pause := func() time.Duration { return max(recordEvery, time.Duration(c.mirror.nodes())*recordPerNode) }
	for wait.Sleep(ctx, pause()) {
		if err := record(ctx, unhurried{c.metas}); err != nil && ctx.Err() == nil {
			slog.Warn("could not record how far this node's logs have come", "error", err)
		} else {
			testhook.Wait(ctx, "after-recording-logs")
		}
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastRecordTime)
	defer cancel()
	_ = record(last, c.metas) // the record before stays true
}

// unhurried is the kv.Store of a write that nobody waits for.
type unhurried struct{ *router }

func (u unhurried) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	c.Unhurried = true
	return u.router.Commit(ctx, c)
}

// Cutoffs returns the peers that this node's earlier processes have undertaken to ignore.
func (c *Catalog) Cutoffs(ctx context.Context) (cutoffs placement.Cutoffs, err error) {
	err = untilReached(ctx, func() error {
		cutoffs, err = result(ctx, c, func(tx *kv.Tx) (placement.Cutoffs, error) { return topology.Cutoffs(tx, c.lease().Node), nil })
		return err
	})
	return cutoffs, err
}

// RecordCutoffs replaces them. It calls next once the metas have answered, and perhaps again.
func (c *Catalog) RecordCutoffs(ctx context.Context, next func() placement.Cutoffs) error {
	me := c.member.Load() // a node that has dropped its lease still runs its logs
	return c.update(ctx, func(tx *kv.Tx) error {
		return topology.RecordCutoffs(tx, topology.Lease{Node: me.ID, Incarnation: me.Incarnation}, next)
	})
}
