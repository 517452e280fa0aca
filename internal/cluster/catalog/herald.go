package catalog

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/batch"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/confirmed"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// Before a commit is confirmed, a member outside its shards knows where it lies in their logs. That is the client's
// node if it shares no computer with their replicas, and otherwise a meta. All metas hear of it a moment later.

const (
	// A commit leaves its news to one meta for heraldHedge, and then tells the others too.
	heraldHedge = 10 * time.Millisecond
	// After heraldLimit it is confirmed all the same, since it is on a majority's disks.
	heraldLimit = time.Second
	// A node tells each meta this often, and all nodes together at most 500 times a second.
	heraldEvery, heraldPerNode = 200 * time.Millisecond, 2 * time.Millisecond
)

// herald has what this node has yet to tell each meta.
type herald struct {
	rounds batch.Batcher[struct{}, struct{}]
	// quickest is the meta that ended the last round.
	quickest string
	news     chan struct{}

	mu     sync.Mutex
	untold map[string]placement.Positions // by address
}

func (c *Catalog) startHerald() {
	c.herald.untold, c.herald.news = map[string]placement.Positions{}, make(chan struct{}, 1)
	c.herald.rounds.Serve = func(callers []struct{}) ([]struct{}, error) {
		c.tellOneMeta()
		return callers, nil
	}
}

// HearCommitted takes a replica's word that a shard's log is committed up to an entry.
func (c *Catalog) HearCommitted(shard int, entry placement.Position) {
	h, addrs := &c.herald, c.metas.all()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, addr := range addrs {
		if h.untold[addr] == nil {
			h.untold[addr] = placement.Positions{}
		}
		h.untold[addr].Raise(shard, entry)
	}
	wait.Nudge(h.news)
}

// Announce returns once a member outside the shards has what HearCommitted was told, or no meta answers.
func (c *Catalog) Announce(shards []int) {
	m, _ := c.Map()
	me := c.member.Load()
	sharesFate := func(id placement.NodeID) bool { return me == nil || m.Nodes[id].BootID == me.BootID }
	if slices.ContainsFunc(shards, func(shard int) bool { return slices.ContainsFunc(m.Shards[shard].Replicas, sharesFate) }) {
		_, _ = c.herald.rounds.Do(c.life, struct{}{}) // it fails only if the node stops
	}
}

func (c *Catalog) tellOneMeta() {
	ctx, cancel := context.WithTimeout(c.life, heraldLimit)
	defer cancel()
	h, addrs := &c.herald, c.metasElsewhere()
	if !slices.Contains(addrs, h.quickest) {
		h.quickest = addrs[rand.N(len(addrs))]
	}
	told := make(chan string, len(addrs))
	insist := func(addr string) {
		for pause := heraldHedge; c.tell(ctx, addr) != nil; pause *= 2 {
			if !wait.Sleep(ctx, pause) {
				return
			}
		}
		told <- addr
	}
	first := h.quickest
	go insist(first)
	defer time.AfterFunc(heraldHedge, func() {
		for _, addr := range addrs {
			if addr != first {
				go insist(addr)
			}
		}
	}).Stop()
	select {
	case h.quickest = <-told:
	case <-ctx.Done():
		slog.Warn("no meta has heard of a commit yet")
	}
}

// metasElsewhere leaves out a meta on this node's host, which would lose power with it, unless all are there.
func (c *Catalog) metasElsewhere() []string {
	hostOf := func(addr string) string {
		host, _, _ := net.SplitHostPort(addr)
		return host
	}
	all, me := c.metas.all(), c.member.Load()
	others := slices.DeleteFunc(slices.Clone(all), func(addr string) bool { return me != nil && hostOf(addr) == hostOf(me.Addr) })
	if 2*len(others) <= len(all) || c.metas.alone.Load() { // the catalog can serve without any of them
		return all
	}
	return others
}

func (c *Catalog) tell(ctx context.Context, addr string) error {
	h := &c.herald
	h.mu.Lock()
	sent := maps.Clone(h.untold[addr])
	h.mu.Unlock()
	if len(sent) == 0 {
		return nil
	}
	news := confirmed.News{Seen: c.metas.witness.get(), Positions: sent}
	if _, err := metarpc.TellConfirmed.Call(wire.Urgent(ctx), c.metas.client, addr, news); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.untold[addr], func(shard int, entry placement.Position) bool { return entry == sent[shard] })
	return nil
}

func (c *Catalog) keepMetasTold() {
	for c.life.Err() == nil {
		select {
		case <-c.life.Done():
		case <-c.herald.news:
		}
		wait.Sleep(c.life, max(heraldEvery, time.Duration(c.mirror.nodes())*heraldPerNode))
		testhook.Wait(c.life, "before-telling-all-metas")
		// A node that is stopping tells them too.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(c.life), heraldLimit)
		var calls sync.WaitGroup
		for _, addr := range c.metas.all() {
			calls.Go(func() {
				if c.tell(ctx, addr) != nil {
					wait.Nudge(c.herald.news)
				}
			})
		}
		calls.Wait()
		cancel()
	}
}

// askMetas returns what the metas have been told.
func (c *Catalog) askMetas(ctx context.Context) (placement.Positions, error) {
	return call(ctx, c.metas, metarpc.GatherConfirmed, struct{}{}, metarpc.PollTime)
}
