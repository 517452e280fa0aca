package schema

import (
	"bytes"
	"slices"
)

// MayGenerateKey reports whether a new row may get a primary key that its writer did not give it.
func (t *Table) MayGenerateKey() bool {
	_, hidden := t.RowIDColumn()
	return hidden || slices.ContainsFunc(t.Indexes[0].Columns, func(position int) bool {
		column := t.Columns[position]
		return column.AutoIncrement || column.Default != "" || column.Generated != nil
	})
}

// KeySpan says where the primary keys of some rows lie. The zero KeySpan says nothing.
type KeySpan struct {
	// Lo and Hi are encoded keys without their prefix. Hi is above the last.
	Lo []byte `json:"lo,omitempty"`
	Hi []byte `json:"hi,omitempty"`
	// NoRows is set if there are none.
	NoRows bool `json:"no_rows,omitempty"`
	// Generated is set if some of the rows got their key by AUTO_INCREMENT.
	Generated bool `json:"generated,omitempty" since:"6"`
}

// Has takes a key without its prefix. It and Overlaps go by the bounds alone, of which an empty Hi is none.
func (s KeySpan) Has(key []byte) bool { return bytes.Compare(s.Lo, key) <= 0 && s.endsAfter(key) }

// Overlaps reports whether some key could be in both.
func (s KeySpan) Overlaps(other KeySpan) bool { return s.endsAfter(other.Lo) && other.endsAfter(s.Lo) }

func (s KeySpan) endsAfter(key []byte) bool { return len(s.Hi) == 0 || bytes.Compare(key, s.Hi) < 0 }
