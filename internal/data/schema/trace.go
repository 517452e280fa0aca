package schema

import "slices"

// A rewrite finds the earlier copy of a changed row by converting its earlier values again. That fails if it makes
// values up, as for a new AUTO_INCREMENT column. Its hidden table is then traced: one more column and a unique index
// say which row of the source each row came from. They are dropped at the swap.

// traceName ends in a space, which no real name may.
const traceName = "source key "

// TraceLength is the most bytes that the column holds.
const TraceLength = 32

// MadeUp lists the positions in final of the columns that c adds with another value for each row.
func (c Change) MadeUp(final *Table) (positions []int) {
	for _, clause := range c.Clauses {
		if clause.Op == AddColumn && clause.Varies {
			position, _ := final.Column(clause.Column.Name)
			positions = append(positions, position)
		}
	}
	return positions
}

// NumbersNulls reports whether a rewrite adds AUTO_INCREMENT to a column that may have both numbers and NULLs.
func NumbersNulls(old, final *Table) bool {
	counter, counts := final.AutoIncrementColumn()
	return counts && counter < len(old.Columns) && old.Columns[counter].Nullable
}

// Hidden returns the definition of the table that a rewrite fills.
func (c Change) Hidden(old, final *Table) *Table {
	if !NumbersNulls(old, final) && len(c.MadeUp(final)) == 0 {
		return final
	}
	t, position := final.Clone(), len(final.Columns)
	t.Columns = append(t.Columns, Column{Name: traceName, Type: Type{Kind: Binary, Length: TraceLength}, Nullable: true})
	t.Visible = append(t.Visible, position)
	t.Indexes = append(t.Indexes, Index{ID: t.takeIndexID(), Name: traceName, Columns: []int{position}, Unique: true})
	return t
}

// Trace returns the positions of a traced table's column and index.
func (t *Table) Trace() (column, index int, traced bool) {
	column, _ = t.Column(traceName)
	index, traced = t.IndexNamed(traceName)
	return column, index, traced
}

// Untraced returns a copy without those.
func (t *Table) Untraced() *Table {
	t = t.Clone()
	if column, index, traced := t.Trace(); traced {
		t.Columns[column].Dropped, t.Visible = true, without(t.Visible, column)
		t.Indexes = slices.Delete(t.Indexes, index, index+1)
	}
	return t
}
