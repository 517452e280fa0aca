package remote

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// Led is the answer to a call that only a shard's leader serves.
type Led[T any] struct {
	Value T
	// Refused says that this node doesn't lead and did nothing.
	Refused bool `cbor:",omitempty"`
	// Leader is the leader as far as this node knows.
	Leader placement.NodeID
	// Committed lies at or after the entry of a proposal.
	Committed placement.Position
}

// onLeader makes a call that only the shard's leader serves, through a follower if the link to that is cut.
func onLeader[Req, Resp any](ctx context.Context, c *Client, shard int, method wire.Method[Req, Led[Resp]], req Req) (resp Resp, err error) {
	err = c.fanOut(ctx, []int{shard}, search{}, func(ctx context.Context, node placement.Node, _ []int) error {
		led, err := method.Call(ctx, c.wire, node.Addr, req)
		leader := led.Leader
		passOn := err == nil && led.Refused && leader != node.ID && c.unreachable(leader)
		if passOn {
			led, err = forwarding(method).Call(ctx, c.wire, node.Addr, forwarded[Req]{shard, leader, req})
		}
		switch {
		case err != nil:
			return err
		case led.Refused:
			c.noteLeader(shard, led.Leader)
			return fault.New(fault.NotLeader, "shard %d has no leader", shard)
		case passOn, c.servedFor(leader, node.ID):
			c.detour(leader, node.ID)
			c.noteLeader(shard, leader)
		default:
			c.endOutage(node.ID)
			c.noteLeader(shard, leader)
		}
		if c.HearCommitted != nil {
			c.HearCommitted(shard, led.Committed)
		}
		resp = led.Value
		return nil
	})
	return resp, err
}

// servedFor reports whether a follower has answered for a leader that this node misses. It does so if the shard
// already has what a proposal asks for, and that says nothing good of the link to the leader.
func (c *Client) servedFor(leader, answerer placement.NodeID) bool {
	if leader == answerer || leader == 0 {
		return false
	}
	m, _ := c.directory.Map()
	return c.unreachable(leader) || c.wire.Liveness(m.Nodes[leader].Addr).Silent()
}

// noteLeader ignores 0, which stands for an unknown one.
func (c *Client) noteLeader(shard int, leader placement.NodeID) {
	if leader != 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.leaders[shard] = leader
	}
}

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
	relayCall.Handle(server, c.relay)
}

func forward[Req, Resp any](c *Client, server *wire.Server, method wire.Method[Req, Led[Resp]]) {
	forwarding(method).Handle(server, func(ctx context.Context, f forwarded[Req]) (led Led[Resp], err error) {
		m, _ := c.directory.Map()
		if c.unreachable(f.Leader) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.recheck(m.Nodes[f.Leader])
			return Led[Resp]{Refused: true, Leader: f.Leader}, nil
		}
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
