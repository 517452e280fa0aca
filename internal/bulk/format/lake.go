package format

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/lake"
)

// matchLake is matchParquet for a file of a table in a lake, whose columns are those of the table as it is now.
func (r *Reader) matchLake(ctx context.Context, file *parquet.File) ([]int, error) {
	entry, err := lake.EntryOf(file.Object)
	if err == nil && entry.Deletions != nil {
		r.deleted.positions, err = entry.Deleted(ctx, r.sources, r.lease, file.Rows())
	}
	if err != nil {
		return nil, err
	}
	m := &r.columns
	mapping, refusal := m.match(lake.Names(m.Lake))
	if refusal != nil {
		return nil, refusal
	}
	fields := file.Fields()
	positions, err := lake.Find(m.Lake, fields, func(i int) bool { return mapping.slots[i] >= 0 })
	if err != nil {
		return nil, parquetError(err, 0)
	}
	slots := slices.Repeat([]int{dropped}, len(fields))
	for i, column := range m.Lake {
		switch slot, position := mapping.slots[i], positions[i]; {
		case slot < 0:
		case column.Refusal != "":
			return nil, &Error{Column: column.Name, Cause: column.Refusal + ": leave it out of the column list"}
		case position >= 0:
			slots[position], err = slot, column.Project(fields[position])
		default:
			for _, slot := range append(m.viewsOf(slot), slot) {
				var value []byte
				value, err = column.Lacking(entry.Partition[column.Name], m.column(slot).spelling())
				m.lacking[slot] = Field{Text: value, Null: value == nil, Typed: column.Typed}
			}
		}
		if err != nil {
			return nil, parquetError(err, 0)
		}
	}
	return slots, nil
}

// deletedRows leaves a file's deleted rows out of its batches.
type deletedRows struct {
	// positions is nil if there are none.
	positions *roaring64.Bitmap
	// before is the rows that earlier pieces have.
	before int64
}

// drop takes them out of a batch's lines and values, and returns the lines that are left.
func (d deletedRows) drop(lines []int64, values []parquet.Values) []int64 {
	if d.positions == nil {
		return lines
	}
	kept := 0
	for i, line := range lines {
		if d.positions.Contains(uint64(d.before + line - 1)) {
			continue
		}
		for at := range values {
			v := &values[at]
			if v.Cells[kept] = v.Cells[i]; v.Numbers != nil {
				v.Numbers.Values[kept] = v.Numbers.Values[i]
			}
		}
		lines[kept], kept = line, kept+1
	}
	for at := range values {
		v := &values[at]
		if v.Cells = v.Cells[:kept]; v.Numbers != nil {
			v.Numbers.Values = v.Numbers.Values[:kept]
		}
	}
	return lines[:kept]
}
