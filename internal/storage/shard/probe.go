package shard

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// A night's random keys fall between those of every earlier night. Merging
// them with the store costs time for each stored key, so it slows down night
// after night. Probing asks the filter of each stored file and run instead, and costs
// time for each staged key and overlapping file.

const (
	// probeFrom is the size of a staged file below which seeking each key is
	// cheaper than loading filters.
	probeFrom = 32 << 10
	// probeChunk is how many bytes of keys go through one filter before the next.
	probeChunk = 1 << 20
)

// errUnstable says that the store's files changed under a probe.
var errUnstable = errors.New("the store's files changed")

// storedFiles lists the store's files that overlap a span.
func (v *storeView) storedFiles(span Span) ([]*storedFile, error) {
	v.state.mu.RLock()
	defer v.state.mu.RUnlock()
	if v.state.installs != v.installs {
		return nil, errUnstable
	}
	bounds := span.stored()
	levels, err := v.m.db.SSTables(pebble.WithKeyRangeFilter(bounds.Start, bounds.End))
	var files []*storedFile
	for _, table := range slices.Concat(levels...) {
		first, _ := mvcc.Decode(table.Smallest.UserKey)
		last, _ := mvcc.Decode(table.Largest.UserKey)
		files = append(files, &storedFile{path: v.m.pathOf(table), first: mvcc.Bare(first), last: mvcc.Bare(last)})
	}
	return files, err
}

// probe visits, in order and in batches, the keys of f that the store has.
func (v *storeView) probe(f *packed.Iter, span Span, visit func(bare [][]byte) (more bool, err error)) (err error) {
	// In this order, a flush cannot hide a key from both.
	unflushed, err := v.m.unflushed(span)
	if err != nil {
		return err
	}
	unflushed.First()
	files, err := v.storedFiles(span)
	defer func() {
		err = errors.Join(err, unflushed.Close())
		for _, file := range files {
			err = errors.Join(err, file.close())
		}
	}()
	var keys [][]byte
	var hashes []uint64
	var arena []byte
	for more := f.First(); f.Valid() && more && err == nil; {
		for keys, arena = keys[:0], arena[:0]; f.Valid() && len(arena) < probeChunk; f.Next() {
			start := len(arena)
			arena = mvcc.AppendBare(arena, f.Key())
			keys = append(keys, arena[start:])
		}
		hashes = hashes[:0]
		for _, key := range keys {
			hashes = append(hashes, mvcc.Filter{}.Hash(key))
		}
		var shared [][]byte
		if shared, err = v.iter.AppendShared(sharedWith(unflushed, keys), keys, hashes); err != nil {
			return err
		}
		for _, file := range files {
			if shared, err = file.appendShared(v.m, shared, keys, hashes); err != nil {
				return v.m.report(file.path, err)
			}
		}
		slices.SortFunc(shared, bytes.Compare)
		more, err = visit(slices.CompactFunc(shared, bytes.Equal))
	}
	return err
}

// sharedWith moves iter past keys, and returns those that it has.
func sharedWith(iter *pebble.Iterator, keys [][]byte) (shared [][]byte) {
	for ; iter.Valid(); iter.NextPrefix() {
		i, found := slices.BinarySearchFunc(keys, iter.Key()[:mvcc.Comparer.Split(iter.Key())], bytes.Compare)
		if i == len(keys) {
			break
		}
		if found {
			shared = append(shared, keys[i])
		}
	}
	return shared
}

// storedFile is one of the store's SSTs. It is open only while the probe is within its keys.
type storedFile struct {
	path        string
	first, last []byte
	sst         *sstFile
	filter      block.BufferHandle
}

func (s *storedFile) appendShared(m *Machine, shared, keys [][]byte, hashes []uint64) ([][]byte, error) {
	from := sort.Search(len(keys), func(i int) bool { return bytes.Compare(keys[i], s.first) >= 0 })
	to := sort.Search(len(keys), func(i int) bool { return bytes.Compare(keys[i], s.last) > 0 })
	if from >= to {
		return shared, s.close()
	}
	if err := s.open(m); errors.Is(err, fs.ErrNotExist) {
		return nil, errUnstable // a compaction has replaced it
	} else if err != nil {
		return nil, err
	}
	var filter []byte
	if s.filter.Valid() {
		filter = s.filter.BlockData()
	}
	for i := from; i < to; i++ {
		if filter != nil && !(mvcc.Filter{}).Has(filter, hashes[i]) {
			continue
		}
		key := keys[i]
		kv := s.sst.SeekGE(key, 0)
		if kv == nil {
			break
		}
		if found, _ := mvcc.Decode(kv.K.UserKey); bytes.Equal(found, key[:len(key)-1]) {
			shared = append(shared, key)
		}
	}
	return shared, s.sst.Error()
}

func (s *storedFile) open(m *Machine) (err error) {
	if s.sst != nil {
		return nil
	}
	if s.sst, err = m.openSST(s.path); err != nil {
		return err
	}
	layout, err := s.sst.reader.Layout()
	if err != nil {
		return err
	}
	if handle, ok := layout.FilterByName("fullfilter." + mvcc.Filter{}.Name()); ok {
		noMetadata := func(*block.Metadata, []byte) error { return nil }
		s.filter, err = s.sst.reader.BlockReader().Read(context.Background(), block.ReadEnv{}, nil, handle, blockkind.Filter, noMetadata)
	}
	return err
}

func (s *storedFile) close() error {
	sst := s.sst
	s.filter.Release()
	if s.sst, s.filter = nil, (block.BufferHandle{}); sst == nil {
		return nil
	}
	return sst.Close()
}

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
