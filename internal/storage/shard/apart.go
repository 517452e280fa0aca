package shard

import (
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// Merging the nights of a unique index gains a read of one key nothing, since a union filter names the night. Left apart,
// they cost no copy, and each leaves the disk whole when it expires. Only a scan pays: it holds a page of each.

const (
	// mostApart bounds the loads of an index that stay apart.
	mostApart = 128
	// Each takes so much of the store's cache, which stands for the node's memory, in a table's rows and in another index.
	cachePerRowsLane, cachePerIndexLane = 512 << 10, 128 << 10
)

// keptApart returns those of all an index's runs that no merge takes.
func (m *Machine) keptApart(runs []*packed.Run) map[*packed.Run]bool {
	if !slices.ContainsFunc(runs, mayBeFiltered) {
		return nil
	}
	perLane := int64(cachePerIndexLane)
	if codec.IndexOf(runs[0].Prefix()) == schema.PrimaryID {
		perLane = cachePerRowsLane
	}
	// A run that has lost entries before a filter was made of it can get none, until a merge has copied it.
	mayBeCovered := func(run *packed.Run) bool { return !hasLostEntries(run) || m.unions.cover(run) }
	return pickApart(runs, min(m.options.CacheSize/perLane, m.mostApart), mayBeCovered)
}

// pickApart takes the loads of which an index could hold no more than so many. A table that keeps more nights than that merges them all.
func pickApart(runs []*packed.Run, most int64, fit func(*packed.Run) bool) map[*packed.Run]bool {
	stored := slices.DeleteFunc(slices.Clone(runs), (*packed.Run).Deletes)
	apart, total := map[*packed.Run]bool{}, entries(stored)
	isUnfit := func(run *packed.Run) bool {
		period := run.Loaded()
		return period.Oldest != period.Newest || !period.Oldest.IsLoad() || !fit(run)
	}
	for _, load := range byAge(stored) {
		if size := entries(load); size >= smallLoad && size*most >= total && !slices.ContainsFunc(load, isUnfit) {
			for _, run := range load {
				apart[run] = true
			}
		}
	}
	return apart
}
