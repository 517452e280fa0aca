package codec

import (
	"bytes"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// firstKeyAfterMove is the one rule by which a row gets another primary key. A nil first key is NULL.
func firstKeyAfterMove(first, from, to []byte) []byte {
	if first == nil {
		first = from
	}
	if bytes.Equal(first, to) {
		return nil
	}
	return first
}

// absentProvenance returns what a row that is older than one of these columns reads there, or nil for NULL.
func absentProvenance(t *schema.Table, position int) []byte {
	switch p, _ := t.Provenance(); position {
	case p.Origin:
		return appendInt(nil, int64(t.OldOrigin()))
	case p.Ticket:
		return appendInt(nil, 0)
	}
	return nil
}

// Originate gives a row that a statement has made its provenance.
func (c *Table) Originate(row []Value, origin schema.Origin) {
	if p, ok := c.Schema.Provenance(); ok {
		row[p.Origin], row[p.Ticket], row[p.FirstKey] = Value{Int: int64(origin)}, Value{}, Value{Null: true}
	}
}

// Inherit gives a row the provenance of the stored one whose place it takes, under the same key or another.
func (c *Table) Inherit(row, stored []Value) {
	p, ok := c.Schema.Provenance()
	if !ok {
		return
	}
	var room [2][64]byte
	from, to := c.AppendRowKey(room[0][:0], stored)[PrefixLen:], c.AppendRowKey(room[1][:0], row)[PrefixLen:]
	first := bytes.Clone(firstKeyAfterMove(stored[p.FirstKey].Bytes, from, to))
	row[p.Origin], row[p.Ticket], row[p.FirstKey] = stored[p.Origin], stored[p.Ticket], Value{Bytes: first, Null: first == nil}
}

// IsLater is schema.IsLater for a row whose ticket has been decoded.
func (c *Table) IsLater(row []Value, line mvcc.Timestamp) bool {
	p, ok := c.Schema.Provenance()
	return ok && schema.IsLater(mvcc.Timestamp(row[p.Ticket].Int), line)
}

// WantProvenance marks those columns.
func (c *Table) WantProvenance(want []bool) {
	for position := range want {
		want[position] = want[position] || c.Schema.IsProvenance(position)
	}
}

// OriginConstraints lets a scan of rows skip those that lie outside the bounds of some origins, of which there must be one.
func (c *Table) OriginConstraints(origins schema.OriginSet) []columns.Constraint {
	bounds := columns.Interval{Least: int64(origins[0].First), Most: int64(origins[len(origins)-1].Last)}
	return []columns.Constraint{{Field: c.provenanceAt, Interval: bounds}}
}

// LaterConstraints lets a scan skip the rows that are not above a line.
func (c *Table) LaterConstraints(line mvcc.Timestamp) []columns.Constraint {
	return []columns.Constraint{{Field: c.provenanceAt + 1, Interval: columns.Interval{Least: int64(line) + 1, Most: columns.Everything.Most}}}
}

// MovedConstraints lets a scan skip the rows that have their first key, since NULL has no rank.
func (c *Table) MovedConstraints() []columns.Constraint {
	return []columns.Constraint{{Field: c.provenanceAt + 2, Interval: columns.Everything}}
}

// provenanceLen is how many bytes of a row's value those columns take.
func (c *Table) provenanceLen(value []byte) (size int) {
	for i := 0; i < len(c.stored) && len(value) > 0; i++ {
		n := min(c.stored[i].quickLen(value), len(value))
		if value = value[n:]; c.stored[i].provenance {
			size += n
		}
	}
	return size
}

// Provenance is those three columns in a batch of rows.
type Provenance struct{ Origins, Tickets, FirstKeys *columns.Column }

// ProvenanceOf finds them in a batch of the table's rows. The table must have them.
func (c *Table) ProvenanceOf(rows *columns.Batch) Provenance {
	at := rows.Keys + c.provenanceAt
	return Provenance{&rows.Columns[at], &rows.Columns[at+1], &rows.Columns[at+2]}
}

// FirstKey returns that of row i, or nil for NULL. The rows must not lack the column: see Backfiller.
func (p Provenance) FirstKey(i int) []byte {
	stored := p.FirstKeys.Cells[i].In(p.FirstKeys.Text)
	if stored[0] == nullTag {
		return nil
	}
	return stored[numberLen(stored[0]):]
}

// Stamper fills in the provenance of batches of a table's rows, which a RowBuilder leaves out. What it gives a batch is
// valid until the next. It belongs to one goroutine.
type Stamper struct {
	table            *Table
	origins, tickets [columns.BatchLen]int64
	nulls            [columns.BatchLen]columns.Cell
	firstKeys        columns.Scratch
	from, to         columns.Joiner
}

// nullText has the nullCell. One cell for all rows tells the later steps at a glance that they are alike.
var nullText = make([]byte, nullCell.End()+columns.Slack)

// NewStamper returns one for the table, or nil if that has no provenance.
func (c *Table) NewStamper() *Stamper {
	if _, ok := c.Schema.Provenance(); !ok {
		return nil
	}
	s := &Stamper{table: c}
	lanes.Fill(s.nulls[:], nullCell)
	return s
}

// Originate is for new rows, and takes the origin of each.
func (s *Stamper) Originate(rows *columns.Batch, origins []int64, ticket mvcc.Timestamp) {
	if s == nil {
		return
	}
	p := s.table.ProvenanceOf(rows)
	*p.Origins = columns.Column{Field: columns.Number, Numbers: origins}
	*p.FirstKeys = columns.Column{Field: columns.Counted, Cells: s.nulls[:rows.Len], Text: nullText}
	s.SetTicket(rows, ticket)
}

// SetTicket gives all rows one.
func (s *Stamper) SetTicket(rows *columns.Batch, ticket mvcc.Timestamp) {
	if s == nil {
		return
	}
	lanes.Fill(s.tickets[:rows.Len], int64(ticket))
	*s.table.ProvenanceOf(rows).Tickets = columns.Column{Field: columns.Number, Numbers: s.tickets[:rows.Len]}
}

// Inherit is Table.Inherit for rows that were made of the stored ones of a source table. Row i comes from row from[i].
func (s *Stamper) Inherit(rows *columns.Batch, source *Table, stored *columns.Batch, from []int) {
	if s == nil {
		return
	}
	was, is := source.ProvenanceOf(stored), s.table.ProvenanceOf(rows)
	oldKeys, newKeys := s.from.Join(nil, stored.Key(), nil, stored.Len), s.to.Join(nil, rows.Key(), nil, rows.Len)
	s.firstKeys.Reset()
	for i, j := range from {
		s.origins[i], s.tickets[i] = was.Origins.Numbers[j], was.Tickets.Numbers[j]
		s.addFirstKey(firstKeyAfterMove(was.FirstKey(j), oldKeys.Cells[j].In(oldKeys.Text), newKeys.Cells[i].In(newKeys.Text)))
	}
	*is.Origins = columns.Column{Field: columns.Number, Numbers: s.origins[:rows.Len]}
	*is.Tickets = columns.Column{Field: columns.Number, Numbers: s.tickets[:rows.Len]}
	*is.FirstKeys = s.firstKeys.Column(columns.Counted)
}

// Replace gives the rows that take a stored one's place its origin and first key. They keep their ticket.
// Stored is asked for each key in turn, and returns a row whose provenance has been decoded, or nil.
func (s *Stamper) Replace(rows *columns.Batch, stored func(key []byte) []Value) {
	at, _ := s.table.Schema.Provenance()
	p, keys := s.table.ProvenanceOf(rows), s.to.Join(nil, rows.Key(), nil, rows.Len)
	s.firstKeys.Reset()
	for i, cell := range keys.Cells {
		origin, first := p.Origins.Numbers[i], p.FirstKey(i)
		if row := stored(cell.In(keys.Text)); row != nil {
			origin, first = row[at.Origin].Int, row[at.FirstKey].Bytes
		}
		s.origins[i] = origin
		s.addFirstKey(first)
	}
	*p.Origins, *p.FirstKeys = columns.Column{Field: columns.Number, Numbers: s.origins[:rows.Len]}, s.firstKeys.Column(columns.Counted)
}

func (s *Stamper) addFirstKey(first []byte) {
	if first == nil {
		s.firstKeys.Add(append(s.firstKeys.Text, nullTag))
	} else {
		s.firstKeys.Add(append(appendUint(s.firstKeys.Text, uint64(len(first))), first...))
	}
}
