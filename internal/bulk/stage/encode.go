package stage

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

// Encode is step 3. It runs tasks until there is a confirmed output for each.
func (l *Load) Encode(ctx context.Context) error {
	l.Progress.Enter(job.PhaseEncode)
	for {
		if l.Totals = l.Results.Totals(); l.inputIsBad(l.Totals) {
			return l.refuseInput(ctx, l.Totals)
		}
		if l.Totals.Tasks == len(l.Plan.Tasks) && l.Totals.NeedIDs > 0 {
			if err := l.assignIDs(ctx); err != nil {
				return err
			}
		}
		todo := l.Results.Todo()
		if len(todo) == 0 {
			break
		}
		if err := l.RunTasks(ctx, l.Order, FeedOf(todo), l.acceptTask(ctx)); err != nil {
			return err
		}
	}
	if l.Plan.Pass == plan.FinalPass { // the input has been counted
		l.noteOutputs()
		l.Progress.Update(func(p *catalog.Progress) { p.SkippedRows = max(p.SkippedRows, int64(len(l.Totals.BadRows))) })
		return nil
	}
	l.Progress.Update(func(p *catalog.Progress) {
		p.Rows, p.BytesDone = int64(l.Totals.Rows.Count), l.Plan.Bytes
		p.SkippedRows, p.SkippedLines = int64(len(l.Totals.BadRows)), l.Totals.SkippedLines
		p.FilteredRows = l.Totals.Filtered
		p.Warn(l.Totals.Unchecked)
	})
	if l.Input != nil {
		l.Input.Enter(ctx, l)
	}
	return nil
}

// acceptTask refuses the input as soon as it is known to be bad.
func (l *Load) acceptTask(ctx context.Context) func(plan.Result) error {
	suspect := len(l.Totals.BadRows) // bad rows, which may yet prove to come from a wrong guess
	return func(result plan.Result) error {
		l.Results.Accept(result)
		if suspect += len(result.BadRows); result.Failure != nil || len(result.BadRows) > 0 && suspect > l.Plan.Options.Tolerance() {
			if totals := l.Results.Totals(); l.inputIsBad(totals) {
				return l.refuseInput(ctx, totals)
			}
		}
		return nil
	}
}

// FeedOf brings some tasks, and no more.
func FeedOf(tasks []plan.Assignment) <-chan []plan.Assignment {
	feed := make(chan []plan.Assignment, 1)
	feed <- tasks
	close(feed)
	return feed
}

// RunTasks runs those that the feed brings, until it is closed and they are done.
func (c *Pipeline) RunTasks(ctx context.Context, order worker.Order, feed <-chan []plan.Assignment, accept func(plan.Result) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !order.Batch {
		timeline.Watch(ctx)
	}
	defer timeline.Begin(ctx, "tasks")()
	go c.watchTasks(ctx, order)
	layout, _ := c.Catalog.Map()
	var keepers map[int]placement.NodeID // an attempt may outlast the try whose draft they have
	if order.Recipe.Pass == plan.FinalPass {
		keepers = c.keepers
	}
	slots, brief := c.TasksAtOnce, order.MostlyRetires() || order.Recipe.Pass == plan.FinalPass && c.hasSmallDraft
	if brief {
		slots = c.ShardsAtOnce
	}
	return schedule.Work[plan.Assignment, plan.Result]{
		Fleet: c.Fleet, Map: c.Catalog.Map, Slots: slots, Brief: brief, More: feed,
		Place: func(todo []plan.Assignment) (units []schedule.Unit) {
			if source.IsRemote(c.Spec.URL) {
				plan.Scatter(todo)
			}
			for _, a := range todo {
				unit := schedule.Unit{Short: a.Short, Size: a.Size()}
				c.meter.begin(a.Task)
				if shard, hosted := order.Recipe.KindOf(a.Task).Host(a.Task); a.IsCorrection() {
					unit = c.correctorOf(shard)
				} else if hosted {
					unit = c.Fleet.Hosted(shard)
				} else if order.Batch {
					unit = schedule.Unit{Owner: c.ReaderOf(len(units), len(todo)), Portable: true}
				}
				units = append(units, unit)
			}
			return units
		},
		Lists: &schedule.Lists[plan.Assignment, plan.Result]{
			Send: func(ctx context.Context, node placement.Node, header worklist.Header, tasks []plan.Assignment, report func([]worklist.Event[plan.Result])) error {
				req := worker.EncodeRequest{Order: order, Owned: c.Participants.Owned[node.ID], Peers: c.Participants.Active, Keepers: keepers, AllKnown: !header.ExpectsMore}
				return worker.Encode.Send(ctx, c.Client, node.Addr, header, req, tasks, report)
			},
			Amend: c.AmendList,
		},
		Failed: func(node placement.NodeID, err error) error { return c.Failed(node, err, layout) },
		Done: func(_ plan.Assignment, result plan.Result) ([]plan.Assignment, error) {
			c.meter.finish(result)
			return nil, accept(result)
		},
	}.Do(ctx)
}

// assignIDs reserves one block for the whole load, above its explicit ids. Tasks
// that needed ids have only counted them, and now run again with their part.
func (l *Load) assignIDs(ctx context.Context) (err error) {
	if l.firstID == 0 {
		if l.Spec.Selects != nil && l.Totals.MaxID > 0 { // a statement numbers each row from the one before it
			return fault.NotSupported("a job whose workers insert both given and generated ids")
		}
		if l.firstID, err = l.reserveIDs(ctx); err != nil {
			return err
		}
	}
	table, first := l.Plan.Table, l.firstID
	position, _ := table.AutoIncrementColumn()
	column, last := table.Columns[position], first+l.Totals.NeedIDs-1
	if last < first || last > column.Type.Largest() {
		return fault.New(fault.BadInput, "column %s, of type %s, has no room for %d more AUTO_INCREMENT values after %d",
			column.Name, column.Type, l.Totals.NeedIDs, first-1).WithCode(1467)
	}
	l.Results.AssignIDs(first)
	l.Totals.MaxID = max(l.Totals.MaxID, last)
	return nil
}

// reserveIDs returns the first id of the block. A dry run only looks where it would start.
func (l *Load) reserveIDs(ctx context.Context) (uint64, error) {
	if !l.Plan.Options.DryRun {
		return l.Catalog.ReserveIDs(ctx, l.Job.Hold(), l.Totals.NeedIDs, l.Totals.MaxID)
	}
	next, err := l.Catalog.ReserveAutoIncrement(ctx, l.Plan.Table, 0, 0)
	return max(next, l.Totals.MaxID+1), err
}

// OrderFor returns what goes with each of the job's calls. The version is 0 before the claim.
func (c *Pipeline) OrderFor(recipe *plan.Recipe, version mvcc.Timestamp) worker.Order {
	return worker.Order{Hold: c.Hold, Version: version, Recipe: recipe, Encoding: recipe.Encoding() + c.abandoned}
}
