package schema

import (
	"cmp"
	"slices"
)

// Building returns the table that readers and writers use while a job takes old to final, as c has made it: old, with
// final's new columns pending, its new indexes write-only and its new constraints unproven. Without new indexes,
// constraints or generated columns no job is needed.
func (c Change) Building(old, final *Table) (during *Table, needsBuild bool) {
	during = old.Clone()
	during.Columns = append(during.Columns, final.Columns[len(old.Columns):]...)
	during.NextIndexID = final.NextIndexID
	for _, index := range final.Indexes {
		if _, built := old.Index(index.ID); !built {
			index.WriteOnly, needsBuild = true, true
			during.Indexes = append(during.Indexes, index)
		}
	}
	during.Unproven = unproven(old, final, Condition{TimeZone: cmp.Or(c.TimeZone, "UTC"), Connection: c.Connection})
	generates := slices.ContainsFunc(final.Columns[len(old.Columns):], func(c Column) bool { return c.Generated != nil })
	return during, needsBuild || during.Unproven != nil || generates
}

// IsUnfinished reports whether t has indexes, constraints or generated columns that their job has not published.
func (t *Table) IsUnfinished() bool {
	return t.Unproven != nil || len(t.UnfinishedIndexes()) > 0 || len(t.PendingGenerated()) > 0
}

// UnfinishedIndexes returns the positions of t's write-only indexes.
func (t *Table) UnfinishedIndexes() (positions []int) {
	for position, index := range t.Indexes {
		if index.WriteOnly {
			positions = append(positions, position)
		}
	}
	return positions
}

// Abandon returns the table after an aborted build. Ids and positions stay used.
func Abandon(during *Table) *Table {
	t := during.Clone()
	t.Unproven = nil
	t.Indexes = slices.DeleteFunc(t.Indexes, func(index Index) bool { return index.WriteOnly })
	for position := range t.Columns {
		if t.Pending(position) {
			t.Columns[position].Dropped = true
		}
	}
	return t
}
