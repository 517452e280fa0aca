package codec

import (
	"slices"

	"bulkhead/internal/data/pages"
)

// Deriver makes index entries from stored rows, copying encoded columns where
// it can instead of decoding them. It belongs to one goroutine.
type Deriver struct {
	table   *Table
	entries []derivation
	// indexed marks the columns of the indexes.
	indexed []bool

	// inValue reaches the last indexed column of a row's value, and inKey that of its key.
	inValue, inKey []*field
	// valueEnds and keyEnds are where each of those ends in the current row, after a 0.
	valueEnds, keyEnds []int
}

// derivation makes the entries of one index.
type derivation struct {
	index  int
	unique bool
	parts  []part
	key    []byte
}

// part is the nth field of a row's key or value.
type part struct {
	*field
	n     int
	inKey bool
}

// NewDeriver returns a Deriver for the given secondary indexes.
func (c *Table) NewDeriver(indexes []int) *Deriver {
	d := &Deriver{table: c, indexed: make([]bool, len(c.Schema.Columns))}
	var stored []*field
	for i := range c.stored {
		stored = append(stored, &c.stored[i])
	}
	for _, index := range indexes {
		layout := &c.indexes[index]
		entry := derivation{index: index, unique: layout.unique, key: layout.appendPrefix(nil)}
		for _, f := range layout.fields {
			p := part{field: f, n: slices.IndexFunc(stored, func(s *field) bool { return s.position == f.position })}
			if p.inKey = p.n < 0; p.inKey {
				p.n = slices.Index(c.indexes[0].fields, f)
				d.inKey = c.indexes[0].fields[:max(len(d.inKey), p.n+1)]
			} else {
				d.inValue = stored[:max(len(d.inValue), p.n+1)]
			}
			d.indexed[f.position], entry.parts = true, append(entry.parts, p)
		}
		d.entries = append(d.entries, entry)
	}
	d.valueEnds, d.keyEnds = make([]int, len(d.inValue)+1), make([]int, len(d.inKey)+1)
	return d
}

// Fields returns what Derive needs of a row's value.
func (d *Deriver) Fields() pages.Fields { return d.table.Fields(0, d.indexed) }

// Derive calls emit with the row's entry in each index, exactly as AppendEntry
// makes it. The key and value are valid only during the call.
func (d *Deriver) Derive(rowKey, rowValue []byte, emit func(index int, key, value []byte)) error {
	if len(rowKey) < PrefixLen || !d.splitKey(rowKey[PrefixLen:]) || !d.splitValue(rowValue) {
		return d.table.damaged(rowKey)
	}
	primary := rowKey[PrefixLen:]
	for i := range d.entries {
		entry := &d.entries[i]
		key, hasNull := entry.key[:PrefixLen], false
		for _, p := range entry.parts {
			from, ends := rowValue, d.valueEnds
			if p.inKey {
				from, ends = primary, d.keyEnds
			}
			encoded := from[ends[p.n]:ends[p.n+1]]
			if len(encoded) == 0 {
				encoded = p.absent
			}
			switch {
			case encoded[0] == nullTag:
				key, hasNull = append(key, nullTag), true
			case p.form < formFloat || p.inKey:
				key = append(key, encoded...)
			case p.form == formBytes:
				key = appendEscaped(key, encoded[numberLen(encoded[0]):])
			default:
				var v Value
				p.readValue(&v, encoded)
				key = p.appendKey(key, &v)
			}
		}
		var value []byte
		if entry.unique {
			value = primary
		}
		entry.key = d.table.finishEntry(key, 0, entry.unique && !hasNull, rowKey)
		emit(entry.index, entry.key, value)
	}
	return nil
}

func (d *Deriver) splitKey(columns []byte) (ok bool) {
	end := 0
	for i, f := range d.inKey {
		if end += f.keyLen(columns[end:]); end > len(columns) {
			return false
		}
		d.keyEnds[i+1] = end
	}
	return true
}

// splitValue leaves empty the fields that an old row lacks.
func (d *Deriver) splitValue(value []byte) (ok bool) {
	end, ends := 0, d.valueEnds[1:][:len(d.inValue)]
	for i, f := range d.inValue {
		if uint(end) < uint(len(value)) {
			n := int(f.lengths[value[end]])
			if n == 0 {
				n = f.valueLen(value[end:])
			}
			end += n
		}
		ends[i] = end
	}
	return end <= len(value)
}
