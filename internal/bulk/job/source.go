package job

import (
	"context"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/source"
)

// AskSourceForStatement is AskSource with no job to hand over. The calls to an object store end by themselves.
func AskSourceForStatement[T any](ctx context.Context, url string, call func(ctx context.Context, step func(func())) (T, error)) (T, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return watchSource(ctx, func() {
		if !source.IsRemote(url) {
			cancel(fault.New(fault.SourceDown, "the mount of %s has not answered this node for %s: try again, or on another node", url, sourceSilence))
		}
	}, call)
}

// A job whose coordinator hears nothing of the source for sourceSilence is handed over, once.
const sourceSilence = 10 * time.Second

// AskSource runs a call that this node alone makes to the source. The call passes each sign of life to step, with what it
// has to do for it. If it stands still or a mount fails it, the answer is errCutOff, since the fault may be this node's.
// The successor then waits as long as the source allows.
func AskSource[T any](ctx context.Context, c *Coordinator, call func(ctx context.Context, step func(func())) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	job := c.Job
	stepAside := func() {
		if layout, _ := c.Catalog.Map(); job.Progress.HandOvers == 0 && len(successorsOf(job, layout)) > 0 {
			c.Progress.Beat() // or the successor's wait could pass for a stall, which would hide the cause
			cancel(errCutOff)
		}
	}
	answer, err := watchSource(ctx, stepAside, call)
	if fault.Is(err, fault.SourceDown) && !source.IsRemote(c.Spec.URL) {
		stepAside()
	}
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	return answer, err
}

// watchSource calls onSilence if a call takes no step for sourceSilence. One to a hung mount heeds no context,
// so it is left behind when that ends, and its steps do nothing.
func watchSource[T any](ctx context.Context, onSilence func(), call func(ctx context.Context, step func(func())) (T, error)) (none T, _ error) {
	watchdog := time.AfterFunc(sourceSilence, onSilence)
	defer watchdog.Stop()
	var stepping sync.Mutex
	var answer T
	done := make(chan error, 1)
	go func() {
		var err error
		defer func() { done <- err }()
		defer goroutines.Recover("reading the source", &err)
		answer, err = call(ctx, func(do func()) {
			stepping.Lock()
			defer stepping.Unlock()
			if ctx.Err() == nil {
				watchdog.Reset(sourceSilence)
				do()
			}
		})
	}()
	select {
	case err := <-done:
		if ctx.Err() == nil {
			return answer, err
		}
	case <-ctx.Done():
	}
	stepping.Lock() // a step may be under way
	defer stepping.Unlock()
	return none, context.Cause(ctx)
}
