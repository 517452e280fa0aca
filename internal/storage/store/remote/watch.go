package remote

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// The calls that tell a slow node from one that is paused or cut off.
const (
	PingCall = wire.Method[struct{}, struct{}]("shard.ping")
	// LeaderCall names a shard's leader once that has a majority behind it. Asking starts an election if one is due.
	LeaderCall = wire.Method[int, placement.NodeID]("shard.leader")
)

// slow is how long a call runs before its node is doubted, and how long that then has to answer a ping.
const slow = 250 * time.Millisecond

// watched makes a call to a node, and gives it up with fault.Unavailable as soon
// as the node is silent and the shard has another leader. Silence alone is no
// reason, since a crowded node is silent too, and the call would only come back to it.
func (c *Client) watched(ctx context.Context, m *placement.Map, node placement.NodeID, shard int, call func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errDeposed := make(chan error, 1)
	watch := time.AfterFunc(slow, func() {
		for pause := slow; ctx.Err() == nil; pause = min(2*pause, 8*slow) {
			if c.silent(ctx, m.Nodes[node].Addr) && c.deposed(ctx, m, node, shard) {
				errDeposed <- fault.New(fault.Unavailable, "node %s is silent, and shard %d has another leader", m.Nodes[node].Name, shard)
				cancel()
			}
			wait.Sleep(ctx, pause)
		}
	})
	defer watch.Stop()
	err := call(ctx)
	if err != nil && len(errDeposed) > 0 {
		return <-errDeposed
	}
	return err
}

// silent shares one ping among all the calls that wait for the node.
func (c *Client) silent(ctx context.Context, addr string) bool {
	_, err, _ := c.pings.Do(addr, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), slow)
		defer cancel()
		return PingCall.Call(ctx, c.wire, addr, struct{}{})
	})
	return err != nil
}

func (c *Client) deposed(ctx context.Context, m *placement.Map, node placement.NodeID, shard int) bool {
	for _, other := range slices.DeleteFunc(slices.Clone(m.Shards[shard].Replicas), func(id placement.NodeID) bool { return id == node }) {
		if leader, err := LeaderCall.Call(ctx, c.wire, m.Nodes[other].Addr, shard); err == nil && leader != 0 {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.leaders[shard] = leader
			return leader != node
		}
	}
	return false
}
