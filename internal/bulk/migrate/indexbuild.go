package migrate

import (
	"cmp"
	"context"
	"reflect"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/job"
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
	// slicesShare is the usual part of a build's time that its slices take. The check takes the rest.
	slicesShare = 0.8
)

// runIndexBuild takes these steps. A coordinator that takes over goes on from the last committed slice.
//
//  1. Plan: cut the table into ranges of primary keys, and check that the indexes will fit.
//  2. Claim: add the indexes as write-only, and the constraints as unproven. Writers and loads keep to them from then on.
//  3. For each slice: encode, build, stage and verify the entries of its rows as an import would. Then commit and link them. See slices.go.
//  4. Check: compare the digests of the rows and of each index, and prove the constraints, at one snapshot. See indexcheck.go.
//  5. Publish: make the indexes readable, once no load holds the table.
func (c *migrating) runIndexBuild(ctx context.Context) error {
	p, err := c.claimForIndexes(ctx)
	if err != nil {
		return err
	}
	testhook.Wait(ctx, "before-first-slice")
	b := &indexBuild{migrating: c, plan: p}
	if err := b.fill(ctx); err != nil {
		return err
	}
	if err := b.check(ctx); err != nil {
		return err
	}
	testhook.Wait(ctx, "after-index-check")
	if err := c.Catalog.QueueToPublish(ctx, c.Hold); err != nil {
		return err
	}
	return c.Publish(ctx, catalog.Publication{Final: p.Final})
}

// HeirOf returns the dormant job that keeps the progress of an earlier attempt at the same change.
func (s *Service) HeirOf(t *schema.Table, change schema.Change) (heir catalog.Job, found bool) {
	var spec plan.Spec
	heir, found = s.Catalog.DormantHeir(t.ID)
	return heir, found && wire.Unmarshal(heir.Spec, &spec) == nil && reflect.DeepEqual(spec.Change, &change)
}

func (c *migrating) claimForIndexes(ctx context.Context) (*plan.Plan, error) {
	p, err := c.SavedPlan(ctx)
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
		c.Progress.Enter(job.PhasePlan)
		if p, err = c.planIndexes(ctx); err != nil {
			return nil, err
		}
	}
	return p, c.Claim(ctx, p, replan)
}

// planIndexes takes one shard for all, since rows are placed by hash. Any ranges give the right index, so it
// does no harm if the table has changed by the time that they are read. But the survey must read the rows as of the
// definition that it has: no claim keeps a new column out yet.
func (c *migrating) planIndexes(ctx context.Context) (*plan.Plan, error) {
	now, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	t, err := view.Find(c.Name)
	if err != nil {
		return nil, err
	}
	p, err := plan.IndexBuild(t, *c.Spec.Change, now)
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
	p.Bounds = thinned(shard.Bounds, c.rangesFor(shard, t.Shards))
	p.IndexBytes = int64(shard.IndexBytes) * int64(t.Shards)
	return p, c.CheckRoom(ctx, "index build", t.Shards, uint64(p.IndexBytes))
}

// survey sizes up the first shard of a table.
func (c *migrating) survey(ctx context.Context, t *schema.Table, snapshot mvcc.Snapshot) (worker.Surveyed, error) {
	var shard worker.Surveyed
	layout, _ := c.Catalog.Map()
	err := schedule.Work[int, worker.Surveyed]{
		Fleet: c.Fleet, Map: c.Catalog.Map, Slots: c.Workers, Items: []int{0}, Place: c.onReplicas, Failed: c.FailedOffShards(layout),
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

// rangesFor returns into how many ranges a build cuts a table, going by one shard. If slices would cost more than its
// progress is worth, it has only as many as keep its entries from spilling to disk. Fewer are quicker to check and to read.
func (c *migrating) rangesFor(shard worker.Surveyed, shards int) int {
	rows, nodes := shard.Keys*int64(shards), len(c.Participants.Active)
	if c.isSlowedDown(rows) || c.timeFor(rows) > maxRanges*leastSliceTime(nodes, shards) {
		return maxRanges
	}
	return rangesThatFit(int64(shard.IndexBytes)*int64(shards), c.Memory*int64(nodes))
}

// timeFor estimates how long the nodes take to make and store so many entries.
func (c *migrating) timeFor(entries int64) time.Duration {
	const coreTimePerEntry = 600 * time.Nanosecond
	cores := max(c.Participants.Workers-len(c.Participants.Active), 1) // a node has one worker more than cores
	return time.Duration(entries) * coreTimePerEntry / time.Duration(cores)
}

// isSlowedDown reports whether so many entries may take far longer than timeFor says.
func (c *migrating) isSlowedDown(entries int64) bool {
	return testhook.On("small-slices") || c.Catalog.Settings().RateLimit > 0 && entries >= leastSlicedRows
}

// rangesThatFit returns the fewest ranges whose entries stay in the nodes' memory.
func rangesThatFit(indexBytes, memory int64) int {
	const memoryPerByte = 4 // tasks' outputs are twice the size of the index, and may take half of the memory
	switch need := indexBytes * memoryPerByte; {
	case need <= memory:
		return 1
	case need <= 2*memory: // two slices are under way at a time
		return maxRanges / 2
	}
	return maxRanges
}

// thinned returns as many of some bounds as make so many ranges of about equal size.
func thinned(bounds [][]byte, ranges int) (kept [][]byte) {
	ranges = min(ranges, len(bounds)+1)
	for i := 1; i < ranges; i++ {
		kept = append(kept, bounds[i*(len(bounds)+1)/ranges-1])
	}
	return kept
}

// onReplicas places work that reads shards.
func (c *migrating) onReplicas(shards []int) (units []schedule.Unit) {
	for _, shard := range shards {
		units = append(units, c.Fleet.Hosted(shard))
	}
	return units
}

// indexBuild is a build that has claimed its table.
type indexBuild struct {
	*migrating
	plan *plan.Plan
}

// fill returns once all slices are committed, and every shard has linked them.
func (b *indexBuild) fill(ctx context.Context) error {
	if b.Job.Build.Step.Kind == fence.Search {
		return b.explain(ctx, b.plan.Table.UnfinishedIndexes())
	}
	err := b.commitSlices(ctx)
	if fault.Is(err, fault.Duplicate) && b.Job.Build.Ranges > 1 {
		return cmp.Or(b.search(ctx), err)
	}
	return err
}

func (b *indexBuild) begin(ctx context.Context, step fence.Step) (err error) {
	b.Job, err = b.Catalog.BeginStep(ctx, b.Job, step)
	b.Resumed = false // no worker has anything of a new step
	b.suspendSilent()
	return err
}

// suspendSilent gives no work for a while to the nodes that this one is known not to reach.
// Otherwise each step would wait for them again.
func (c *migrating) suspendSilent() {
	layout, _ := c.Catalog.Map()
	for _, node := range layout.Nodes {
		if node.Live && c.Client.Liveness(node.Addr).Silent() {
			c.Fleet.Suspend(node.ID, time.Now())
		}
	}
}

// shareOf is the part of the job's time that the slices of so many ranges take.
func (b *indexBuild) shareOf(ranges int) float64 {
	if len(b.plan.Shuffled()) == 0 {
		return 0
	}
	return slicesShare * float64(ranges) / float64(b.Job.Build.Ranges)
}

// unitsIn is how many tasks and shards so many ranges stand for.
func (b *indexBuild) unitsIn(ranges int) int { return 2 * b.plan.Table.Shards * ranges }

// Migration is a schema change that adds indexes or constraints.
type Migration struct {
	Table    *schema.Table
	Change   schema.Change
	Access   catalog.Access
	LockWait time.Duration
	// Turn is the statement's place in the queue, if it has waited already.
	Turn fence.Turn
}

// BuildIndexes starts a job as Import does. The change is made when that publishes, and not at all if it fails.
func (s *Service) BuildIndexes(ctx context.Context, m Migration) (catalog.Job, error) {
	record := catalog.Job{Kind: catalog.IndexBuild, Access: m.Access, Source: m.Change.String(), Turn: m.Turn, AdmitsLoads: m.Change.AdmitsLoads(m.Table)}
	return s.Submit(ctx, record, m.Table, plan.Spec{Change: &m.Change, LockWait: m.LockWait, Rules: job.Rules()})
}
