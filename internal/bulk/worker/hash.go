package worker

import (
	"context"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
)

// HashRequest needs no session, since a job may read files before it has a plan.
type HashRequest struct {
	Job    uint64
	Blocks []source.Block
	// Paced holds the reads to the rate limit.
	Paced bool
}

// InspectRequest needs none either.
type InspectRequest struct {
	Job     uint64
	Recipe  plan.Recipe
	Objects []source.Object
	Paced   bool
	// Sought, by URL, is as in encode.Inspect.
	Sought map[string][]uint32 `cbor:",omitempty"`
}

// readEach makes something of each of some things, as a job's work.
func readEach[T, R any](ctx context.Context, w *Worker, job uint64, paced bool, things []T,
	read func(ctx context.Context, thing T, pace func(bytes int) error) (R, error),
) (results []R, err error) {
	pulse := w.pulses.of(job)
	ctx, ended := w.workingFor(ctx, pulse, unranked)
	defer ended()
	pace := func(bytes int) error {
		if !paced {
			return nil
		}
		return w.unclaimed.admit(ctx, bytes, func() { pulse.advance(1) })
	}
	results = make([]R, len(things))
	for i := 0; i < len(things) && err == nil; i++ {
		if results[i], err = read(ctx, things[i], pace); err == nil {
			err = yield.Pause(ctx)
		}
	}
	return results, err
}

func (w *Worker) hash(ctx context.Context, req HashRequest) ([]uint64, error) {
	files := w.Sources.NewOpener()
	defer files.Close()
	return readEach(ctx, w, req.Job, req.Paced, req.Blocks, files.Hash)
}

func (w *Worker) inspect(ctx context.Context, req InspectRequest) ([]content.File, error) {
	return readEach(ctx, w, req.Job, req.Paced, req.Objects, func(ctx context.Context, o source.Object, pace func(int) error) (content.File, error) {
		return encode.Inspect(ctx, w.Sources, &req.Recipe, o, req.Sought[o.URL], pace)
	})
}
