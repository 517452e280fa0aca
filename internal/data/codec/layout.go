package codec

import "bulkhead/internal/data/pages"

// Layout tells a page how the index's keys, without their prefix, and payloads split into columns.
func (c *Table) Layout(index int) pages.Layout {
	layout := pages.Layout{Key: c.indexes[index].pageFields()}
	if index == 0 {
		for i := range c.stored {
			layout.Payload = c.stored[i].appendPageFields(layout.Payload, pages.Counted)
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
	fields := make(pages.Fields, len(c.stored)) // a hidden key, which is two, is never among them
	for i := range c.stored {
		fields[i] = want[c.stored[i].position]
	}
	return fields
}

func (l *indexLayout) pageFields() (fields []pages.Field) {
	for _, f := range l.fields {
		fields = f.appendPageFields(fields, pages.Terminated)
	}
	return fields
}

func (f *field) appendPageFields(dst []pages.Field, text pages.Field) []pages.Field {
	switch f.form {
	case formBytes, formCollated:
		return append(dst, text)
	case formInstant:
		return append(dst, pages.Instant)
	case formRowID:
		return append(dst, pages.Number, pages.Number)
	default:
		return append(dst, pages.Number)
	}
}
