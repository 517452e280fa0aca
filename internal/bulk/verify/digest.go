// Package verify tells whether a table's indexes hold exactly the entries that
// its rows call for. An entry and its row may lie on different shards, so each
// shard reduces both sides to digests, which add up in any order.
package verify

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/fieldsum"
	"bulkhead/internal/data/schema"
)

// Digest stands for a multiset of entries: their number and the sum of their
// 128-bit hashes. Unlike with XOR, a doubled entry does not cancel out.
type Digest struct{ Count, Hi, Lo uint64 }

// Add counts an entry. The key has its prefix and no version; the payload has no tag.
func (d *Digest) Add(key, payload []byte) { d.Merge(digestOf(key, payload)) }

func digestOf(key, payload []byte) Digest {
	h := xxh3.Hash128(key)
	if len(payload) > 0 {
		// The seed ties the payload to its key, so that two entries cannot swap payloads.
		p := xxh3.Hash128Seed(payload, h.Lo)
		h.Hi, h.Lo = h.Hi^p.Hi, p.Lo
	}
	return Digest{1, h.Hi, h.Lo}
}

// Merge adds the entries of o.
func (d *Digest) Merge(o Digest) {
	var carry uint64
	d.Lo, carry = bits.Add64(d.Lo, o.Lo, 0)
	d.Hi += o.Hi + carry
	d.Count += o.Count
}

// Report is what some shards found. The zero value is empty and ready for Merge.
type Report struct {
	// Want digests, for each secondary index, the entries derived from the rows.
	Want map[schema.IndexID]Digest
	// Have digests what is stored. Have[schema.PrimaryID] is the rows.
	Have map[schema.IndexID]Digest
	// Deleted is the report on a load's deletions, if it has any.
	Deleted *Report `cbor:",omitempty"`
	// Dropped digests the rows of the input that a draft has left out.
	Dropped Digest `cbor:",omitzero"`
	// Inherited is what a draft's builder has given to the rows that replace others.
	Inherited Inherited `cbor:",omitzero" since:"7"`
}

// Inherited accounts for the origins and first keys that rows have got from those that they replace.
type Inherited struct {
	Edits Edits
	// Legacies digests them, under the rows' keys.
	Legacies Digest
}

// Edits digests some rows before and after a change.
type Edits struct{ Before, After Digest }

// Merge adds other rows.
func (e *Edits) Merge(o Edits) {
	e.Before.Merge(o.Before)
	e.After.Merge(o.After)
}

// Merge adds another shard's report.
func (r *Report) Merge(o Report) {
	for id, d := range o.Want {
		mergeInto(&r.Want, id, d)
	}
	for id, d := range o.Have {
		mergeInto(&r.Have, id, d)
	}
	r.Dropped.Merge(o.Dropped)
	r.Inherited.Edits.Merge(o.Inherited.Edits)
	r.Inherited.Legacies.Merge(o.Inherited.Legacies)
	if o.Deleted != nil {
		r.Deleted = cmp.Or(r.Deleted, new(Report))
		r.Deleted.Merge(*o.Deleted)
	}
}

func mergeInto(digests *map[schema.IndexID]Digest, id schema.IndexID, d Digest) {
	if *digests == nil {
		*digests = map[schema.IndexID]Digest{}
	}
	d.Merge((*digests)[id])
	(*digests)[id] = d
}

// Differing returns those of the given index positions whose entries do not
// match the rows. Nil stands for all of t's indexes. r must cover every shard.
func (r *Report) Differing(t *schema.Table, indexes []int) []int {
	return slices.DeleteFunc(secondary(t, indexes), func(index int) bool {
		return r.Want[t.Indexes[index].ID] == r.Have[t.Indexes[index].ID]
	})
}

// Compare fails if any index is Differing, or if there are entries of an index that t lacks.
func (r *Report) Compare(t *schema.Table, indexes []int) error {
	var problems []error
	for _, position := range r.Differing(t, indexes) {
		index := t.Indexes[position]
		want, have := r.Want[index.ID].Count, r.Have[index.ID].Count
		if want == have {
			problems = append(problems, fmt.Errorf("the %d entries of index %s differ from those that the rows call for", have, index.Name))
		} else {
			problems = append(problems, fmt.Errorf("index %s has %d entries for %d rows", index.Name, have, want))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.Have)) {
		if _, known := t.Index(id); !known {
			problems = append(problems, fmt.Errorf("there are entries of index id %d, which the table lacks", id))
		}
	}
	if problems == nil {
		return nil
	}
	return fault.New(fault.Corrupt, "verification of %s failed: %w", t.Name, errors.Join(problems...))
}

// secondary returns, in a new slice, the given positions or all of t's, without the primary key's.
func secondary(t *schema.Table, indexes []int) []int {
	var positions []int
	for position := 1; position < len(t.Indexes); position++ {
		if indexes == nil || slices.Contains(indexes, position) {
			positions = append(positions, position)
		}
	}
	return positions
}

// Hasher digests batches. Its zero value is ready, for one goroutine.
type Hasher struct{ sums fieldsum.Sums }

// Rows returns the digest of some rows, as Files will find it again.
func (h *Hasher) Rows(rows *columns.Batch) Digest {
	h.sums.Reset(rows.Len, 0)
	h.sums.AddAll(rows.Columns, 0)
	return Digest(h.sums.Total())
}
