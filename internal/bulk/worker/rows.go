package worker

import (
	"context"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/pages"
)

// paceBatch is how many bytes pass between looks at the rate limit and at cancellation.
const paceBatch = 128 << 10

// emitter takes one entry of the row that from is at.
type emitter func(from *rows, stream int, key, value []byte) error

// rows is the format.Sink that turns a task's records into entries.
type rows struct {
	ctx       context.Context
	session   *session
	converter *convert.Converter
	emit      emitter
	advanced  func() // after every paceBatch
	task      int
	firstID   uint64
	// Positions of the hidden key and the AUTO_INCREMENT column, or -1.
	rowID, auto int

	piece   int
	line    int64
	row     []codec.Value
	entries []entry // one for each stream
	unpaced int
	result  plan.Result
}

type entry struct{ key, value []byte }

func (s *session) newRows(ctx context.Context, a plan.Assignment, emit emitter) (*rows, error) {
	table := s.recipe.Table
	converter, err := s.recipe.Converter()
	r := &rows{
		ctx: ctx, session: s, converter: converter, emit: emit, task: a.Task, firstID: a.FirstID, rowID: -1, auto: -1, piece: -1,
		row: make([]codec.Value, len(table.Columns)), entries: make([]entry, len(s.shuffled)),
	}
	if position, ok := table.RowIDColumn(); ok {
		r.rowID = position
	}
	if position, ok := table.AutoIncrementColumn(); ok {
		r.auto = position
	}
	return r, err
}

func (r *rows) Row(piece int, line int64, fields []format.Field) error {
	if piece != r.piece {
		r.converter.Begin(uint64(r.task)<<32 | uint64(piece))
	}
	r.piece, r.line = piece, line
	if bad := r.converter.Row(r.row, fields); bad != nil {
		return r.BadRow(piece, line, bad.Column, bad.Cause)
	}
	r.giveIDs()
	if bad := r.converter.Check(r.row); bad != nil {
		return r.BadRow(piece, line, bad.Column, bad.Cause)
	}
	if err := r.encode(); err != nil {
		return r.BadRow(piece, line, "", err.Error())
	}
	r.result.Rows.Add(r.entries[0].key, r.entries[0].value)
	r.result.Longest = max(r.result.Longest, len(r.entries[0].value))
	onlyCounting := r.result.NeedIDs > 0 && r.firstID == 0
	for stream, e := range r.entries {
		r.unpaced += len(e.key) + len(e.value)
		if !onlyCounting {
			if err := r.emit(r, stream, e.key, e.value); err != nil {
				return err
			}
		}
	}
	if n := r.unpaced; n >= paceBatch {
		r.unpaced = 0
		if r.advanced(); n > pages.Oversized { // the reader may give back its lease next
			r.forget()
			pool.SweepAfter(n)
		}
		if err := r.session.pace(r.ctx, n); err != nil {
			return err
		}
		return yield.Pause(r.ctx)
	}
	return nil
}

// forget lets go of a long row.
func (r *rows) forget() {
	clear(r.entries)
	for i := range r.row {
		r.row[i].Bytes = nil
	}
}

// giveIDs fills generated keys from the row's place in the plan, so that a retry repeats them.
func (r *rows) giveIDs() {
	if r.rowID >= 0 {
		const rowBits = 40
		r.row[r.rowID] = codec.RowID(uint64(r.session.version), uint64(r.task)<<rowBits|r.result.Rows.Count)
	}
	if r.auto < 0 {
		return
	}
	switch id := &r.row[r.auto]; {
	case id.Null:
		*id = codec.Value{Int: int64(r.firstID + r.result.NeedIDs)}
		r.result.NeedIDs++
	case id.Int > 0 || r.session.recipe.Table.Columns[r.auto].Type.Unsigned:
		r.result.MaxID = max(r.result.MaxID, uint64(id.Int))
	}
}

func (r *rows) encode() error {
	table := r.session.planned
	for stream, index := range r.session.shuffled {
		e := &r.entries[stream]
		if stream == 0 {
			e.key, e.value = table.AppendRow(e.key[:0], e.value[:0], r.row)
		} else {
			e.key, e.value = table.AppendEntry(e.key[:0], e.value[:0], index, r.row, r.entries[0].key)
		}
		if err := table.CheckSize(e.key, e.value); err != nil {
			return err
		}
	}
	return nil
}

func (r *rows) BadRow(piece int, line int64, column, cause string) error {
	bad := format.Error{Piece: piece, Line: line, Column: column, Cause: cause}
	r.result.BadRows = append(r.result.BadRows, bad)
	if len(r.result.BadRows) > r.session.recipe.Options.Tolerance() {
		return &bad
	}
	return nil
}
