package catalog

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// Join makes this process the node of that name, and holds its lease until Close. As long as
// ctx lasts it waits for the metas, and for a namesake at another address to lose its lease.
func (c *Catalog) Join(ctx context.Context, node placement.Node) (placement.NodeID, error) {
	node.Incarnation, node.Newest = rand.Uint64(), compat.Newest
	for node.ID == 0 {
		if err := untilReached(ctx, func() error { return c.join(ctx, &node) }); err != nil {
			return 0, err
		}
	}
	c.member.Store(&node)
	c.metas.moved.Notify() // the poll under way renews no lease
	return node.ID, nil
}

// join leaves the node's ID at 0 if it must be tried again.
func (c *Catalog) join(ctx context.Context, node *placement.Node) (err error) {
	m, changed := c.Map()
	old := m.Named(node.Name)
	switch {
	case old.GivenUp:
		return fault.New(fault.Denied, "node '%s' was given up: start it with an empty disk under a new name", node.Name)
	case old.Incarnation == node.Incarnation: // only the reply was lost
	case old.Live && old.Addr != node.Addr:
		slog.Warn("another node of this name is running, so this one waits for it to stop", "address", old.Addr)
		select {
		case <-changed:
		case <-ctx.Done():
		}
		return ctx.Err()
	default:
		node.Starts, c.predecessor = old.Starts+1, old.Incarnation // the metas refuse it if another has come between
	}
	if node.ID, err = call(ctx, c.metas, metarpc.Join, *node, metarpc.PollTime); err != nil {
		return err
	}
	return c.refresh(ctx)
}

// Incarnations returns that of this process, and that of the node's last one. Either is 0 if there is none.
func (c *Catalog) Incarnations() (own, predecessor uint64) {
	if node := c.member.Load(); node != nil {
		return node.Incarnation, c.predecessor
	}
	return 0, 0
}

// DropLease lets the node's lease lapse for good, so that it gets no work. It keeps its name.
func (c *Catalog) DropLease() { c.leaseDropped.Store(true) }

// TellLink has the node's polls say whether its link is slow, beginning with a new one.
func (c *Catalog) TellLink(slow bool) {
	c.slowLink.Store(slow)
	c.metas.moved.Notify()
}

// TellCatchingUp has the node's polls say so, and how far behind it is, until ctx ends. A moment's lag is not worth moving any work.
func (c *Catalog) TellCatchingUp(ctx context.Context, catchingUp func() bool, behind func() time.Duration) {
	const look, moment = 250 * time.Millisecond, time.Second
	for since := time.Now(); wait.Sleep(ctx, look); {
		if !catchingUp() {
			since = time.Now()
		}
		lasts, by := time.Since(since) > moment, behind()
		hasFallen := time.Duration(c.trailsBy.Swap(int64(by))) < metarpc.FarBehind && by >= metarpc.FarBehind
		if c.catchingUp.Swap(lasts) != lasts || hasFallen {
			c.metas.moved.Notify()
		}
	}
}

func (c *Catalog) lease() topology.Lease {
	if node := c.member.Load(); node != nil && !c.leaseDropped.Load() {
		return topology.Lease{Node: node.ID, Incarnation: node.Incarnation}
	}
	return topology.Lease{}
}

// awaitLease gives the elected meta some time to notice that this node is back. Until then it drops all that is queued
// under the lease, also what has only just come.
func (c *Catalog) awaitLease(ctx context.Context, lease topology.Lease, patience time.Duration) error {
	if lease == (topology.Lease{}) {
		return nil
	}
	if err := c.refresh(ctx); err != nil { // a process that was paused has yet to hear of the lapse
		return err
	}
	for expired := time.After(patience); ; {
		m, changed := c.Map()
		if !lease.Lapsed(m) {
			return nil
		}
		select {
		case <-changed:
		case <-expired:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// AwaitReplacement returns when ctx ends, or once a later process has joined under this one's name. This one must
// then end: the other has voted for its replicas. A lease that merely lapsed needs nothing, since the next poll renews it.
func (c *Catalog) AwaitReplacement(ctx context.Context) error {
	for me := c.member.Load(); ; {
		m, changed := c.Map()
		if now := m.Nodes[me.ID]; now.Incarnation != me.Incarnation {
			return fault.New(fault.Fenced, "this node has been replaced: a later process, at %s, has joined as '%s'", now.Addr, me.Name)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Map is this node's copy of the cluster's layout. The channel is closed when there is a newer one.
func (c *Catalog) Map() (m *placement.Map, changed <-chan struct{}) {
	state, changed := c.mirror.watch(c.mirror.layout)
	return state.Map, changed
}

// MarkBorn records that the shards have been bootstrapped on their targets.
func (c *Catalog) MarkBorn(ctx context.Context, shards ...int) error {
	_, err := call(ctx, c.metas, metarpc.MarkBorn, shards, metarpc.PollTime)
	return err
}

// RecordReplicas stores a shard's members as of a Raft index, unless later ones are stored.
func (c *Catalog) RecordReplicas(ctx context.Context, shard int, replicas []placement.NodeID, confIndex uint64) error {
	return c.update(ctx, func(tx *kv.Tx) error { return topology.RecordReplicas(tx, shard, replicas, confIndex) })
}

// Drain has a node's replicas moved to the others, while it goes on serving.
func (c *Catalog) Drain(ctx context.Context, name string) error {
	return c.markNode(ctx, name, func(n *placement.Node) { n.Draining = true })
}

// Undrain lets a drained node hold replicas again.
func (c *Catalog) Undrain(ctx context.Context, name string) error {
	return c.markNode(ctx, name, func(n *placement.Node) { n.Draining = false })
}

// GiveUp declares a node lost for good, so that no shard waits for it. A write that only it
// and other lost disks held is gone. It is refused while the node holds its lease.
func (c *Catalog) GiveUp(ctx context.Context, name string) error {
	return c.markNode(ctx, name, func(n *placement.Node) { n.GivenUp = true })
}

// MarkCrowded has others lead the shards of some nodes for a while, and ends some marks. The caller has chosen them by placement.Map.Spare.
func (c *Catalog) MarkCrowded(ctx context.Context, nodes, inPlaceOf []placement.NodeID) error {
	now := time.Now()
	return c.change(ctx, func(tx *kv.Tx) error {
		topology.MarkCrowded(tx, nodes, inPlaceOf, now)
		return nil
	})
}

func (c *Catalog) markNode(ctx context.Context, name string, mark func(*placement.Node)) error {
	return c.change(ctx, onceHeld(ctx, func(tx *kv.Tx) error { return topology.Retire(tx, name, mark) }))
}

// Metas asks every meta how it is. It needs no majority.
func (c *Catalog) Metas(ctx context.Context) ([]MetaStatus, error) {
	return metarpc.Survey(ctx, c.metas.client, c.metas.all())
}

// GiveUpMeta declares a meta lost for good: see metarpc.Abandon.
func (c *Catalog) GiveUpMeta(ctx context.Context, name string) error {
	return c.decide(ctx, func(ctx context.Context) error {
		return metarpc.Abandon(ctx, c.metas.client, c.metas.all(), name, false)
	})
}
