package shard

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// rewrittenShare is the inverse of the share of rewritten pages at which a shard's runs are compacted.
const rewrittenShare = 10

// compactRewritten gives back the space of the pages that collection has replaced.
// It reads only the list of files, and so holds after a restart too.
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
