package shard

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"bulkhead/internal/base/direct"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/packed"
)

// HashStored is packed.Iter's, for the index of a new cursor's one span.
func (c *Cursor) HashStored(ctx context.Context) (uint64, error) {
	index := c.read.Spans[0]
	c.iter.Within(index.Lo, index.Hi)
	area := index.packed().stored()
	levels, err := c.m.db.SSTables(pebble.WithKeyRangeFilter(area.Start, area.End))
	if err != nil {
		return 0, err
	}
	tables := slices.Concat(levels...)
	hash, err := c.iter.HashStored(ctx, c.read.Snapshot, func(run *packed.Run) sstable.ReadableFile { return c.m.fileOf(ctx, run, tables) })
	if fault.Is(err, fault.Corrupt) { // the store must meet the damage itself, to report it
		return c.iter.HashStored(ctx, c.read.Snapshot, func(*packed.Run) sstable.ReadableFile { return nil })
	}
	return hash, err
}

// fileOf opens the file that a run was stored as, if nothing has changed or joined that since.
func (m *Machine) fileOf(ctx context.Context, run *packed.Run, tables []pebble.SSTableInfo) sstable.ReadableFile {
	records, compare := run.Records(), m.options.Comparer.Compare
	var own *pebble.SSTableInfo
	for i, t := range tables {
		if compare(t.Largest.UserKey, records.Start) < 0 || compare(t.Smallest.UserKey, records.End) >= 0 {
			continue
		} else if own != nil || t.Virtual || compare(t.Smallest.UserKey, records.Start) < 0 || compare(t.Largest.UserKey, records.End) >= 0 {
			return nil
		}
		own = &tables[i]
	}
	if own == nil || run.Erased > 0 {
		return nil
	}
	f, err := direct.Open(ctx, m.fs, m.pathOf(*own))
	if err != nil {
		return nil // a compaction has replaced it
	}
	return f
}
