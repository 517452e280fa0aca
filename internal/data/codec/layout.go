package codec

import (
	"slices"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

// Layout tells a page how the index's keys, without their prefix, and payloads split into columns.
func (c *Table) Layout(index int) columns.Layout {
	layout := columns.Layout{Key: c.indexes[index].pageFields()}
	if index == 0 {
		for i := range c.stored {
			layout.Payload = c.stored[i].appendPageFields(layout.Payload, columns.Counted)
		}
		return layout
	}
	// A unique entry's key goes on with the primary key only if it has a NULL.
	primary := c.indexes[0].pageFields()
	layout.Key = append(layout.Key, primary...)
	if c.indexes[index].unique {
		layout.Payload = primary
	}
	return layout
}

// Fields returns what DecodeRow or DecodeEntry needs of the index's payloads, to set the columns that want marks.
func (c *Table) Fields(index int, want []bool) pages.Fields {
	if index != 0 || want == nil {
		return nil
	}
	return c.OwnFields(c.withSources(want))
}

// OwnFields is Fields for rows that lack no column, and so need none of those that a generated one reads.
func (c *Table) OwnFields(want []bool) pages.Fields {
	fields := make(pages.Fields, len(c.stored)) // a hidden key, which is two, is never among them
	for i := range c.stored {
		fields[i] = want[c.stored[i].position]
	}
	return fields
}

// InValue reports whether a row's value has a field for the column.
func (c *Table) InValue(position int) bool {
	return slices.ContainsFunc(c.stored, func(f field) bool { return f.position == position })
}

func (l *indexLayout) pageFields() (fields []columns.Field) {
	for _, f := range l.fields {
		fields = f.appendPageFields(fields, columns.Terminated)
	}
	return fields
}

func (f *field) appendPageFields(dst []columns.Field, text columns.Field) []columns.Field {
	switch f.form {
	case formBytes, formCollated:
		if f.form == formCollated && text == columns.Terminated {
			text = columns.Collated
		}
		return append(dst, text)
	case formInstant:
		return append(dst, columns.Instant)
	case formRowID:
		return append(dst, columns.Number, columns.Number)
	default:
		return append(dst, columns.Number)
	}
}
