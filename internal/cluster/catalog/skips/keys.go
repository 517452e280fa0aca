package skips

import (
	"bytes"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// MostBytes bounds the keys that one import lists. That is some thousands, so a batch's all fit.
const MostBytes = 64 << 10

// Keys are those of the stored rows and unique entries for which an import has left out rows of its own.
// The zero value has none.
type Keys struct {
	// Listed has all of them, or none if they are too many.
	Listed [][]byte `cbor:",omitempty"`
	// Size is the length of all of them.
	Size int `cbor:",omitempty"`
	// Least and Most bound them, whatever their shards: see codec.WithoutShard.
	Least, Most []byte `cbor:",omitempty"`
}

// IsZero reports whether there are none.
func (k *Keys) IsZero() bool { return k.Size == 0 }

// HasEntries reports whether any is of a unique index. Those follow the rows.
func (k *Keys) HasEntries() bool {
	return !k.IsZero() && codec.IndexOf(append([]byte{0, 0}, k.Most...)) != schema.PrimaryID
}

// Add keeps a copy of a key, while all take no more than limit bytes.
func (k *Keys) Add(key []byte, limit int) {
	k.include(codec.WithoutShard(key))
	if k.Size += len(key); k.Size <= limit {
		k.Listed = append(k.Listed, bytes.Clone(key))
	} else {
		k.Listed = nil
	}
}

// Merge adds those of another part of the import.
func (k *Keys) Merge(other Keys) {
	if other.IsZero() {
		return
	}
	fits := (k.IsZero() || k.Listed != nil) && other.Listed != nil && k.Size+other.Size <= MostBytes
	k.include(other.Least)
	k.include(other.Most)
	k.Size += other.Size
	if fits {
		k.Listed = append(slices.Clip(k.Listed), other.Listed...)
	} else {
		k.Listed = nil
	}
}

func (k *Keys) include(bound []byte) {
	if k.Least == nil || bytes.Compare(bound, k.Least) < 0 {
		k.Least = bytes.Clone(bound)
	}
	if bytes.Compare(bound, k.Most) > 0 {
		k.Most = bytes.Clone(bound)
	}
}

// Set has what several imports have skipped in one table, and perhaps more. The zero value is empty.
type Set struct {
	// Listed has keys that were skipped, each with the highest ticket of an import that did.
	Listed map[string]mvcc.Timestamp
	// Unlisted stand for any key within their bounds.
	Unlisted []Record
	// HasEntries is that of any of the Keys.
	HasEntries bool
}

// IsEmpty reports whether no key was skipped.
func (s *Set) IsEmpty() bool { return len(s.Listed)+len(s.Unlisted) == 0 }

// MayHave is false only if no import with a ticket above the line has skipped the key.
func (s *Set) MayHave(key []byte, line mvcc.Timestamp) bool {
	bare := codec.WithoutShard(key)
	return s.Listed[string(key)] > line || slices.ContainsFunc(s.Unlisted, func(r Record) bool {
		return r.Ticket > line && bytes.Compare(r.Keys.Least, bare) <= 0 && bytes.Compare(bare, r.Keys.Most) <= 0
	})
}

// add takes records in the order of their tickets.
func (s *Set) add(r Record) {
	s.HasEntries = s.HasEntries || r.Keys.HasEntries()
	if r.Keys.Listed == nil {
		s.Unlisted = append(s.Unlisted, r)
	} else if s.Listed == nil {
		s.Listed = map[string]mvcc.Timestamp{}
	}
	for _, key := range r.Keys.Listed {
		s.Listed[string(key)] = r.Ticket
	}
}
