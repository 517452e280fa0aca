package format

import (
	"slices"

	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/data/columns"
)

const (
	// BatchLen is the most rows in a batch: few enough for their text and cells to stay in the first-level cache.
	BatchLen = 128
	// batchBytes is a length of text that ends a batch sooner.
	batchBytes = 64 << 10
)

// BatchLenWith is the most rows in a batch, if each may get so many bytes of defaults.
func BatchLenWith(defaultBytes int) int {
	return min(max(batchBytes/max(defaultBytes, 1), 1), BatchLen)
}

// Batch is some rows of one piece, by column.
type Batch struct {
	// Piece is a position in the slice given to Read.
	Piece int
	// Lines has the line of each row, counted from 1 at the start of the piece.
	Lines []int64
	// Columns has one for each of the target's, and then for each of its views.
	Columns []Column
}

// Row returns a batch of only row i.
func (b *Batch) Row(i int) *Batch {
	row := &Batch{Piece: b.Piece, Lines: b.Lines[i : i+1], Columns: slices.Clone(b.Columns)}
	for at := range row.Columns {
		column := &row.Columns[at]
		if column.Same == nil {
			column.Cells = column.Cells[i : i+1]
		}
		if column.Traits != nil {
			column.Traits = column.Traits[i : i+1]
		}
		if column.Numbers != nil {
			column.Numbers = new(*column.Numbers)
			column.Numbers.Values = column.Numbers.Values[i : i+1]
		}
	}
	return row
}

// Column is one field of a batch's rows.
type Column struct {
	// Same, if not nil, is the field of every row, and nothing else is set.
	Same *Field
	// Cells lie in Text, which has columns.Slack to spare at both ends. See HasText.
	Cells []columns.Cell
	Text  []byte
	// Traits has each cell's. It is nil if they are all 0.
	Traits    []Traits
	Delimiter byte
	// Numbers, if not nil, has the values of the cells that HasText, and Text is nil.
	Numbers *parquet.Numbers
}

// Traits say how a cell differs from text in a delimited file.
type Traits uint8

// Typed is Field.Typed, and Unchecked the opposite of Field.UTF8.
const (
	Typed Traits = 1 << iota
	Unchecked
)

// A cell with no text says why by its place. Its length is 1 if the file spelt it out.
const (
	nullAt = iota
	absentAt
)

// HasText reports whether a cell is neither NULL nor absent.
func HasText(cell columns.Cell) bool { return cell.At > absentAt }

// IsNull reports whether a cell is NULL.
func IsNull(cell columns.Cell) bool { return cell.At == nullAt }

// IsAbsent is Field.Absent for row i.
func (c *Column) IsAbsent(i int) bool {
	if c.Same != nil {
		return c.Same.Absent
	}
	return c.Cells[i].At == absentAt
}

// IsTyped is Field.Typed for row i.
func (c *Column) IsTyped(i int) bool {
	return c.Same != nil && c.Same.Typed || c.Traits != nil && c.Traits[i]&Typed != 0
}

// Field sets f to the field of row i. Its text is valid until the next call.
func (c *Column) Field(f *Field, i int) {
	if c.Same != nil {
		*f = *c.Same
		return
	}
	cell, traits := c.Cells[i], Traits(0)
	if !HasText(cell) {
		*f = Field{Null: cell.At == nullAt, Absent: cell.At == absentAt}
		return
	}
	if c.Traits != nil {
		traits = c.Traits[i]
	}
	if f.Null, f.Absent = false, false; c.Numbers != nil {
		f.Text = c.Numbers.Spell(i)
	} else {
		f.Text = c.Text[cell.At:cell.End()]
	}
	if f.Typed, f.UTF8, f.Delimiter = traits&Typed != 0, traits&Unchecked == 0, c.Delimiter; !f.UTF8 {
		f.Delimiter = 0
	}
}

// cellColumn is longer than it need be, so that the cells of a row fall in different sets of the cache.
type cellColumn [BatchLen + 8]columns.Cell

// grid gathers the records of a text file into a batch.
type grid struct {
	// window is the memory that the records are read into, and text the same with copies of what lies elsewhere.
	window, text []byte
	cells        []cellColumn
	traits       [][BatchLen]Traits
	// traited is for each column the union of its traits.
	traited []Traits
	lines   []int64
	size    int
	// slots has the target's position of each column, or a negative one.
	slots     []int
	delimiter byte
	// factors are for sampleOwnEnds, if the text is delimited.
	factors []uint64
	// paddings are those that its cells have.
	paddings []leftPadding
}

// start begins an empty batch of records in w.
func (g *grid) start(w *window, slots []int, delimiter byte) {
	g.window, g.text, g.slots, g.delimiter = w.text, w.text, slots, delimiter
	columns.Resize(&g.cells, len(slots))
	clear(columns.Resize(&g.traited, len(slots)))
	clear(columns.Resize(&g.traits, len(slots)))
	g.lines, g.size, g.paddings = g.lines[:0], 0, g.paddings[:0]
}

// cellOf copies text only if it is not in the window, or if the grid's text has outgrown that and no longer shows what is written there.
func (g *grid) cellOf(text []byte, null bool) columns.Cell {
	switch at := cap(g.window) - cap(text); {
	case null:
		return columns.Cell{At: nullAt, Len: uint32(min(len(text), 1))}
	case len(text) == 0:
		return columns.Cell{At: columns.Slack}
	case at >= 0 && at < len(g.window) && &g.text[at] == &text[0]:
		return columns.Cell{At: uint32(at), Len: uint32(len(text))}
	}
	g.text = append(g.text, text...)
	return columns.Cell{At: uint32(len(g.text) - len(text)), Len: uint32(len(text))}
}

// set gives a column a field that is not Typed, in the next row.
func (g *grid) set(column int, field *Field) {
	var traits Traits
	switch {
	case field.Absent:
		g.setCell(column, columns.Cell{At: absentAt}, 0)
		return
	case !field.UTF8 && !field.Null:
		traits = Unchecked
	}
	g.setCell(column, g.cellOf(field.Text, field.Null), traits)
}

func (g *grid) setCell(column int, cell columns.Cell, traits Traits) {
	row := len(g.lines) & (BatchLen - 1)
	g.cells[column][row], g.traits[column][row] = cell, traits
	g.traited[column] |= traits
}

// addRow ends a row whose cells are set, and sends the batch if that fills it.
func (r *Reader) addRow(line int64, size int) error {
	if r.noteRow(line, size) {
		return r.flush()
	}
	return nil
}

func (r *Reader) noteRow(line int64, size int) (full bool) {
	g := &r.grid
	g.lines, g.size = append(g.lines, line), g.size+size
	return len(g.lines) >= r.batchLen || g.size >= batchBytes
}

// flush sends the rows of the grid. It must precede any move of the window, and any report of a later row.
func (r *Reader) flush() error {
	g := &r.grid
	n := len(g.lines)
	if n == 0 {
		g.text = g.window // a bad row may have left copies
		return nil
	}
	text := slices.Grow(g.text, columns.Slack)[:len(g.text)+columns.Slack]
	r.sampleOwnEnds(text, n)
	r.startBatch()
	for i, slot := range g.slots {
		if slot < 0 {
			continue
		}
		column := &r.batch.Columns[slot]
		column.Same, column.Cells, column.Text, column.Delimiter = nil, g.cells[i][:n], text, g.delimiter
		if g.traited[i] != 0 {
			column.Traits, g.traited[i] = g.traits[i][:n], 0
		}
	}
	if g.delimiter != 0 && r.columns.Views != nil {
		r.shareFields()
	}
	lines := g.lines
	g.text, g.lines, g.size = g.window, lines[:0], 0
	return r.send(lines)
}

// startBatch gives each column what it gets if the file lacks it.
func (r *Reader) startBatch() {
	for i := range r.batch.Columns {
		r.batch.Columns[i] = Column{Same: &r.columns.lacking[i]}
	}
}

func (r *Reader) send(lines []int64) error {
	if r.emptyRow > 0 && lines[len(lines)-1] > r.emptyRow {
		return r.emptyRowInDoubt()
	}
	for _, slot := range r.columns.mayBeNull {
		if r.batch.Columns[slot].Same != nil {
			return &Error{Column: r.columns.Columns[slot].Name, Cause: r.columns.folderInDoubt(slot)}
		}
	}
	for _, slot := range r.columns.inputs {
		if same := r.batch.Columns[slot].Same; same != nil && same.Absent {
			name := r.columns.Columns[slot].Name
			return &Error{Column: name, Cause: "SET or WHERE reads @" + name + ", but the file has no such column: " +
				"check its name, and with no header put it in the column list"}
		}
	}
	r.batch.Piece, r.batch.Lines = r.piece, lines
	r.sample()
	r.dropPadding()
	if err := r.sink.Rows(&r.batch); err != nil {
		return sinkError{err}
	}
	r.holding = slices.DeleteFunc(r.holding, func(line int64) bool { return line <= lines[len(lines)-1] })
	return nil
}

func (r *Reader) badRow(line int64, text []byte, column, cause string) error {
	if err := r.flush(); err != nil {
		return err
	}
	r.texts.refused = text
	defer func() { r.texts.refused = nil }()
	if err := r.sink.BadRow(r.piece, line, column, cause); err != nil {
		return sinkError{err}
	}
	return nil
}
