package loaded

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// A copy makes its keys of some of its source's columns. Each transaction or job that changes such a column leaves an
// edit in the source's history. A copy counts those, so the next one can tell whether there have been more.

const (
	// AllColumns stands for every position. Rows that were made of the table's own may differ from those in any column.
	AllColumns = math.MaxUint16 - 1
	// PastRows, among the columns, says that they were made of rows as the table had them earlier.
	PastRows = AllColumns - 1
	// maxEdits of one column are recorded. From then on its count proves nothing.
	maxEdits = 256
)

// WatchedColumns lists the positions of those whose changes by a transaction are recorded. To record the others would
// make every UPDATE ask the history's shard. Jobs record all of theirs.
func WatchedColumns(t *schema.Table) (positions []int) {
	if _, keyless := t.RowIDColumn(); keyless {
		return slices.Clone(t.Visible)
	}
	for _, index := range t.Indexes {
		if index.Unique {
			positions = append(positions, index.Columns...)
		}
	}
	return positions
}

// watcherOf returns the key for whose sake a column has been among the WatchedColumns.
func watcherOf(t *schema.Table, position int) (_ schema.IndexID, watched bool) {
	_, keyless := t.RowIDColumn()
	for _, index := range t.Indexes {
		if keyless || index.Unique && !index.WriteOnly && slices.Contains(index.Columns, position) {
			return index.ID, true
		}
	}
	return 0, false
}

// SplitChanged tells the columns in which a row has changed from the others. It reuses their slice.
func SplitChanged(columns []int, before, after []codec.Value) (changed, others []int) {
	others = slices.DeleteFunc(columns, func(position int) bool {
		if differ(before[position], after[position]) {
			changed = append(changed, position)
			return true
		}
		return false
	})
	return changed, others
}

// UpdatedColumns lists those in which a job that writes rows anew may change them.
func UpdatedColumns(t *schema.Table, assigns func(schema.Column) bool) (positions []int) {
	for position, column := range t.Columns {
		if assigns(column) || column.Type.Kind == schema.RowID {
			positions = append(positions, position)
		}
	}
	for _, position := range t.GeneratedColumns() {
		if slices.ContainsFunc(t.Columns[position].Generated.Columns, func(source int) bool { return slices.Contains(positions, source) }) {
			positions = append(positions, position)
		}
	}
	return positions
}

// AddEdits is for a transaction that changes the columns. Its reads must not be locking ones.
func AddEdits(ctx context.Context, tx *txn.Txn, id schema.TableID, columns []int) error {
	r, err := newReader(tx, id)
	if err != nil {
		return err
	}
	return r.noteWrite(ctx, columns, uint64(tx.ReadAt()), 0)
}

// AddEdits is for a job that holds the table, before it publishes.
func (h History) AddEdits(ctx context.Context, job uint64, columns []int) error {
	if len(columns) == 0 {
		return nil
	}
	return h.update(ctx, func(r *reader) error { return r.noteWrite(ctx, columns, job, job) })
}

func (r *reader) noteWrite(ctx context.Context, columns []int, writer, job uint64) error {
	if slices.Contains(columns, AllColumns) && r.table.LastLoad != 0 && compat.Active() >= 6 {
		if err := r.addNote(ctx, recopied, r.table.LastLoad); err != nil {
			return err
		}
	}
	if slices.Contains(columns, PastRows) {
		if err := r.putEmptying(r.tx.ReadAt(), emptying{}); err != nil {
			return err
		}
	}
	return r.addEdits(ctx, columns, writer, job)
}

// editedColumns has a bit for each, by its position modulo 64.
func (r *reader) editedColumns(ctx context.Context) (bits uint64, _ error) {
	edits, err := r.editsOf(ctx, r.table.Visible)
	if err != nil {
		return 0, err
	}
	queried, err := r.hasNote(ctx, Copied, 0)
	for _, position := range r.table.Visible {
		if len(edits[position]) > 0 || queried && slices.Contains(r.table.Indexes[0].Columns, position) {
			bits |= 1 << (position % 64)
		}
	}
	return bits, err
}

// addEdits writes keys of the writer's own, so that two don't conflict.
func (r *reader) addEdits(ctx context.Context, columns []int, writer, job uint64) error {
	if compat.Active() < 6 || len(columns) == 0 {
		return nil
	}
	edits, err := r.editsOf(ctx, columns)
	for _, column := range columns {
		if err == nil && len(edits[column]) < maxEdits {
			key := binary.BigEndian.AppendUint16(r.key(0, kindEdited), uint16(column))
			err = r.put(binary.BigEndian.AppendUint64(key, writer), job)
		}
	}
	return err
}

// editsOf returns, by column, the job of each edit, or 0 for a transaction.
func (r *reader) editsOf(ctx context.Context, columns []int) (map[int][]uint64, error) {
	start := func(column int) []byte { return binary.BigEndian.AppendUint16([]byte{kindEdited}, uint16(column)) }
	in, edits := r.rangeOf(0, kindEdited, nil), map[int][]uint64{}
	in.Spans = nil
	for _, column := range slices.Compact(slices.Sorted(slices.Values(columns))) {
		in.Spans = append(in.Spans, txn.Span{Lo: start(column), Hi: start(column + 1)})
	}
	return edits, scan(ctx, r, in, func(key []byte, job uint64) error {
		column := int(binary.BigEndian.Uint16(key))
		edits[column] = append(edits[column], job)
		return nil
	})
}

// editCount is the number of changes to some columns that a snapshot sees, or countless.
type editCount int

const countless editCount = -1

func (c editCount) equals(other editCount) bool { return c == other && c != countless }

// countEdits leaves out those of running jobs, whose rows the snapshot does not see yet.
func (h History) countEdits(ctx context.Context, r *reader, columns []int) (editCount, error) {
	edits, err := r.editsOf(ctx, append(slices.Clip(columns), AllColumns))
	if err != nil || len(edits) == 0 {
		return 0, err
	}
	var all []uint64
	for _, jobs := range edits {
		if len(jobs) >= maxEdits {
			return countless, nil
		}
		all = append(all, jobs...)
	}
	known, err := h.Catalog.JobsAt(ctx, r.tx.ReadAt(), all)
	runs := func(id uint64) bool { job, found := known[id]; return found && !job.Ended() }
	return editCount(len(slices.DeleteFunc(all, runs))), err
}
