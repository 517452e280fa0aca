package shard

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// A night's random keys fall between those of every earlier night. Merging
// them with the store costs time for each stored key, so it slows down night
// after night. Probing asks the filter of each stored file and run instead, and costs
// time for each staged key and overlapping file.

// probeChunk is how many bytes of keys go through one filter before the next.
const probeChunk = 1 << 20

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

func (v *storeView) newProber(index Span) (*packed.Prober, error) {
	return v.iter.NewProber(index.Lo, index.Hi, v.m.unions.Of(index.Lo), v.m.unions.discard)
}

// probe judges the keys of f that the store has, with some exceptions. f must be within the index.
func (v *storeView) probe(
	ctx context.Context, f *packed.Iter, index Span, except deletedKeys, found *findings, by verdict,
) (err error) {
	prober, err := v.newProber(index)
	if err != nil {
		return err
	}
	prober.Expect(f, v.m.newRunFiles(v.state))
	plain := plainProber{view: v, index: index, all: prober.Plain, seeks: by.decides == nil}
	keys := keyChunks.Get().(*packed.Keys)
	defer func() {
		keyChunks.Put(keys)
		err = errors.Join(err, plain.closeFiles(), prober.Close())
	}()
	for f.First(); f.Valid() && !found.full() && err == nil; {
		first, failure := prober.Reach(f.Key())
		if failure != nil || first == nil || !f.SeekGE(first) { // rising ids end here
			return failure
		}
		if f.ReadKeys(keys, probeChunk); len(except) > 0 {
			if keys.Remove(except.has); len(keys.Bare) == 0 {
				continue
			}
		}
		var shared [][]byte
		if shared, err = plain.shared(keys); err != nil {
			return err
		}
		err = v.judgeHits(ctx, prober, keys, shared, found, by)
	}
	return err
}

var keyChunks = sync.Pool{New: func() any { return new(packed.Keys) }}

// plainProber finds keys among an index's plain entries. Their filters cover whole files, so
// it seeks instead if the keys are few, if the entries are, or once the files have changed.
type plainProber struct {
	view  *storeView
	index Span
	all   *pebble.Iterator
	// seeks is set if it may not ask the files, which can have lost a deletion that the view still has.
	seeks bool

	unflushed *pebble.Iterator
	files     []*storedFile
	unstable  bool
}

func (p *plainProber) shared(keys *packed.Keys) ([][]byte, error) {
	const (
		fewKeys = 4096
		// The bytes stored for each key, between which filters pay. A seek reads a block, and a filter is an eighth of its file.
		sparse, dense = 4, 8 * 32 << 10
	)
	if n := uint64(len(keys.Bare)); n >= fewKeys && !p.unstable && !p.seeks {
		last := keys.Bare[n-1]
		stored, err := p.view.m.diskUsage(Span{keys.Bare[0][:len(keys.Bare[0])-1], last})
		if err != nil {
			return nil, err
		} else if stored >= sparse*n && stored <= dense*n {
			shared, err := p.askFilters(keys)
			if p.unstable = errors.Is(err, errUnstable); !p.unstable {
				return shared, err
			}
		}
	}
	return seekShared(p.all, keys.Bare)
}

func (p *plainProber) askFilters(keys *packed.Keys) (shared [][]byte, err error) {
	m := p.view.m
	if p.unflushed == nil { // in this order, a flush cannot hide a key from both
		if p.unflushed, err = m.unflushed(p.index); err != nil {
			return nil, err
		}
		if p.files, err = p.view.storedFiles(p.index); err != nil {
			return nil, err
		}
	}
	if shared, err = seekShared(p.unflushed, keys.Bare); err != nil {
		return nil, err
	}
	for _, file := range p.files {
		if shared, err = file.appendShared(m, shared, keys.Bare, keys.Hashes); err != nil {
			return nil, m.report(file.path, err)
		}
	}
	return shared, nil
}

func (p *plainProber) closeFiles() (err error) {
	if p.unflushed != nil {
		err = p.unflushed.Close()
	}
	for _, file := range p.files {
		err = errors.Join(err, file.close())
	}
	return err
}

// seekShared returns the keys that iter has. Each side leaps to the other's next key.
func seekShared(iter *pebble.Iterator, keys [][]byte) (shared [][]byte, err error) {
	for len(keys) > 0 && iter.SeekGE(keys[0]) {
		stored := iter.Key()[:mvcc.Comparer.Split(iter.Key())]
		i, found := slices.BinarySearchFunc(keys, stored, bytes.Compare)
		if keys = keys[i:]; found {
			shared, keys = append(shared, keys[0]), keys[1:]
		}
	}
	return shared, iter.Error()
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
	return m.readSST(f)
}

// readSST takes over a file.
func (m *Machine) readSST(f vfs.File) (*sstFile, error) {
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
