package scrub

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/storage/shard"
)

// storedAlike reports whether the replicas hold an index in the same bytes, which saves decoding it. Each merges batches
// at its own moments, so it then tries again, and decodes only the runs in which they differ. It leaves out a minority
// whose nodes are silent, and returns those.
func (c *comparison) storedAlike(
	ctx context.Context, snapshot mvcc.Snapshot, index shard.Span,
) (alike bool, silent map[placement.NodeID]error) {
	e := extent{Snapshot: snapshot, Spans: []shard.Span{index}, AsStored: true}
	for {
		hashes, sums := map[placement.NodeID]digest{}, map[uint64]bool{}
		failures := c.gather(ctx, e, c.layout.Shards[e.shard()].Replicas, hashes)
		for _, err := range failures {
			if !errors.Is(err, errSilent) || len(failures) >= len(hashes) {
				return false, nil
			}
		}
		for _, hash := range hashes {
			sums[hash.Stored.Sum] = true
		}
		if len(sums) == 1 || e.Common != nil {
			return len(sums) == 1, failures
		}
		e.Common = commonRuns(hashes)
		if e.Common == nil {
			return false, nil
		}
	}
}

// commonRuns returns the runs of each replica that all have, or nil unless those are most of its entries.
func commonRuns(hashes map[placement.NodeID]digest) map[placement.NodeID][]packed.StoredRun {
	holders := map[uint64]int{}
	for _, hash := range hashes {
		for _, run := range hash.Stored.Runs {
			holders[run.Hash]++
		}
	}
	common := map[placement.NodeID][]packed.StoredRun{}
	for node, hash := range hashes {
		isOwn := func(run packed.StoredRun) bool { return holders[run.Hash] < len(hashes) }
		common[node] = slices.DeleteFunc(slices.Clone(hash.Stored.Runs), isOwn)
		if 2*entriesOf(common[node]) <= entriesOf(hash.Stored.Runs) {
			return nil
		}
	}
	return common
}

func entriesOf(runs []packed.StoredRun) (n int64) {
	for _, run := range runs {
		n += run.Entries
	}
	return n
}
