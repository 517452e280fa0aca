package format

import (
	"context"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/lake"
	"bulkhead/internal/data/schema"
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
	positionOf := func(column lake.Column) int {
		if hasIDs && !column.ByName {
			return slices.Index(ids, column.ID)
		}
		return positionByName(column, stored)
	}
	if !slices.ContainsFunc(m.Lake, func(c lake.Column) bool { return positionOf(c) >= 0 }) {
		return nil, fatal(0, "the file has none of the columns that its table's log names")
	}
	slots := slices.Repeat([]int{dropped}, len(stored))
	for i, column := range m.Lake {
		slot := mapping.slots[i]
		if slot < 0 {
			continue
		} else if column.Refusal != "" {
			return nil, &Error{Column: column.Name, Cause: column.Refusal + leaveOut}
		}
		switch position := positionOf(column); {
		case position < 0:
			m.lacking[slot] = partitionField(entry.Partition[column.Name], column, m.Columns[slot].Kind)
		case slots[position] != dropped:
			return nil, &Error{Column: column.Name, Cause: "the table's log gives another column the same place in this file"}
		case column.Members != nil && !areSameMembers(file.Members(position), column.Members):
			return nil, &Error{Column: column.Name, Cause: lake.ChangedFields + leaveOut}
		default:
			slots[position] = slot
		}
	}
	return slots, nil
}

const leaveOut = ": leave it out of the column list"

// positionByName ignores case only for Delta, and only if no name is exact.
func positionByName(column lake.Column, stored []string) int {
	position := slices.IndexFunc(stored, func(name string) bool { return slices.Contains(column.Stored, name) })
	if position >= 0 || !column.ByName {
		return position
	}
	return slices.IndexFunc(stored, func(name string) bool {
		return slices.ContainsFunc(column.Stored, func(own string) bool { return strings.EqualFold(own, name) })
	})
}

func areSameMembers(stored, defined []parquet.Member) bool {
	return len(stored) == len(defined) && !slices.ContainsFunc(defined, func(want parquet.Member) bool {
		return !slices.Contains(stored, want) && !slices.Contains(stored, parquet.Member{Name: want.Name})
	})
}

// partitionField spells a boolean for its column, as the readers of files do.
func partitionField(value []byte, column lake.Column, kind schema.Kind) Field {
	if digit := slices.Index([]string{"false", "true"}, string(value)); digit >= 0 && column.Typed && kind != schema.Enum {
		value = []byte{'0' + byte(digit)}
	}
	return Field{Text: value, Null: value == nil, Typed: column.Typed}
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
