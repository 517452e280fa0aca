package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// A new node asks so many of the others, for so long.
const (
	consulted    = 8
	consultLimit = time.Second
)

// Introduce makes this node, which has joined, known to the others. It then keeps connections only
// with nodes that follow the same era of the catalog, and that no later process has replaced.
func (c *Catalog) Introduce(server *wire.Server) {
	metarpc.AskWitness.Handle(server, func(context.Context, struct{}) (metarpc.Testimony, error) {
		return metarpc.Testimony{From: c.member.Load().Name, Seen: c.metas.witness.get()}, nil
	})
	metarpc.AnswerSightings(server, c.metas.client)
	metarpc.AnswerEchoes(server, c.metas.client)
	metarpc.Note.Handle(server, c.note)
	c.tasks.Go(c.suspectLostZones)
	me := c.member.Load()
	c.metas.client.Identify(
		func() wire.Identity {
			return wire.Identity{Era: c.metas.witness.get().Era, Node: uint32(me.ID), Start: me.Starts}
		},
		func(node uint32) uint64 { return c.mirror.state.Load().Map.Nodes[placement.NodeID(node)].Starts },
	)
}

// suspectLostZones spares the calls to a zone that has lost all its leases from each waiting out a silence.
func (c *Catalog) suspectLostZones() {
	var suspects map[placement.NodeID]string
	for c.life.Err() == nil {
		m, changed := c.Map()
		for _, addr := range suspects {
			c.metas.client.Liveness(addr).Suspect(false)
		}
		suspects = m.InLostZones()
		for _, addr := range suspects {
			c.metas.client.Liveness(addr).Suspect(true)
		}
		select {
		case <-changed:
		case <-c.life.Done():
		}
	}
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

// consultNodes checks the catalog against what other nodes have seen. If none answers, the node starts all the same,
// since it may be needed to give them up, unless they may have gone on with a meta that is out of reach.
func (c *Catalog) consultNodes(ctx context.Context) error {
	m, _ := c.Map()
	addrs := map[placement.NodeID]string{}
	for _, shard := range rand.Perm(len(m.Shards)) {
		for _, id := range m.Shards[shard].Replicas {
			if node := m.Nodes[id]; len(addrs) < consulted && !node.GivenUp {
				addrs[id] = node.Addr
			}
		}
	}
	client := c.metas.client.Separate() // whose connections, being nameless, must not be used later
	defer client.Close()
	brief, cancel := context.WithTimeout(ctx, consultLimit)
	defer cancel()
	witnesses := wire.Survey(brief, client, metarpc.AskWitness, addrs, struct{}{})
	if len(witnesses) == 0 && c.metas.name != "" && len(m.Shards) > 0 && m.Shards[0].Born {
		if err := c.checkNoRival(ctx); err != nil {
			wait.Sleep(ctx, consultLimit)
			return err
		}
	}
	return c.update(ctx, func(tx *kv.Tx) error {
		cluster, err := topology.ReadCluster(tx)
		if err != nil {
			return err
		}
		for id, other := range witnesses {
			if err := cluster.Admit(other.Seen); err != nil {
				return fault.New(fault.Corrupt, "the node at %s refuses this catalog: %w", addrs[id], err)
			}
		}
		return nil
	})
}

// checkNoRival refuses if some meta may have given up the elected one.
func (c *Catalog) checkNoRival(ctx context.Context) error {
	metas, err := c.Metas(ctx)
	for _, m := range metas {
		gaveUp := func(other MetaStatus) bool { return other.Elected && slices.Contains(m.GivenUp, other.Name) }
		if !m.Live && !slices.Contains(metarpc.GivenUp(metas), m.Name) || slices.ContainsFunc(metas, gaveUp) {
			return fault.New(fault.Unavailable, "this node is new and reaches no other, and they may have gone on with %s: "+
				"mend the network, start either, or give that meta up", m.Name)
		}
	}
	return err
}
