package columns

// Pick names one entry among several batches.
type Pick struct{ Batch, Entry uint16 }

// Gatherer builds a batch from entries of other batches, a column at a time. Reset must come first.
type Gatherer struct {
	batch   Batch
	columns []gathered
	only    []bool
	// These have one column of each batch.
	sources []*Column
	numbers [][]int64
	strips  []Strip
}

// gathered is a column under construction. A numeric one has cells only once an entry has needed them.
type gathered struct {
	numbers []int64
	cells   []Cell
	text    []byte
	// present is set once a batch that has the field has been a source.
	present bool
}

// Reset empties it. All batches must then have this layout.
func (g *Gatherer) Reset(layout Layout) {
	g.batch.Reset(layout, 0)
	for i := range Resize(&g.columns, len(g.batch.Columns)) {
		c := &g.columns[i]
		if len(c.text) > oversized {
			c.text = nil
		}
		*c = gathered{numbers: c.numbers[:0], cells: c.cells[:0], text: c.text}
		Resize(&c.text, Slack)
	}
}

// Only has it leave Absent the fields of the payload that are not marked. Nil stands for all.
func (g *Gatherer) Only(fields []bool) { g.only = fields }

func (g *Gatherer) wants(column int) bool {
	field := column - g.batch.Keys
	return g.only == nil || field < 0 || field < len(g.only) && g.only[field]
}

// Len is the number of entries so far.
func (g *Gatherer) Len() int { return g.batch.Len }

// Add copies the picked entries, in order. Batches that no pick names may be nil.
func (g *Gatherer) Add(from []*Batch, picks []Pick) {
	clear(Resize(&g.sources, len(from)))
	Resize(&g.numbers, len(from))
	Resize(&g.strips, len(from))
	for i := range g.columns {
		if !g.wants(i) {
			continue
		}
		c, onlyNumbers, present := &g.columns[i], true, false
		for k, batch := range from {
			if batch != nil {
				source := &batch.Columns[i]
				g.sources[k], g.numbers[k], g.strips[k] = source, source.Numbers, Strip{source.Text, source.Cells}
				onlyNumbers = onlyNumbers && source.Numbers != nil && source.Cells == nil
				present = present || !source.Absent()
			}
		}
		numeric := Numeric(g.batch.Columns[i].Field)
		if present && !c.present {
			c.begin(g.batch.Len, numeric)
		}
		switch {
		case !c.present:
		case !numeric:
			c.addCells(g.strips, picks)
		case onlyNumbers && len(c.cells) == 0:
			pickNumbers(Extend(&c.numbers, len(picks)), g.numbers, picks)
		default:
			c.addMixed(g.sources, g.strips, picks)
		}
	}
	g.batch.Len += len(picks)
}

// begin adds the entries so far, which all lack the field.
func (c *gathered) begin(n int, numeric bool) {
	c.present = true
	for range n {
		c.cells = append(c.cells, Cell{At: Slack})
	}
	if numeric {
		clear(Extend(&c.numbers, n))
	}
}

// pickNumbers would not keep to registers if it were inlined.
//
//go:noinline
func pickNumbers(dst []int64, sources [][]int64, picks []Pick) {
	dst = dst[:len(picks)]
	for k, pick := range picks {
		dst[k] = sources[pick.Batch][pick.Entry]
	}
}

func (c *gathered) addCells(sources []Strip, picks []Pick) {
	cells, size := Extend(&c.cells, len(picks)), 0
	for k, pick := range picks {
		var cell Cell
		if source := sources[pick.Batch].Cells; source != nil {
			cell = source[pick.Entry]
		}
		cells[k], size = cell, size+int(cell.Len)
	}
	at := uint32(len(c.text))
	Extend(&c.text, size+Slack)
	text := c.text
	for k, pick := range picks {
		cell := cells[k]
		CopyCell(text, at, sources[pick.Batch].Text, cell)
		cells[k].At = at
		at += cell.Len
	}
	c.text = text[:at]
}

// addMixed is for a numeric column in which some entries are no int64.
func (c *gathered) addMixed(sources []*Column, strips []Strip, picks []Pick) {
	clear(Extend(&c.cells, len(c.numbers)-len(c.cells)))
	c.addCells(strips, picks)
	for _, pick := range picks {
		var number int64
		if source := sources[pick.Batch]; source.Numbers != nil && (source.Cells == nil || source.Cells[pick.Entry].IsNumber()) {
			number, c.cells[len(c.numbers)] = source.Numbers[pick.Entry], Cell{}
		}
		c.numbers = append(c.numbers, number)
	}
}

// Batch returns the entries, which are valid until Reset.
func (g *Gatherer) Batch() *Batch {
	for i := range g.columns {
		c, column := &g.columns[i], &g.batch.Columns[i]
		if c.present && len(c.numbers) > 0 {
			column.Numbers = c.numbers
		}
		if c.present && len(c.cells) > 0 {
			Extend(&c.text, Slack)
			column.Cells, column.Text = c.cells, c.text
		}
	}
	return &g.batch
}
