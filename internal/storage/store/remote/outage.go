package remote

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
)

// outage is what is known of a node that has failed a call.
type outage struct {
	failedAt, checkedAt time.Time
	// via lists the nodes that were seen to reach it meanwhile. With any, it is the link that is cut.
	via []placement.NodeID
}

// noteFailure needs mu.
func (c *Client) noteFailure(node placement.NodeID) *outage {
	if c.outages[node] == nil {
		c.outages[node] = new(outage)
	}
	c.outages[node].failedAt = time.Now()
	return c.outages[node]
}

func (c *Client) endOutage(node placement.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.outages, node)
}

// detour sends the calls for all of a leader's shards to a follower that reaches it.
func (c *Client) detour(leader, follower placement.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if o := c.noteFailure(leader); !slices.Contains(o.via, follower) {
		o.via = append(o.via, follower)
	}
}

// standIn names the replica that serves for a leader whose link is cut, or 0. It needs mu.
func (c *Client) standIn(m *placement.Map, leader placement.NodeID, replicas []placement.NodeID) placement.NodeID {
	for _, id := range replicas {
		if o := c.outages[id]; o != nil && len(o.via) > 0 {
			c.recheck(m.Nodes[id])
		}
	}
	if o := c.outages[leader]; o != nil {
		if i := slices.IndexFunc(o.via, func(id placement.NodeID) bool { return slices.Contains(replicas, id) }); i >= 0 {
			return o.via[i]
		}
	}
	return 0
}

// recheck finds out, now and then and in the background, whether the node is still unreachable. It needs mu.
func (c *Client) recheck(node placement.Node) {
	o := c.outages[node.ID]
	if o == nil || time.Since(o.checkedAt) < slow {
		return
	}
	o.checkedAt = time.Now()
	go func() {
		if c.wire.Liveness(node.Addr).Answers(context.Background(), slow) {
			c.endOutage(node.ID)
		}
	}()
}

// unreachable reports whether the node has failed a call, and has not been heard from since.
func (c *Client) unreachable(node placement.NodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.outages[node] != nil
}

// cutOffAfter is how long a node that acts for another goes on while it hears from none of a shard's replicas.
const cutOffAfter = 3 * time.Second

// whenCutOff calls giveUp once no replica but self has been heard from for that long, unless the timer is stopped soon.
func (c *Client) whenCutOff(ctx context.Context, shard int, self placement.NodeID, giveUp func()) *time.Timer {
	hearsReplica := func() bool {
		m, _ := c.directory.Map()
		return shard < len(m.Shards) && slices.ContainsFunc(m.Shards[shard].Holders(), func(id placement.NodeID) bool {
			return id != self && c.wire.Liveness(m.Nodes[id].Addr).HeardWithin(cutOffAfter) || len(m.Shards[shard].Holders()) == 1
		})
	}
	return time.AfterFunc(cutOffAfter/3, func() { // it may have been cut off for the last call too
		for ctx.Err() == nil && hearsReplica() {
			wait.Sleep(ctx, slow)
		}
		giveUp()
	})
}
