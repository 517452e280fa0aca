package convert

import (
	"slices"
	"unicode/utf8"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// scanStrings takes as they are the cells whose length is from least to most.
func scanStrings(v *codec.Vector, column *format.Column, left *rowList, least, most int64) {
	lens := columns.LensOf(column.Cells)
	v.Borrow(column.Text, column.Cells, int(lens.Most))
	if left.n = 0; int64(lens.Least) >= least && int64(lens.Most) <= most {
		if lens.Least <= 1 { // a cell with no text is no longer
			left.addTextless(column.Cells)
		}
		return
	}
	n, spread := 0, uint32(min(most, format.MaxRecordSize)-least)
	for i, cell := range column.Cells {
		n = left.addUnless(oneIf(cell.Len-uint32(least) <= spread)&oneIf(format.HasText(cell)) != 0, n, i)
	}
	left.n = n
}

func (t *text) scan(v *codec.Vector, column *format.Column, left *rowList) {
	scanStrings(v, column, left, 0, t.Length)
	// A CHAR loses the spaces at its end, and text that the reader has not checked must be valid.
	var doubts uint64
	if text := column.Text; t.Fixed {
		for _, cell := range column.Cells {
			doubts |= oneIf(cell.Len > 0 && text[cell.End()-1] == ' ')
		}
	}
	for _, traits := range column.Traits {
		doubts |= uint64(traits & format.Unchecked)
	}
	if schema.CharacterBytes(t.Collation) < utf8.UTFMax {
		for _, cell := range column.Cells {
			doubts |= oneIf(format.HasText(cell) && !isASCII(cell.In(column.Text)))
		}
	}
	if doubts != 0 {
		left.addAll(len(column.Cells))
	}
}

func (t *binaryString) scan(v *codec.Vector, column *format.Column, left *rowList) {
	scanStrings(v, column, left, t.Length*int64(oneIf(t.Fixed)), t.Length)
	if t.suspects != nil && t.suspects.doubt != nil {
		left.addAll(len(column.Cells))
	}
	// A string of JSON's may be base64.
	if t.spelling == "" && column.Delimiter == 0 && (column.Traits == nil || slices.Contains(column.Traits, 0)) {
		left.addAll(len(column.Cells))
	}
	mayBeSpelt := func(cell columns.Cell) bool { return format.HasText(cell) && t.doubtOf(cell.In(column.Text)) != nil }
	if t.spelling == "" && slices.ContainsFunc(column.Cells, mayBeSpelt) {
		left.addAll(len(column.Cells))
	}
}

// shortLabel is a label of at most 16 bytes, as two words.
type shortLabel struct {
	early, late uint64
	len         uint32
}

func shortLabelOf(text []byte, cell columns.Cell) shortLabel {
	early, late := lastWords(text, cell.End())
	masks := &lastBytes[cell.Len%32]
	return shortLabel{early & masks.early, late & masks.late, cell.Len}
}

// labelCache has the positions of labels as the table spells them, unless two fall in one slot.
type labelCache [256]struct {
	shortLabel
	position uint32
}

func (l shortLabel) slot() uint8 { return uint8((l.early*31 + l.late) * 0x9E3779B97F4A7C15 >> 56) }

func (c *labelCache) add(label string, position int64) {
	if len(label) > 0 && len(label) <= columns.Slack {
		short := shortLabelOf(append(make([]byte, columns.Slack), label...), columns.Cell{At: columns.Slack, Len: uint32(len(label))})
		c[short.slot()].shortLabel, c[short.slot()].position = short, uint32(position)
	}
}

func (e *enum) scan(v *codec.Vector, column *format.Column, left *rowList) {
	n := 0
	for i, cell := range column.Cells {
		label := shortLabelOf(column.Text, cell)
		cached := &e.spelt[label.slot()]
		v.Ints[i] = int64(cached.position)
		n = left.addUnless(cached.shortLabel == label && cell.Len > 0 && format.HasText(cell), n, i)
	}
	left.n = n
}
