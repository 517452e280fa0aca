package admin

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

var (
	errMixedIDs      = fault.NotSupported("a job with this mix of given and generated ids (load them apart)")
	errReplacedTwice = fault.NotSupported("a job that gives one primary key two values of another unique key (load the later lines apart)")
)

// checkOrderless is fault.Unsupported if the load's outcome may depend on the order of its lines, which a job does not follow.
func (l *Load) checkOrderless(call *statement.Call, t *schema.Table, file source.Object) error {
	position, numbered := t.AutoIncrementColumn()
	replaced := l.replacementsIn(t)
	if !numbered && replaced == nil {
		return nil
	}
	recipe, err := l.recipe(call.Context, t)
	if err != nil {
		return err
	}
	var generated, given bool
	sink := &rowSink{recipe: &recipe, warn: func(string) {}, take: func(row []codec.Value) error {
		wantsID := numbered && row[position].Null
		// A job would also number rows from above an id that IGNORE leaves out.
		if given = given || !wantsID; generated && !wantsID || l.ignores && given && wantsID {
			return errMixedIDs
		}
		if generated = wantsID; replaced == nil || wantsID && slices.Contains(t.Indexes[0].Columns, position) {
			return nil
		}
		return replaced.add(call, row)
	}}
	err = sink.read(call, l.admin.Bulk.Sources, file)
	if _, inFile := errors.AsType[*format.Error](err); inFile { // the job fails for it too, and lists the bad rows
		return nil
	}
	return err
}

// replacements finds a line that a later one replaces, and that has other unique values. A job leaves that line out,
// though it would first have replaced the rows with those values.
type replacements struct {
	codec *codec.Table
	// deciding are the columns that the other unique keys depend on.
	deciding []int
	// last has the hash of those, by the hash of the primary key.
	last map[uint64]uint64
}

// replacementsIn returns nil if the load can have no such line.
func (l *Load) replacementsIn(t *schema.Table) *replacements {
	var deciding []int
	for _, index := range t.Indexes[1:] {
		if index.Unique {
			deciding = append(deciding, index.Columns...)
		}
	}
	if _, keyless := t.RowIDColumn(); !l.replaces || keyless || deciding == nil {
		return nil
	}
	if slices.ContainsFunc(deciding, func(position int) bool { return t.Columns[position].Generated != nil }) {
		deciding = t.Writable()
	}
	return &replacements{codec: codec.New(t), deciding: deciding, last: map[uint64]uint64{}}
}

func (r *replacements) add(call *statement.Call, row []codec.Value) error {
	const keysAtOnce, keyBytes = 1 << 12, 40
	var values uint64
	for _, position := range r.deciding {
		if v := row[position]; v.Null {
			values = xxh3.HashStringSeed("NULL", ^values)
		} else {
			values = xxh3.HashSeed(codec.Encode(r.codec.Schema.Columns[position].Type, v), values)
		}
	}
	key := xxh3.Hash(r.codec.AppendRowKey(nil, row))
	if earlier, met := r.last[key]; met && earlier != values {
		return errReplacedTwice
	} else if r.last[key] = values; met || len(r.last)%keysAtOnce != 0 {
		return nil
	}
	return session.Reserve(call.Context, keysAtOnce*keyBytes)
}
