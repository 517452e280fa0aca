package verify

import (
	"slices"

	"bulkhead/internal/data/schema"
)

// Counts has how many live keys some indexes have at one snapshot. Those of the primary key are the rows.
type Counts map[schema.IndexID]int64

// Merge adds another shard's counts.
func (c Counts) Merge(o Counts) {
	for id, keys := range o {
		c[id] += keys
	}
}

// Differing returns those of the given index positions that have more or fewer entries than there are rows.
// The counts must cover every shard.
func (c Counts) Differing(t *schema.Table, indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return c[t.Indexes[index].ID] == c[schema.PrimaryID] })
}

// Counts is for a report of Stored. That has no digest of the rows, but each of them calls for one entry of each index.
func (r *Report) Counts() Counts {
	counts := Counts{}
	for id, have := range r.Have {
		counts[id], counts[schema.PrimaryID] = int64(have.Count), int64(r.Want[id].Count)
	}
	return counts
}
