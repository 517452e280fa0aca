package imports

import (
	"context"
	"slices"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
)

// Releases before 0.8 knew files by hashes that no task gives. Only a table that has such records needs them.

// withSums has the nodes read the files that have no ETag.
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

// withFormerSums also fetches the heads of the files that were not read from their beginning.
func (c *importing) withFormerSums(ctx context.Context, contents []plan.FileContent) ([]plan.FileContent, error) {
	var objects []source.Object
	var blocks []source.Block
	for _, file := range contents {
		if objects = append(objects, file.Object); file.Head == 0 && file.Rows > 0 {
			blocks = append(blocks, source.Block{Object: file.Object, IsHead: true})
		}
	}
	objects, err := c.withSums(ctx, objects)
	if err != nil {
		return nil, err
	}
	heads, err := c.sumBlocks(ctx, blocks)
	contents = slices.Clone(contents)
	for i, o := range objects {
		contents[i].Object, contents[i].Head = o, contents[i].Head+heads[o.URL]
	}
	return contents, err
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
