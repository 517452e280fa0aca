package verify

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
)

// CodeUnproven marks the failure of a load that only something which a running migration adds would refuse.
const CodeUnproven = 3819

// checkGenerated works out the generated columns of some rows of a file again.
func (r *readBack) checkGenerated(rows *columns.Batch) error {
	return r.generator.Check(rows, func(_, position int, failure *codec.GenerateError) error {
		name := r.codec.Schema.Columns[position].Name
		if failure != nil && failure.Pending { // an undo brings rows back unseen
			return fault.New(fault.SchemaChanged, "a row has no value for %s, which is being added", name).WithCode(CodeUnproven)
		}
		return damaged("a row's value of %s is not that of its expression", name)
	})
}
