package order

import (
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

const laterRow = "an import that was sent after the statement has brought one of its rows: send the statement again to change that row too"

// ErrLaterRow ends a write that cannot go on without the rows of later imports. To try again would not help.
var ErrLaterRow = fault.New(fault.Conflict, laterRow)

// IsLaterRow recognizes ErrLaterRow, also from another node.
func IsLaterRow(err error) bool {
	return fault.Is(err, fault.Conflict) && strings.Contains(err.Error(), laterRow)
}

// Fresh is about the later rows whose keys a table lacked at a write's line. One of those may have replaced a row that
// has come since in another way, and that the write would see. It then has the origin of that.
// The zero value says that none has.
type Fresh struct {
	// With OnlySome, that is known only of the rows with the Origins.
	OnlySome bool
	Origins  schema.OriginSet
}

// Check is ErrLaterRow unless such a row may be hidden from the write.
func (f Fresh) Check(origin schema.Origin) error {
	if f.OnlySome && !f.Origins.Has(origin) {
		return ErrLaterRow
	}
	return nil
}
