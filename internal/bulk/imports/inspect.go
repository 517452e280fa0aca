package imports

import (
	"context"
	"iter"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
)

// An import learns what its files hold from the tasks that load them. These are the few cases in which files are read apart.

const (
	// A call reads up to filesAtOnce small files, of bytesAtOnce in all.
	filesAtOnce, bytesAtOnce = 64, source.SumBlock
	// unpacedBytes are read at once, so that the rate limit does not charge a small import twice for one read of the disk.
	unpacedBytes = 4 * bytesAtOnce
)

// deal groups things to read into calls. Those after the first few are paced.
func deal[T, Call any](things []T, size func(T) int64, call func(some []T, paced bool) Call) (calls []Call) {
	var total int64
	for len(things) > 0 {
		n, bytes := 1, size(things[0])
		for ; n < min(len(things), filesAtOnce) && bytes+size(things[n]) <= bytesAtOnce; n++ {
			bytes += size(things[n])
		}
		total += bytes
		calls, things = append(calls, call(things[:n], total > unpacedBytes)), things[n:]
	}
	return calls
}

// readApart has any nodes answer calls that need no plan.
func readApart[Call, Reply any](ctx context.Context, c *importing, method wire.Method[Call, Reply], calls []Call, done func(Call, Reply)) error {
	runner := c.Coordinator
	if c.ahead != nil {
		runner = c.On(c.ahead.spare)
	}
	layout, _ := c.Catalog.Map()
	return schedule.Work[Call, Reply]{
		Fleet: runner.Fleet, Map: c.Catalog.Map, Slots: c.Workers, Items: calls,
		Place: func(calls []Call) (units []schedule.Unit) {
			for i := range calls {
				units = append(units, schedule.Unit{Owner: c.ReaderOf(i, len(calls)), Portable: true})
			}
			return units
		},
		Run: func(ctx context.Context, node placement.Node, call Call, _ func()) (Reply, error) {
			return method.Call(ctx, c.Client, node.Addr, call)
		},
		Failed: runner.FailedOffShards(layout),
		Done: func(call Call, reply Reply) ([]Call, error) {
			done(call, reply)
			c.Progress.Beat()
			return nil, nil
		},
	}.Do(ctx)
}

// inspect reads files only to learn what they hold.
func (c *importing) inspect(ctx context.Context, recipe *plan.Recipe, objects []source.Object) ([]plan.FileContent, error) {
	return c.inspectFor(ctx, recipe, objects, nil)
}

// inspectFor also looks in each, by its URL, for some rows.
func (c *importing) inspectFor(ctx context.Context, recipe *plan.Recipe, objects []source.Object, sought map[string][]uint32) ([]plan.FileContent, error) {
	calls := deal(objects, func(o source.Object) int64 { return o.Size }, func(some []source.Object, paced bool) worker.InspectRequest {
		own := map[string][]uint32{}
		for _, o := range some {
			if rows := sought[o.URL]; rows != nil {
				own[o.URL] = rows
			}
		}
		return worker.InspectRequest{Job: c.Hold.Job, Recipe: *recipe, Objects: some, Paced: paced, Sought: own}
	})
	found := map[string]content.File{}
	err := readApart(ctx, c, worker.Inspect, calls, func(call worker.InspectRequest, files []content.File) {
		for i, o := range call.Objects {
			found[o.URL] = files[i]
		}
	})
	contents := make([]plan.FileContent, len(objects))
	for i, o := range objects {
		contents[i] = plan.FileContent{Object: o, File: found[o.URL]}
	}
	return contents, err
}

// checkUntouched fails an import whose tasks may have read a file while it was rewritten under its old size and time.
func (c *importing) checkUntouched(ctx context.Context, recipe *plan.Recipe, contents iter.Seq[plan.FileContent]) error {
	testhook.Wait(ctx, "after-reading-files")
	const checkedAtOnce = 2048 // so that no second list of all the files takes up memory
	var objects []source.Object
	read := map[string]content.Sum{}
	for file := range contents {
		if file.Object.Remote() { // each read has named its version
			continue
		}
		if objects, read[file.Object.URL] = append(objects, file.Object), file.Stored; len(objects) < checkedAtOnce {
			continue
		}
		if err := c.checkStillHold(ctx, recipe, objects, read); err != nil {
			return err
		}
		objects = objects[:0]
		clear(read)
	}
	return c.checkStillHold(ctx, recipe, objects, read)
}

// checkStillHold reads again those files that have been touched, and compares them with what was read, by URL.
func (c *importing) checkStillHold(ctx context.Context, recipe *plan.Recipe, objects []source.Object, read map[string]content.Sum) error {
	if len(objects) == 0 {
		return nil
	}
	touched, err := job.AskSource(ctx, c.Coordinator, func(ctx context.Context, step func(func())) ([]source.Object, error) {
		return source.Touched(ctx, objects, func() { step(c.Progress.Beat) })
	})
	if err != nil || len(touched) == 0 {
		return err
	}
	now, err := c.inspect(ctx, recipe, touched)
	if err != nil {
		return err
	}
	for _, file := range now {
		if file.Stored != read[file.Object.URL] {
			return fault.New(fault.BadInput, "%s was changed after it was listed", file.Object.URL)
		}
	}
	return nil
}
