package job

import (
	"context"
	"sync"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// A slice leaves most processors idle while it waits for its last task, its last shard, the disks and the logs.
// So the next slice begins once this one has begun to build most of its shards, and does all but stage its files
// beside it. An earlier start would only put more work at risk.

// slice is a load of the entries of some ranges. Its coordinator is its own, and shares nothing that a load changes.
type slice struct {
	*coordinator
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
	fleets := [2]*schedule.Fleet{b.fleet.Fork(), b.fleet}
	start := func(p *plan.Plan, job catalog.Job) *slice {
		fleets[0], fleets[1] = fleets[1], fleets[0]
		s := &slice{coordinator: b.fork(job, fleets[0]), done: make(chan struct{})}
		running.Go(func() {
			defer close(s.done)
			defer goroutines.Recover("a slice of the build", &s.err)
			s.suspendSilent()
			s.rows, s.err = s.stageEntries(ctx, p)
		})
		return s
	}
	awaitLinks := b.linkCommitted(ctx)
	for current := (*slice)(nil); b.job.Build.Done < b.job.Build.Ranges; {
		if b.job.Build.Step.Kind != fence.Slice {
			if err := b.begin(ctx, fence.Step{Kind: fence.Slice, Until: b.endOfSlice(b.job.Build.Done)}); err != nil {
				return err
			}
		}
		at, began := b.job.Build, time.Now()
		if current == nil {
			current = start(b.plan.Slice(at.Done, at.Step.Until, b.job.Version), b.job)
		}
		close(current.mayStage)
		b.progress.within(b.shareOf(at.Done), b.shareOf(at.Step.Until))
		b.progress.continueFrom(b.unitsIn(at.Done), at.Rows)

		var ahead *slice
		b.follow(current, current.nearsEnd)
		if at.Step.Until < at.Ranges {
			if b.job, err = b.Catalog.BeginNextSlice(ctx, b.job, b.endOfSlice(at.Step.Until)); err != nil {
				return err
			}
		}
		if next, job := b.job.Build.Step.Next, b.job; next.Version != 0 {
			job.Version = next.Version
			ahead = start(b.plan.Slice(at.Step.Until, next.Until, next.Version), job)
		}
		b.resumed = false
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

// fork returns a coordinator for one slice, which has the version of the job given. It deals out the shards anew,
// since nodes come and go during a long build, and a shard whose owner is away takes a pull from every worker.
func (c *coordinator) fork(job catalog.Job, fleet *schedule.Fleet) *coordinator {
	progress := newProgress(catalog.Job{}, 0)
	layout, _ := c.Catalog.Map()
	fleet.Update(layout, time.Now())
	return &coordinator{
		Service: c.Service, job: job, hold: c.hold, name: c.name, spec: c.spec, log: c.log, resumed: c.resumed,
		participants: c.participantsOf(fleet),
		fleet:        fleet, progress: progress, meter: &taskMeter{progress: progress},
		slowRounds: map[int]bool{}, mayStage: make(chan struct{}), nearsEnd: make(chan struct{}, 1),
	}
}

// follow shows a slice's progress as the job's, until the channel yields or the slice has ended.
func (b *indexBuild) follow(s *slice, until <-chan struct{}) {
	ticker := time.NewTicker(reportEvery / 5)
	defer ticker.Stop()
	for {
		b.progress.adopt(s.progress)
		select {
		case <-until:
			return
		case <-s.done:
			b.progress.adopt(s.progress)
			return
		case <-s.progress.entering():
		case <-ticker.C:
		}
	}
}

func (b *indexBuild) commit(ctx context.Context, s *slice, took time.Duration) (err error) {
	if testhook.On("long-slices") {
		took = time.Hour
	}
	testhook.Wait(ctx, "before-slice-commit")
	b.job, err = b.Catalog.CommitSlice(ctx, b.job, fence.StagedSlice{Rows: s.rows, Took: took, Shards: s.withFiles})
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
	at, width := b.job.Build, 1
	if at.Took > 0 && !testhook.On("small-slices") {
		nodes := len(b.participants.active)
		fewest := rangesThatFit(b.plan.IndexBytes, b.Memory*int64(nodes))
		width = sliceWidth(at, leastSliceTime(nodes, b.plan.Table.Shards), fewest)
	}
	return min(from+width, at.Ranges)
}

func sliceWidth(at *fence.Build, leastTime time.Duration, fewestSlices int) int {
	return max(min(int(time.Duration(at.Done)*leastTime/at.Took), at.Ranges/fewestSlices), 1)
}

// stageEntries runs the steps of a load at the job's version, and returns how many rows it has read.
func (c *coordinator) stageEntries(ctx context.Context, p *plan.Plan) (rows int64, _ error) {
	// The change may add only constraints. With IF NOT EXISTS, the table may also have the index already.
	if len(p.Shuffled()) == 0 {
		return 0, nil
	}
	l, err := c.stageAndVerify(ctx, p)
	if err != nil {
		return 0, err
	}
	return int64(l.totals.Rows.Count), nil
}

// awaitTurnToStage holds back the files of a slice that runs ahead. A shard takes a build's slices in order.
func (c *coordinator) awaitTurnToStage(ctx context.Context) error {
	if c.mayStage == nil {
		return nil
	}
	select {
	case <-c.mayStage:
		return nil
	default:
		testhook.Wait(ctx, "slice-built-ahead")
	}
	select {
	case <-c.mayStage:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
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
