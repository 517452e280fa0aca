package export

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// A changefeed's step is an export of the rows that have changed. No two tries at it write the same name, so one that
// ends late can add a file to the step's folder, but can replace none.

// OpColumn follows the table's columns in a step. It holds Upsert or Delete.
const (
	OpColumn = "_op"
	Upsert   = "upsert"
	Delete   = "delete"
)

// Try names the files of one writer. Attempts rise throughout a feed's life, and numbers within an attempt.
type Try struct {
	_       struct{} `cbor:",toarray"`
	Attempt uint64
	Number  uint64
}

func (t Try) stem() string { return fmt.Sprintf("%s%d-%05d", source.StepStem, t.Attempt, t.Number) }

// Part is the files of a Try.
type Part struct {
	_     struct{} `cbor:",toarray"`
	Try   Try
	Sizes []int64
}

// Files returns the sizes of some parts' files by name.
func (s Spec) Files(parts []Part) map[string]int64 {
	sizes := map[string]int64{}
	for _, part := range parts {
		for number, size := range part.Sizes {
			sizes[s.fileName(part.Try.stem(), number)] = size
		}
	}
	return sizes
}

// AttemptOf returns the attempt at a step that has written a file, or left it half written. It reports false for the
// file of anyone else.
func (s Spec) AttemptOf(name string) (attempt uint64, own bool) {
	rest, isStep := strings.CutPrefix(strings.TrimPrefix(name, "."), source.StepStem)
	digits, _, _ := strings.Cut(rest, "-")
	attempt, err := strconv.ParseUint(digits, 10, 64)
	return attempt, isStep && err == nil && strings.Contains(name, s.stamp())
}

// StepWriter stores changes, in any order. It serves one goroutine.
type StepWriter struct {
	writer     Writer
	try        Try
	rows, keys *codec.Table
}

// NewStepWriter returns one that gathers each file in the spool. keys has only the columns of the primary key.
func NewStepWriter(spec Spec, rows, keys *codec.Table, try Try, place source.Place, spool *source.Spool) *StepWriter {
	shown := rows.Schema.Clone()
	for _, position := range shown.Visible {
		shown.Columns[position].Nullable = !slices.Contains(shown.Indexes[0].Columns, position)
	}
	shown.Visible = append(shown.Visible, len(shown.Columns))
	shown.Columns = append(shown.Columns, schema.Column{Name: OpColumn, Type: schema.Type{Kind: schema.Text}})
	writer := Writer{spec: spec, table: shown, stem: try.stem(), place: place, spool: spool}
	return &StepWriter{writer: writer, try: try, rows: rows, keys: keys}
}

// Upsert takes rows with all of their columns.
func (s *StepWriter) Upsert(ctx context.Context, rows *columns.Batch) error {
	s.writer.codec, s.writer.op = s.rows, Upsert
	return s.writer.Add(ctx, rows)
}

// Delete takes rows of the table of keys.
func (s *StepWriter) Delete(ctx context.Context, keys *columns.Batch) error {
	s.writer.codec, s.writer.op = s.keys, Delete
	return s.writer.Add(ctx, keys)
}

// Finish is as in Writer.
func (s *StepWriter) Finish(ctx context.Context, evenEmpty bool) (Part, error) {
	_, err := s.writer.Finish(ctx, evenEmpty)
	return Part{Try: s.try, Sizes: s.writer.sizes}, err
}

// readChanges is read for a step.
func (w *Writer) readChanges() {
	for i, position := range w.table.Visible {
		vector, inKey := &w.vectors[i], slices.Index(w.table.Indexes[0].Columns, position)
		switch {
		case i == len(w.vectors)-1:
			vector.Reset(w.part.Len)
			vector.Fill(&codec.Value{Bytes: []byte(w.op)})
		case w.op == Upsert:
			w.codec.ReadVector(vector, &w.part, position)
		case inKey >= 0:
			w.codec.ReadVector(vector, &w.part, inKey)
		default:
			vector.Reset(w.part.Len)
			vector.Fill(&codec.Value{Null: true})
		}
	}
}
