package shard

import (
	"bytes"
	"slices"

	"bulkhead/internal/data/packed"
)

// Cuts returns keys, without their prefix, that cut the index of a new cursor's one span into ranges of about so many
// packed entries. It goes by the heads of runs alone, so a range may be larger by one run of each lane.
func (c *Cursor) Cuts(perRange int64) (cuts [][]byte) {
	runs := slices.Concat(c.iter.Runs().Read(c.read.Spans[0].Lo)...)
	slices.SortFunc(runs, func(a, b *packed.Run) int { return bytes.Compare(a.Last, b.Last) })
	var taken int64
	for i, run := range runs {
		taken += run.Entries - run.Erased
		if taken >= perRange && i+1 < len(runs) && !bytes.Equal(run.Last, runs[i+1].Last) {
			cuts, taken = append(cuts, append(slices.Clone(run.Last), 0)), 0
		}
	}
	return cuts
}
