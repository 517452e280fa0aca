package mvcc

import (
	"bytes"
	"cmp"
	"io"
	"sort"
	"unsafe"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// A block holds its keys in three columns. Pebble stores a column of equal
// numbers once, so in a file of one load an entry's version takes no space.
const (
	userKeyColumn = iota
	versionColumn
	bareColumn // marks the keys that have no version
)

// bundleSize is how many user keys in a row share one stored prefix.
const bundleSize = 16

var columnTypes = []colblk.DataType{colblk.DataTypePrefixBytes, colblk.DataTypeUint, colblk.DataTypeBool}

var keySchema = colblk.KeySchema{
	Name:        "bulkhead.mvcc.v1",
	ColumnTypes: columnTypes,
	NewKeyWriter: func() colblk.KeyWriter {
		w := &keyWriter{}
		w.userKeys.Init(bundleSize)
		w.versions.Init()
		return w
	},
	InitKeySeekerMetadata: func(meta *colblk.KeySeekerMetadata, d *colblk.DataBlockDecoder) {
		block := d.BlockDecoder()
		*seekerIn(meta) = keySeeker{
			userKeys: block.PrefixBytes(userKeyColumn),
			versions: block.Uints(versionColumn),
			bare:     block.Bitmap(bareColumn),
			changed:  d.PrefixChanged(),
		}
	},
	KeySeeker: func(meta *colblk.KeySeekerMetadata) colblk.KeySeeker { return seekerIn(meta) },
}

// seekerIn places a seeker in the space that Pebble keeps for it beside each block.
func seekerIn(meta *colblk.KeySeekerMetadata) *keySeeker {
	const _ = colblk.KeySeekerMetadataSize - unsafe.Sizeof(keySeeker{}) // it fits
	return (*keySeeker)(unsafe.Pointer(meta))
}

// suffix is the part of a stored key that orders equal user keys.
type suffix struct {
	version Timestamp
	bare    bool
}

func cut(stored []byte) (userKey []byte, s suffix) {
	userKey, s.version = Decode(stored)
	s.bare = len(stored) < len(userKey)+VersionLen
	return userKey, s
}

func (s suffix) compare(o suffix) int {
	switch {
	case s.bare == o.bare:
		return cmp.Compare(o.version, s.version)
	case s.bare:
		return -1
	default:
		return 1
	}
}

func (s suffix) appendTo(userKey []byte) []byte {
	if s.bare {
		return append(userKey, 0)
	}
	return AppendVersion(userKey, s.version)
}

type keyWriter struct {
	userKeys colblk.PrefixBytesBuilder
	versions colblk.UintBuilder
	bare     colblk.BitmapBuilder
	last     []byte    // user key
	recent   [2]suffix // by the parity of the row: Pebble looks back no further
}

func (w *keyWriter) ComparePrev(stored []byte) colblk.KeyComparison {
	key, s := cut(stored)
	c := colblk.KeyComparison{PrefixLen: int32(len(key) + 1), UserKeyComparison: 1}
	rows := w.userKeys.Rows()
	if rows == 0 {
		return c
	}
	// What Pebble calls the prefix ends in the zero byte, which is not stored.
	n := crbytes.CommonPrefix(w.last, key)
	c.CommonPrefixLen = int32(n)
	switch {
	case n < len(key) && n < len(w.last):
		c.UserKeyComparison = int32(cmp.Compare(key[n], w.last[n]))
	case len(key) == len(w.last):
		c.CommonPrefixLen++
		c.UserKeyComparison = int32(s.compare(w.recent[(rows-1)&1]))
	case n == len(key):
		c.UserKeyComparison = -1
	case key[n] == 0:
		c.CommonPrefixLen++
	}
	return c
}

func (w *keyWriter) WriteKey(row int, stored []byte, _, shared int32) {
	key, s := cut(stored)
	w.userKeys.Put(key, min(int(shared), len(w.last)))
	w.last = w.userKeys.UnsafeGet(row)
	w.versions.Set(row, uint64(s.version))
	if s.bare {
		w.bare.Set(row)
	}
	w.recent[row&1] = s
}

func (w *keyWriter) MaterializeKey(dst []byte, row int) []byte {
	return w.recent[row&1].appendTo(append(dst, w.userKeys.UnsafeGet(row)...))
}

func (w *keyWriter) Reset() {
	w.userKeys.Reset()
	w.versions.Reset()
	w.bare.Reset()
	w.last = nil
}

func (w *keyWriter) Size(rows int, offset uint32) uint32 {
	return w.bare.Size(rows, w.versions.Size(rows, w.userKeys.Size(rows, offset)))
}

func (w *keyWriter) columns() [3]colblk.ColumnWriter {
	return [...]colblk.ColumnWriter{&w.userKeys, &w.versions, &w.bare}
}

func (w *keyWriter) Finish(column, rows int, offset uint32, buf []byte) uint32 {
	return w.columns()[column].Finish(0, rows, offset, buf)
}

func (w *keyWriter) WriteDebug(dst io.Writer, rows int) {
	for _, column := range w.columns() {
		column.WriteDebug(dst, rows)
	}
}

func (*keyWriter) NumColumns() int                     { return len(columnTypes) }
func (*keyWriter) DataType(column int) colblk.DataType { return columnTypes[column] }
func (*keyWriter) FinishHeader([]byte)                 {}

type keySeeker struct {
	userKeys colblk.PrefixBytes
	versions colblk.UnsafeUints
	bare     colblk.Bitmap
	changed  colblk.Bitmap // marks each user key's first row
}

func (k *keySeeker) suffixAt(row int) suffix {
	return suffix{Timestamp(k.versions.At(row)), k.bare.At(row)}
}

// IsLowerBound may say no when in doubt, which only costs Pebble a comparison per key.
func (k *keySeeker) IsLowerBound(stored, syntheticSuffix []byte) bool {
	key, s := cut(stored)
	c := bytes.Compare(k.userKeys.UnsafeFirstSlice(), key)
	return c > 0 || c == 0 && len(syntheticSuffix) == 0 && k.suffixAt(0).compare(s) >= 0
}

func (k *keySeeker) SeekGE(stored []byte, _ int, _ int8) (row int, equalPrefix bool) {
	key, s := cut(stored)
	row, found := k.userKeys.Search(key)
	if !found {
		return row, false
	}
	end := k.changed.SeekSetBitGE(row + 1)
	return row + sort.Search(end-row, func(i int) bool { return k.suffixAt(row+i).compare(s) >= 0 }), true
}

func (k *keySeeker) userKey(it *colblk.PrefixBytesIter, previous, row int) []byte {
	if row == previous+1 && previous >= 0 {
		k.userKeys.SetNext(it)
	} else {
		k.userKeys.SetAt(it, row)
	}
	return it.Buf
}

func (k *keySeeker) MaterializeUserKey(it *colblk.PrefixBytesIter, previous, row int) []byte {
	return k.suffixAt(row).appendTo(k.userKey(it, previous, row))
}

func (k *keySeeker) MaterializeUserKeyWithSyntheticSuffix(it *colblk.PrefixBytesIter, suffix []byte, previous, row int) []byte {
	return append(append(k.userKey(it, previous, row), 0), suffix...)
}
