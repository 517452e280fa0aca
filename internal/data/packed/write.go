package packed

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/parquet-go/parquet-go/bloom"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
)

const (
	// filterKeys is about how many keys share a filter, which so stays in the cache while sorted keys probe it.
	filterKeys = 8192
	// filterBits is per key of a SmallRun, of which dozens may overlap. It gives one false hit in 2,400.
	filterBits = 20
	// laterFilterBits is for the keys after those, and gives one in 80. A night is sent to each replica with its filters,
	// and soon has a union. Until then, another night would read most of its blocks even with filterBits.
	laterFilterBits = 10
)

// Target says which run a Writer makes.
type Target struct {
	// Prefix begins the index's keys on the shard.
	Prefix  []byte
	Version mvcc.Timestamp
	// File numbers the load's files of this index.
	File   int
	Layout columns.Layout
	// Filtered is for unique keys, which every later import probes.
	Filtered bool
	// Shards is how many share the index's keys, or 0 if that is not known.
	Shards int

	merged              *Period
	versioned, unpacked bool
}

// Writer makes an SST that holds one run.
type Writer struct {
	run      Run
	sst      recordWriter
	page     *pages.Builder
	filtered bool
	shards   int

	// bare is the bare user key of the last entry.
	bare       []byte
	key, value []byte
	joiner     columns.Joiner
	hashes     []uint64
	// dense says that the keys since the last filter get an empty one.
	dense   bool
	filters []record
	// kept has the filters, which wait for the run's end.
	kept pool.Arena
}

// recordWriter makes an SST or an Inline.
type recordWriter interface {
	Set(key, value []byte) error
	Close() error
}

type record struct{ key, value []byte }

// NewWriter writes to w. Closing the writer closes w, also after an error.
func NewWriter(w io.WriteCloser, t Target) *Writer { return NewStoreWriter(writable{w}, t) }

// NewStoreWriter is NewWriter for a file of Pebble's.
func NewStoreWriter(w objstorage.Writable, t Target) *Writer { return newWriter(newSST(w), t) }

func newSST(w objstorage.Writable) *sstable.Writer {
	options := mvcc.WriterOptions()
	options.BlockSize, options.Compression, options.FilterPolicy = mvcc.RunBlockSize, sstable.NoCompression, nil
	return sstable.NewWriter(w, options)
}

func newWriter(records recordWriter, t Target) *Writer {
	return &Writer{
		run: Run{
			id: newRunID(t.Prefix, t.Version, t.File), filters: new(filterSlot),
			Merged: t.merged, Versioned: t.versioned, Unpacked: t.unpacked,
		},
		sst:  records,
		page: pages.NewBuilder(t.Layout), filtered: t.Filtered, shards: t.Shards, bare: bytes.Clone(t.Prefix),
	}
}

// Add takes an entry, whose key lacks its prefix. Keys must ascend.
func (w *Writer) Add(key, payload []byte) error {
	if pages.Fills(key, payload) { // or reading and erasing its neighbours would copy it
		if err := w.endPage(); err != nil {
			return err
		}
	}
	w.note(key, len(payload))
	if w.page.Add(key, payload); w.page.Full() {
		return w.endPage()
	}
	return nil
}

// note counts an entry, and has the filter take it.
func (w *Writer) note(key []byte, size int) {
	if w.run.Entries++; w.run.Entries == 1 {
		w.run.First = bytes.Clone(key)
	}
	w.setDense(false)
	w.bare, w.run.Longest = mvcc.AppendBare(w.bare[:codec.PrefixLen], key), max(w.run.Longest, size)
	if w.filtered {
		if w.hashes = append(w.hashes, mvcc.Filter{}.Hash(w.bare)); len(w.hashes) >= filterKeys {
			w.endFilter()
		}
	}
}

// AddBatch is Add for entries of the target's layout.
func (w *Writer) AddBatch(batch *columns.Batch) error { return w.addBatch(batch, nil) }

// addBatch takes a version for each entry, if the run is Versioned.
func (w *Writer) addBatch(batch *columns.Batch, versions []int64) error {
	if batch.Len == 0 {
		return nil
	} else if err := w.endPage(); err != nil {
		return err
	}
	if w.run.Entries == 0 {
		w.run.First = columns.AppendEntry(nil, batch.Key(), 0)
	}
	w.run.Entries += int64(batch.Len)
	return pages.Split(batch, func(part *columns.Batch, size int) error {
		w.setDense(w.filtered && dense(part, w.shards))
		w.bare = mvcc.AppendBare(columns.AppendEntry(w.bare[:codec.PrefixLen], part.Key(), part.Len-1), nil)
		if w.filtered && !w.dense {
			keys := w.joiner.Join(w.run.Prefix(), part.Key(), bareSuffix, part.Len)
			w.hashes = pool.Slices[uint64]{}.Grow(w.hashes, filterKeys+columns.BatchLen-len(w.hashes))
			if w.hashes = appendHashes(w.hashes, keys.Text, keys.Cells); len(w.hashes) > filterKeys-columns.BatchLen/2 {
				w.endFilter()
			}
		}
		// An entry that is long enough to matter has its page to itself.
		w.run.Longest = max(w.run.Longest, size/part.Len)
		n := min(part.Len, len(versions))
		page := w.page.AppendVersions(w.value[:0], versions[:n])
		versions = versions[n:]
		return w.setPage(w.page.Pack(page, part, size))
	})
}

// dense reports whether a page's keys are integers, of which its shards have half or more of all in their range, as with
// ids that count up. A filter could then spare under half of the reads of the page, and would be larger than the keys.
func dense(page *columns.Batch, shards int) bool {
	key := page.Key()
	if len(key) == 0 || slices.ContainsFunc(key[1:], func(c columns.Column) bool { return !c.Absent() }) {
		return false
	}
	numbers := key[0].Numbers
	return numbers != nil && key[0].Cells == nil && page.Len > 1 && uint64(numbers[page.Len-1]-numbers[0]) < uint64(2*(page.Len-1)*shards)
}

// setDense comes before more keys.
func (w *Writer) setDense(dense bool) {
	if dense != w.dense {
		w.endFilter()
		w.dense = dense
	}
}

// bareSuffix is what makes a user key a bare one.
var bareSuffix = mvcc.AppendBare(nil, nil)

func (w *Writer) last() []byte { return w.bare[codec.PrefixLen : len(w.bare)-1] }

func (w *Writer) endPage() error {
	if w.page.Len() == 0 {
		return nil
	}
	return w.setPage(w.page.Finish(w.value[:0]))
}

func (w *Writer) setPage(page []byte) error {
	if cap(page) <= pages.Oversized {
		w.value = page
	}
	w.key = w.run.id.appendKey(w.key[:0], kindPage, w.last())
	defer pool.SweepAfter(len(page))
	return w.sst.Set(w.key, page)
}

func (w *Writer) endFilter() {
	if len(w.hashes) == 0 && !w.dense {
		return
	}
	for _, hash := range w.hashes {
		w.run.KeySum += hash
	}
	bits := uint(filterBits)
	if w.run.Entries > SmallRun {
		bits = laterFilterBits
	}
	filter := w.kept.Take(bloom.BlockSize * bloom.NumSplitBlocksOf(int64(len(w.hashes)), bits))
	if clear(filter); !w.dense {
		bloom.MakeSplitBlockFilter(filter).InsertBulk(w.hashes)
	}
	w.filters, w.hashes = append(w.filters, record{w.run.id.appendKey(nil, kindFilter, w.last()), filter}), w.hashes[:0]
}

// Close ends the run, which must have an entry.
func (w *Writer) Close() error {
	defer func() {
		w.kept.Release()
		w.page.Release()
		pool.Slices[uint64]{}.Put(w.hashes)
		w.filters, w.hashes = nil, nil
	}()
	if w.run.Entries == 0 {
		return errors.Join(damaged("a run of no entries"), w.sst.Close())
	}
	w.run.Last = w.last()
	w.endFilter()
	pageErr := w.endPage()
	w.run.Bounds = w.page.Bounds()
	key, value, err := w.run.head()
	err = errors.Join(err, pageErr)
	for _, r := range append(w.filters, record{key, value}) {
		if err == nil {
			err = w.sst.Set(r.key, r.value)
		}
	}
	return errors.Join(err, w.sst.Close())
}

// Run returns what it wrote, after Close.
func (w *Writer) Run() *Run { return new(w.run) }

type writable struct{ to io.WriteCloser }

func (w writable) Write(p []byte) error {
	_, err := w.to.Write(p)
	return err
}
func (w writable) Finish() error { return w.to.Close() }
func (w writable) Abort()        { _ = w.to.Close() } // the writer reports the error that made it abort
