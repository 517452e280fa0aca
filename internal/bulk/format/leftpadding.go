package format

import (
	"bytes"
	"slices"

	"bulkhead/internal/data/columns"
)

// The spaces in front of a report's number are no part of its value. But tables have stored samples of rows since
// before they were dropped, and a row's hash must never change. So a cell has its padding until it has been sampled.

// leftPadding is so many spaces that the splitter has dropped in front of a field. Row is set once that is in the grid.
type leftPadding struct{ column, spaces, row int }

// MayDropPadding reports whether a file may give PaddingDropped.
func (d *Dialect) MayDropPadding() bool { return d.Exporter == SQLCmd || d.ReportLines == skipLines }

// addRecord is addRow for the splitter's record.
func (r *Reader) addRecord(line int64) error {
	s, g := &r.split, &r.grid
	for _, p := range s.paddings {
		p.row = len(g.lines)
		if cell := &g.cells[p.column][p.row]; HasText(*cell) {
			*cell, g.paddings = g.withSpaces(*cell, p.spaces), append(g.paddings, p)
		}
	}
	return r.addRow(line, s.end-s.start)
}

// withSpaces copies only a cell that has been moved away from its spaces.
func (g *grid) withSpaces(cell columns.Cell, spaces int) columns.Cell {
	at := int(cell.At) - spaces
	if at < columns.Slack || len(bytes.TrimLeft(g.text[at:cell.At], " ")) > 0 {
		at = len(g.text)
		g.text = append(append(g.text, bytes.Repeat([]byte(" "), spaces)...), cell.In(g.text)...)
	}
	return columns.Cell{At: uint32(at), Len: cell.Len + uint32(spaces)}
}

// dropPadding takes it off the cells of the batch again.
func (r *Reader) dropPadding() {
	g, m := &r.grid, &r.columns
	var sighted []int
	for _, p := range g.paddings {
		slot := g.slots[p.column]
		if slot < 0 {
			continue
		}
		r.batch.Columns[slot].trimLeft(p.row)
		for i, view := range m.Views {
			if view.Of == slot {
				r.batch.Columns[len(m.Columns)+i].trimLeft(p.row)
			}
		}
		if !slices.Contains(sighted, slot) {
			sighted = append(sighted, slot)
			r.sightUsage(Usage{Convention: PaddingDropped, Column: m.Columns[slot].Name}, 0)
		}
	}
	g.paddings = g.paddings[:0]
}

func (c *Column) trimLeft(row int) {
	if c.Same != nil {
		return
	}
	for cell := &c.Cells[row]; cell.Len > 0 && c.Text[cell.At] == ' '; {
		cell.At, cell.Len = cell.At+1, cell.Len-1
	}
}
