package migrate

import (
	"context"
	"sync"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// A slice leaves most processors idle while it waits for its last task, its last shard, the disks and the logs.
// So the next slice begins once this one has begun to build most of its shards, and does all but stage its files
// beside it. An earlier start would only put more work at risk.

// slice is a load of the entries of some ranges. Its coordinator is its own, and shares nothing that a load changes.
type slice struct {
	*migrating
	// rows and err are set once done is closed.
	done chan struct{}
	rows int64
	err  error
}

// commitSlices builds and commits the slices that are left, in order, and returns once every shard has linked them.
func (b *indexBuild) commitSlices(ctx context.Context) (err error) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fleets := [2]*schedule.Fleet{b.Fleet.Fork(), b.Fleet}
	start := func(p *plan.Plan, job catalog.Job) *slice {
		fleets[0], fleets[1] = fleets[1], fleets[0]
		own := stage.New(b.Fork(job, fleets[0]))
		own.Resumed, own.Relay = b.Resumed, stage.Relay{MayStage: make(chan struct{}), NearsEnd: make(chan struct{}, 1)}
		s := &slice{migrating: &migrating{own}, done: make(chan struct{})}
		running.Go(func() {
			defer close(s.done)
			defer goroutines.Recover("a slice of the build", &s.err)
			s.suspendSilent()
			s.rows, s.err = s.stageEntries(ctx, p)
		})
		return s
	}
	awaitLinks := b.linkCommitted(ctx)
	for current := (*slice)(nil); b.Job.Build.Done < b.Job.Build.Ranges; {
		if b.Job.Build.Step.Kind != fence.Slice {
			if err := b.begin(ctx, fence.Step{Kind: fence.Slice, Until: b.endOfSlice(b.Job.Build.Done)}); err != nil {
				return err
			}
		}
		at, began := b.Job.Build, time.Now()
		if current == nil {
			current = start(b.plan.Slice(at.Done, at.Step.Until, b.Job.Version), b.Job)
		}
		close(current.Relay.MayStage)
		b.Progress.Within(b.shareOf(at.Done), b.shareOf(at.Step.Until))
		b.Progress.ContinueFrom(b.unitsIn(at.Done), at.Rows)

		var ahead *slice
		b.follow(current, current.Relay.NearsEnd)
		if at.Step.Until < at.Ranges {
			if b.Job, err = b.Catalog.BeginNextSlice(ctx, b.Job, b.endOfSlice(at.Step.Until)); err != nil {
				return err
			}
		}
		if next, job := b.Job.Build.Step.Next, b.Job; next.Version != 0 {
			job.Version = next.Version
			ahead = start(b.plan.Slice(at.Step.Until, next.Until, next.Version), job)
		}
		b.Resumed = false
		b.follow(current, nil)
		if current.err != nil {
			return current.err
		}
		if err := awaitLinks(); err != nil {
			return err
		}
		if err := b.commit(ctx, current, time.Since(began)); err != nil {
			return err
		}
		current, awaitLinks = ahead, b.linkCommitted(ctx)
	}
	return awaitLinks()
}

// follow shows a slice's progress as the job's, until the channel yields or the slice has ended.
func (b *indexBuild) follow(s *slice, until <-chan struct{}) {
	ticker := time.NewTicker(job.ReportEvery / 5)
	defer ticker.Stop()
	for {
		b.Progress.Adopt(s.Progress)
		select {
		case <-until:
			return
		case <-s.done:
			b.Progress.Adopt(s.Progress)
			return
		case <-s.Progress.Entering():
		case <-ticker.C:
		}
	}
}

func (b *indexBuild) commit(ctx context.Context, s *slice, took time.Duration) (err error) {
	if testhook.On("long-slices") {
		took = time.Hour
	}
	testhook.Wait(ctx, "before-slice-commit")
	b.Job, err = b.Catalog.CommitSlice(ctx, b.Job, fence.StagedSlice{Rows: s.rows, Took: took, Shards: s.WithFiles})
	if err == nil {
		testhook.Wait(ctx, "after-slice-commit")
	}
	return err
}

// leastSliceTime keeps a slice's own costs small beside its work. Each node pulls from all others, and the coordinator
// makes several calls for each shard.
func leastSliceTime(nodes, shards int) time.Duration {
	const least, perNode, perShard = 100 * time.Millisecond, 30 * time.Millisecond, 3 * time.Millisecond
	return least + time.Duration(nodes)*perNode + time.Duration(shards)*perShard
}

// endOfSlice gives a slice as many ranges as fit in leastSliceTime, at the pace so far, and in the nodes' memory.
func (b *indexBuild) endOfSlice(from int) int {
	at, width := b.Job.Build, 1
	if at.Took > 0 && !testhook.On("small-slices") {
		nodes := len(b.Participants.Active)
		fewest := rangesThatFit(b.plan.IndexBytes, b.Memory*int64(nodes))
		width = sliceWidth(at, leastSliceTime(nodes, b.plan.Table.Shards), fewest)
	}
	return min(from+width, at.Ranges)
}

func sliceWidth(at *fence.Build, leastTime time.Duration, fewestSlices int) int {
	return max(min(int(time.Duration(at.Done)*leastTime/at.Took), at.Ranges/fewestSlices), 1)
}

// stageEntries runs the steps of a load at the job's version, and returns how many rows it has read.
func (c *migrating) stageEntries(ctx context.Context, p *plan.Plan) (rows int64, _ error) {
	// The change may add only constraints. With IF NOT EXISTS, the table may also have the index already.
	if len(p.Shuffled()) == 0 {
		return 0, nil
	}
	l, err := c.StageAndVerify(ctx, p)
	if err != nil {
		return 0, err
	}
	return int64(l.Totals.Rows.Count), nil
}

// linkCommitted has the shards link the last committed slice while the next is being read.
func (b *indexBuild) linkCommitted(ctx context.Context) (await func() error) {
	job, done := b.Job, make(chan struct{})
	go func() {
		defer close(done)
		if job.Build.Committed != 0 {
			b.LogOutcome(ctx, job, job.Build.Committed, func() error { return nil })
		}
	}()
	return func() error {
		<-done
		return ctx.Err()
	}
}
