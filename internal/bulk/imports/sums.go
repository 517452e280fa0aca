package imports

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
)

// blocksAtOnce bounds the small files of one call.
const blocksAtOnce = 64

// unpacedBytes are summed at once, so that the rate limit does not charge a small import twice for one read of the disk.
const unpacedBytes = 4 * source.SumBlock

// hashRequests deals blocks out to calls of at most one block's worth of bytes.
func hashRequests(job uint64, blocks []source.Block) (calls []worker.HashRequest) {
	var room, total int64
	for _, b := range blocks {
		if b.Size() > room || len(calls[len(calls)-1].Blocks) == blocksAtOnce {
			calls, room = append(calls, worker.HashRequest{Job: job}), source.SumBlock
		}
		// The head of a file that was just summed has been paid for, and its job holds the table by now.
		if room -= b.Size(); !b.IsHead || !b.Object.IsSummed() {
			total += b.Size()
		}
		call := &calls[len(calls)-1]
		call.Blocks, call.Paced = append(call.Blocks, b), total > unpacedBytes
	}
	return calls
}

// withSums has the nodes read the files that have no ETag, whose size and time say too little of their bytes.
func (c *importing) withSums(ctx context.Context, objects []source.Object) ([]source.Object, error) {
	var blocks []source.Block
	for _, o := range objects {
		for start := int64(0); o.NeedsSum() && start < o.Size; start += source.SumBlock {
			blocks = append(blocks, source.Block{Object: o, Start: start})
		}
	}
	sums, err := c.sumBlocks(ctx, blocks)
	objects = slices.Clone(objects)
	for i, o := range objects {
		objects[i].Sum = sums[o.URL]
	}
	return objects, err
}

// headsOf returns the hash of each file's first bytes, by its URL.
func (c *importing) headsOf(ctx context.Context, objects []source.Object) (map[string]uint64, error) {
	var blocks []source.Block
	for _, o := range objects {
		if o.Size > 0 {
			blocks = append(blocks, source.Block{Object: o, IsHead: true})
		}
	}
	return c.sumBlocks(ctx, blocks)
}

// sumBlocks has the nodes hash the blocks, and adds up those of each URL.
func (c *importing) sumBlocks(ctx context.Context, blocks []source.Block) (map[string]uint64, error) {
	runner := c.Coordinator
	if c.ahead != nil {
		runner = c.On(c.ahead.spare)
	}
	sums := map[string]uint64{}
	layout, _ := c.Catalog.Map()
	err := schedule.Work[worker.HashRequest, []uint64]{
		Fleet: runner.Fleet, Map: c.Catalog.Map, Slots: c.Workers, Items: hashRequests(c.Job.ID, blocks),
		Place: func(calls []worker.HashRequest) (units []schedule.Unit) {
			for i := range calls {
				units = append(units, schedule.Unit{Owner: c.ReaderOf(i, len(calls)), Portable: true})
			}
			return units
		},
		Run: func(ctx context.Context, node placement.Node, req worker.HashRequest, _ func()) ([]uint64, error) {
			return worker.Hash.Call(ctx, c.Client, node.Addr, req)
		},
		Failed: runner.FailedOffShards(layout),
		Done: func(req worker.HashRequest, hashes []uint64) ([]worker.HashRequest, error) {
			for i, b := range req.Blocks {
				sums[b.Object.URL] += hashes[i]
			}
			c.Progress.Beat()
			return nil, nil
		},
	}.Do(ctx)
	return sums, err
}

// checkSums fails an import whose tasks may have read a file that was rewritten under its old size and time.
func (c *importing) checkSums(ctx context.Context, p *plan.Plan) error {
	objects := p.Objects()
	touched, err := job.AskSource(ctx, c.Coordinator, func(ctx context.Context, step func(func())) ([]source.Object, error) {
		return source.Touched(ctx, objects, func() { step(c.Progress.Beat) })
	})
	if err != nil || len(touched) == 0 {
		return err
	}
	now, err := c.withSums(ctx, touched)
	if err != nil {
		return err
	}
	for i, o := range touched {
		if now[i].Sum != o.Sum {
			return fault.New(fault.BadInput, "%s was changed after it was listed", o.URL)
		}
	}
	return nil
}
