package remote

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// LeaderCall names a shard's leader once that has a majority behind it. Asking starts an election if one is due.
const LeaderCall = wire.Method[int, placement.NodeID]("shard.leader")

// ProbeCall returns once each of some shards has such a leader.
const ProbeCall = wire.Method[[]int, struct{}]("shard.probe")

// slow is the least that a call runs before its node is doubted, and that this then has to answer a ping.
const slow = 250 * time.Millisecond

// lateFor is how long a late answer says what to expect of its node.
const lateFor = 15 * time.Second

// lateAnswer is a node's last, if that took longer than slow.
type lateAnswer struct {
	took time.Duration
	at   time.Time
}

// allowances returns how long a call may run before its node is doubted, and how long a ping may then take.
//
// A doubt costs that node and its partners more than the call does. In a large cluster each caller has its own, so a
// node that had once fallen behind would get three times the packets, and stay there. So it is allowed the more, the
// more nodes there are and the later it has just answered.
func (c *Client) allowances(m *placement.Map, node placement.NodeID) (call, ping time.Duration) {
	leeway, ping := deadline.Leeway(len(m.Nodes)), slow
	c.mu.Lock()
	defer c.mu.Unlock()
	if last, isLate := c.late[node]; isLate && time.Since(last.at) < lateFor {
		ping = min(2*last.took, slow+leeway)
	}
	return max(ping, slow+leeway/8), ping
}

func (c *Client) noteAnswer(node placement.NodeID, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if took > slow {
		c.late[node] = lateAnswer{took, time.Now()}
	} else {
		delete(c.late, node)
	}
}

// whenDoubted calls doubt from time to time while a call's node is doubted, until ctx ends. The call is expected to
// wait for so long by itself. ended takes its error.
func (c *Client) whenDoubted(ctx context.Context, m *placement.Map, node placement.NodeID, waits time.Duration, doubt func()) (ended func(error)) {
	began := time.Now()
	forCall, forPing := c.allowances(m, node)
	watch := time.AfterFunc(waits+forCall, func() {
		for pauses := (wait.Backoff{First: forCall, Longest: max(forCall, 8*slow)}); ctx.Err() == nil; pauses.Sleep(ctx) {
			if c.doubted(ctx, node, forPing) {
				doubt()
			}
		}
	})
	return func(err error) {
		if watch.Stop(); ctx.Err() == nil && !errors.Is(err, wire.ErrUnreachable) {
			c.noteAnswer(node, time.Since(began)-waits)
		}
	}
}

// watched makes a call to a node, and gives it up with fault.Unavailable as soon as the
// node is silent or slow, and another replica can do better. Neither alone is a reason,
// since a crowded node is so too, and the call would only come back to it.
func (c *Client) watched(ctx context.Context, m *placement.Map, node placement.NodeID, shard int, call func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errLeft := make(chan error, 1)
	ended := c.whenDoubted(ctx, m, node, 0, func() {
		if c.avoidable(ctx, m, node, shard) {
			errLeft <- fault.New(fault.Unavailable, "node %s is silent or slow, and shard %d answers elsewhere", m.Nodes[node].Name, shard)
			cancel()
		}
	})
	err := call(ctx)
	ended(err)
	if err != nil && len(errLeft) > 0 {
		return <-errLeft
	}
	return err
}

// doubted reports whether a node is silent, long before package liveness gives its verdict, or whether the metas call
// it slow by now. A slow link is never silent, and may take minutes over one call.
func (c *Client) doubted(ctx context.Context, id placement.NodeID, forPing time.Duration) bool {
	m, _ := c.directory.Map()
	peer := c.wire.Liveness(m.Nodes[id].Addr)
	return m.Nodes[id].Slow || peer.Overdue() || !peer.Answers(ctx, forPing) && ctx.Err() == nil
}

// avoidable reports whether the shard has left a doubted node, or only the link to that is cut.
// It is cut if the node confirms its lead to a follower at once, and then still answers no ping.
func (c *Client) avoidable(ctx context.Context, m *placement.Map, node placement.NodeID, shard int) bool {
	select {
	case <-ctx.Done():
		return false
	case found := <-c.shareInquiry(ctx, m, node, shard):
		return found.Val.(bool)
	}
}

// shareInquiry begins one for all the calls that wait for a node and shard. It notes the leader even if nobody awaits it.
func (c *Client) shareInquiry(ctx context.Context, m *placement.Map, node placement.NodeID, shard int) <-chan singleflight.Result {
	return c.inquiries.DoChan(fmt.Sprint(node, shard), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shunned)
		defer cancel()
		return c.inquire(ctx, m, node, shard), nil
	})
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
