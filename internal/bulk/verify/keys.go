package verify

import (
	"bytes"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// KeptOfKey cuts the bounds of a KeyRange, which every shard logs. That can only widen the range.
const KeptOfKey = 64

// KeyRange bounds the primary keys of so many rows, without their prefix. Each key is
// at least First, and is less than Last or begins with it.
type KeyRange struct {
	First, Last []byte
	Rows        uint64
}

// keyRangeOf takes the spans of one shard's files, in order.
func keyRangeOf(spans []span, rows uint64) KeyRange {
	spans = slices.DeleteFunc(slices.Clone(spans), func(s span) bool { return codec.IndexOf(s.first) != schema.PrimaryID })
	if len(spans) == 0 {
		return KeyRange{}
	}
	bound := func(key []byte) []byte { return key[codec.PrefixLen:min(len(key), codec.PrefixLen+KeptOfKey)] }
	return KeyRange{bound(spans[0].first), bound(spans[len(spans)-1].last), rows}
}

// Widen adds some rows, in any order.
func (k *KeyRange) Widen(rows *columns.Batch) {
	var key []byte
	for i := range rows.Len {
		key = columns.AppendEntry(key[:0], rows.Key(), i)
		bound := key[:min(len(key), KeptOfKey)]
		if k.Rows == 0 || bytes.Compare(bound, k.First) < 0 {
			k.First = append(k.First[:0], bound...)
		}
		if bytes.Compare(bound, k.Last) > 0 {
			k.Last = append(k.Last[:0], bound...)
		}
		k.Rows++
	}
}

// Merge widens the range to the rows of another.
func (k *KeyRange) Merge(other KeyRange) {
	if other.Rows == 0 {
		return
	}
	if k.Rows == 0 || bytes.Compare(other.First, k.First) < 0 {
		k.First = other.First
	}
	if bytes.Compare(other.Last, k.Last) > 0 {
		k.Last = other.Last
	}
	k.Rows += other.Rows
}
