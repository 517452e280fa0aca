package columns

// Pick names one entry among several batches.
type Pick struct{ Batch, Entry uint16 }

// Gatherer builds a batch from entries of other batches, a column at a time. Reset must come first.
type Gatherer struct {
	batch   Batch
	columns []gathered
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

// Len is the number of entries so far.
func (g *Gatherer) Len() int { return g.batch.Len }

// Add copies the picked entries, in order. Batches that no pick names may be nil.
func (g *Gatherer) Add(from []*Batch, picks []Pick) {
	sources := make([]*Column, len(from))
	for i := range g.columns {
		c, onlyNumbers := &g.columns[i], true
		for k, batch := range from {
			if batch != nil {
				sources[k] = &batch.Columns[i]
				onlyNumbers = onlyNumbers && sources[k].Numbers != nil && sources[k].Cells == nil
				c.present = c.present || !sources[k].Absent()
			}
		}
		switch {
		case !Numeric(g.batch.Columns[i].Field):
			c.addCells(sources, picks)
		case onlyNumbers && len(c.cells) == 0:
			numbers := Extend(&c.numbers, len(picks))
			for k, pick := range picks {
				numbers[k] = sources[pick.Batch].Numbers[pick.Entry]
			}
		default:
			c.addMixed(sources, picks)
		}
	}
	g.batch.Len += len(picks)
}

func (c *gathered) addCells(sources []*Column, picks []Pick) {
	cells := Extend(&c.cells, len(picks))
	for k, pick := range picks {
		cells[k] = Cell{}
		if source := sources[pick.Batch]; source.Cells != nil {
			cells[k] = source.Cells[pick.Entry]
		}
	}
	at := uint32(len(c.text))
	Extend(&c.text, LensOf(cells).Total+Slack)
	for k, pick := range picks {
		CopyCell(c.text, at, sources[pick.Batch].Text, cells[k])
		cells[k].At = at
		at += cells[k].Len
	}
	c.text = c.text[:at]
}

// addMixed is for a numeric column in which some entries are no int64.
func (c *gathered) addMixed(sources []*Column, picks []Pick) {
	clear(Extend(&c.cells, len(c.numbers)-len(c.cells)))
	c.addCells(sources, picks)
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
