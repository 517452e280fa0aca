package schema

import (
	"slices"

	"bulkhead/internal/data/mvcc"
)

// Provenance has the positions of the three hidden columns that say where a row came from.
type Provenance struct {
	// Origin holds the row's Origin.
	Origin int
	// Ticket holds the place in the table's order of the import that last brought the row, or 0.
	Ticket int
	// FirstKey holds the primary key under which the row was first stored, without its prefix.
	// It is NULL while the row has that key.
	FirstKey int
}

// Their names end in a space, which no real name may.
var provenanceColumns = []Column{
	{Name: "origin ", Type: Type{Kind: Int, Bits: 64}, Nullable: true},
	{Name: "ticket ", Type: Type{Kind: Int, Bits: 64}, Nullable: true},
	{Name: "first key ", Type: Type{Kind: Binary, Large: true, Length: 1<<16 - 1}, Nullable: true},
}

// Provenance reports false for a table as it was before cluster version 7.
func (t *Table) Provenance() (_ Provenance, ok bool) {
	at := t.ProvenanceAt
	return Provenance{Origin: at, Ticket: at + 1, FirstKey: at + 2}, at > 0
}

// IsProvenance reports whether a column is one of those.
func (t *Table) IsProvenance(position int) bool {
	p, ok := t.Provenance()
	return ok && p.Origin <= position && position <= p.FirstKey
}

// WithProvenance returns a table that has those columns. Its stored rows end before them, and so read as having
// the OldOrigin, no ticket, and their first key.
func (t *Table) WithProvenance() *Table {
	if _, ok := t.Provenance(); ok {
		return t
	}
	wider := t.Clone()
	wider.ProvenanceAt, wider.OldRows = len(t.Columns), t.OldOrigin()
	wider.Columns = append(wider.Columns, provenanceColumns...)
	if u := t.Unproven; u != nil {
		wider.Unproven = &Unproven{Constraints: u.Constraints, Columns: slices.Concat(u.Columns, provenanceColumns), Visible: u.Visible}
	}
	return wider
}

// IsLater reports whether an import that was accepted after a line brought a row with a ticket. No row is later than line 0.
func IsLater(ticket, line mvcc.Timestamp) bool { return line != 0 && ticket > line }

// ownColumns counts the columns that statements have declared, dropped ones included.
func (t *Table) ownColumns() int {
	if _, ok := t.Provenance(); ok {
		return len(t.Columns) - len(provenanceColumns)
	}
	return len(t.Columns)
}
