package catalog

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
)

// While the metas are out, a statement does best to wait, since no node could serve it. But a node that misses its
// shards' other replicas as well is on the small side of a cut, and its clients should go elsewhere.

// ErrIsolated is Unavailable, and no use to try again on this node.
var ErrIsolated = fault.New(fault.Unavailable, "this node reaches neither the catalog nor most of its peers: use another node")

// A node that has had no news for isolatedAfter gives its peers firstProbe to answer, and laterProbe from then on.
const isolatedAfter, firstProbe, laterProbe = 5 * time.Second, 2 * time.Second, 500 * time.Millisecond

// isolation ends clients' calls whenever the node finds itself isolated. Each gets its try first.
type isolation struct {
	// news ticks while none comes.
	news  *time.Ticker
	heard atomic.Int64
	calls atomic.Pointer[context.Context]
	end   context.CancelCauseFunc
}

func (i *isolation) hear() {
	i.heard.Add(1)
	i.news.Reset(isolatedAfter)
}

func (i *isolation) renew(life context.Context) {
	calls, end := context.WithCancelCause(life)
	i.calls.Store(&calls)
	if i.end != nil {
		i.end(ErrIsolated)
	}
	i.end = end
}

// UntilIsolated is the context for one call that a client waits for. It ends with ErrIsolated, or when the Catalog closes.
func (c *Catalog) UntilIsolated() context.Context { return *c.isolation.calls.Load() }

func (c *Catalog) watchIsolation() {
	for i := &c.isolation; ; {
		select {
		case <-c.life.Done():
			return
		case <-i.news.C:
		}
		heard := i.heard.Load()
		for limit := firstProbe; c.missesMostPeers(limit) && heard == i.heard.Load() && c.life.Err() == nil; limit = laterProbe {
			if limit == firstProbe {
				slog.Warn("this node is isolated, so its statements fail until it reaches the others")
			}
			i.renew(c.life)
			wait.Sleep(c.life, laterProbe/5)
		}
	}
}

// missesMostPeers asks only the nodes that share a shard with this one, to which it is connected anyway.
func (c *Catalog) missesMostPeers(limit time.Duration) bool {
	me := c.member.Load()
	if me == nil {
		return false
	}
	m, _ := c.Map()
	peers := map[placement.NodeID]bool{}
	for _, shard := range m.Shards {
		if slices.Contains(shard.Replicas, me.ID) {
			for _, node := range shard.Replicas {
				peers[node] = true
			}
		}
	}
	var missed atomic.Int64
	var probes sync.WaitGroup
	for node := range peers {
		probes.Go(func() {
			if node != me.ID && !c.metas.client.Liveness(m.Nodes[node].Addr).Answers(c.life, limit) {
				missed.Add(1)
			}
		})
	}
	probes.Wait()
	return 2*int(missed.Load()) > len(peers)
}
