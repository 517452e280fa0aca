package stage

import (
	"context"
	"fmt"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/data/columns"
)

// Rows that expire together mostly lie together by primary key. A removal retires such stretches whole, in all indexes
// at once, and its tasks write deletions only for the rest. Rows are placed by hash, so one shard shows where the
// stretches are. All shards then report the rows in them that stay, and the retirement leaves a hole for each.

// leastRetired is the rows that make a stretch worth the work that its purge takes in every index.
const leastRetired = 20_000

// mostIntervals bounds a retirement, which goes to every shard.
func mostIntervals(shards int) int {
	const inAll, least, most = 1 << 21, 1 << 10, 1 << 14
	return min(max(inAll/shards, least), most)
}

// planRetirement gives the order of a removal what it can retire.
func (l *Load) planRetirement(ctx context.Context) error {
	p := l.Plan
	if p.Options.DryRun || p.Pass == plan.DraftPass || p.Doom() == nil {
		return nil
	}
	table, err := l.Table(ctx)
	if err != nil || !plan.MayRetire(table) {
		return err
	}
	defer timeline.Begin(ctx, "survey")()
	stretches, err := l.findStretches(ctx)
	if len(stretches.Ranks) == 0 || err != nil {
		return err
	}
	most := mostIntervals(table.Shards)
	var holes []columns.Interval
	const leastHoles, leastIntervals = 16, 64
	req := worker.ScreenRequest{Order: l.Order, Stretches: stretches, MostHoles: max(2*most/table.Shards, leastHoles)}
	err = job.ShardWork[worker.ScreenRequest, worker.Screened]{
		Table: p.Table, Method: worker.Screen, Request: req, Unit: l.correctorOf, Brief: true,
		Done: func(found worker.Screened) {
			holes, l.screened = append(holes, found.Holes...), l.screened+found.Matches
		},
	}.Do(ctx, l.Coordinator)
	// Every shard stores each interval for each index, so there must be no more of them than deletions that they save.
	most = int(min(int64(most), max(stretches.Matches, leastIntervals)))
	if ranks := stretches.Ranks.Without(columns.Unite(holes)).Widest(most); len(ranks) > 0 && err == nil {
		l.Order.Retiring = &plan.Retiring{Spans: stretches.Spans, Ranks: ranks, Witnessed: stretches.Matches}
	}
	return err
}

func (l *Load) findStretches(ctx context.Context) (stretches worker.Stretches, err error) {
	const leastOnShard = 64
	least := max(leastRetired/l.Plan.Table.Shards, leastOnShard)
	if testhook.On("retire-any-rows") {
		least = 1
	}
	err = job.TableWork[int, worker.Stretches]{
		Table: l.Plan.Table, Items: []int{plan.WitnessShard}, Unit: l.correctorOf,
		Call: func(ctx context.Context, addr string, _ worker.Order, shard int) (worker.Stretches, error) {
			return worker.FindStretches.Call(ctx, l.Client, addr, worker.StretchesRequest{Order: l.Order, Shard: shard, LeastRows: least})
		},
		Done: func(_ int, found worker.Stretches) error {
			stretches = found
			return nil
		},
	}.Do(ctx, l.Coordinator)
	return stretches, err
}

// verifyRetirement holds the rows that readers will miss to those that have met the condition, or that an undo has found.
func (l *Load) verifyRetirement() error {
	if l.Order.Retiring == nil {
		return nil
	}
	if l.Built.Retiring != l.Plan.Table.Shards {
		return fmt.Errorf("%d of %d shards retire rows", l.Built.Retiring, l.Plan.Table.Shards)
	}
	found := l.Totals.Corrected
	due := l.screened - found.InHoles
	if l.Plan.Removes == nil {
		due = found.MetRetired
	}
	if found.Retired != due {
		return fmt.Errorf("%d rows would be retired, but %d should", found.Retired, due)
	}
	return nil
}
