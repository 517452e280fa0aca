package plan

import (
	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/lake"
)

// TakeLake notes what the log of the input says.
func (r *Recipe) TakeLake(table lake.Table) error {
	if r.Lake = table.Columns; r.Options.OnDuplicate != "" {
		r.Unordered = table.Unordered
	}
	if compat.Active() < 6 { // no plan can keep the doubt
		return r.CheckOrder(true)
	}
	return nil
}

// CheckOrder refuses to choose among input rows of one key unless it is known which came last.
func (r *Recipe) CheckOrder(hasChosen bool) error {
	if r.Unordered == "" || !hasChosen {
		return nil
	}
	return fault.New(fault.BadInput, "on_duplicate needs the order of the table's files, but %s", r.Unordered)
}
