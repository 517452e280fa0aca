package format

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// readParquet reads the row groups that fall to a piece. Pieces need no guessing,
// so its extent is the piece itself.
func (r *Reader) readParquet(ctx context.Context, piece Piece) error {
	r.extent.End = piece.End
	tail, err := r.open(ctx, piece)
	if err != nil {
		return err
	}
	file, err := parquet.Open(ctx, parquet.Config{
		Sources: r.sources, Object: piece.Object, Lease: r.lease,
		MaxColumns: MaxFields, MaxNesting: MaxNesting, MaxValueSize: MaxRecordSize,
		MaxRows: freeExpansion + maxExpansion*piece.Object.Size,
	}, tail)
	closeInput(tail)
	if err != nil {
		return parquetError(err, 0)
	}
	defer file.Close()
	places, index, err := r.matchParquet(ctx, file)
	if err != nil {
		return err
	}
	r.noteFields(file.Names())
	var positions, slots []int
	var types []schema.Type
	for position, slot := range places {
		if slot == unnamed {
			return fatal(0, "%s", unknownColumn(""))
		} else if slot >= 0 {
			for _, slot := range append(r.columns.viewsOf(slot), slot) {
				positions, slots = append(positions, position), append(slots, slot)
				types = append(types, r.columns.column(slot).spelling())
			}
		} else {
			r.content.SkipsColumns = true
		}
	}
	rows, err := file.Select(positions, types)
	if err != nil {
		return parquetError(err, 0)
	}
	defer rows.Close()
	span := source.Span{Start: piece.Start, End: piece.End}
	first, end := file.Groups(span)
	rowSize := float64(r.size) / max(file.RowCount(first, end), 1)
	r.position = func() int64 { return int64(float64(r.extent.Lines) * rowSize) }
	r.deleted.before = int64(file.RowCount(0, first))
	if index != nil {
		index.next += index.Step * r.deleted.before
	}
	for group := first; group < end; group++ {
		if err := r.readRowGroup(ctx, rows, group, slots, index); err != nil {
			return parquetError(err, r.extent.Lines+1)
		}
	}
	rows.Close()
	r.ownsStart = file.OwnsStart(span)
	r.content.Stored, r.extent.Share, err = file.Check(ctx, span)
	return err
}

// matchParquet returns where each of a file's columns goes, and notes which of its rows are deleted.
func (r *Reader) matchParquet(ctx context.Context, file *parquet.File) (slots []int, _ *rangeColumn, err error) {
	if r.deleted = (deletedRows{}); r.columns.Lake != nil {
		slots, err = r.matchLake(ctx, file)
		return slots, nil, err
	}
	index, refusal := r.columns.rangeColumn(file)
	if refusal != nil {
		return nil, nil, refusal
	}
	stored := file.Names()
	names := stored
	if index != nil {
		names = append(slices.Clip(stored), index.Name)
	}
	mapping, refusal := r.columns.match(names)
	if refusal != nil {
		return nil, nil, refusal
	}
	return mapping.slots[:len(stored)], index, nil
}

func (r *Reader) readRowGroup(ctx context.Context, rows *parquet.Rows, group int, slots []int, index *rangeColumn) error {
	count, err := rows.Start(ctx, group)
	if err != nil {
		return err
	}
	for r.startBatch(); count > 0; {
		// A few bytes of Parquet can hold millions of rows, with no read to notice a cancel.
		if err := ctx.Err(); err != nil {
			return err
		}
		n, values, failure := rows.Next(ctx, int(min(count, int64(r.batchLen))), batchBytes)
		if n == 0 {
			return failure
		}
		lines := columns.Resize(&r.grid.lines, n)
		for i := range lines {
			lines[i] = r.extent.Lines + 1 + int64(i)
		}
		r.extent.Lines, count = r.extent.Lines+int64(n), count-int64(n)
		lines = r.deleted.drop(lines, values)
		if n = len(lines); n == 0 && failure != nil {
			return failure
		} else if n == 0 {
			continue
		}
		for i, slot := range slots {
			v, traits := &values[i], Traits(0)
			if v.Typed {
				traits |= Typed
			}
			if !v.UTF8 {
				traits |= Unchecked
			}
			r.batch.Columns[slot] = Column{Cells: v.Cells, Text: v.Text, Numbers: v.Numbers, Traits: allWith[traits][:n]}
		}
		if index != nil {
			r.batch.Columns[index.slot] = index.take(n)
			for _, view := range r.columns.viewsOf(index.slot) {
				r.batch.Columns[view] = r.batch.Columns[index.slot]
			}
		}
		r.sampleTops(slots, n)
		if err := cmp.Or(r.send(lines), failure); err != nil {
			return err
		}
	}
	return rows.Finish()
}

// rangeColumn fills a target's column from the index of a pandas frame.
type rangeColumn struct {
	parquet.RangeIndex
	slot  int
	next  int64
	text  []byte
	cells []columns.Cell
}

// rangeColumn returns nil unless the file has such an index for a column to import, and does not store that column too.
func (m *matcher) rangeColumn(file *parquet.File) (*rangeColumn, *Error) {
	index, found := file.RangeIndex()
	name := foldName(index.Name)
	slot, known := m.slots[name]
	switch {
	case !found || !known || slot < 0 || slices.ContainsFunc(file.Names(), func(stored string) bool { return foldName(stored) == name }):
		return nil, nil
	case file.Fits(index):
		return &rangeColumn{RangeIndex: index, slot: slot, next: index.Start}, nil
	case !m.lacking[slot].Absent:
		return nil, nil
	}
	return nil, &Error{Column: index.Name, Cause: "pandas has kept this index only as a range, which is not of this file's rows: " +
		"write the file with index=True, or leave the column out of the column list"}
}

func (c *rangeColumn) take(n int) Column {
	var slack [columns.Slack]byte
	c.text, c.cells = append(c.text[:0], slack[:]...), c.cells[:0]
	for range n {
		at := len(c.text)
		c.text, c.next = strconv.AppendInt(c.text, c.next, 10), c.next+c.Step
		c.cells = append(c.cells, columns.Cell{At: uint32(at), Len: uint32(len(c.text) - at)})
	}
	c.text = append(c.text, slack[:]...)
	return Column{Cells: c.cells, Text: c.text, Traits: allWith[Typed][:n]}
}

// allWith has, for any traits, those of a column whose every cell has them.
var allWith = func() (all [Typed | Unchecked + 1][]Traits) {
	for traits := range all {
		all[traits] = slices.Repeat([]Traits{Traits(traits)}, BatchLen)
	}
	return all
}()

func parquetError(err error, row int64) error {
	if inFile, ok := errors.AsType[*parquet.Error](err); ok {
		return &Error{Line: row, Column: inFile.Column, Cause: inFile.Cause}
	}
	return err
}
