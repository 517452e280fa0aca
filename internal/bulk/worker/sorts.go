package worker

import (
	"context"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/yield"
)

// A sort needs so many bytes for each that its tasks have made. An index's entries are short.
const loadSortBytes, sliceSortBytes = 4, 6

// awaitRoomToSort holds a build back if fewer at once need not spill.
func (s *session) awaitRoomToSort(ctx context.Context, req BuildRequest) (sorted func(), _ error) {
	layout, _ := s.Catalog.Map()
	cores, bytes := max(layout.OwnCores(s.Node), 1), req.Bytes/int64(req.Recipe.Table.Shards)
	limit := loadSortsAtOnce(cores, bytes, s.Memory/2)
	if req.Recipe.IsSlice() {
		limit = sliceSortsAtOnce(cores, bytes, s.Memory/2-s.waves.InboxRoom())
	}
	if limit == 0 || req.IsInline() {
		return func() {}, nil
	}
	s.makeLargeSorts.Do(func() { s.largeSorts = make(chan struct{}, limit) })
	defer delay.Begin(ctx, delay.Memory)()
	defer yield.Waiting(ctx)()
	select {
	case s.largeSorts <- struct{}{}:
		return func() { <-s.largeSorts }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// loadSortsAtOnce leaves under half of the cores without a sort, since one that spills takes over twice as long.
// It is 0 for no limit.
func loadSortsAtOnce(cores int, shardBytes, memory int64) int {
	fit := int(memory / (loadSortBytes*shardBytes + 1))
	if fit >= cores || 2*fit <= cores {
		return 0
	}
	return fit
}

// sliceSortsAtOnce has the two slices of a build share one sort for each core, if twice as many would spill.
func sliceSortsAtOnce(cores int, shardBytes, memory int64) int {
	if 2*int64(cores)*sliceSortBytes*shardBytes <= memory {
		return 0
	}
	return cores
}
