package format

import (
	"slices"
	"strings"
)

// sampledRows is how many rows at the top of a file settle its shape.
const sampledRows = 100

// shapes lists the fields that the rows of a file may have, likeliest first: the
// header's or, with none, the target's without and with those that folders fill.
// Each is also listed with a delimiter at the end of every row.
func (m *matcher) shapes(header *mapping) []mapping {
	plain := []mapping{m.inOrder(true), m.inOrder(false)}
	if header != nil {
		plain = []mapping{*header}
	} else if n := len(plain[0].slots); n == 0 || n == len(plain[1].slots) {
		plain = plain[1:]
	}
	var all []mapping
	for _, shape := range plain {
		all = append(all, shape, mapping{
			names: append(slices.Clip(shape.names), ""), slots: append(slices.Clip(shape.slots), unnamed), trailing: true,
		})
	}
	return all
}

// fits reports whether the splitter's record has this shape.
func (m *mapping) fits(s *splitter) bool {
	return len(s.fields) == len(m.slots) && (!m.trailing || len(s.fields[len(s.fields)-1].Text) == 0 && s.endsInDelimiter())
}

// commonest returns the shapes that most of the splitter's first rows have, so
// that one row with a stray delimiter can't pass for another shape.
func commonest(shapes []mapping, s *splitter) (tied []mapping) {
	counts := make([]int, len(shapes))
	for row := 0; row < sampledRows && s.next() == gotRecord; row++ {
		if row == 0 && shapes[0].fits(s) {
			break
		}
		for i := range shapes {
			if shapes[i].fits(s) && !s.isEmptyRow() {
				counts[i]++
			}
		}
	}
	most := slices.Max(counts)
	for i, shape := range shapes {
		if counts[i] == most && (most > 0 || i == 0) {
			tied = append(tied, shape)
		}
	}
	return tied
}

// shapeOf returns the shape of a file whose rows begin with top. If they end in a delimiter and a folder fills a
// column, there are two: the delimiter is spare and that column left out, or all columns are there and the last is empty.
func (r *Reader) shapeOf(header *mapping, syntax syntax, top []byte, final bool) (shape mapping, ambiguous bool) {
	s := &r.split
	s.reset(syntax, top, final)
	tied := commonest(r.columns.shapes(header), s)
	if len(tied) < 2 || !tied[0].trailing || len(tied[0].slots) != len(tied[1].slots) {
		return tied[0], false
	}
	spare, field := tied[0], tied[1]
	readsAs := func(shape *mapping) bool {
		s.reset(syntax, top, final)
		for row := 0; row < sampledRows && s.next() == gotRecord; row++ {
			if r.columns.readsAsRow(shape, s) {
				return true
			}
		}
		return false
	}
	switch last := r.columns.lacking[field.slots[len(field.slots)-1]]; {
	case r.dialect.TrailingDelimiter == spareDelimiter:
		return spare, false
	case r.dialect.TrailingDelimiter == beforeField:
		return field, false
	case !last.Absent: // the folder has the last column's value, so that is not empty
		return spare, false
	case r.dialect.Exporter != "" && readsAs(&field), !readsAs(&spare) && readsAs(&field):
		return field, false
	}
	return spare, readsAs(&field)
}

// isPadded reports whether the header and the first rows have a space after each delimiter, as typed files do.
func isPadded(header layout, s *splitter, top []byte, final bool) bool {
	if len(header.names) < 2 || slices.ContainsFunc(header.names[1:], func(name string) bool { return !strings.HasPrefix(name, " ") }) {
		return false
	}
	header.padded = true
	s.reset(header.syntax, top[header.size:], final)
	for row := 0; row < sampledRows && s.next() == gotRecord; {
		row++
	}
	return s.unpadded == 0
}
