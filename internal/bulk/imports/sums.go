package imports

import (
	"context"
	"iter"
	"slices"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
)

// Releases before 0.8 knew files by hashes that no task gives. Only a table that has such records needs them.

// withSums has the nodes read the files that have no ETag.
func (c *importing) withSums(ctx context.Context, objects []source.Object) ([]source.Object, error) {
	sums, err := c.sumsOf(ctx, slices.Values(objects))
	objects = slices.Clone(objects)
	for i, o := range objects {
		objects[i].Sum = sums[o.URL]
	}
	return objects, err
}

// sumsOf gives those sums by URL.
func (c *importing) sumsOf(ctx context.Context, objects iter.Seq[source.Object]) (map[string]uint64, error) {
	var blocks []source.Block
	for o := range objects {
		for start := int64(0); o.NeedsSum() && start < o.Size; start += source.SumBlock {
			blocks = append(blocks, source.Block{Object: o, Start: start})
		}
	}
	return c.sumBlocks(ctx, blocks)
}

// withFormerSums also fetches the heads of the files that were not read from their beginning.
func (c *importing) withFormerSums(ctx context.Context, contents iter.Seq[plan.FileContent]) (iter.Seq[plan.FileContent], error) {
	sums, err := c.sumsOf(ctx, func(yield func(source.Object) bool) {
		contents(func(file plan.FileContent) bool { return yield(file.Object) })
	})
	if err != nil {
		return nil, err
	}
	var blocks []source.Block
	for file := range contents {
		if file.Head == 0 && file.Rows > 0 {
			blocks = append(blocks, source.Block{Object: file.Object, IsHead: true})
		}
	}
	heads, err := c.sumBlocks(ctx, blocks)
	return func(yield func(plan.FileContent) bool) {
		contents(func(file plan.FileContent) bool {
			file.Object.Sum, file.Head = sums[file.Object.URL], file.Head+heads[file.Object.URL]
			return yield(file)
		})
	}, err
}

// sumBlocks has the nodes hash the blocks, and adds up those of each URL.
func (c *importing) sumBlocks(ctx context.Context, blocks []source.Block) (map[string]uint64, error) {
	calls := deal(blocks, source.Block.Size, func(some []source.Block, paced bool) worker.HashRequest {
		return worker.HashRequest{Job: c.Hold.Job, Blocks: some, Paced: paced}
	})
	sums := map[string]uint64{}
	return sums, readApart(ctx, c, worker.Hash, calls, func(call worker.HashRequest, hashes []uint64) {
		for i, b := range call.Blocks {
			sums[b.Object.URL] += hashes[i]
		}
	})
}
