package shard

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/replica"
)

// sstFile is an open SST.
type sstFile struct {
	reader *sstable.Reader
	sstable.Iterator
}

func (m *Machine) openSST(path string) (*sstFile, error) {
	f, err := m.fs.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, m.options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	iter, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return &sstFile{reader, iter}, nil
}

func (f *sstFile) Close() error { return errors.Join(f.Iterator.Close(), f.reader.Close()) }

func (f *sstFile) size() int64 { return f.reader.BlockReader().Readable().Size() }

// span returns nil if the file is empty or cannot be read.
func (f *sstFile) span() *Span {
	kv := f.First()
	if kv == nil {
		return nil
	}
	first, _ := mvcc.Decode(bytes.Clone(kv.K.UserKey))
	if kv = f.Last(); kv == nil {
		return nil
	}
	last, _ := mvcc.Decode(kv.K.UserKey)
	return &Span{first, keySpan(last).Hi}
}

// staged looks keys up in a shard's prepared files, opening each when it is first needed.
type staged struct {
	m     *Machine
	shard int
	open  map[replica.File]*sstFile
}

func (m *Machine) newStaged(shard int) *staged { return &staged{m: m, shard: shard} }

func (s *staged) close() (err error) {
	for _, f := range s.open {
		err = errors.Join(err, f.Close())
	}
	return err
}

// find returns the payload of a staged unique key, which is valid until the next call.
func (s *staged) find(load *Load, key []byte) (payload []byte, found bool, err error) {
	for _, lf := range load.Files {
		if lf.Index != codec.IndexOf(key) || !lf.unique() {
			continue
		}
		f := s.open[lf.File]
		if f == nil {
			if err := s.m.mend(s.shard, []replica.File{lf.File}); err != nil {
				return nil, false, err
			}
			if f, err = s.m.openSST(s.m.filePath(s.shard, lf.File)); err != nil {
				return nil, false, err
			}
			if s.open == nil {
				s.open = map[replica.File]*sstFile{}
			}
			s.open[lf.File] = f
		}
		kv := f.SeekGE(mvcc.Bare(key), 0)
		if kv == nil {
			if err := f.Error(); err != nil {
				return nil, false, err
			}
			continue
		}
		if next, _ := mvcc.Decode(kv.K.UserKey); bytes.Equal(next, key) {
			value, _, err := kv.Value(nil)
			if err != nil {
				return nil, false, err
			}
			return decodeVersion(value).payload, true, nil
		}
	}
	return nil, false, nil
}

// refuses reports whether a prepared load stands in a mutation's way. An import
// owns its keys. The entry of an index build is only the key's first version:
// its own row may release it, and once it has a successor it no longer matters.
func (s *staged) refuses(load *Load, m *Mutation, hasVersions bool) (bool, error) {
	if m.Op == Lock || load.IndexBuild && hasVersions {
		return false, nil
	}
	owner, found, err := s.find(load, m.Key)
	return found && (!load.IndexBuild || !m.version().mayFollow(owner)), err
}
