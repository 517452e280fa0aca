package job

import (
	"context"

	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// ShardWork asks every shard of a table one question that is usually quick to answer. Each node gets its shards in one
// call, and works on them side by side, so that the answers take one round trip.
type ShardWork[Request, Result any] struct {
	Table   *schema.Table
	Method  worklist.Method[Request, int, Result]
	Request Request
	// Unit says where a shard may be asked.
	Unit func(shard int) schedule.Unit
	Done func(Result)
	// Brief is as in schedule.Work.
	Brief bool
}

// ShardsAtOnce is TasksAtOnce for work that mostly waits for the shards' replicas.
func (c *Coordinator) ShardsAtOnce(cores int) int {
	const usualShards = 8 // of a small node's own
	if c.Catalog.Settings().Workers != 0 {
		return c.TasksAtOnce(cores)
	}
	return max(c.TasksAtOnce(cores), usualShards)
}

// Do makes the calls on the job's nodes.
func (w ShardWork[Request, Result]) Do(ctx context.Context, c *Coordinator) error {
	layout, _ := c.Catalog.Map()
	return schedule.Work[int, Result]{
		Fleet: c.Fleet, Map: c.Catalog.Map, Slots: c.ShardsAtOnce, Brief: w.Brief, Items: w.Table.ShardIDs(),
		Place: func(shards []int) (units []schedule.Unit) {
			for _, shard := range shards {
				units = append(units, w.Unit(shard))
			}
			return units
		},
		Lists: &schedule.Lists[int, Result]{
			Send: func(ctx context.Context, node placement.Node, header worklist.Header, shards []int, report func([]worklist.Event[Result])) error {
				return w.Method.Send(ctx, c.Client, node.Addr, header, w.Request, shards, report)
			},
			Amend: c.AmendList,
		},
		Failed: c.FailedOffShards(layout),
		Done: func(_ int, result Result) ([]int, error) {
			w.Done(result)
			return nil, nil
		},
	}.Do(ctx)
}

// AmendList is as in schedule.Lists.
func (c *Coordinator) AmendList(ctx context.Context, node placement.Node, a worklist.Amendment) error {
	_, err := worklist.Amend.Call(ctx, c.Client, node.Addr, a)
	return err
}
