package encode

import (
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/data/codec"
)

// generate fills the generated columns of the rows that are not bad yet. It is the last step of a filler.
func (r *rows) generate(bad []*convert.BadValue) (fits bool) {
	if r.generator == nil {
		return true
	}
	r.awaitMigration = r.awaitMigration[:0]
	isGood := func(row int) bool { return bad[row] == nil && r.ctx.Err() == nil }
	fits = r.generator.FillVectors(r.vectors, len(bad), isGood, func(row int, failure *codec.GenerateError) {
		if failure.Pending {
			r.awaitMigration = append(r.awaitMigration, row)
		} else {
			bad[row] = &convert.BadValue{Cause: failure.Error()}
		}
	})
	if !fits {
		clear(bad)
	}
	return fits
}

// checkPending stops the task if a row is bad only for a generated column that is being added.
func (r *rows) checkPending(bad []*convert.BadValue) error {
	for _, row := range r.awaitMigration {
		if bad[row] == nil {
			return r.refusedByUnfinished("a row has no value for an expression that is being added")
		}
	}
	return nil
}
