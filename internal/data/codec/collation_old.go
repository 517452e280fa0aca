package codec

import (
	"bytes"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

const tibetanVowels = "\u0f73\u0f75\u0f76\u0f77\u0f78\u0f79\u0f81"

// revisedCharacters have a weight of their own in MySQL. The old weights take them for their decompositions.
var revisedCharacters = map[string]string{
	"utf8mb4_0900_ai_ci": tibetanVowels + "\u32ff\U0001f16c",
	"utf8mb4_unicode_ci": tibetanVowels + "\u0e33\u0eb3\u2150\u2151\u2152\u2189\u32ff\ufdfa",
}

// CheckOldMatch takes two values of a column that have the same stored key. It refuses them if only the column's
// old weights make them equal, since its index cannot hold both, and neither may take the other's place.
func CheckOldMatch(column schema.Column, a, b []byte) error {
	name := column.Type.Collation
	if !column.Type.HasOldWeights() || bytes.Equal(OrderKey(name, a), OrderKey(name, b)) {
		return nil
	}
	return oldKeyRefusal(column)
}

// HasOldKey reports whether a column of the primary key has old weights.
func (c *Table) HasOldKey() bool {
	return slices.ContainsFunc(c.Schema.Indexes[0].Columns, func(position int) bool {
		return c.Schema.Columns[position].Type.HasOldWeights()
	})
}

// CheckOldKey refuses a row whose primary key has a character that its old weights take for others.
// It is for on_duplicate, which matches rows by their stored keys alone.
func (c *Table) CheckOldKey(key, payload []byte) error {
	if !c.HasOldKey() {
		return nil
	}
	row := make([]Value, len(c.Schema.Columns))
	if err := c.DecodeRow(row, key, payload, nil); err != nil {
		return err
	}
	for _, position := range c.Schema.Indexes[0].Columns {
		column := c.Schema.Columns[position]
		if column.Type.HasOldWeights() && bytes.ContainsAny(row[position].Bytes, revisedCharacters[column.Type.Collation]) {
			return oldKeyRefusal(column)
		}
	}
	return nil
}

func oldKeyRefusal(column schema.Column) error {
	return fault.New(fault.Unsupported, "column '%s' is from before 0.5.0, and its key cannot tell some rare characters "+
		"from their decompositions: copy the table with CREATE TABLE … LIKE and IMPORT INTO … FROM TABLE", column.Name)
}
