package remote

import (
	"context"
	"fmt"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// LeaderCall names a shard's leader once that has a majority behind it. Asking starts an election if one is due.
const LeaderCall = wire.Method[int, placement.NodeID]("shard.leader")

// ProbeCall returns once each of some shards has such a leader.
const ProbeCall = wire.Method[[]int, struct{}]("shard.probe")

// slow is how long a call runs before its node is doubted, and how long that then has to answer a ping.
const slow = 250 * time.Millisecond

// watched makes a call to a node, and gives it up with fault.Unavailable as soon as the
// node is silent or slow, and another replica can do better. Neither alone is a reason,
// since a crowded node is so too, and the call would only come back to it.
func (c *Client) watched(ctx context.Context, m *placement.Map, node placement.NodeID, shard int, call func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errLeft := make(chan error, 1)
	watch := time.AfterFunc(slow, func() {
		for pauses := (wait.Backoff{First: slow, Longest: 8 * slow}); ctx.Err() == nil; pauses.Sleep(ctx) {
			if c.doubted(ctx, node) && c.avoidable(ctx, m, node, shard) {
				errLeft <- fault.New(fault.Unavailable, "node %s is silent or slow, and shard %d answers elsewhere", m.Nodes[node].Name, shard)
				cancel()
			}
		}
	})
	defer watch.Stop()
	err := call(ctx)
	if err != nil && len(errLeft) > 0 {
		return <-errLeft
	}
	return err
}

// doubted reports whether a node is silent, long before package liveness gives its verdict, or whether the metas call
// it slow by now. A slow link is never silent, and may take minutes over one call.
func (c *Client) doubted(ctx context.Context, id placement.NodeID) bool {
	m, _ := c.directory.Map()
	peer := c.wire.Liveness(m.Nodes[id].Addr)
	return m.Nodes[id].Slow || peer.Overdue() || !peer.Answers(ctx, slow) && ctx.Err() == nil
}

// avoidable reports whether the shard has left a doubted node, or only the link to that is cut.
// It is cut if the node confirms its lead to a follower at once, and then still answers no ping.
// All the calls that wait for the node and shard share one inquiry.
func (c *Client) avoidable(ctx context.Context, m *placement.Map, node placement.NodeID, shard int) bool {
	select {
	case <-ctx.Done():
		return false
	case found := <-c.inquiries.DoChan(fmt.Sprint(node, shard), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shunned)
		defer cancel()
		return c.inquire(ctx, m, node, shard), nil
	}):
		return found.Val.(bool)
	}
}

func (c *Client) inquire(ctx context.Context, m *placement.Map, node placement.NodeID, shard int) bool {
	began := time.Now()
	witness, leader := c.findLeader(ctx, m, node, shard)
	if leader == 0 {
		return false
	}
	c.noteLeader(shard, leader)
	if leader != node {
		return true
	}
	cut := time.Since(began) < slow/2 && !c.wire.Liveness(m.Nodes[node].Addr).Answers(ctx, slow)
	if cut {
		c.detour(node, witness)
	}
	return cut
}

// findLeader asks all replicas but one, since some may be cut off too. It returns the first answer, or zeros.
func (c *Client) findLeader(ctx context.Context, m *placement.Map, aside placement.NodeID, shard int) (witness, leader placement.NodeID) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	var first sync.Once
	for _, other := range m.Shards[shard].Replicas {
		if other != aside {
			asking.Go(func() {
				if named, err := LeaderCall.Call(ctx, c.wire, m.Nodes[other].Addr, shard); err == nil && named != 0 {
					first.Do(func() { witness, leader = other, named })
					cancel()
				}
			})
		}
	}
	asking.Wait()
	return witness, leader
}
