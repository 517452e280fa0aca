package meta

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// placer keeps the shards' targets in step with the nodes.
type placer struct {
	*term
	// settled is the last map in which the plan had nothing to change.
	settled *placement.Map
}

func (p *placer) place(state *fence.State) error {
	m := state.Map
	if p.settled != nil && placement.SamePlan(m, p.settled) {
		return nil
	}
	if len(m.Shards) == 0 {
		return p.placeFirst(m)
	}
	// A shard is bootstrapped on the targets that its nodes saw, so those stand until it is, or one of them is lost.
	if slices.ContainsFunc(m.Shards, func(s placement.Shard) bool {
		return !s.Born && !slices.ContainsFunc(s.Target, func(id placement.NodeID) bool { return !m.Nodes[id].Eligible() })
	}) {
		return nil
	}
	changes := placement.Plan(m)
	if len(changes) == 0 {
		p.settled = m
		return nil
	}
	slog.Info("placing shards anew", "shards", len(changes))
	err := inBatches(p.term, slices.Sorted(maps.Keys(changes)), func(tx *kv.Tx, shard int) error {
		return topology.SetTarget(tx, shard, changes[shard])
	})
	return cmp.Or(err, p.feed.catchUp(p.ctx))
}

func (p *placer) placeFirst(m *placement.Map) error {
	open := slices.DeleteFunc(m.SortedNodes(), func(n placement.Node) bool { return !n.Eligible() })
	if len(open) < p.ExpectNodes {
		return nil
	}
	shards := cmp.Or(p.Shards, min(placement.DefaultShards(open[:p.ExpectNodes]), placement.MostShards))
	slog.Info("making the shard map", "shards", shards, "nodes", len(m.Nodes))
	targets := placement.First(m.Nodes, shards)
	return p.amend(func(tx *kv.Tx) { topology.CreateShards(tx, targets) })
}

// amend applies a transition that cannot fail, and waits until the controllers see it.
func (t *term) amend(transition func(*kv.Tx)) error {
	return cmp.Or(t.update(func(tx *kv.Tx) error {
		transition(tx)
		return nil
	}), t.feed.catchUp(t.ctx))
}

// joiningTime is how long no node must have joined before a cluster grows by itself, so that it does so once for
// them all.
const joiningTime = 10 * time.Second

// grower adds the shards that are wanted, and opens them to tables.
type grower struct {
	*term
	// nodes is how many there have been since joinedAt.
	nodes    int
	joinedAt time.Duration
	shards   int
}

// knowsAllShards reports whether a node's map has the shards that were last added. Until then it can take no work.
func (t *term) knowsAllShards(node placement.Node) bool {
	return t.chart.lastPollOf(node).After >= t.addedAt.Load()
}

func (g *grower) grow(state *fence.State) error {
	m := state.Map
	if len(m.Nodes) != g.nodes {
		g.nodes, g.joinedAt = len(m.Nodes), g.clock.now()
	}
	if len(m.Shards) != g.shards {
		g.shards = len(m.Shards)
		if len(m.Scale.Sizes) > 0 {
			g.addedAt.Store(m.Revision)
		}
	}
	switch {
	case g.shards == 0:
	case g.shards > m.OpenShards():
		unaware := func(node placement.Node) bool { return node.Live && !g.knowsAllShards(node) }
		unborn := func(shard placement.Shard) bool { return !shard.Born }
		if slices.ContainsFunc(m.Shards, unborn) || slices.ContainsFunc(m.SortedNodes(), unaware) {
			return nil
		}
		slog.Info("opening the added shards to new tables", "shards", g.shards)
		return g.amend(func(tx *kv.Tx) { topology.OpenShards(tx, g.shards) })
	case g.shards < m.Scale.Wanted:
		if targets := placement.Added(m, m.Scale.Wanted); targets != nil {
			slog.Info("adding shards", "from", g.shards, "to", m.Scale.Wanted)
			return g.amend(func(tx *kv.Tx) { topology.AddShards(tx, g.shards, targets) })
		}
	case g.clock.now()-g.joinedAt > joiningTime:
		if wanted := m.Outgrown(g.ExpectNodes); wanted > g.shards {
			return cmp.Or(g.update(func(tx *kv.Tx) error { return topology.WantShards(tx, wanted) }), g.feed.catchUp(g.ctx))
		}
	}
	return nil
}
