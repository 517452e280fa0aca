package schema

import "slices"

// Building returns the table that readers and writers use while final's new
// indexes are built: old, with final's new columns pending and its new indexes
// write-only. Without new indexes there is nothing to build.
func Building(old, final *Table) (during *Table, needsBuild bool) {
	during = old.Clone()
	during.Columns = append(during.Columns, final.Columns[len(old.Columns):]...)
	during.NextIndexID = final.NextIndexID
	for _, index := range final.Indexes {
		if _, built := old.Index(index.ID); !built {
			index.WriteOnly, needsBuild = true, true
			during.Indexes = append(during.Indexes, index)
		}
	}
	return during, needsBuild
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
	t.Indexes = slices.DeleteFunc(t.Indexes, func(index Index) bool { return index.WriteOnly })
	for position := range t.Columns {
		if t.Pending(position) {
			t.Columns[position].Dropped = true
		}
	}
	return t
}
