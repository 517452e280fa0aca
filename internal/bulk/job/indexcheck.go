package job

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Each slice's entries are verified against its rows, so every entry that a reader could see belongs to a row. But slices
// are compared neither with each other nor with what writers and loads have stored meanwhile. If two rows share a unique
// value, one entry hides the other, and a deletion of either row hides both. In each case the index ends up with fewer
// entries than there are rows, which the check finds. An index that passes it is exact at that snapshot. It stays so,
// because writers and loads treat it as they do any other.

// checkProgress is what the catalog keeps of a check, for the next coordinator.
type checkProgress struct {
	Version mvcc.Timestamp
	Shards  placement.ShardSet
	Counts  verify.Counts
}

// check compares the new indexes with the rows, and proves the new constraints.
func (b *indexBuild) check(ctx context.Context) error {
	if b.job.Build.Step.Kind != fence.Check {
		if err := b.begin(ctx, fence.Step{Kind: fence.Check}); err != nil {
			return err
		}
	}
	b.progress.enter(phaseVerify)
	b.progress.within(b.shareOf(b.job.Build.Ranges), 0.99)
	b.progress.continueFrom(b.unitsIn(b.job.Build.Ranges), b.job.Build.Rows)
	table, err := b.table(ctx)
	if err != nil || !table.IsUnfinished() {
		return err
	}
	counts, err := b.count(ctx, table)
	if err != nil {
		return err
	}
	if differing := counts.Differing(table, table.UnfinishedIndexes()); len(differing) > 0 {
		return b.explain(ctx, differing)
	}
	return nil
}

// count leaves out the shards whose counts an earlier coordinator has saved.
func (b *indexBuild) count(ctx context.Context, table *schema.Table) (verify.Counts, error) {
	var done checkProgress
	if err := b.Catalog.Checkpoint(ctx, b.job.ID, &done); err != nil {
		return nil, err
	}
	if done.Version != b.job.Version {
		done = checkProgress{Version: b.job.Version, Counts: verify.Counts{}}
	}
	todo := b.shardsExcept(done.Shards)
	counted, saved := b.plan.Table.Shards-len(todo), time.Now()
	req := worker.CheckRequest{Table: table, Indexes: table.UnfinishedIndexes()}
	err := askShards(ctx, b, worker.CountEntries, req, todo, func(shard int, counts verify.Counts) {
		done.Shards.Add(shard)
		done.Counts.Merge(counts)
		counted++
		b.progress.finish(counted)
		b.progress.reach(float64(counted) / float64(b.plan.Table.Shards))
		if time.Since(saved) >= reportEvery && counted < b.plan.Table.Shards {
			_ = b.Catalog.SaveCheckpoint(ctx, b.hold, done) // a lost checkpoint costs only time
			saved = time.Now()
		}
	})
	return done.Counts, err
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
	ctx context.Context, b *indexBuild, call wire.Method[worker.CheckIndexesRequest, Answer],
	req worker.CheckRequest, shards []int, accept func(shard int, answer Answer),
) error {
	order := b.orderFor(&b.plan.Slice(0, b.plan.Ranges(), b.job.Version).Recipe, b.job.Version)
	req.At = order.Version
	layout, _ := b.Catalog.Map()
	// With only as many slots as cores, the last few shards would be read while most cores were idle.
	slots := func(cores int) int { return 2 * b.buildsAtOnce(cores) }
	return schedule.Work[int, Answer]{
		Fleet: b.fleet, Map: b.Catalog.Map, Slots: slots, Items: shards, Place: b.onReplicas, Failed: b.failedOffShards(layout),
		Run: func(ctx context.Context, node placement.Node, shard int, _ func()) (Answer, error) {
			one := req
			one.Shard = shard
			return call.Call(ctx, b.Client, node.Addr, worker.CheckIndexesRequest{Order: order, Check: one})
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
	if b.job.Build.Step.Kind != fence.Search {
		if err := b.begin(ctx, fence.Step{Kind: fence.Search}); err != nil {
			return err
		}
	}
	b.progress.continueFrom(b.unitsIn(b.job.Build.Ranges+1), 0)
	_, err := b.stageEntries(ctx, b.plan.Search(b.job.Version))
	if fault.Is(err, fault.NoSpace) {
		return nil
	}
	return err
}

// explain returns why some indexes differ from the rows.
func (b *indexBuild) explain(ctx context.Context, indexes []int) error {
	table, err := b.table(ctx)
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
			err = askShards(ctx, b, worker.ProbeIndex, req, b.shardsExcept(nil), func(_ int, found verify.Findings) { all.Merge(found) })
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
	return notVerified(errors.New("the entries of index " + index.Name + " differ from those that the rows call for"))
}
