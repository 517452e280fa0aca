package worker

import (
	"context"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/source"
)

// HashRequest needs no session, since a job sums its files before it has a plan.
type HashRequest struct {
	Job    uint64
	Blocks []source.Block
	// Paced holds the reads to the rate limit.
	Paced bool
}

func (w *Worker) hash(ctx context.Context, req HashRequest) (hashes []uint64, err error) {
	pulse := w.pulses.of(req.Job)
	ctx, ended := w.workingFor(ctx, pulse, unranked)
	defer ended()
	hashes = make([]uint64, len(req.Blocks))
	pace := func(bytes int) error {
		if !req.Paced {
			return nil
		}
		return w.unclaimed.admit(ctx, bytes, func() { pulse.advance(1) })
	}
	files := w.Sources.NewOpener()
	defer files.Close()
	for i := 0; i < len(req.Blocks) && err == nil; i++ {
		if hashes[i], err = files.Hash(ctx, req.Blocks[i], pace); err == nil {
			err = yield.Pause(ctx)
		}
	}
	return hashes, err
}
