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
	var plain []mapping
	if header != nil {
		plain = []mapping{*header}
	} else {
		plain = []mapping{m.inOrder(true), m.inOrder(false)}
		if n := len(plain[0].slots); n == 0 || n == len(plain[1].slots) {
			plain = plain[1:]
		}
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

// hasOtherColumns reports whether a later shape differs from the first by more than a delimiter.
func hasOtherColumns(shapes []mapping) bool {
	return slices.ContainsFunc(shapes[1:], func(other mapping) bool { return !other.trailing })
}

// commonest returns the shapes that most of the splitter's first rows have, so
// that one row with a stray delimiter can't pass for another shape.
func commonest(shapes []mapping, s *splitter) (tied []mapping) {
	counts := make([]int, len(shapes))
	for row := 0; row < sampledRows && s.next() == gotRecord; row++ {
		if row == 0 && shapes[0].fits(s) && !hasOtherColumns(shapes) {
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
func (r *Reader) shapeOf(header *mapping, syntax syntax, top []byte, final bool) (shape mapping, doubt string) {
	s := &r.split
	s.reset(syntax, top, final)
	shapes := r.columns.shapes(header)
	if header == nil && r.dialect.TrailingDelimiter == beforeField {
		shapes = slices.DeleteFunc(shapes, func(shape mapping) bool { return shape.trailing })
	}
	tied := commonest(shapes, s)
	if r.columns.SkipsBadRows && !tied[0].trailing && hasOtherColumns(tied) {
		return tied[0], "as many rows have the columns that a folder or SET fills as lack them: list the columns that the file has"
	}
	if len(tied) < 2 || !tied[0].trailing || len(tied[0].slots) != len(tied[1].slots) {
		return tied[0], ""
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
		return spare, ""
	case !last.Absent: // the folder has the last column's value, so that is not empty
		return spare, ""
	case r.dialect.Exporter != "" && readsAs(&field), !readsAs(&spare) && readsAs(&field):
		return field, ""
	case readsAs(&field):
		return spare, "the rows end in a delimiter, and may or may not have the column that a folder or SET fills: " +
			"give trailing_delimiter = 'field' if an empty last field follows it, or trailing_delimiter = 'spare'"
	}
	return spare, ""
}

// checkSpareDelimiter refuses to drop the empty last field of a file with no header, where there is a sign that
// the file has one column more than the statement fills.
func (r *Reader) checkSpareDelimiter(l *layout, top []byte, final bool) *Error {
	var sign string
	switch d := &r.dialect; {
	case !l.trailing || !d.NoHeader || d.TrailingDelimiter != "":
		return nil
	case d.ColumnsAdded:
		sign = "the table has gained a column since the import was submitted"
	case d.Exporter != "":
		sign = "this dialect ends no row in a delimiter"
	case r.beginsWithOperations(l, top, final):
		sign = "the first is I, U or D, as in a file of changes"
	default:
		return nil
	}
	return fatal(1, "the rows have one field more than the %d columns to fill; the last is empty, but %s: "+
		"list a column for each field, or give trailing_delimiter = 'spare'", len(l.slots)-1, sign)
}

// beginsWithOperations reports whether the first rows all begin with the field that AWS DMS puts before a change.
func (r *Reader) beginsWithOperations(l *layout, top []byte, final bool) bool {
	s := &r.split
	s.reset(l.syntax, top, final)
	for row := 0; row < sampledRows && s.next() == gotRecord; row++ {
		if !s.isEmptyRow() && !slices.Contains([]string{"I", "U", "D"}, string(s.fields[0].Text)) {
			return false
		}
	}
	return true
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
