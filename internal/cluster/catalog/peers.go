package catalog

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

const askWitness = wire.Method[struct{}, fence.Witness]("catalog.witness")

// A new node asks so many of the others, for so long.
const (
	consulted    = 8
	consultLimit = time.Second
)

// Introduce makes this node, which has joined, known to the others. It then keeps connections only
// with nodes that follow the same era of the catalog, and that no later process has replaced.
func (c *Catalog) Introduce(server *wire.Server) {
	askWitness.Handle(server, func(context.Context, struct{}) (fence.Witness, error) { return c.metas.witness.get(), nil })
	metarpc.AnswerSightings(server, c.metas.client)
	askToNote.Handle(server, c.noteForAnother)
	me := c.member.Load()
	c.metas.client.Identify(
		func() wire.Identity {
			return wire.Identity{Era: c.metas.witness.get().Era, Node: uint32(me.ID), Start: me.Starts}
		},
		func(node uint32) uint64 { return c.mirror.state.Load().Map.Nodes[placement.NodeID(node)].Starts },
	)
}

// ReachedMetas tries this node's link to each meta, since it uses only one at a time and notices no cut in the others.
func (c *Catalog) ReachedMetas(ctx context.Context) (names []string, all bool) {
	addrs := c.metas.all()
	for _, meta := range metarpc.Ask(ctx, c.metas.client, addrs) {
		if meta.Live {
			names = append(names, meta.Name)
		}
	}
	return names, len(names) == len(addrs)
}

// consultNodes checks the catalog against what other nodes have seen. If none answers, the
// node starts all the same, since it may be needed to give them up. It still reaches no shard of another era.
func (c *Catalog) consultNodes(ctx context.Context) error {
	m, _ := c.Map()
	addrs := map[placement.NodeID]string{}
	for _, shard := range m.Shards {
		for _, id := range shard.Replicas {
			if node := m.Nodes[id]; len(addrs) < consulted && !node.GivenUp {
				addrs[id] = node.Addr
			}
		}
	}
	client := c.metas.client.Separate() // whose connections, being nameless, must not be used later
	defer client.Close()
	brief, cancel := context.WithTimeout(ctx, consultLimit)
	defer cancel()
	witnesses := wire.Survey(brief, client, askWitness, addrs, struct{}{})
	return c.update(ctx, func(tx *kv.Tx) error {
		cluster, err := fence.ReadCluster(tx)
		if err != nil {
			return err
		}
		for id, seen := range witnesses {
			if err := cluster.Admit(seen); err != nil {
				return fault.New(fault.Corrupt, "the node at %s refuses this catalog: %w", addrs[id], err)
			}
		}
		return nil
	})
}
