package shard

import (
	"context"
	"errors"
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
			size.Rows += run.Entries - run.Erased
		}
	}
	live, deleted, plainBytes, err := c.countPlain(ctx, rows)
	if err != nil {
		return size, err
	}
	// A deletion that has no loaded row beneath it has already left its own row out of the count.
	size.Rows = max(size.Rows-deleted, 0) + live
	packedBytes, packedErr := c.m.diskUsage(rows.packed())
	indexes := Span{rows.Hi, codec.AppendPrefix(nil, codec.ShardOf(rows.Lo), codec.TableOf(rows.Lo)+1, 0)}
	indexBytes, indexErr := c.m.diskUsage(indexes, indexes.packed())
	size.DataBytes, size.IndexBytes = packedBytes+plainBytes, indexBytes
	return size, errors.Join(packedErr, indexErr)
}

// countPlain goes by each key's newest version. It adds up their bytes too, since the newest are in no file yet.
func (c *Cursor) countPlain(ctx context.Context, span Span) (live, deleted int64, bytes uint64, err error) {
	iter, err := packed.NewIter(c.m.db, nil)
	if err != nil {
		return 0, 0, 0, err
	}
	iter.Within(span.Lo, span.Hi)
	for valid := iter.First(); valid && err == nil; valid = iter.NextKey() {
		var isRow bool
		if isRow, err = isLive(iter); isRow {
			live++
		} else {
			deleted++
		}
		bytes += uint64(len(iter.Key()) + iter.Size())
		if err == nil && (live+deleted)%1024 == 0 {
			err = yield.Pause(ctx)
		}
	}
	return live, deleted, bytes, errors.Join(err, iter.Close())
}
