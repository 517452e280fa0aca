package job

import (
	"context"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// TableWork is calls about one table that leave nothing on their workers.
type TableWork[Item, Result any] struct {
	Table *schema.Table
	Items []Item
	// Unit says where an item may run.
	Unit func(Item) schedule.Unit
	Call func(ctx context.Context, addr string, order worker.Order, item Item) (Result, error)
	Done func(Item, Result) error
}

// OrderToRead returns what goes with calls that only read a table.
func (c *Coordinator) OrderToRead(table *schema.Table) (worker.Order, error) {
	recipe := &plan.Recipe{Table: table, Input: plan.AnyKind{Kind: plan.OnlyRead{}}}
	// A worker keeps the first recipe of each encoding, and a successor may have taken a later snapshot. The recipe's own
	// Encoding would not tell them apart, since it leaves out which loads the table has.
	definition, err := wire.Marshal(table)
	return worker.Order{Hold: c.Hold, Recipe: recipe, Encoding: xxh3.Hash(definition)}, err
}

// Do makes the calls on the job's nodes.
func (w TableWork[Item, Result]) Do(ctx context.Context, c *Coordinator) error {
	layout, _ := c.Catalog.Map()
	order, err := c.OrderToRead(w.Table)
	if err != nil {
		return err
	}
	return schedule.Work[Item, Result]{
		Fleet: c.Fleet, Map: c.Catalog.Map, Slots: c.TasksAtOnce, Items: w.Items,
		Place: func(items []Item) (units []schedule.Unit) {
			for _, item := range items {
				units = append(units, w.Unit(item))
			}
			return units
		},
		Run: func(ctx context.Context, node placement.Node, item Item, _ func()) (Result, error) {
			return w.Call(ctx, node.Addr, order, item)
		},
		Failed: c.FailedOffShards(layout), // a unit follows its shard when that moves
		Done:   func(item Item, result Result) ([]Item, error) { return nil, w.Done(item, result) },
	}.Do(ctx)
}
