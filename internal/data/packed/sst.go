package packed

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
)

// hashedSST also hashes the file's bytes.
type hashedSST struct {
	*loneSST
	file *hashedFile
}

// loneSST reads a file in key order, past any store and its cache.
type loneSST struct {
	reader *sstable.Reader
	blocks block.BufferPool
	iter   sstable.Iterator
	begun  bool
	// filters runs ahead of iter, since they follow the pages that they cover.
	filters     sstable.Iterator
	afterFilter []byte
	err         error
}

// File is a load's file: the SST at Path, or else its Content.
type File struct {
	Path    string
	Content Inline
	// Held, unless nil, is read in place of Path.
	Held *io.SectionReader
}

// recordReader reads either kind of File, as a hashedSST does.
type recordReader interface {
	Next() (key, value []byte, ok bool)
	nextFilter(*runID) (filter, bound []byte, err error)
	Err() error
	Hash() ([16]byte, error)
	Close() error
}

func openHashed(file File) (recordReader, error) {
	if file.Path == "" {
		return file.Content.read(), nil
	}
	hashed := &hashedFile{bytes: file.Held, hash: xxh3.New()}
	if file.Held == nil {
		if err := hashed.open(file.Path); err != nil {
			return nil, err
		}
	}
	s, err := openLone(hashed)
	return &hashedSST{s, hashed}, err
}

// openLone takes over f.
func openLone(f objstorage.Readable) (_ *loneSST, err error) {
	s := &loneSST{}
	if s.reader, err = sstable.NewReader(context.Background(), f, sstable.ReaderOptions{Comparer: mvcc.Comparer}); err != nil {
		return nil, errors.Join(corrupt(err), f.Close())
	}
	if s.reader.Attributes.Intersects(sstable.AttributeRangeDels | sstable.AttributeRangeKeySets | sstable.AttributeRangeKeyUnsets | sstable.AttributeRangeKeyDels) {
		return nil, errors.Join(fault.New(fault.Corrupt, "SST holds ranges, which Next would not show"), s.reader.Close())
	}
	s.blocks.Init(8)
	s.iter, err = s.reader.NewCompactionIter(sstable.NoTransforms, sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &s.blocks}},
		sstable.MakeTrivialReaderProvider(s.reader), sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, errors.Join(corrupt(err), s.reader.Close())
	}
	return s, nil
}

// Next returns the next stored key and stored value, which are valid until the
// following call. When ok is false, Err tells a failure from the end.
func (s *loneSST) Next() (key, value []byte, ok bool) {
	step := s.iter.Next
	if !s.begun {
		step, s.begun = s.iter.First, true
	}
	kv := step()
	if kv == nil {
		return nil, nil, false
	}
	if kv.Kind() != sstable.InternalKeyKindSet {
		s.err = fault.New(fault.Corrupt, "SST holds a %s entry", kv.Kind())
		return nil, nil, false
	}
	value, _, s.err = kv.Value(nil)
	return kv.K.UserKey, value, s.err == nil
}

// nextFilter returns the run's filters in turn, each valid until the next call, and then nil.
func (s *loneSST) nextFilter(id *runID) (filter, bound []byte, err error) {
	if s.filters == nil {
		s.filters, err = s.reader.NewPointIter(context.Background(), sstable.IterOptions{
			Lower: id.appendKey(nil, kindFilter, nil), Env: sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &s.blocks}},
			ReaderProvider: sstable.MakeTrivialReaderProvider(s.reader), BlobContext: sstable.AssertNoBlobHandles,
		})
		if err != nil {
			return nil, nil, corrupt(err)
		}
	}
	kv := s.filters.SeekGE(id.appendKey(nil, kindFilter, s.afterFilter), 0)
	if kv == nil {
		return nil, nil, corrupt(s.filters.Error())
	}
	bound, ok := id.keyOf(kv.K.UserKey, kindFilter)
	if !ok {
		return nil, nil, nil
	}
	s.afterFilter = append(bytes.Clone(bound), 0)
	filter, _, err = kv.Value(nil)
	return filter, bound, corrupt(err)
}

// Err returns the error that ended Next.
func (s *loneSST) Err() error { return corrupt(errors.Join(s.err, s.iter.Error())) }

// Hash returns the xxh3-128 of the whole file. The entries that Next has
// returned were decoded from the very bytes that went into it.
func (s *hashedSST) Hash() ([16]byte, error) {
	_, err := io.Copy(s.file.hash, io.NewSectionReader(s.file.bytes, s.file.hashed, math.MaxInt64))
	return s.file.hash.Sum128().Bytes(), err
}

// Close releases the file.
func (s *loneSST) Close() error {
	defer s.blocks.Release()
	var err error
	if s.filters != nil {
		err = s.filters.Close()
	}
	return errors.Join(err, s.iter.Close(), s.reader.Close())
}

// hashedFile hashes the reads that go on where the last such read ended, as
// those of data blocks do, which saves reading the file twice.
type hashedFile struct {
	bytes  *io.SectionReader
	opened *os.File // or nil
	hash   *xxh3.Hasher
	hashed int64
}

func (f *hashedFile) open(path string) (err error) {
	if f.opened, err = os.Open(path); err != nil {
		return err
	}
	info, err := f.opened.Stat()
	if err != nil {
		return errors.Join(err, f.Close())
	}
	f.bytes = io.NewSectionReader(f.opened, 0, info.Size())
	return nil
}

func (f *hashedFile) Size() int64 { return f.bytes.Size() }

func (f *hashedFile) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(f))
}

func (f *hashedFile) Close() error {
	if f.opened == nil {
		return nil
	}
	return f.opened.Close()
}

func (f *hashedFile) ReadAt(_ context.Context, p []byte, offset int64) error {
	n, err := f.bytes.ReadAt(p, offset)
	if offset == f.hashed {
		_, _ = f.hash.Write(p[:n]) // it never fails
		f.hashed += int64(n)
	}
	return err
}

func corrupt(err error) error {
	if pebble.IsCorruptionError(err) {
		return fault.New(fault.Corrupt, "damaged SST: %w", err)
	}
	return err
}
