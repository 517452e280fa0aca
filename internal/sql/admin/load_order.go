package admin

import (
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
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
	if replaced != nil {
		defer replaced.close()
	} else if !numbered {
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
	} else if err != nil || replaced == nil {
		return err
	}
	return replaced.check(call)
}

// mayTellSkippedID reports whether a job could leave out the row with its first id, which it tells as LAST_INSERT_ID().
func (l *Load) mayTellSkippedID(t *schema.Table) bool {
	position, numbered := t.AutoIncrementColumn()
	return l.ignores && numbered && !slices.Contains(t.Indexes[0].Columns, position)
}
