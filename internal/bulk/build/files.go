package build

import (
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// files cuts the sorted entries of one index into runs.
type files struct {
	config *Config
	index  schema.Index
	target packed.Target // of the next file

	run  *packed.Writer
	size int64 // of the entries in run
}

func newFiles(config *Config, position int) *files {
	t := config.Codec.Schema
	index := t.Indexes[position]
	f := &files{config: config, index: index, target: packed.Target{
		Prefix: codec.AppendPrefix(nil, config.Shard, t.ID, index.ID), Version: config.Version,
		Layout: config.Codec.Layout(position), Filtered: index.Unique, Shards: config.Codec.Schema.Shards,
	}}
	if config.Deletes {
		f.target.File = packed.Deletions
	}
	return f
}

func (f *files) add(batch *columns.Batch) error {
	if batch.Len == 0 {
		return nil
	}
	if f.run == nil {
		w, err := f.config.Create(f.index.ID)
		if err != nil {
			return err
		}
		newWriter := packed.NewWriter
		if f.config.Inline {
			newWriter = packed.NewInlineWriter
		}
		f.run, f.size = newWriter(w, f.target), 0
		f.target.File++
	}
	if err := f.run.AddBatch(batch); err != nil {
		return err
	}
	if f.size += int64(columns.Size(batch.Columns)); f.size >= f.config.FileSize && f.target.File&^packed.Deletions != f.config.MaxFiles {
		return f.finish()
	}
	return nil
}

// finish closes the open file, if there is one.
func (f *files) finish() error {
	if f.run == nil {
		return nil
	}
	run := f.run
	f.run = nil
	return run.Close()
}
