// Package lineup finds out whether a table still keeps a row that a job is about to add. It knows a row by its origin
// and its first key. Which origins are related is for the ledger of files to say.
package lineup

import "bulkhead/internal/data/schema"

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
}

// Clash is a kept row that the job would store again.
type Clash struct {
	// Relation is a position among those that were given.
	Relation      int
	Added, Stored schema.Origin
	// Key spells the kept row's primary key, in quotes. It is empty for a hidden one.
	Key string
}
