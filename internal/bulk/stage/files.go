package stage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/sstable"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// files cuts the sorted entries of one index into SSTs.
type files struct {
	config *Config
	index  schema.Index

	sst   *sstable.Writer
	set   setFunc
	size  int64 // of the entries in sst
	count int   // of files begun

	key, value []byte // as last stored; at first, just the prefix and the tag
}

type setFunc = func(key, value []byte) error

func newFiles(config *Config, position int) *files {
	t := config.Codec.Schema
	return &files{
		config: config,
		index:  t.Indexes[position],
		key:    codec.AppendPrefix(nil, config.Shard, t.ID, t.Indexes[position].ID),
		value:  []byte{mvcc.Live},
	}
}

// userKey is that of the last entry.
func (f *files) userKey() []byte { return f.key[:len(f.key)-mvcc.VersionLen] }

// repeats reports whether key, without prefix, is that of the last entry.
func (f *files) repeats(key []byte) bool {
	return len(f.key) == codec.PrefixLen+len(key)+mvcc.VersionLen && bytes.Equal(f.userKey()[codec.PrefixLen:], key)
}

func (f *files) add(key, payload []byte) error {
	if f.sst == nil {
		w, err := f.config.Create(f.index.ID)
		if err != nil {
			return err
		}
		f.sst, f.size = mvcc.NewSSTWriter(w, mvcc.WriterOptions(f.index.Unique)), 0
		f.count++
		f.set = f.sabotage(f.sst.Set)
	}
	f.key = mvcc.AppendVersion(append(f.key[:codec.PrefixLen], key...), f.config.Version)
	f.value = append(f.value[:1], payload...)
	if err := f.set(f.key, f.value); err != nil {
		return err
	}
	if f.size += int64(len(key) + len(payload)); f.size >= f.config.FileSize && f.count != f.config.MaxFiles {
		return f.finish()
	}
	return nil
}

// finish closes the open file, if there is one.
func (f *files) finish() error {
	sst := f.sst
	if sst == nil {
		return nil
	}
	f.sst = nil
	return sst.Close()
}
