package shard

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// Pebble compacts L0 once many files overlap at one key. Collection goes from shard to
// shard, so its files overlap only their neighbours, and Pebble sees nothing to do.
// These two rules read only the list of files, and so hold after a restart too.

const (
	// rewrittenShare is the inverse of the share of rewritten pages at which a shard's runs are compacted.
	rewrittenShare = 10
	// maxSublevels is above any stack that Pebble itself leaves in L0.
	maxSublevels = 20
)

// compactRewritten gives back the space of the pages that collection has replaced.
func (m *Machine) compactRewritten(ctx context.Context) error {
	levels, err := m.db.SSTables()
	if err != nil {
		return err
	}
	stored, rewritten := map[int]uint64{}, map[int]uint64{}
	for level, tables := range levels {
		for _, table := range tables {
			key, ok := bytes.CutPrefix(table.Smallest.UserKey, []byte(mvcc.PackedStart))
			if !ok {
				continue
			}
			shard := codec.ShardOf(key)
			stored[shard] += table.Size
			// An ingested file has one sequence number, and replaces nothing.
			if level < len(levels)-1 && table.SmallestSeqNum != table.LargestSeqNum {
				rewritten[shard] += table.Size
			}
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(rewritten)) {
		if rewritten[shard] < reclaimFloor || rewritten[shard]*rewrittenShare < stored[shard] {
			continue
		}
		if err := m.compactRuns(ctx, m.shard(shard), stored[shard]); err != nil {
			return err
		}
	}
	return nil
}

// compactRuns leaves a shard whose pages are still being rewritten, or whose copy may not fit, to a later round.
func (m *Machine) compactRuns(ctx context.Context, s *state, size uint64) error {
	if room, err := m.room(); err != nil || room <= size {
		return err
	}
	s.mu.RLock()
	collecting := len(s.dueHeads(s.safe.of)) > 0
	s.mu.RUnlock()
	if collecting {
		return nil
	}
	return m.compact(ctx, dataSpan(s.id).packed())
}

// flatten compacts a chain of files of which each overlaps the next. Every link is a sublevel, which all reads pay for.
func (m *Machine) flatten(ctx context.Context) error {
	runs := Span{[]byte(mvcc.PackedStart), []byte{0xFF, 0xFF}}
	for _, area := range []Span{allState(), {[]byte{0}, []byte(mvcc.DataEnd)}, runs} {
		if !isChained(m.db.Metrics()) {
			break
		}
		if err := m.compact(ctx, area); err != nil {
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
