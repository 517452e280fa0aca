package job

import (
	"context"
	"reflect"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const (
	// maxRanges makes a fault cost an eighth of the work at most, and cuts the scratch space alike. Each slice leaves
	// runs that overlap those of the others, and with more than eight every replica would merge the index at once.
	maxRanges = 8
	// leastSlicedRows is the size below which a table is indexed in one slice, however low the rate limit is.
	leastSlicedRows = 8192
	// leastSliceTime keeps the fixed cost of a slice, which is half a second in a fleet, small beside its work.
	// A quick build takes several ranges at a time.
	leastSliceTime = 4 * time.Second
	// slicesShare is the usual part of a build's time that its slices take. The check takes the rest.
	slicesShare = 0.8
)

// runIndexBuild takes these steps. A coordinator that takes over goes on from the last committed slice.
//
//  1. Plan: cut the table into ranges of primary keys, and check that the indexes will fit.
//  2. Claim: add the indexes as write-only, and the constraints as unproven. Writers and loads keep to them from then on.
//  3. For each slice: encode, build, stage and verify the entries of its rows as an import would. Then commit and link them.
//  4. Check: count the rows and the entries of each index, and prove the constraints, at one snapshot. See indexcheck.go.
//  5. Publish: make the indexes readable, once no load holds the table.
func (c *coordinator) runIndexBuild(ctx context.Context) error {
	p, err := c.claimForIndexes(ctx)
	if err != nil {
		return err
	}
	testhook.Wait(ctx, "before-first-slice")
	b := &indexBuild{coordinator: c, plan: p}
	if err := b.fill(ctx); err != nil {
		return err
	}
	if err := b.check(ctx); err != nil {
		return err
	}
	testhook.Wait(ctx, "after-index-check")
	if err := c.Catalog.QueueToPublish(ctx, c.hold); err != nil {
		return err
	}
	return c.publish(ctx, catalog.Publication{Final: p.Final})
}

// HeirOf returns the dormant job that keeps the progress of an earlier attempt at the same change.
func (s *Service) HeirOf(t *schema.Table, change schema.Change) (heir catalog.Job, found bool) {
	var spec plan.Spec
	heir, found = s.Catalog.DormantHeir(t.ID)
	return heir, found && wire.Unmarshal(heir.Spec, &spec) == nil && reflect.DeepEqual(spec.Change, &change)
}

func (c *coordinator) claimForIndexes(ctx context.Context) (*plan.Plan, error) {
	p, err := c.savedPlan(ctx)
	if err != nil {
		return nil, err
	}
	replan := func(*schema.Table) error {
		fresh, err := c.planIndexes(ctx)
		if err == nil {
			*p = *fresh
		}
		return err
	}
	if p == nil {
		c.progress.enter(phasePlan)
		if p, err = c.planIndexes(ctx); err != nil {
			return nil, err
		}
	}
	return p, c.claim(ctx, p, replan)
}

// planIndexes takes one shard for all, since rows are placed by hash. Any ranges give the right index, so it
// does no harm if the table has changed by the time that they are read. But the survey must read the rows as of the
// definition that it has: no claim keeps a new column out yet.
func (c *coordinator) planIndexes(ctx context.Context) (*plan.Plan, error) {
	now, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	t, err := view.Find(c.name)
	if err != nil {
		return nil, err
	}
	p, err := plan.IndexBuild(t, *c.spec.Change, now)
	if err != nil || len(p.Shuffled()) == 0 {
		return p, err
	}
	release, err := c.Catalog.Pin(ctx, now, t.ID)
	if fault.Is(err, fault.TooOld) {
		return c.planIndexes(ctx)
	} else if err != nil {
		return nil, err
	}
	defer release()
	shard, err := c.survey(ctx, p.Table, t.Snapshot(now))
	if fault.Is(err, fault.TooOld) { // the pin lapsed while this node was away
		return c.planIndexes(ctx)
	} else if err != nil {
		return nil, err
	}
	if c.isWorthSlicing(shard.Keys*int64(t.Shards), shard.IndexBytes*uint64(t.Shards)) {
		p.Bounds = shard.Bounds
	}
	return p, c.checkRoom(ctx, "index build", t.Shards, shard.IndexBytes*uint64(t.Shards))
}

// survey sizes up the first shard of a table.
func (c *coordinator) survey(ctx context.Context, t *schema.Table, snapshot mvcc.Snapshot) (worker.Surveyed, error) {
	var shard worker.Surveyed
	layout, _ := c.Catalog.Map()
	err := schedule.Work[int, worker.Surveyed]{
		Fleet: c.fleet, Map: c.Catalog.Map, Slots: c.workers, Items: []int{0}, Place: c.onReplicas, Failed: c.failedOffShards(layout),
		Run: func(ctx context.Context, node placement.Node, id int, _ func()) (worker.Surveyed, error) {
			testhook.Wait(ctx, "before-survey")
			req := worker.SurveyRequest{Table: t, Snapshot: snapshot, Shard: id, Ranges: maxRanges}
			return worker.Survey.Call(ctx, c.Client, node.Addr, req)
		},
		Done: func(_ int, found worker.Surveyed) ([]int, error) {
			shard = found
			return nil, nil
		},
	}.Do(ctx)
	return shard, err
}

// isWorthSlicing is false for a build that should be over within one slice's time, and so has no progress worth keeping,
// unless its entries would spill to disk. Its index then has runs that don't overlap, which are quicker to check and to read.
func (c *coordinator) isWorthSlicing(rows int64, indexBytes uint64) bool {
	const coreTimePerRow = 600 * time.Nanosecond
	const memoryPerByte = 4 // tasks' outputs are twice the size of the index, and may take half of the memory
	switch {
	case testhook.On("small-slices"):
		return true
	case c.Catalog.Settings().RateLimit > 0:
		return rows >= leastSlicedRows
	case int64(indexBytes)*memoryPerByte > c.Memory*int64(len(c.participants.active)):
		return true
	}
	cores := max(c.participants.workers-len(c.participants.active), 1) // a node has one worker more than cores
	return time.Duration(rows)*coreTimePerRow/time.Duration(cores) > leastSliceTime
}

// onReplicas places work that reads shards.
func (c *coordinator) onReplicas(shards []int) (units []schedule.Unit) {
	for _, shard := range shards {
		units = append(units, c.fleet.Hosted(shard))
	}
	return units
}

// indexBuild is a build that has claimed its table.
type indexBuild struct {
	*coordinator
	plan *plan.Plan
}

// fill returns once all slices are committed, and every shard has linked them.
func (b *indexBuild) fill(ctx context.Context) error {
	if b.job.Build == nil { // an earlier release began it
		if err := b.begin(ctx, fence.Step{Kind: fence.Slice, Until: 1}); err != nil {
			return err
		}
	}
	if b.job.Build.Step.Kind == fence.Search {
		return b.explain(ctx, b.plan.Table.UnfinishedIndexes())
	}
	awaitLinks := b.linkCommitted(ctx)
	for width := 1; b.job.Build.Done < b.job.Build.Ranges; {
		if at := b.job.Build; at.Step.Kind != fence.Slice {
			if err := b.begin(ctx, fence.Step{Kind: fence.Slice, Until: min(at.Done+width, at.Ranges)}); err != nil {
				return err
			}
		}
		at, began := b.job.Build, time.Now()
		rows, err := b.stageSlice(ctx)
		if err != nil {
			return err
		}
		slice := fence.StagedSlice{Rows: rows, Took: time.Since(began), Shards: b.withFiles}
		if testhook.On("long-slices") {
			slice.Took = time.Hour
		}
		width = nextWidth(at.Step.Until-at.Done, slice.Took)
		if err := awaitLinks(); err != nil {
			return err
		}
		testhook.Wait(ctx, "before-slice-commit")
		if b.job, err = b.Catalog.CommitSlice(ctx, b.job, slice); err != nil {
			return err
		}
		testhook.Wait(ctx, "after-slice-commit")
		awaitLinks = b.linkCommitted(ctx)
	}
	return awaitLinks()
}

// nextWidth is how many ranges fit in leastSliceTime, at the pace of the last slice.
func nextWidth(ranges int, took time.Duration) int {
	if testhook.On("small-slices") {
		return 1
	}
	return max(int(time.Duration(ranges)*leastSliceTime/max(took, time.Millisecond)), 1)
}

func (b *indexBuild) begin(ctx context.Context, step fence.Step) (err error) {
	b.job, err = b.Catalog.BeginStep(ctx, b.job, step)
	b.resumed = false // no worker has anything of a new step
	b.suspendSilent()
	return err
}

// suspendSilent gives no work for a while to the nodes that this one is known not to reach.
// Otherwise each step would wait for them again.
func (b *indexBuild) suspendSilent() {
	layout, _ := b.Catalog.Map()
	for _, node := range layout.Nodes {
		if node.Live && b.Client.Liveness(node.Addr).Silent() {
			b.fleet.Suspend(node.ID, time.Now())
		}
	}
}

// stageSlice returns how many rows the slice that is under way has.
func (b *indexBuild) stageSlice(ctx context.Context) (rows int64, err error) {
	at := b.job.Build
	b.progress.within(b.shareOf(at.Done), b.shareOf(at.Step.Until))
	b.progress.continueFrom(b.unitsIn(at.Done), at.Rows)
	rows, err = b.stage(ctx, at.Done, at.Step.Until)
	if fault.Is(err, fault.Duplicate) && at.Step.Until-at.Done < at.Ranges {
		if all := b.search(ctx); all != nil {
			return 0, all
		}
	}
	return rows, err
}

// shareOf is the part of the job's time that the slices of so many ranges take.
func (b *indexBuild) shareOf(ranges int) float64 {
	if len(b.plan.Shuffled()) == 0 {
		return 0
	}
	return slicesShare * float64(ranges) / float64(b.job.Build.Ranges)
}

// unitsIn is how many tasks and shards so many ranges stand for.
func (b *indexBuild) unitsIn(ranges int) int { return 2 * b.plan.Table.Shards * ranges }

// stage runs the steps of a load for some ranges, at the job's version.
func (b *indexBuild) stage(ctx context.Context, from, until int) (rows int64, _ error) {
	// The change may add only constraints. With IF NOT EXISTS, the table may also have the index already.
	if len(b.plan.Shuffled()) == 0 {
		return 0, nil
	}
	b.meter.reset()
	l, err := b.stageAndVerify(ctx, b.plan.Slice(from, until, b.job.Version))
	if err != nil {
		return 0, err
	}
	return int64(l.totals.Rows.Count), nil
}

// linkCommitted has the shards link the last committed slice while the next is being read.
func (b *indexBuild) linkCommitted(ctx context.Context) (await func() error) {
	job, done := b.job, make(chan struct{})
	go func() {
		defer close(done)
		if job.Build.Committed != 0 {
			b.logOutcome(ctx, job, job.Build.Committed, func() error { return nil })
		}
	}()
	return func() error {
		<-done
		return ctx.Err()
	}
}
