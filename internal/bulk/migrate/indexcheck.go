package migrate

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Each slice's entries are verified against its rows. But slices are compared neither with each other nor with what has
// become of the rows since. If two rows share a unique value, one entry hides the other, and a deletion of either row
// hides both. So the check derives every entry from the rows again, and compares those with the stored ones. An index
// that passes it is exact at that snapshot. It stays so, because writers and loads treat it as they do any other.

// checkProgress is what the catalog keeps of a check, for the next coordinator. It shares no field with that of 0.6.0,
// which only counted, so neither release takes the other's shards for done.
type checkProgress struct {
	At       mvcc.Timestamp
	Digested placement.ShardSet
	Report   verify.Report
}

// check compares the new indexes with the rows, and proves the new constraints.
func (b *indexBuild) check(ctx context.Context) error {
	if b.Job.Build.Step.Kind != fence.Check {
		if err := b.begin(ctx, fence.Step{Kind: fence.Check}); err != nil {
			return err
		}
	}
	b.Progress.Enter(job.PhaseVerify)
	b.Progress.Within(b.shareOf(b.Job.Build.Ranges), 0.99)
	b.Progress.ContinueFrom(b.unitsIn(b.Job.Build.Ranges), b.Job.Build.Rows)
	table, err := b.Table(ctx)
	if err != nil || !table.IsUnfinished() {
		return err
	}
	report, err := b.digest(ctx, table)
	if err != nil {
		return err
	}
	if differing := report.Differing(table, table.UnfinishedIndexes()); len(differing) > 0 {
		return b.explain(ctx, differing)
	}
	return nil
}

// digest leaves out the shards whose digests an earlier coordinator has saved.
func (b *indexBuild) digest(ctx context.Context, table *schema.Table) (verify.Report, error) {
	var done checkProgress
	if err := b.Catalog.Checkpoint(ctx, b.Job.ID, &done); err != nil {
		return verify.Report{}, err
	}
	if done.At != b.Job.Version {
		done = checkProgress{At: b.Job.Version}
	}
	todo := b.shardsExcept(done.Digested)
	counted, saved := b.plan.Table.Shards-len(todo), time.Now()
	req := worker.CheckRequest{Table: table, Indexes: table.UnfinishedIndexes()}
	err := askShards(ctx, b, b.digestOn, req, todo, func(shard int, report verify.Report) {
		done.Digested.Add(shard)
		done.Report.Merge(report)
		counted++
		b.Progress.Finish(counted)
		b.Progress.Reach(float64(counted) / float64(b.plan.Table.Shards))
		if time.Since(saved) >= job.ReportEvery && counted < b.plan.Table.Shards {
			_ = b.Catalog.SaveCheckpoint(ctx, b.Hold, done) // a lost checkpoint costs only time
			saved = time.Now()
		}
	})
	for shard := range table.Shards {
		if err == nil && !done.Digested.Has(shard) { // digests of nothing agree
			err = stage.NotVerified(errors.New("the last check has not heard from every shard"))
		}
	}
	return done.Report, err
}

func (b *indexBuild) digestOn(ctx context.Context, node placement.Node, req worker.CheckIndexesRequest) (verify.Report, error) {
	return worker.DigestEntries.Call(ctx, b.Client, node.Addr, req)
}

func (b *indexBuild) probeOn(ctx context.Context, node placement.Node, req worker.CheckIndexesRequest) (verify.Findings, error) {
	return worker.ProbeIndex.Call(ctx, b.Client, node.Addr, req)
}

func (b *indexBuild) shardsExcept(some placement.ShardSet) (shards []int) {
	for shard := range b.plan.Table.Shards {
		if !some.Has(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// askShards sends a request to a replica of each of the shards, which reads at the job's version.
func askShards[Answer any](
	ctx context.Context, b *indexBuild, ask func(context.Context, placement.Node, worker.CheckIndexesRequest) (Answer, error),
	req worker.CheckRequest, shards []int, accept func(shard int, answer Answer),
) error {
	order := b.OrderFor(&b.plan.Slice(0, b.plan.Ranges(), b.Job.Version).Recipe, b.Job.Version)
	req.At = order.Version
	layout, _ := b.Catalog.Map()
	// With only as many slots as cores, the last few shards would be read while most cores were idle.
	slots := func(cores int) int { return 2 * b.BuildsAtOnce(cores) }
	return schedule.Work[int, Answer]{
		Fleet: b.Fleet, Map: b.Catalog.Map, Slots: slots, Items: shards, Place: b.onReplicas, Failed: b.FailedOffShards(layout),
		Run: func(ctx context.Context, node placement.Node, shard int, _ func()) (Answer, error) {
			one := req
			one.Shard = shard
			return ask(ctx, node, worker.CheckIndexesRequest{Order: order, Check: one})
		},
		Done: func(shard int, answer Answer) ([]int, error) {
			accept(shard, answer)
			return nil, nil
		},
	}.Do(ctx)
}

// search sorts the entries of the whole table at once, so that one failed build lists all duplicates, and not only
// those of one slice. It returns the error that ends the build, or nil if it has nothing to add.
func (b *indexBuild) search(ctx context.Context) error {
	if b.Job.Build.Step.Kind != fence.Search {
		if err := b.begin(ctx, fence.Step{Kind: fence.Search}); err != nil {
			return err
		}
	}
	b.Progress.ContinueFrom(b.unitsIn(b.Job.Build.Ranges+1), 0)
	_, err := b.stageEntries(ctx, b.plan.Search(b.Job.Version))
	if fault.Is(err, fault.NoSpace) {
		return nil
	}
	return err
}

// explain returns why some indexes differ from the rows.
func (b *indexBuild) explain(ctx context.Context, indexes []int) error {
	table, err := b.Table(ctx)
	if err != nil {
		return err
	}
	unique := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return !table.Indexes[index].Unique })
	if len(unique) == 0 {
		return indexDiffers(table.Indexes[indexes[0]])
	}
	if err := b.search(ctx); err != nil {
		return err
	}
	for _, index := range unique {
		entries, err := verify.Unmatched(index, func(probe verify.Probe) (all verify.Findings, err error) {
			req := worker.CheckRequest{Table: table, Probe: &probe}
			err = askShards(ctx, b, b.probeOn, req, b.shardsExcept(nil), func(_ int, found verify.Findings) { all.Merge(found) })
			return all, err
		})
		switch {
		case err != nil:
			return err
		case slices.ContainsFunc(entries, func(e verify.Entry) bool { return !e.Wanted }):
			return indexDiffers(table.Indexes[index]) // a duplicate only ever takes entries away
		case len(entries) > 0:
			return fault.New(fault.Duplicate, "Duplicate entry '%s' for key '%s.%s': two rows had that value during the build",
				codec.New(table).Describe(index, entries[0].Key), table.Name, table.Indexes[index].Name)
		}
	}
	return fault.New(fault.Duplicate, "Duplicate entry in table %s: two rows had the same value during the build", table.Name)
}

func indexDiffers(index schema.Index) error {
	return stage.NotVerified(errors.New("the entries of index " + index.Name + " differ from those that the rows call for"))
}
