package remote

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// forwarded is a call for a leader that the caller cannot reach, but one of its followers may.
type forwarded[Req any] struct {
	Shard   int
	Leader  placement.NodeID
	Request Req
}

func forwarding[Req, Resp any](method wire.Method[Req, Led[Resp]]) wire.Method[forwarded[Req], Led[Resp]] {
	return wire.Method[forwarded[Req], Led[Resp]](method + ".forward")
}

// Forward passes other nodes' calls on to shards' leaders, by one hop at most.
func (c *Client) Forward(server *wire.Server) {
	forward(c, server, ProposeCall)
	forward(c, server, StatusCall)
}

func forward[Req, Resp any](c *Client, server *wire.Server, method wire.Method[Req, Led[Resp]]) {
	forwarding(method).Handle(server, func(ctx context.Context, f forwarded[Req]) (led Led[Resp], err error) {
		if c.unreachable(f.Leader) {
			go c.recheck(ctx, f.Leader)
			return Led[Resp]{Refused: true, Leader: f.Leader}, nil
		}
		m, _ := c.directory.Map()
		err = c.watched(ctx, m, f.Leader, f.Shard, func(ctx context.Context) (err error) {
			led, err = method.Call(ctx, c.wire, m.Nodes[f.Leader].Addr, f.Request)
			return err
		})
		if fault.Is(err, fault.Unavailable) { // the caller tries again, and must not blame this node
			return Led[Resp]{Refused: true, Leader: f.Leader}, nil
		}
		return led, err
	})
}

// unreachable reports whether the node has failed a call, and has not been heard from since.
func (c *Client) unreachable(node placement.NodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, failed := c.failed[node]
	return failed
}

// recheck finds out whether the node is still unreachable.
func (c *Client) recheck(ctx context.Context, node placement.NodeID) {
	m, _ := c.directory.Map()
	if !c.silent(ctx, m.Nodes[node].Addr) {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.failed, node)
	}
}

// detour sends the shard's next calls to the follower too.
func (c *Client) detour(ctx context.Context, shard int, follower, leader placement.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaders[shard], c.failed[leader] = follower, time.Now()
	go c.recheck(ctx, leader)
}
