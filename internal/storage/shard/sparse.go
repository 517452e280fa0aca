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
	var stored, dead uint64
	remnants := map[string][]pebble.SSTableInfo{}
	for _, table := range slices.Concat(levels...) {
		stored += table.Size
		if table.Virtual {
			remnants[m.pathOf(table)] = append(remnants[m.pathOf(table)], table)
		}
	}
	var due []sparseFile
	for _, path := range slices.Sorted(maps.Keys(remnants)) {
		file, failure := m.worthRewriting(path, remnants[path])
		due, dead, err = append(due, file), dead+file.dead, errors.Join(err, failure)
	}
	if dead*reclaimShare < stored { // small files matter only if together they are much of the store
		due = slices.DeleteFunc(due, func(file sparseFile) bool { return file.dead < reclaimFloor })
	}
	for _, file := range due {
		var failure error
		for i := 0; i < len(file.remnants) && failure == nil; i++ {
			failure = m.rewriteSpan(ctx, file.remnants[i])
		}
		err = errors.Join(err, failure)
	}
	return err
}

// sparseFile is what still lives in a file, and the bytes of the rest.
type sparseFile struct {
	remnants []Span
	dead     uint64
}

// leastDead is more than a file's index and footer, which the sizes of its remnants leave out.
const leastDead = 4 << 10

// worthRewriting returns nothing, unless a file's dead part outweighs its remnants and the files that would go along.
func (m *Machine) worthRewriting(path string, remnants []pebble.SSTableInfo) (sparseFile, error) {
	file, err := m.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return sparseFile{}, nil // a compaction has replaced it
	} else if err != nil {
		return sparseFile{}, err
	}
	var spans []Span
	size, live := uint64(file.Size()), uint64(0)
	for _, table := range remnants {
		spans, live = append(spans, spanOf(table)), live+table.Size
	}
	if size < live+max(live, leastDead) {
		return sparseFile{}, nil
	}
	if cost, err := m.diskUsage(spans...); err != nil || cost > reclaimShare*(size-live) {
		return sparseFile{}, err
	}
	return sparseFile{spans, size - live}, nil
}

// spanOf returns the user keys that a file reaches over.
func spanOf(table pebble.SSTableInfo) Span {
	first, _ := mvcc.Decode(table.Smallest.UserKey)
	last, _ := mvcc.Decode(table.Largest.UserKey)
	return Span{first, append(slices.Clone(last), 0)}
}

// rewriteSpan rewrites the files of a span. If Pebble has just compacted them away, the marker meets nothing and is
// moved down whole. It quotes the span's ends, which may be deleted keys, so a second one is sent after it.
func (m *Machine) rewriteSpan(ctx context.Context, span Span) error {
	if err := m.markAndCompact(ctx, span); err != nil {
		return err
	}
	bounds := span.stored()
	levels, err := m.db.SSTables(pebble.WithKeyRangeFilter(bounds.Start, bounds.End))
	for _, table := range slices.Concat(levels...) {
		if err == nil && beginsWithMarker(table) {
			err = m.markAndCompact(ctx, spanOf(table))
		}
	}
	return err
}

func beginsWithMarker(table pebble.SSTableInfo) bool {
	return table.Smallest.Kind() == pebble.InternalKeyKindRangeKeyDelete
}

// markAndCompact compacts spans. Pebble would only move a file that nothing overlaps, so this first writes markers,
// which delete each span's range keys: the store has none, and they are apart from its entries. One flush takes them all.
func (m *Machine) markAndCompact(ctx context.Context, spans ...Span) (err error) {
	for _, span := range spans {
		bounds := span.stored()
		if err := m.db.RangeKeyDelete(bounds.Start, bounds.End, pebble.NoSync); err != nil {
			return err
		}
	}
	for _, span := range spans {
		err = errors.Join(err, m.compact(ctx, span))
	}
	return err
}
