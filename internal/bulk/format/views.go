package format

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"bulkhead/internal/data/columns"
)

// View is a field once more, spelt for another column than its own. A batch has the views after the columns.
type View struct {
	// Of is the field's position among the target's columns.
	Of int
	TargetColumn
}

// column returns a target's column, or past those one of its views.
func (m *matcher) column(slot int) *TargetColumn {
	if slot < len(m.Columns) {
		return &m.Columns[slot]
	}
	return &m.Views[slot-len(m.Columns)].TargetColumn
}

// viewsOf lists the places in a batch of a column's views.
func (m *matcher) viewsOf(slot int) (slots []int) {
	for i, view := range m.Views {
		if view.Of == slot {
			slots = append(slots, len(m.Columns)+i)
		}
	}
	return slots
}

func copyToViews[T any](m *matcher, slots []T) {
	for i, view := range m.Views {
		slots[len(m.Columns)+i] = slots[view.Of]
	}
}

// isRow is Target.IsRow for delimited fields, which are the same in every view.
func (m *matcher) isRow(row []Field) bool {
	copyToViews(m, row)
	return m.IsRow == nil || m.IsRow(row)
}

// shareFields fills the views of a delimited file's batch. A field that any column takes as bytes has not been decoded yet.
func (r *Reader) shareFields() {
	m, all := &r.columns, r.batch.Columns
	copyToViews(m, all)
	for slot := range all {
		of := slot
		if slot >= len(m.Columns) {
			of = m.Views[slot-len(m.Columns)].Of
		}
		if !m.column(slot).Binary && r.isRaw(of) && all[slot].Same == nil {
			all[slot] = r.decoded(all[slot])
		}
	}
}

// decoded leaves what it cannot decode invalid, for the column that reads it to refuse.
func (r *Reader) decoded(raw Column) Column {
	text := Column{Cells: slices.Clone(raw.Cells), Text: make([]byte, columns.Slack), Traits: make([]Traits, len(raw.Cells)), Delimiter: raw.Delimiter}
	for i, cell := range raw.Cells {
		if !HasText(cell) {
			continue
		}
		value := r.top.charset.decode(cell.In(raw.Text))
		if r.undecodable(value) {
			if text.Traits[i] = Unchecked; r.top.charset != (charset{}) {
				value = bytes.ReplaceAll(value, []byte(string(utf8.RuneError)), []byte{0xff})
			}
		}
		text.Cells[i] = columns.Cell{At: uint32(len(text.Text)), Len: uint32(len(value))}
		text.Text = append(text.Text, value...)
	}
	columns.Extend(&text.Text, columns.Slack)
	return text
}
