package convert

import (
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
)

// Lacks has a bit for each position of a column that a partial row does not give.
type Lacks []byte

// Has reports whether the row lacks a column.
func (l Lacks) Has(position int) bool { return l[position/8]&(1<<(position%8)) != 0 }

func (l Lacks) add(position int) { l[position/8] |= 1 << (position % 8) }

// partial knows which field gives each column its value, in rows that may update stored ones.
type partial struct {
	// fields has that of each column in the end, by position. SET itself gives the others.
	fields map[int]int
	// read are the columns whose value SET or WHERE takes from a field, or would take from their default.
	read []readColumn

	// Scratch space.
	ofAll, ofOne Lacks
	uneven       []readColumn
}

type readColumn struct {
	position, field int
	feedsFilter     bool
}

func (c *Converter) newPartial(transform *Transform) *partial {
	p := &partial{fields: map[int]int{}, ofAll: make(Lacks, (len(c.table.Columns)+7)/8)}
	note := func(col *column) {
		if !slices.Contains(c.table.Indexes[0].Columns, col.position) { // which a stored row has too
			p.fields[col.position] = col.field
		}
	}
	read := func(e Expression, feedsFilter bool) {
		for _, name := range e.Reads {
			position, isColumn := c.table.Column(name)
			if field, ok := p.fields[position]; ok && isColumn {
				p.read = append(p.read, readColumn{position, field, feedsFilter})
			}
		}
	}
	for _, col := range c.loaded {
		note(col)
	}
	for i, a := range transform.assignments() {
		s := c.transformer.steps[i]
		read(a.Value, s.feedsFilter)
		if delete(p.fields, s.position); s.field != NoField {
			note(s.column)
		}
	}
	if transform != nil && transform.Where != nil {
		read(*transform.Where, true)
	}
	return p
}

// FindLacking follows Batch if the rows are Partial, and gives v the Lacks of each. An id that is left to AUTO_INCREMENT
// counts as lacking. A row is bad if an expression has read a column that it lacks, since that is not the stored value.
func (c *Converter) FindLacking(v *codec.Vector, vectors []codec.Vector, bad []*BadValue) {
	p := c.partial
	for _, read := range p.read {
		for i := range bad {
			if c.isAbsent(read.field, i) && (bad[i] != Filtered || read.feedsFilter) {
				bad[i] = &BadValue{Column: c.table.Columns[read.position].Name, Cause: "SET or WHERE reads this column, but the input " +
					"has no value for it: under on_duplicate = 'update' they cannot see the stored row, so use UPDATE"}
			}
		}
	}
	clear(p.ofAll)
	p.uneven = p.uneven[:0]
	for position, field := range p.fields {
		if field != NoField && c.batch != nil && c.batch.Columns[field].Same == nil {
			p.uneven = append(p.uneven, readColumn{position: position, field: field})
		} else if c.isAbsent(field, 0) {
			p.ofAll.add(position)
		}
	}
	v.Reset(len(bad))
	v.Fill(&codec.Value{Bytes: p.ofAll})
	auto, hasAuto := c.table.AutoIncrementColumn()
	for i := range bad {
		p.ofOne = append(p.ofOne[:0], p.ofAll...)
		for _, col := range p.uneven {
			if c.isAbsent(col.field, i) {
				p.ofOne.add(col.position)
			}
		}
		if hasAuto && vectors[auto].IsNull(i) {
			p.ofOne.add(auto)
		}
		if !slices.Equal(p.ofOne, p.ofAll) {
			v.Set(i, &codec.Value{Bytes: p.ofOne})
		}
	}
}

// isAbsent is false for any field of a table's row.
func (c *Converter) isAbsent(field, row int) bool {
	return field == NoField || c.batch != nil && c.batch.Columns[field].IsAbsent(row)
}

// Merger lays partial rows over stored ones, as UPDATE would. It belongs to one goroutine.
type Merger struct {
	*Converter
	// updated are the positions that a row may give, and stamped those of them that have ON UPDATE.
	updated []int
	stamped []*column

	// Scratch space.
	given   []codec.Vector
	changed []bool
}

// NewMerger returns the Merger for a Converter that has no fields.
func NewMerger(c *Converter) *Merger {
	m := &Merger{Converter: c, given: make([]codec.Vector, len(c.table.Columns))}
	for _, position := range c.table.Writable() {
		if !slices.Contains(c.table.Indexes[0].Columns, position) {
			m.updated = append(m.updated, position)
			if c.table.Columns[position].OnUpdate != "" {
				m.stamped = append(m.stamped, c.stampOf(position))
			}
		}
	}
	return m
}

// Merge changes the vectors, which have the stored rows, or else the partial ones themselves. Read gives a column of the partial rows.
func (m *Merger) Merge(vectors []codec.Vector, read func(position int, v *codec.Vector), lacks []Lacks, bad []*BadValue) {
	changed := columns.Resize(&m.changed, len(bad))
	clear(changed)
	for _, position := range m.updated {
		given, v := &m.given[position], &vectors[position]
		given.Reset(0)
		for i := range bad {
			if lacks[i].Has(position) {
				continue
			} else if len(given.Ints) == 0 {
				read(position, given)
			}
			if value := given.Value(i); Differ(value, v.Value(i)) {
				v.Set(i, &value)
				changed[i] = true
			}
		}
		given.Reset(0)
	}
	for _, col := range m.stamped {
		var now codec.Value
		refusal := col.fill(&now)
		for i := range bad {
			if changed[i] && lacks[i].Has(col.position) {
				vectors[col.position].Set(i, &now)
				refuse(bad, i, refusal)
			}
		}
	}
	for _, position := range m.updated {
		column := &m.table.Columns[position]
		for i, null := range vectors[position].Nulls {
			if null && !column.Nullable {
				refuse(bad, i, lacksValue(column.Name))
			}
		}
	}
}

// QuotesNoValue reports whether the cause of a fault with this code, in a merged row, is sure to show nothing of the stored one.
func QuotesNoValue(code int) bool { return code == erNoDefault || code == erCheckViolated }
