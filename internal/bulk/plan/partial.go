package plan

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/schema"
)

// Under on_duplicate = 'update' the input's rows are partial. Nothing can be derived from them or judged until the FinalPass
// has laid them over the stored rows. So the draft has no index, and each of its rows says what it lacks and where it came from.

// The columns that a partial row has after the table's own, counted from there.
const (
	// LacksColumn has its convert.Lacks.
	LacksColumn = iota
	// PieceColumn has its PieceNumber, and LineColumn its line in that piece.
	PieceColumn
	LineColumn
	// PartialColumns counts them.
	PartialColumns
)

var partialColumns = [PartialColumns]schema.Column{
	LacksColumn: {Name: "lacks ", Type: schema.Type{Kind: schema.Binary, Large: true, Length: 1<<16 - 1}},
	PieceColumn: {Name: "piece ", Type: schema.Type{Kind: schema.Int, Bits: 64}},
	LineColumn:  {Name: "line ", Type: schema.Type{Kind: schema.Int, Bits: 64}},
}

// Merges reports whether the input's rows are partial.
func (r *Recipe) Merges() bool { return r.Options.OnDuplicate == Update }

// DraftTable returns the table whose rows a job's draft has, given the one that it loads.
func (o OnDuplicate) DraftTable(t *schema.Table) *schema.Table {
	if o != Update {
		return t
	}
	draft := t.Clone()
	draft.Indexes, draft.Checks, draft.Unproven = draft.Indexes[:1], nil, nil
	for _, position := range t.GeneratedColumns() {
		draft.Columns[position].Generated, draft.Columns[position].Dropped = nil, true
	}
	for _, column := range partialColumns {
		draft.Visible, draft.Columns = append(draft.Visible, len(draft.Columns)), append(draft.Columns, column)
	}
	return draft
}

// Written returns the table whose rows this pass writes.
func (r *Recipe) Written(t *schema.Table) *schema.Table {
	if r.Pass == DraftPass {
		return r.Options.OnDuplicate.DraftTable(t)
	}
	return t
}

func (r *Recipe) checkMerges() error {
	key := r.Table.Indexes[0].Columns
	if at := slices.IndexFunc(key, func(position int) bool { return r.Table.Columns[position].Generated != nil }); at >= 0 && r.Merges() {
		return fault.NotSupported("on_duplicate = 'update' where the primary key has the generated column " + r.Table.Columns[key[at]].Name)
	}
	return nil
}

const pieceBits = 32

// PieceNumber tells one of a task's pieces from all others of the job.
func PieceNumber(task, piece int) int { return task<<pieceBits | piece }

// DraftInput is what the FinalPass knows of the input.
type DraftInput struct {
	// Results may lack any task's, after a takeover.
	Results *Results
	// BadRows are those that reading it has skipped.
	BadRows []Place
}

// place is for a partial row that has proved bad in the FinalPass.
func (in DraftInput) place(at format.Error) Place {
	task := at.Piece >> pieceBits
	at.Piece -= PieceNumber(task, 0)
	place := in.Results.Place(task, at)
	place.Stored = !convert.QuotesNoValue(at.Code)
	return place
}
