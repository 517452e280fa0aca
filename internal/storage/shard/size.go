package shard

import (
	"context"
	"errors"
	"math"
	"slices"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/packed"
)

// Size is about how large a table is, in one replica.
type Size struct {
	Rows                  int64
	DataBytes, IndexBytes uint64
}

// Plus adds the size on other shards.
func (s Size) Plus(other Size) Size {
	return Size{s.Rows + other.Rows, s.DataBytes + other.DataBytes, s.IndexBytes + other.IndexBytes}
}

// Scaled returns the size on all shards, given that on some.
func (s Size) Scaled(all, some int) Size {
	return Size{s.Rows * int64(all) / int64(some), s.DataBytes * uint64(all) / uint64(some), s.IndexBytes * uint64(all) / uint64(some)}
}

// EstimateSize measures the table whose rows are a new cursor's one span. It reads no page, so a loaded row
// that a statement has changed counts twice until its old version is collected.
func (c *Cursor) EstimateSize(ctx context.Context) (Size, error) {
	rows := c.read.Spans[0]
	var size Size
	for _, run := range slices.Concat(c.iter.Runs().Read(rows.Lo)...) {
		if run.Deletes() {
			size.Rows -= run.Entries - run.Erased
		} else {
			size.Rows += int64(math.Round(float64(run.Entries-run.Erased) * (1 - c.iter.RetiredShare(run))))
		}
	}
	live, deleted, err := c.countPlain(ctx, rows)
	if err != nil {
		return size, err
	}
	// A deletion that has no loaded row beneath it has already left its own row out of the count.
	size.Rows = max(size.Rows-deleted, 0) + live
	if size.DataBytes, err = c.m.bytesOf(rows); err != nil {
		return size, err
	}
	indexes := Span{rows.Hi, codec.AppendPrefix(nil, codec.ShardOf(rows.Lo), codec.TableOf(rows.Lo)+1, 0)}
	size.IndexBytes, err = c.m.bytesOf(indexes)
	return size, err
}

// leastFiled is the size of a span's files from which they stand for all of it.
const leastFiled = 256 << 10

// bytesOf measures a span's plain entries and its runs. It reads a small one, whose newest writes are in no file yet.
func (m *Machine) bytesOf(span Span) (total uint64, err error) {
	if total, err = m.diskUsage(span, span.packed()); err != nil || total >= leastFiled {
		return total, err
	}
	total = 0
	add := func(key, value []byte) (bool, error) {
		total += uint64(len(key) + len(value))
		return true, nil
	}
	err = errors.Join(walk(m.db, span, add), walk(m.db, span.packed(), add))
	return total, err
}

// countPlain goes by each key's newest version.
func (c *Cursor) countPlain(ctx context.Context, span Span) (live, deleted int64, err error) {
	iter, err := packed.NewIter(c.m.db, nil)
	if err != nil {
		return 0, 0, err
	}
	iter.Retire(c.iter.Retirements(), decodePlain)
	iter.Within(span.Lo, span.Hi)
	for valid := iter.First(); valid && err == nil; valid = iter.NextKey() {
		var isRow bool
		if isRow, err = isLive(iter); isRow {
			live++
		} else {
			deleted++
		}
		if err == nil && (live+deleted)%1024 == 0 {
			err = yield.Pause(ctx)
		}
	}
	return live, deleted, errors.Join(err, iter.Close())
}

// SnapshotBytes is about what a shard takes on the disk. It leaves out what cannot be read.
func (m *Machine) SnapshotBytes(shard int) int64 {
	size, _ := m.diskUsage(snapshotSpans(shard)...)
	return int64(size)
}
