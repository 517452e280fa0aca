package codec

import "bulkhead/internal/data/columns"

// Limits returns values that a column of every wanted row lies between, both included. Either may be nil.
// A column that has a limit is not NULL in any such row.
type Limits func(position int) (least, most *Value)

// Constraints turns limits on a table's columns into constraints on the fields of an index's entries.
func (c *Table) Constraints(index int, limits Limits) []columns.Constraint {
	constraints := appendConstraints(nil, c.indexes[index].fields, true, limits)
	if index == 0 {
		stored := make([]*field, len(c.stored))
		for i := range stored {
			stored[i] = &c.stored[i]
		}
		constraints = appendConstraints(constraints, stored, false, limits)
	}
	return constraints
}

func appendConstraints(dst []columns.Constraint, fields []*field, inKey bool, limits Limits) []columns.Constraint {
	var layout []columns.Field
	for _, f := range fields {
		layout = f.appendPageFields(layout, columns.Counted)
		if inKey && f.form == formCollated { // pages from 0.3 and before may cut it, and so all later fields, wrongly
			break
		}
		// The ranks of these would not follow the order in which SQL compares their values.
		if f.lossy() || f.form == formRowID || f.form == formBytes && inKey || f.fixed != nil {
			continue
		}
		least, most := limits(f.position)
		constraint := columns.Constraint{InKey: inKey, Field: len(layout) - 1, Interval: columns.Everything}
		if least != nil {
			constraint.Least = f.rank(layout[constraint.Field], least).Least
		}
		if most != nil {
			constraint.Most = f.rank(layout[constraint.Field], most).Most
		}
		if constraint.Interval != columns.Everything {
			dst = append(dst, constraint)
		}
	}
	return dst
}

// rank ranks a value by way of its stored bytes, so that it cannot differ from the rank of a stored row's.
func (f *field) rank(kind columns.Field, v *Value) columns.Interval {
	var one columns.Scratch
	one.Reset()
	one.Add(f.appendValue(one.Text, v))
	column := one.Column(kind)
	return column.Rank(0)
}
