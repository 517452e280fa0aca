package format

import (
	"context"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/lake"
)

// matchLake is matchParquet for a file of a table in a lake, whose columns are those of the table as it is now.
func (r *Reader) matchLake(ctx context.Context, file *parquet.File) ([]int, error) {
	entry, err := lake.EntryOf(file.Object)
	if err == nil && entry.Deletions != nil {
		r.deleted.positions, err = entry.Deleted(ctx, r.sources, r.lease)
	}
	if err != nil {
		return nil, err
	}
	m := &r.columns
	names := make([]string, len(m.Lake))
	for i, column := range m.Lake {
		names[i] = column.Name
	}
	mapping, refusal := m.match(names)
	if refusal != nil {
		return nil, refusal
	}
	stored, ids := file.Names(), file.IDs()
	hasIDs := slices.ContainsFunc(ids, func(id int32) bool { return id != 0 })
	if !hasIDs && !slices.ContainsFunc(m.Lake, func(c lake.Column) bool { return c.Stored != nil }) {
		return nil, fatal(0, "the file's columns have no ids, and its table has no name mapping")
	}
	slots := slices.Repeat([]int{dropped}, len(stored))
	for i, column := range m.Lake {
		slot := mapping.slots[i]
		if slot < 0 {
			continue
		} else if column.Refusal != "" {
			return nil, &Error{Column: column.Name, Cause: column.Refusal + ": leave it out of the column list"}
		}
		position := slices.Index(ids, column.ID)
		if !hasIDs || column.ByName {
			position = slices.IndexFunc(stored, func(name string) bool {
				return slices.ContainsFunc(column.Stored, func(own string) bool { return strings.EqualFold(own, name) })
			})
		}
		if value := entry.Partition[column.Name]; position < 0 {
			m.lacking[slot] = Field{Text: value, Null: value == nil, Typed: column.Typed}
		} else {
			slots[position] = slot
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
