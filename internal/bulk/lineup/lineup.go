// Package lineup finds out whether a table still keeps a row that a job is about to add. It knows a row by its origin
// and its first key. Which origins are related is for the ledger of files to say.
package lineup

import (
	"fmt"
	"slices"

	"bulkhead/internal/data/schema"
)

// By says when two rows of related origins count as one.
type By uint8

const (
	// Always is for origins that read one input and have no keys to compare.
	Always By = iota
	// FirstKey is for origins that gave the rows of one input the same keys.
	FirstKey
	// SameOrigin is FirstKey for rows that also have one origin.
	SameOrigin
)

// Relation sets the added rows of some origins against the kept rows of others.
type Relation struct {
	Added, Stored schema.OriginSet
	By            By
	// Keys, unless it is zero, leaves out the kept rows whose first keys lie elsewhere.
	Keys schema.KeySpan `cbor:",omitzero"`
	// OnlyMoved leaves out those that still have their first keys.
	OnlyMoved bool `cbor:",omitempty" since:"8"`
}

// Clash is a kept row that the job would store again.
type Clash struct {
	// Relation is a position among those that were given.
	Relation      int
	Added, Stored schema.Origin
	// Key spells the kept row's primary key, in quotes. It is empty for a hidden one.
	Key string
}

// Side tells the two sets of rows apart.
type Side uint8

const (
	// Added rows are those of the job.
	Added Side = iota
	// Kept rows are the stored ones that the job neither removes nor replaces.
	Kept
)

// Row is what is compared of one. Its keys lack their prefix.
type Row struct {
	Origin schema.Origin
	Key    []byte
	// FirstKey is nil while the row has that key.
	FirstKey []byte `cbor:",omitempty"`
	// Replaces marks an added row that takes a stored one's place, so that the table has no row more.
	Replaces bool `cbor:",omitempty"`
}

func (r Row) firstKey() []byte {
	if r.FirstKey == nil {
		return r.Key
	}
	return r.FirstKey
}

func (r Relation) origins(side Side) schema.OriginSet {
	if side == Added {
		return r.Added
	}
	return r.Stored
}

// covers reports whether the relation is about a row that has one of its origins.
func (r Relation) covers(side Side, row Row) bool {
	if side == Added {
		return r.By != Always || !row.Replaces
	}
	return !r.Keys.NoRows && r.Keys.Has(row.firstKey()) && (!r.OnlyMoved || row.FirstKey != nil)
}

// Pair is an added row and a kept one that count as the same.
type Pair struct {
	By          By
	Added, Kept Row
}

// Under returns the position of the first relation by which the two do.
func (p Pair) Under(relations []Relation) int {
	return slices.IndexFunc(relations, func(r Relation) bool {
		return r.By == p.By && r.Added.Has(p.Added.Origin) && r.Stored.Has(p.Kept.Origin) && r.covers(Kept, p.Kept)
	})
}

// Condense returns relations that find the same pairs. A night of known files has one for each, and most share a side.
func Condense(relations []Relation) []Relation { return mergeAlike(mergeAlike(relations, Kept), Added) }

// mergeAlike joins the relations that differ in nothing but the origins of the other side.
func mergeAlike(relations []Relation, same Side) (merged []Relation) {
	positions := map[string]int{}
	for _, r := range relations {
		if len(r.Added) == 0 || len(r.Stored) == 0 {
			continue
		}
		shared := fmt.Sprint(r.origins(same), r.By, r.Keys, r.OnlyMoved)
		if _, found := positions[shared]; !found {
			positions[shared], merged = len(merged), append(merged, Relation{By: r.By, Keys: r.Keys, OnlyMoved: r.OnlyMoved})
			merged[len(merged)-1].Added, merged[len(merged)-1].Stored = slices.Clone(r.Added), slices.Clone(r.Stored)
		} else if into := &merged[positions[shared]]; same == Kept {
			into.Added = append(into.Added, r.Added...)
		} else {
			into.Stored = append(into.Stored, r.Stored...)
		}
	}
	for i, r := range merged {
		merged[i].Added, merged[i].Stored = schema.Origins(r.Added...), schema.Origins(r.Stored...)
	}
	return merged
}

// Union returns the origins that any of the relations has on one side.
func Union(relations []Relation, side Side) schema.OriginSet {
	var ranges []schema.OriginRange
	for _, r := range relations {
		ranges = append(ranges, r.origins(side)...)
	}
	return schema.Origins(ranges...)
}
