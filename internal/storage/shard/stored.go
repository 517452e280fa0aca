package shard

import (
	"context"

	"github.com/cockroachdb/pebble/v2/sstable"

	"bulkhead/internal/base/direct"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
)

// Shapes is packed.Iter's, for the index of a new cursor's one span.
func (c *Cursor) Shapes() []uint64 { return c.iter.Shapes(c.read.Spans[0].Lo) }

// HashStored is packed.Iter's, for the index of a new cursor's one span.
func (c *Cursor) HashStored(ctx context.Context, layout columns.Layout, common []uint64) (uint64, error) {
	index := c.read.Spans[0]
	files := c.m.newRunFiles(c.state)
	c.iter.ReadFiles(files)
	c.iter.Within(index.Lo, index.Hi)
	how := packed.Hashing{
		FileOf: func(run *packed.Run) sstable.ReadableFile { return files.openDirect(ctx, run) },
		Decode: decodePlain, Layout: layout, Common: common,
	}
	hash, err := c.iter.HashStored(ctx, how)
	if fault.Is(err, fault.Corrupt) { // the store must meet the damage itself, to report it
		how.FileOf = func(*packed.Run) sstable.ReadableFile { return nil }
		return c.iter.HashStored(ctx, how)
	}
	return hash, err
}

// openDirect is Open for one who reads a file once, and so passes the page cache too.
func (f *runFiles) openDirect(ctx context.Context, run *packed.Run) sstable.ReadableFile {
	path := f.find(run)
	if path == "" {
		return nil
	}
	file, err := direct.Open(ctx, f.m.fs, path)
	if err != nil {
		return nil // a compaction has replaced it
	}
	return file
}
