package convert

import (
	"bytes"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
)

// Updater finishes what a Copier has made of a table's own rows, as UPDATE does. It belongs to one goroutine.
type Updater struct {
	// assigned are the positions that SET names, and stamped the other columns that have ON UPDATE.
	assigned []int
	stamped  []*column

	before  codec.Vector
	changed []bool
}

// NewUpdater returns the Updater for a Converter whose SET is that of an UPDATE.
func NewUpdater(c *Converter, transform *Transform) *Updater {
	u := new(Updater)
	for _, position := range c.table.Visible {
		switch definition := c.table.Columns[position]; {
		case transform.Assigns(definition.Name):
			u.assigned = append(u.assigned, position)
		case definition.OnUpdate != "":
			u.stamped = append(u.stamped, c.stampOf(position))
		}
	}
	return u
}

// stampOf returns a column whose default is its ON UPDATE.
func (c *Converter) stampOf(position int) *column {
	stamp := &column{position: position, Column: c.table.Columns[position]}
	stamp.Default = stamp.OnUpdate
	stamp.byDefault, _ = c.expressions.defaultOf(stamp.Column)
	return stamp
}

// Finish applies ON UPDATE to the rows that SET has changed, and counts them. Read gives a column as it is stored.
// Rows that were marked Filtered before SET become good again, with the values that they had.
func (u *Updater) Finish(vectors []codec.Vector, read func(position int, v *codec.Vector), bad []*BadValue) (count int64) {
	defer u.before.Reset(0)
	changed := columns.Resize(&u.changed, len(bad))
	clear(changed)
	for _, position := range u.assigned {
		clear(u.before.Ints[:cap(u.before.Ints)]) // a column of text would keep the last one's numbers
		read(position, &u.before)
		for i := range bad {
			if bad[i] == Filtered {
				stored := u.before.Value(i)
				vectors[position].Set(i, &stored)
			} else if bad[i] == nil && !changed[i] && Differ(u.before.Value(i), vectors[position].Value(i)) {
				changed[i] = true
				count++
			}
		}
	}
	for _, col := range u.stamped {
		var now codec.Value
		refusal := col.fill(&now)
		for i := range bad {
			if changed[i] {
				vectors[col.position].Set(i, &now)
				bad[i] = refusal
			}
		}
	}
	for i := range bad {
		if bad[i] == Filtered {
			bad[i] = nil
		}
	}
	return count
}

// Differ reports whether an UPDATE from one value to the other counts as a change.
func Differ(a, b codec.Value) bool {
	return a.Null != b.Null || !a.Null && (a.Int != b.Int || !bytes.Equal(a.Bytes, b.Bytes))
}
