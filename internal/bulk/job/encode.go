package job

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
)

// tasksAtOnce is more for an object store than for files, since each task begins with a wait.
func (c *coordinator) tasksAtOnce(cores int) int {
	if c.Catalog.Settings().Workers == 0 && source.IsRemote(c.spec.URL) {
		return 3 * cores
	}
	return c.workers(cores)
}

// encode is step 3. It runs tasks until there is a confirmed output for each.
func (l *load) encode(ctx context.Context) error {
	l.progress.enter(phaseEncode)
	for {
		if l.totals = l.results.Totals(); l.inputIsBad(l.totals) {
			return l.refuseInput(ctx, l.totals)
		}
		if l.totals.Tasks == len(l.plan.Tasks) && l.totals.NeedIDs > 0 {
			if err := l.assignIDs(ctx); err != nil {
				return err
			}
		}
		todo := l.results.Todo()
		if len(todo) == 0 {
			break
		}
		if err := l.runTasks(ctx, l.order, feedOf(todo), l.acceptTask(ctx)); err != nil {
			return err
		}
	}
	if l.plan.Pass == plan.FinalPass { // the input has been counted
		l.totals.BadRows = l.input().Totals().BadRows
		return nil
	}
	l.progress.update(func(p *catalog.Progress) {
		p.Rows, p.BytesDone = int64(l.totals.Rows.Count), l.plan.Bytes
		p.SkippedRows, p.SkippedLines = int64(len(l.totals.BadRows)), l.totals.SkippedLines
		p.FilteredRows = l.totals.Filtered
	})
	return nil
}

// acceptTask refuses the input as soon as it is known to be bad.
func (l *load) acceptTask(ctx context.Context) func(plan.Result) error {
	suspect := len(l.totals.BadRows) // bad rows, which may yet prove to come from a wrong guess
	return func(result plan.Result) error {
		l.results.Accept(result)
		if suspect += len(result.BadRows); result.Failure != nil || len(result.BadRows) > 0 && suspect > l.plan.Options.Tolerance() {
			if totals := l.results.Totals(); l.inputIsBad(totals) {
				return l.refuseInput(ctx, totals)
			}
		}
		return nil
	}
}

// feedOf brings some tasks, and no more.
func feedOf(tasks []plan.Assignment) <-chan []plan.Assignment {
	feed := make(chan []plan.Assignment, 1)
	feed <- tasks
	close(feed)
	return feed
}

// runTasks runs those that the feed brings, until it is closed and they are done.
func (c *coordinator) runTasks(ctx context.Context, order worker.Order, feed <-chan []plan.Assignment, accept func(plan.Result) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.watchTasks(ctx, order)
	layout, _ := c.Catalog.Map()
	var keepers map[int]placement.NodeID // an attempt may outlast the try whose draft they have
	if order.Recipe.Pass == plan.FinalPass {
		keepers = c.keepers
	}
	return schedule.Work[plan.Assignment, plan.Result]{
		Fleet: c.fleet, Map: c.Catalog.Map, Slots: c.tasksAtOnce, More: feed,
		Place: func(todo []plan.Assignment) (units []schedule.Unit) {
			if source.IsRemote(c.spec.URL) {
				plan.Scatter(todo)
			}
			for _, a := range todo {
				unit := schedule.Unit{Short: a.Short, Size: a.Size()}
				c.meter.begin(a.Task)
				if shard, hosted := order.Recipe.KindOf(a.Task).Host(a.Task); a.IsCorrection() {
					unit = c.correctorOf(shard)
				} else if hosted {
					unit = c.fleet.Hosted(shard)
				} else if order.Batch {
					unit = schedule.Unit{Owner: c.readerOf(len(units), len(todo)), Portable: true}
				}
				units = append(units, unit)
			}
			return units
		},
		Run: func(ctx context.Context, node placement.Node, a plan.Assignment, _ func()) (plan.Result, error) {
			req := worker.EncodeRequest{Order: order, Assignment: a, Owned: c.participants.owned[node.ID], Peers: c.participants.active}
			if shard, hosted := order.Recipe.KindOf(a.Task).Host(a.Task); hosted {
				req.Keeper = keepers[shard]
			}
			return worker.Encode.Call(ctx, c.Client, node.Addr, req)
		},
		Failed: func(node placement.NodeID, err error) error { return c.failed(node, err, layout) },
		Done: func(_ plan.Assignment, result plan.Result) ([]plan.Assignment, error) {
			c.meter.finish(result)
			return nil, accept(result)
		},
	}.Do(ctx)
}

// assignIDs reserves one block for the whole load, above its explicit ids. Tasks
// that needed ids have only counted them, and now run again with their part.
func (l *load) assignIDs(ctx context.Context) (err error) {
	if l.firstID == 0 {
		if l.spec.Selects != nil && l.totals.MaxID > 0 { // a statement numbers each row from the one before it
			return fault.NotSupported("a job whose workers insert both given and generated ids")
		}
		if l.firstID, err = l.reserveIDs(ctx); err != nil {
			return err
		}
	}
	table, first := l.plan.Table, l.firstID
	position, _ := table.AutoIncrementColumn()
	column, last := table.Columns[position], first+l.totals.NeedIDs-1
	if last < first || last > column.Type.Largest() {
		return fault.New(fault.BadInput, "column %s, of type %s, has no room for %d more AUTO_INCREMENT values after %d",
			column.Name, column.Type, l.totals.NeedIDs, first-1).WithCode(1467)
	}
	l.results.AssignIDs(first)
	l.totals.MaxID = max(l.totals.MaxID, last)
	return nil
}

// reserveIDs returns the first id of the block. A dry run only looks where it would start.
func (l *load) reserveIDs(ctx context.Context) (uint64, error) {
	if !l.plan.Options.DryRun {
		return l.Catalog.ReserveIDs(ctx, l.job.Hold(), l.totals.NeedIDs, l.totals.MaxID)
	}
	next, err := l.Catalog.ReserveAutoIncrement(ctx, l.plan.Table, 0, 0)
	return max(next, l.totals.MaxID+1), err
}
