package codec

import "slices"

// Deriver makes index entries from stored rows, copying encoded columns where
// it can instead of decoding them. It belongs to one goroutine.
type Deriver struct {
	table   *Table
	indexes []int
	// stored is the part of a row's value that reaches the last indexed column.
	stored []field
	// inKey marks the primary key's columns, and readsKey whether any is indexed.
	inKey    []bool
	readsKey bool

	encoded [][]byte // by column position
	key     []byte
}

// NewDeriver returns a Deriver for the given secondary indexes.
func (c *Table) NewDeriver(indexes []int) *Deriver {
	columns := len(c.Schema.Columns)
	d := &Deriver{table: c, indexes: indexes, inKey: make([]bool, columns), encoded: make([][]byte, columns)}
	for _, f := range c.indexes[0].fields {
		d.inKey[f.position] = !f.lossy()
	}
	for _, index := range indexes {
		for _, f := range c.indexes[index].fields {
			d.readsKey = d.readsKey || d.inKey[f.position]
			if i := slices.IndexFunc(c.stored, func(s field) bool { return s.position == f.position }); i >= len(d.stored) {
				d.stored = c.stored[:i+1]
			}
		}
	}
	return d
}

// Derive calls emit with the row's entry in each index, exactly as AppendEntry
// makes it. The key and value are valid only during the call.
func (d *Deriver) Derive(rowKey, rowValue []byte, emit func(index int, key, value []byte)) error {
	if err := d.split(rowKey, rowValue); err != nil {
		return err
	}
	for _, index := range d.indexes {
		layout := &d.table.indexes[index]
		key, hasNull := layout.appendPrefix(d.key[:0]), false
		for _, f := range layout.fields {
			encoded := d.encoded[f.position]
			hasNull = hasNull || encoded[0] == nullTag
			if f.form < formFloat || d.inKey[f.position] {
				key = append(key, encoded...)
			} else {
				var v Value
				f.readValue(&v, encoded)
				key = f.appendKey(key, &v)
			}
		}
		var value []byte
		if layout.unique {
			value = rowKey[PrefixLen:]
		}
		d.key = d.table.finishEntry(key, 0, layout.unique && !hasNull, rowKey)
		emit(index, d.key, value)
	}
	return nil
}

// split finds the bytes of every indexed column.
func (d *Deriver) split(key, value []byte) error {
	if len(key) < PrefixLen {
		return d.table.damaged(key)
	}
	if d.readsKey {
		if _, err := d.table.decodeKey(0, key, func(f *field, encoded []byte) { d.encoded[f.position] = encoded }); err != nil {
			return err
		}
	}
	for i := range d.stored {
		f := &d.stored[i]
		if len(value) == 0 {
			d.encoded[f.position] = f.absent
			continue
		}
		n := f.quickLen(value)
		if n > len(value) {
			return d.table.damaged(key)
		}
		d.encoded[f.position], value = value[:n], value[n:]
	}
	return nil
}
