package codec

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// ColumnOf returns the position in a batch of rows of the column that has a table's column, and whether that is in the key's form.
func (c *Table) ColumnOf(position int) (column int, inKey bool) {
	primary := c.indexes[0]
	if n := slices.IndexFunc(primary.fields, func(f *field) bool { return f.position == position }); n >= 0 {
		return len((&indexLayout{fields: primary.fields[:n]}).pageFields()), true
	}
	column = len(primary.pageFields())
	for i := 0; c.stored[i].position != position; i++ {
		column += len(c.stored[i].appendPageFields(make([]columns.Field, 0, 2), columns.Counted))
	}
	return column, false
}

// SameInKey reports whether a column has the same bytes in a key as in a row's value.
func (c *Table) SameInKey(position int) bool { return c.fields[position].form < formFloat }

// AppendInKey appends what a key has for a column, given its bytes in a row's value. It takes the steps that INSERT does.
func (c *Table) AppendInKey(dst []byte, position int, stored []byte) []byte {
	var v Value
	f := &c.fields[position]
	f.readValue(&v, stored)
	return f.appendKey(dst, &v)
}

// AddAsInserted adds AppendInKey of each cell of a column that has no Numbers.
func (c *Table) AddAsInserted(made *columns.Scratch, position int, from *columns.Column) {
	if c.fields[position].form != formBytes {
		for _, cell := range from.Cells {
			made.Add(c.AppendInKey(made.Text, position, cell.In(from.Text)))
		}
		return
	}
	const growth = 2 // if every byte is escaped
	lens := columns.LensOf(from.Cells)
	room := growth*lens.Total/max(len(from.Cells), 1) + growth + columns.Slack
	made.AddMany(len(from.Cells), room, func(text []byte, at uint32, keys []columns.Cell) int {
		if lens.Least > 0 && lens.Most <= 1+maxSmall && copyUnescaped(text, at, keys, from) {
			return len(keys)
		}
		text = text[:at]
		for i, cell := range from.Cells {
			if stored := cell.In(from.Text); stored[0] == nullTag {
				text = append(text, nullTag)
			} else {
				text = appendEscaped(text, stored[numberLen(stored[0]):])
			}
			keys[i], at = columns.Cell{At: at, Len: uint32(len(text)) - at}, uint32(len(text))
		}
		return len(keys)
	})
}

// copyUnescaped is appendEscaped for cells whose lengths take one byte. It reports false if a byte needs an escape.
func copyUnescaped(dst []byte, at uint32, keys []columns.Cell, from *columns.Column) bool {
	const plain = 0xFF // holds the place of each key's last byte
	text, cells, start := from.Text, from.Cells[:len(keys)], at
	for i, cell := range cells {
		columns.CopyCell(dst, at, text, columns.Cell{At: cell.At + 1, Len: cell.Len - 1})
		keys[i], at = columns.Cell{At: at, Len: cell.Len}, at+cell.Len
		dst[at-1] = plain
	}
	for escaped := range byte(firstPlain) {
		if bytes.IndexByte(dst[start:at], escaped) >= 0 {
			return false
		}
	}
	for i, key := range keys {
		last := byte(terminator)
		if text[cells[i].At] == nullTag {
			last = nullTag
		}
		dst[key.End()-1] = last
	}
	return true
}

// InKeys returns a column of n rows as keys have it, in the given memory. It is for checking a Deriver, which must not use it.
func (c *Table) InKeys(made *columns.Scratch, position int, from *columns.Column, field columns.Field, n int) columns.Column {
	made.Reset()
	if c.fields[position].form == formBytes {
		for cells := from.Cells; len(cells) > 0; cells = cells[1:] {
			if cells = cells[addPlainKeys(made, from.Text, cells):]; len(cells) == 0 {
				break
			}
			if stored := cells[0].In(from.Text); stored[0] == nullTag {
				made.Add(append(made.Text, nullTag))
			} else {
				made.Add(appendEscaped(made.Text, stored[numberLen(stored[0]):]))
			}
		}
		return made.Column(field)
	}
	var stored []byte
	for i := range n {
		stored = from.AppendField(stored[:0], i)
		made.Add(c.AppendInKey(made.Text, position, stored))
	}
	return made.Column(field)
}

// addPlainKeys adds the keys of as many Counted cells as are NULL, or short text with no byte to escape, if the processor has AVX2.
func addPlainKeys(made *columns.Scratch, text []byte, cells []columns.Cell) (done int) {
	if !lanes.HasAVX2 {
		return 0
	}
	return made.AddMany(len(cells), plainKeyRoom, func(dst []byte, at uint32, keys []columns.Cell) int {
		return plainKeys(dst, at, keys, text, cells)
	})
}

// plainKeyRoom is the most that a plain key takes, with its terminator.
const plainKeyRoom = 64

// Deriver makes the entries of one index from batches of rows, sharing the rows' columns where it can. It belongs to one goroutine.
type Deriver struct {
	table  *Table
	index  *indexLayout
	layout columns.Layout
	parts  []part

	batch columns.Batch
	// local marks the entries of a unique index that have a NULL, and so stay with their rows. It is empty if there are none.
	local   []bool
	primary [][]columns.Cell
	joiner  columns.Joiner
}

// part is one column of an index.
type part struct {
	*field
	from   int
	asIs   bool
	made   columns.Scratch
	bare   []columns.Cell
	joiner columns.Joiner
}

// NewDeriver returns a Deriver for a secondary index.
func (c *Table) NewDeriver(index int) *Deriver {
	d := &Deriver{table: c, index: &c.indexes[index], layout: c.Layout(index), primary: make([][]columns.Cell, len(c.Layout(0).Key))}
	for _, f := range d.index.fields {
		from, inKey := c.ColumnOf(f.position)
		for i := range f.appendPageFields(nil, columns.Terminated) {
			d.parts = append(d.parts, part{field: f, from: from + i, asIs: inKey || c.SameInKey(f.position)})
		}
	}
	return d
}

// Derive returns each row's entry, exactly as AppendEntry makes it. The rows must not lack the index's
// columns: see Backfiller. The entries are valid until the next call, and for as long as the rows are.
func (d *Deriver) Derive(rows *columns.Batch) *columns.Batch {
	d.batch.Reset(d.layout, rows.Len)
	d.local = d.local[:0]
	for i := range d.parts {
		p, to := &d.parts[i], &d.batch.Columns[i]
		if p.asIs {
			*to = rows.Columns[p.from]
		} else {
			*to = d.inKey(p, &rows.Columns[p.from], to.Field, rows.Len)
		}
		mayBeNull := d.index.unique && columns.LensOf(to.Cells).Least <= 1
		for row := 0; mayBeNull && row < rows.Len; row++ {
			if to.IsNull(row) {
				if len(d.local) == 0 {
					clear(columns.Resize(&d.local, rows.Len))
				}
				d.local[row] = true
			}
		}
	}
	primary := d.batch.Key()[len(d.parts):]
	if copy(d.batch.Payload(), rows.Key()); !d.index.unique || len(d.local) > 0 {
		copy(primary, rows.Key())
	}
	if len(d.local) > 0 {
		d.keepLocal(primary)
	}
	return &d.batch
}

func (d *Deriver) inKey(p *part, from *columns.Column, field columns.Field, n int) columns.Column {
	if p.form == formBytes {
		if keys, ok := p.terminate(from); ok {
			return columns.Column{Field: field, Cells: keys.Cells, Text: keys.Text}
		}
	}
	p.made.Reset()
	var stored []byte
	for i := range n {
		stored = from.AppendField(stored[:0], i)
		p.made.Add(d.table.AppendInKey(p.made.Text, p.position, stored))
	}
	return p.made.Column(field)
}

// terminate gives text a terminator in place of its length. It reports false unless each is short, and has no byte to escape.
func (p *part) terminate(from *columns.Column) (keys *columns.Column, ok bool) {
	const longestSmall = 1 + maxSmall
	n := len(from.Cells)
	if lens := columns.LensOf(from.Cells); lens.Least <= 1 || lens.Most > longestSmall {
		return nil, false
	}
	bare := columns.Column{Cells: columns.Trim(columns.Resize(&p.bare, n), from.Cells, 1, 0), Text: from.Text}
	keys = p.joiner.Join(nil, []columns.Column{bare}, []byte{terminator}, n)
	all := keys.Text[keys.Cells[0].At:keys.Cells[n-1].End()]
	return keys, bytes.Count(all, []byte{terminator}) == n && bytes.IndexByte(all, nullTag) < 0 && bytes.IndexByte(all, escape) < 0
}

var noText = make([]byte, 2*columns.Slack)

// keepLocal takes the primary key out of the keys that have no NULL.
func (d *Deriver) keepLocal(primary []columns.Column) {
	for k := range primary {
		c, cells := &primary[k], columns.Resize(&d.primary[k], len(d.local))
		if clear(cells); c.Cells == nil {
			c.Text = noText
		}
		copy(cells, c.Cells)
		for i, local := range d.local {
			if !local {
				cells[i] = columns.Cell{At: columns.Slack}
			}
		}
		c.Cells, c.Parts = cells, columns.Parts{}
	}
}

// Place sets the shard of each entry that Derive has just made, given those of the rows.
func (d *Deriver) Place(shards, ofRows []uint16) {
	if !d.index.unique {
		copy(shards, ofRows)
		return
	}
	d.table.Place(shards, d.joiner.Join(nil, d.batch.Columns[:len(d.parts)], nil, d.batch.Len))
	for i, local := range d.local {
		if local {
			shards[i] = ofRows[i]
		}
	}
}

// Place sets the shard of each key of a row or a unique value. The keys are joined, and have no prefix.
func (c *Table) Place(shards []uint16, keys *columns.Column) {
	var room [columns.BatchLen]uint64
	count := uint64(c.Schema.Shards)
	for i, hash := range columns.AppendHashes(room[:0], keys.Text, keys.Cells) {
		shard, _ := bits.Mul64(hash, count)
		shards[i] = uint16(shard)
	}
}

// ShardFor returns the shard of a row or a unique value, by its key without the prefix.
func (c *Table) ShardFor(values []byte) uint16 {
	shard, _ := bits.Mul64(xxh3.Hash(values), uint64(c.Schema.Shards))
	return uint16(shard)
}
