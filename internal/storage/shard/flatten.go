package shard

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/mvcc"
)

// Pebble compacts L0 once many files overlap at one key. Collection goes from shard to shard, and batches from run to
// run, so their files overlap only their neighbours, and Pebble sees nothing to do. Yet every link of such a chain is a
// sublevel, which all reads pay for.

// maxSublevels is above any stack that Pebble itself leaves in L0.
const maxSublevels = 20

// chain is files of L0 that overlap each other, directly or through others, in the order of their first keys.
type chain []pebble.SSTableInfo

// flatten compacts the long chains one at a time, so that it needs room for only one.
func (m *Machine) flatten(ctx context.Context) error {
	if !isChained(m.db.Metrics()) {
		return nil
	}
	levels, err := m.db.SSTables()
	if err != nil {
		return err
	}
	for _, c := range chainsOf(levels[0]) {
		if c.sublevels() <= maxSublevels {
			continue
		}
		room, err := m.room()
		if err != nil {
			return err
		}
		if room <= c.size() {
			continue
		}
		// Pebble takes a whole chain for any key in it. A wider span would also rewrite the old loads below the chain.
		key := spanOf(c[len(c)-1]).Lo
		if err := m.compact(ctx, Span{key, append(slices.Clone(key), 0)}); err != nil {
			return err
		}
	}
	return nil
}

// isChained is false while Pebble is merely behind.
func isChained(metrics *pebble.Metrics) bool {
	l0 := metrics.Levels[0]
	return l0.Sublevels > maxSublevels && l0.FillFactor < 1 && metrics.Compact.NumInProgress == 0
}

func chainsOf(tables []pebble.SSTableInfo) (chains []chain) {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int {
		return mvcc.Comparer.Compare(a.Smallest.UserKey, b.Smallest.UserKey)
	})
	var furthest pebble.SSTableInfo
	for i, table := range tables {
		if i == 0 || endsBefore(furthest, table.Smallest) {
			chains, furthest = append(chains, nil), table
		}
		if endsBefore(furthest, table.Largest) {
			furthest = table
		}
		chains[len(chains)-1] = append(chains[len(chains)-1], table)
	}
	return chains
}

func endsBefore(table pebble.SSTableInfo, key pebble.InternalKey) bool {
	order := mvcc.Comparer.Compare(table.Largest.UserKey, key.UserKey)
	return order < 0 || order == 0 && table.Largest.IsExclusiveSentinel()
}

// sublevels counts as Pebble does: a file lies above every older one that it overlaps.
func (c chain) sublevels() int {
	byAge := slices.SortedFunc(slices.Values(c), func(a, b pebble.SSTableInfo) int {
		return cmp.Or(cmp.Compare(a.LargestSeqNum, b.LargestSeqNum), cmp.Compare(a.SmallestSeqNum, b.SmallestSeqNum))
	})
	heights := make([]int, len(byAge))
	for i, table := range byAge {
		for j, older := range byAge[:i] {
			if !endsBefore(older, table.Smallest) && !endsBefore(table, older.Smallest) {
				heights[i] = max(heights[i], heights[j]+1)
			}
		}
	}
	return slices.Max(heights) + 1
}

func (c chain) size() (bytes uint64) {
	for _, table := range c {
		bytes += table.Size
	}
	return bytes
}
