// Package kv is the small key-value interface under the catalog, and the one
// compare-and-swap routine that applies every transition to it.
package kv

import "context"

// Store is a versioned key-value store. An error from Commit leaves open whether it took effect.
type Store interface {
	Reader
	Commit(ctx context.Context, c Commit) (Committed, error)
}

// Reader is the half of a Store that a transition sees.
type Reader interface {
	Read(ctx context.Context, q Query) (Result, error)
}

// Span is one key, or every key that starts with it.
type Span struct {
	Key    string
	Prefix bool
}

// Query reads a span at a revision, or at 0 linearizably.
type Query struct {
	Span
	Revision int64
	// Known leaves out the values that were written at or before this revision.
	Known int64
	// From, unless empty, asks for only the first entry of a prefix that is not below this key.
	From string `cbor:",omitempty"`
	// Page asks for some more after that one.
	Page bool `cbor:",omitempty" since:"8"`
}

// A page has at most so many entries, and ends with the one that takes it past so many bytes.
const pageEntries, pageBytes = 1024, 1 << 20

// Limit is the most entries that answer a query with From.
func (q Query) Limit() int {
	if q.Page {
		return pageEntries
	}
	return 1
}

// Trim makes the answer of some entries that match. It may change them.
func (q Query) Trim(entries []Entry) []Entry {
	size := 0
	for i := range entries {
		if entries[i].Revision <= q.Known {
			entries[i].Value = nil
		}
		if size += len(entries[i].Value); q.From != "" && (i+1 == q.Limit() || size > pageBytes) {
			return entries[:i+1]
		}
	}
	return entries
}

// IsWhole reports whether it asks for all of its span.
func (q Query) IsWhole() bool { return q.Known == 0 && q.From == "" }

// Entry is a key, and the revision that last wrote it.
type Entry struct {
	_        struct{} `cbor:",toarray"`
	Key      string
	Value    []byte
	Revision int64
}

// Result holds a query's entries in key order, and the revision that it read.
type Result struct {
	Revision int64
	Entries  []Entry
	// Decoded, from a store in the same process, is whatever it has already made of the entries.
	Decoded any `cbor:"-"`
}

// Guard holds if a key was last written at Revision (0 for absent), or if no
// key under a prefix was written after it.
type Guard struct {
	Span
	Revision int64
}

// Write sets a key, or with a nil Value deletes a span.
type Write struct {
	Span
	Value []byte
}

// Commit makes its writes at one new revision, if all its guards hold.
type Commit struct {
	Guards []Guard
	Writes []Write
	// Snapshot is the revision that the writes were decided at, or 0. A store may turn down one that is old.
	Snapshot int64
	// Unhurried lets a store hold it for up to a second, and make it together with others.
	Unhurried bool `cbor:",omitempty"`
}

// Committed is the answer to a Commit.
type Committed struct {
	OK       bool
	Revision int64
}

// Delta brings a copy of a prefix up to Revision. An entry with a nil Value was deleted.
type Delta struct {
	Revision int64
	// Full says that the entries replace the copy.
	Full    bool
	Entries []Entry
}
