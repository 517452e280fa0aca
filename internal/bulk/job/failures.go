package job

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/cluster/placement"
)

var errCutOff = errors.New("the coordinator is cut off from most nodes, or from the source")

// Failed notices the failures that retrying within this round cannot get past.
func (c *Coordinator) Failed(node placement.NodeID, err error, began *placement.Map) error {
	c.Log.Warn("a worker failed; trying again", "node", began.Nodes[node].Name, "error", err)
	layout, _ := c.Catalog.Map()
	if fault.Is(err, fault.NotLeader) && !slices.EqualFunc(layout.Shards, began.Shards, sameReplicas) {
		return schedule.Drain
	}
	if fault.Is(err, fault.SourceDown) {
		c.Progress.Beat() // the next node may wait as long, and a stall would hide the cause
	}
	if fault.Has(err, fault.SlowLink) {
		c.Fleet.Suspend(node, time.Now())
	}
	c.noteReach(layout.Nodes[node].Addr, err)
	if fault.Is(err, fault.NoSpace) && c.room.isOver(time.Now()) {
		return c.blameFullDisks(context.Background(), nil) // each node has a limit for its answer
	}
	return nil
}

// FailedOffShards is the Failed of work that needs no shard, so that moved ones are no reason to drain.
func (c *Coordinator) FailedOffShards(began *placement.Map) func(placement.NodeID, error) error {
	return func(node placement.NodeID, err error) error {
		if err := c.Failed(node, err, began); !errors.Is(err, schedule.Drain) {
			return err
		}
		return nil
	}
}

func sameReplicas(a, b placement.Shard) bool { return slices.Equal(a.Replicas, b.Replicas) }
