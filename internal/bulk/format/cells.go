package format

import (
	"bulkhead/internal/bulk/format/marks"
	"bulkhead/internal/data/columns"
)

// cutter is what the hot loop knows of a syntax.
type cutter struct {
	delimiter, newline, quote byte
	// lineReturn is taken off the end of a line. It is the delimiter, which is never there, if nothing is.
	lineReturn byte
	// empty and quotedEmpty are the places of such fields, which say whether they are NULL.
	empty, quotedEmpty uint32
	// unusual has the first bytes of the fields that may spell NULL.
	unusual [256]bool

	// The stretch that is being cut lies at origin in the grid's text.
	text   *[marks.Stretch]byte
	origin uint32
	row    int
}

func newCutter(s syntax) cutter {
	c := cutter{delimiter: s.delimiter, newline: s.newline, quote: s.quote, lineReturn: '\r', empty: columns.Slack, quotedEmpty: columns.Slack}
	if s.keepReturns {
		c.lineReturn = s.delimiter
	}
	if s.nulls.spell(nil) {
		c.empty = nullAt
	}
	if s.nulls.quotedEmpty {
		c.quotedEmpty = nullAt
	}
	c.unusual['\\'], c.unusual[0] = true, true
	if s.nulls.doubted&(sqlWords|otherWords) != 0 {
		c.unusual['N'], c.unusual['n'] = true, true
	}
	if s.nulls.marker != "" {
		c.unusual[s.nulls.marker[0]] = true
	}
	return c
}

// nextCells is next, into the grid's next row. It reports false, and leaves the
// splitter anywhere in the record, unless that is whole and has a field for each column.
func (s *splitter) nextCells(g *grid, c *cutter) bool {
	s.start, s.breaks, s.unescaped, s.marked = s.end, 0, s.unescaped[:0], s.marked[:0]
	s.fields = s.fields[:0]
	c.row = len(g.lines)
	for cells, from := g.cells, s.start; len(cells) > 0; {
		if ends := s.found.At[s.visited:s.found.Count]; len(ends) > 0 && s.cutsQuickly() {
			if origin := cap(g.window) - cap(s.data) + s.base; uint32(origin) != c.origin {
				c.origin, c.text = uint32(origin), (*[marks.Stretch]byte)(g.window[origin:origin+marks.Stretch])
			}
			var n int
			var next uint32
			var ended bool
			if at := uint32(from - s.base); c.text[at%marks.Stretch] != c.quote || c.quote == 0 {
				n, next, ended = c.cutPlain(cells, ends, at)
				s.visited += n
			} else {
				n, next, ended = c.cutQuoted(cells, ends, at)
				s.visited += 3 * n
			}
			if cells, from = cells[n:], s.base+int(next); ended {
				s.end = from
				return len(cells) == 0
			} else if n > 0 {
				continue
			}
		}
		text, null, stop, result := s.field(len(g.cells)-len(cells), from)
		if result != gotRecord || s.start == len(s.data) || len(s.unescaped) > batchBytes || len(s.marked) > 0 {
			return false
		}
		if cells[0][c.row], cells = g.cellOf(text, null), cells[1:]; s.endsRecord(stop) {
			return len(cells) == 0
		}
		from = s.afterDelimiter(stop)
	}
	return false
}

// inStretch spares the hot loops their checks of bounds.
const inStretch = marks.Stretch - 1

// cutPlain is the hot loop. It fills cells with unquoted fields that hold no mark, until the record
// ends or it meets another, and returns where the next starts. It has so little state that all stays in registers.
func (c *cutter) cutPlain(cells []cellColumn, ends []uint16, from uint32) (n int, next uint32, ended bool) {
	ends = ends[:min(len(ends), len(cells))]
	cells = cells[:len(ends)]
	for text, row := c.text, c.row&(BatchLen-1); n < len(ends); n++ {
		end := uint32(ends[n])
		if c.unusual[text[from&inStretch]] {
			break
		}
		if text[end&inStretch] != c.delimiter {
			if text[end&inStretch] != c.newline {
				break
			}
			for next = end + 1; end > from && text[(end-1)&inStretch] == c.lineReturn; {
				end--
			}
			cells[n][row] = c.cell(from, end, c.empty)
			return n + 1, next, true
		}
		cells[n][row], from = c.cell(from, end, c.empty), end+1
	}
	return n, from, false
}

// cutQuoted is cutPlain for quoted fields.
func (c *cutter) cutQuoted(cells []cellColumn, ends []uint16, from uint32) (n int, next uint32, ended bool) {
	for text, row := c.text, c.row&(BatchLen-1); n < len(cells) && len(ends) >= 3; n, ends = n+1, ends[3:] {
		end, stop := uint32(ends[1]), uint32(ends[2])
		if text[from&inStretch] != c.quote || text[end&inStretch] != c.quote {
			break
		}
		cells[n][row] = c.cell(from+1, end, c.quotedEmpty)
		if stop != end+1 || text[stop&inStretch] != c.delimiter {
			if text[stop&inStretch] == c.newline && (stop == end+1 || stop == end+2 && text[(end+1)&inStretch] == '\r') {
				return n + 1, stop + 1, true
			}
			break
		}
		from = stop + 1
	}
	return n, from, false
}

func (c *cutter) cell(from, end, empty uint32) columns.Cell {
	at := c.origin + from
	if from == end {
		at = empty
	}
	return columns.Cell{At: at, Len: end - from}
}

// position is where a splitter stands between records.
type position struct{ end, base, visited int }

func (s *splitter) position() position { return position{s.end, s.base, s.visited} }

// rewind goes back to the start of a record.
func (s *splitter) rewind(to position) {
	if s.end, s.visited = to.end, to.visited; s.base != to.base {
		s.skipTo(to.end)
	}
}
