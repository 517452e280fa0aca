package codec

import (
	"bytes"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

// CheckOldMatch takes two values of a column that have the same stored key. It refuses them if only the column's
// old weights make them equal, since its index cannot hold both, and neither may take the other's place.
func CheckOldMatch(column schema.Column, a, b []byte) error {
	name := column.Type.Collation
	if !column.Type.HasOldWeights() || bytes.Equal(OrderKey(name, a), OrderKey(name, b)) {
		return nil
	}
	return fault.New(fault.Unsupported, "column '%s' is from before 0.5.0, and its key cannot tell some rare characters "+
		"from their decompositions: copy the table with CREATE TABLE … LIKE and IMPORT INTO … FROM TABLE", column.Name)
}
