package shard

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/mvcc"
)

// An excise only narrows the view of a file, which stays on the disk while one of its keys lives.

// compactSparse rewrites what is left of the files that are mostly cut out. It reads only the list of files, and so holds after a restart too.
func (m *Machine) compactSparse(ctx context.Context) error {
	levels, err := m.db.SSTables()
	if err != nil {
		return err
	}
	remnants := map[string][]pebble.SSTableInfo{}
	for _, table := range slices.Concat(levels...) {
		if table.Virtual {
			remnants[m.pathOf(table)] = append(remnants[m.pathOf(table)], table)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(remnants)) {
		spans, failure := m.worthRewriting(path, remnants[path])
		for i := 0; i < len(spans) && failure == nil; i++ {
			failure = m.rewriteSpan(ctx, spans[i])
		}
		err = errors.Join(err, failure)
	}
	return err
}

// worthRewriting returns the spans of a file's remnants, if its dead part outweighs them and the other files that would go along.
func (m *Machine) worthRewriting(path string, remnants []pebble.SSTableInfo) (spans []Span, _ error) {
	file, err := m.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // a compaction has replaced it
	} else if err != nil {
		return nil, err
	}
	size, live := uint64(file.Size()), uint64(0)
	for _, table := range remnants {
		spans, live = append(spans, spanOf(table)), live+table.Size
	}
	if size < live+max(live, reclaimFloor) {
		return nil, nil
	}
	if cost, err := m.diskUsage(spans...); err != nil || cost > reclaimShare*(size-live) {
		return nil, err
	}
	return spans, nil
}

// spanOf returns the user keys that a file reaches over.
func spanOf(table pebble.SSTableInfo) Span {
	first, _ := mvcc.Decode(table.Smallest.UserKey)
	last, _ := mvcc.Decode(table.Largest.UserKey)
	return Span{first, append(slices.Clone(last), 0)}
}

// rewriteSpan compacts a span. Pebble would only move a file that nothing overlaps, so
// this first deletes the span's range keys: the store has none, and they are apart from its entries.
func (m *Machine) rewriteSpan(ctx context.Context, span Span) error {
	bounds := span.stored()
	if err := m.db.RangeKeyDelete(bounds.Start, bounds.End, pebble.NoSync); err != nil {
		return err
	}
	return m.compact(ctx, span)
}
