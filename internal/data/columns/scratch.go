package columns

import "slices"

// Scratch makes a column a field at a time. Reset must come first.
type Scratch struct {
	// Text is what the next field is appended to.
	Text    []byte
	cells   []Cell
	numbers []int64
}

// Reset forgets the last column.
func (s *Scratch) Reset() {
	if cap(s.Text) > oversized {
		s.Text = nil
	}
	s.cells = s.cells[:0]
	Resize(&s.Text, Slack)
}

// Add takes Text with one more field appended.
func (s *Scratch) Add(text []byte) {
	s.cells = append(s.cells, Cell{uint32(len(s.Text)), uint32(len(text) - len(s.Text))})
	s.Text = text
}

// AddMany has write put up to n fields one after another in text, from at on. It has so much room for each, sets their cells, and returns how many.
func (s *Scratch) AddMany(n, room int, write func(text []byte, at uint32, cells []Cell) int) (done int) {
	s.Text, s.cells = slices.Grow(s.Text, n*room), slices.Grow(s.cells, n)
	if done = write(s.Text[:cap(s.Text)], uint32(len(s.Text)), s.cells[len(s.cells):][:n]); done > 0 {
		s.Text = s.Text[:Extend(&s.cells, done)[done-1].End()]
	}
	return done
}

// Column returns the fields that were added, which are valid until Reset.
func (s *Scratch) Column(field Field) Column {
	Extend(&s.Text, Slack)
	c := Column{Field: field, Cells: s.cells, Text: s.Text}
	if Numeric(field) {
		c.ParseNumbers(Resize(&s.numbers, len(s.cells)))
	}
	return c
}
