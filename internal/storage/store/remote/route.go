// Package remote reaches shards on any node. It defines the calls that package
// store serves, and routes them to a replica that can answer, through failovers.
package remote

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

const (
	// patience is how long a call looks for a replica that will serve it. It
	// outlasts a node's lease and the election that follows.
	patience = deadline.Call
	// shunned is how long a node that could not be reached is tried last.
	shunned = 5 * time.Second
	// slowRefusal is that of a replica which has waited for a leader in vain.
	slowRefusal = time.Second
	// callsAtOnce bounds the memory of a statement that asks every node.
	callsAtOnce = 256
)

// Directory says where the shards are.
type Directory interface {
	Map() (*placement.Map, <-chan struct{})
}

// Client routes calls to shards. It is safe for concurrent use.
type Client struct {
	// HearCommitted, if set before the first call, is told how far each proposal has found its log committed.
	HearCommitted func(shard int, entry placement.Position)
	// Local may be set before the first call.
	Local Local

	directory Directory
	wire      *wire.Client
	inquiries singleflight.Group
	hot       hotKeys

	mu      sync.Mutex
	leaders map[int]placement.NodeID
	// lastMap is the one by which it last routed a call.
	lastMap *placement.Map
	outages map[placement.NodeID]*outage
	late    map[placement.NodeID]lateAnswer
}

// NewClient returns a client that knows no leaders yet.
func NewClient(directory Directory, client *wire.Client) *Client {
	return &Client{
		directory: directory, wire: client,
		leaders: map[int]placement.NodeID{}, outages: map[placement.NodeID]*outage{}, late: map[placement.NodeID]lateAnswer{},
	}
}

// Shards returns the number of shards, which is 0 until the cluster has its nodes.
func (c *Client) Shards() int {
	m, _ := c.directory.Map()
	return len(m.Shards)
}

// OnShards calls visit once for each node that leads some of the shards (nil
// means all), concurrently. After fault.Unavailable or fault.NotLeader it calls
// again with other replicas of those shards, so a failed call must leave no trace.
func (c *Client) OnShards(ctx context.Context, shards []int, visit func(ctx context.Context, addr string, shards []int) error) error {
	if shards == nil {
		shards = make([]int, c.Shards())
		for i := range shards {
			shards[i] = i
		}
	}
	return c.fanOut(ctx, shards, search{}, byAddr(visit))
}

// OnShardsAtOnce is OnShards for calls whose answers are small. None waits for another, however many nodes there are.
func (c *Client) OnShardsAtOnce(ctx context.Context, shards []int, visit func(ctx context.Context, addr string, shards []int) error) error {
	return c.fanOut(ctx, shards, search{unbounded: true}, byAddr(visit))
}

func byAddr(visit func(context.Context, string, []int) error) func(context.Context, placement.Node, []int) error {
	return func(ctx context.Context, node placement.Node, shards []int) error {
		return visit(ctx, node.Addr, shards)
	}
}

// search is what one call has learnt by failing.
type search struct {
	tried    []placement.NodeID
	failures int
	giveUp   time.Time
	// unbounded lifts callsAtOnce.
	unbounded bool
}

func (c *Client) fanOut(ctx context.Context, shards []int, s search, visit func(context.Context, placement.Node, []int) error) error {
	m, _ := c.directory.Map()
	if len(m.Shards) == 0 {
		return fault.New(fault.Unavailable, "the cluster is still waiting for its nodes")
	}
	if slices.ContainsFunc(shards, func(shard int) bool { return shard >= len(m.Shards) }) {
		return fault.New(fault.Unavailable, "this node has yet to hear of the shards that were added")
	}
	groups := c.group(m, shards, s.tried)
	call := func(ctx context.Context, node placement.NodeID) error {
		began := time.Now()
		err := c.watched(ctx, m, node, groups[node][0], func(ctx context.Context) error {
			return visit(ctx, m.Nodes[node], groups[node])
		})
		if !fault.Is(err, fault.Unavailable, fault.NotLeader) || ctx.Err() != nil {
			return err
		}
		if fault.Is(err, fault.Unavailable) {
			c.mu.Lock()
			c.noteFailure(node)
			c.mu.Unlock()
		} else if time.Since(began) > slowRefusal { // a read names no leader, so each later one would wait here too
			for _, shard := range groups[node] {
				c.shareInquiry(ctx, m, node, shard)
			}
		}
		next, ok := s.after(ctx, node)
		if !ok {
			return fault.New(fault.Unavailable, "no replica of shard %d is serving: %w", groups[node][0], err)
		}
		return c.fanOut(ctx, groups[node], next, visit)
	}
	calls, groupCtx := goroutines.NewGroup(ctx)
	if !s.unbounded {
		calls.SetLimit(callsAtOnce)
	}
	for node := range groups {
		if len(groups) == 1 {
			return call(ctx, node)
		}
		calls.Go(func() error { return call(groupCtx, node) })
	}
	return calls.Wait()
}

// after notes a failure, and pauses once every replica has had its turn.
func (s search) after(ctx context.Context, node placement.NodeID) (search, bool) {
	if s.failures++; s.failures == 1 {
		s.giveUp = time.Now().Add(patience)
	}
	if slices.Contains(s.tried, node) {
		s.tried = nil
		if !wait.Sleep(ctx, min(time.Duration(s.failures)*5*time.Millisecond, 250*time.Millisecond)) {
			return s, false
		}
	}
	s.tried = append(slices.Clip(s.tried), node)
	return s, time.Now().Before(s.giveUp)
}

func (c *Client) group(m *placement.Map, shards []int, tried []placement.NodeID) map[placement.NodeID][]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetPassedLeaders(m)
	// A paused node costs seconds a try, so one that is slow, lacks a lease or has just
	// been silent is asked only when the others name it as their leader.
	doubt := func(node placement.NodeID, leads bool) int {
		o := c.outages[node]
		suspect := !m.Nodes[node].Prompt() || m.Nodes[node].Crowded || c.wire.Liveness(m.Nodes[node].Addr).Silent() || o != nil && (len(o.via) > 0 || time.Since(o.failedAt) < shunned)
		switch {
		case slices.Contains(tried, node) && suspect:
			return 5
		case suspect && (!leads || len(tried) == 0):
			return 4
		case slices.Contains(tried, node):
			return 3
		case suspect:
			return 2
		case !leads:
			return 1
		}
		return 0
	}
	groups := map[placement.NodeID][]int{}
	for _, shard := range shards {
		place, leader := m.Shards[shard], c.leaders[shard]
		candidates := slices.Concat(m.Leaders(shard), place.Replicas)
		if place.Moving() {
			candidates = slices.Concat(place.Replicas, place.Target)
		}
		leader = cmp.Or(c.standIn(m, cmp.Or(leader, candidates[0]), candidates), leader)
		best := slices.MinFunc(candidates, func(a, b placement.NodeID) int { return doubt(a, a == leader) - doubt(b, b == leader) })
		groups[best] = append(groups[best], shard)
	}
	return groups
}

// forgetPassedLeaders needs mu. A node that is no longer crowded takes its leads back, and only a write would show that.
func (c *Client) forgetPassedLeaders(m *placement.Map) {
	if c.lastMap != nil && c.lastMap != m {
		for shard := range c.leaders {
			if shard >= min(len(m.Shards), len(c.lastMap.Shards)) {
				continue
			} else if target := m.Shards[shard].Target; len(target) > 0 && c.lastMap.Nodes[target[0]].Crowded && !m.Nodes[target[0]].Crowded {
				delete(c.leaders, shard)
			}
		}
	}
	c.lastMap = m
}
