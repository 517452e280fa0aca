package codec

import (
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// Limits on the encoded bytes of one row and of one key.
const (
	MaxRowSize = 16 << 20
	MaxKeySize = 16 << 10
)

// Table encodes the rows and entries of one generation of a table. It is
// immutable. An index is named by its position in Schema.Indexes.
//
// The Append methods may overwrite the spare capacity of their buffers, and
// return the buffers whole, with what they held before.
type Table struct {
	Schema *schema.Table

	fields []field // by position
	// stored are the fields of a row's value: all that its key doesn't give back.
	stored  []field
	indexes []indexLayout
	// provenanceAt is the place among those fields of the first column of the schema.Provenance.
	provenanceAt int
	// generated has the positions of such columns, and generators some that work on one row at a time.
	generated  []int
	generators sync.Pool
}

type indexLayout struct {
	table  schema.TableID
	id     schema.IndexID
	unique bool
	fields []*field
}

// New prepares the codec of t.
func New(t *schema.Table) *Table {
	if t.Shards <= 0 { // every key would silently go to the first shard
		panic("codec: table " + t.Name + " has no shard count")
	}
	c := &Table{Schema: t, generated: t.GeneratedColumns()}
	fields := make([]field, len(t.Columns))
	c.fields = fields
	for position, column := range t.Columns {
		f := newField(column.Type)
		f.position, f.absent = position, column.Backfill
		if f.provenance = t.IsProvenance(position); f.provenance {
			f.absent = absentProvenance(t, position)
		}
		if position == t.ProvenanceAt {
			c.provenanceAt = len(c.stored)
		}
		if len(f.absent) == 0 {
			f.absent = []byte{nullTag}
		}
		if column.Dropped {
			f.fixed = &Value{Null: true}
		} else if column.Generated != nil {
			f.generated, f.reads = true, column.Generated.Columns
		} else if t.Pending(position) {
			f.fixed = new(Value)
			f.readValue(f.fixed, f.absent)
		}
		fields[position] = f
		if f.lossy() || !slices.Contains(t.Indexes[0].Columns, position) {
			c.stored = append(c.stored, f)
		}
	}
	for _, index := range t.Indexes {
		layout := indexLayout{table: t.ID, id: index.ID, unique: index.Unique}
		for _, position := range index.Columns {
			layout.fields = append(layout.fields, &fields[position])
		}
		c.indexes = append(c.indexes, layout)
	}
	return c
}

// AppendRow appends a row's key and value. What row holds for dropped and pending columns is ignored.
func (c *Table) AppendRow(key, value []byte, row []Value) (k, v []byte) {
	key = c.AppendRowKey(key, row)
	for fields := c.stored; len(fields) > 0; {
		var done int
		if value, done = appendCommon(value, fields, row); done == len(fields) {
			break
		}
		value = fields[done].appendValue(slices.Grow(value, commonRoom), fields[done].of(row))
		fields = fields[done+1:]
	}
	return key, value
}

const (
	// A string of up to shortString bytes is copied as if it had that many.
	shortString = 32
	commonRoom  = 1 + shortString
)

// appendCommon is appendValue for the fields that most rows are made of, until it meets
// another or dst is nearly full. It makes no call, so its state stays in registers.
func appendCommon(dst []byte, fields []field, row []Value) (_ []byte, done int) {
	at, room := len(dst), dst[:cap(dst)]
	for ; done < len(fields) && at+commonRoom <= len(room); done++ {
		f, to := &fields[done], (*[commonRoom]byte)(room[at:at+commonRoom])
		switch v := f.of(row); {
		case v.Null:
			to[0] = nullTag
			at++
		case f.form >= formBytes && len(v.Bytes) <= shortString && cap(v.Bytes) >= shortString:
			from := (*[shortString]byte)(v.Bytes[:shortString])
			to[0], *(*[16]byte)(to[1:]), *(*[16]byte)(to[17:]) = zeroTag+byte(len(v.Bytes)), [16]byte(from[:]), [16]byte(from[16:])
			at += 1 + len(v.Bytes)
		case f.form <= formDecimal && v.Int >= 0 && len(v.Bytes) == 0:
			at += putUint(to[:], uint64(v.Int))
		case f.form == formInstant && v.Int >= 0 && v.Int%microsPerSecond == 0:
			at += putUint(to[:], 2*uint64(v.Int)/microsPerSecond)
		default:
			return room[:at], done
		}
	}
	return room[:at], done
}

// AppendRowKey appends only the row's key.
func (c *Table) AppendRowKey(key []byte, row []Value) []byte {
	start := len(key)
	key, _ = c.indexes[0].appendColumns(key, row)
	c.place(key[start:])
	return key
}

// AppendEntry appends the row's entry in a secondary index. rowKey is the row's whole key.
func (c *Table) AppendEntry(key, value []byte, index int, row []Value, rowKey []byte) (k, v []byte) {
	layout, start := &c.indexes[index], len(key)
	key, hasNull := layout.appendColumns(key, row)
	if layout.unique {
		value = append(value, rowKey[PrefixLen:]...)
	}
	return c.finishEntry(key, start, layout.unique && !hasNull, rowKey), value
}

// appendPrefix leaves the shard 0, to be set once the key is complete.
func (l *indexLayout) appendPrefix(key []byte) []byte { return AppendPrefix(key, 0, l.table, l.id) }

func (l *indexLayout) appendColumns(key []byte, row []Value) (k []byte, hasNull bool) {
	key = l.appendPrefix(key)
	for _, f := range l.fields {
		v := f.of(row)
		key, hasNull = f.appendKey(key, v), hasNull || v.Null
	}
	return key, hasNull
}

// finishEntry places the entry at key[start:]. Values that only one row may have
// go to the shard of their hash. Others take the primary key, and stay with their row.
func (c *Table) finishEntry(key []byte, start int, exclusive bool, rowKey []byte) []byte {
	if exclusive {
		c.place(key[start:])
		return key
	}
	key[start], key[start+1] = rowKey[0], rowKey[1]
	return append(key, rowKey[PrefixLen:]...)
}

// DecodeRow sets the columns of row that want marks, or all if want is nil.
// Their Bytes may point into key and value.
func (c *Table) DecodeRow(row []Value, key, value []byte, want []bool) error {
	if _, err := c.decodeKey(0, key, setter(row, want)); err != nil {
		return err
	}
	stored, whole := c.stored, value
	for want != nil && len(stored) > 0 && !want[stored[len(stored)-1].position] {
		stored = stored[:len(stored)-1]
	}
	for i := range stored {
		f := &stored[i]
		encoded := f.absent
		if len(value) > 0 {
			n := f.quickLen(value)
			if n > len(value) {
				return c.damaged(key)
			}
			encoded, value = value[:n], value[n:]
		} else if f.generated && (want == nil || want[f.position]) {
			return c.decodeOlder(row, key, whole, want, i)
		}
		if want == nil || want[f.position] {
			f.readValue(&row[f.position], encoded)
		}
	}
	return nil
}

// damaged leaves out the values in the key, since the error reaches logs and the status page.
func (c *Table) damaged(key []byte) error {
	prefix := key[:min(len(key), PrefixLen)]
	return fault.New(fault.Corrupt, "table %s: a record under the key prefix %x cannot be decoded", c.Schema.Name, prefix)
}

// CheckSize refuses a row or an entry that is past the limits. A row's provenance does not count.
func (c *Table) CheckSize(key, value []byte) error {
	size := len(value)
	if len(key)+size > MaxRowSize && IndexOf(key) == schema.PrimaryID {
		size -= c.provenanceLen(value)
	}
	if len(key) <= MaxKeySize && len(key)+size <= MaxRowSize {
		return nil
	}
	return tooLarge(len(key), size)
}

// CheckKeys refuses a batch of entries if one has a key that is past the limit.
func CheckKeys(entries *columns.Batch) error {
	most := PrefixLen
	for _, c := range entries.Key() {
		most += max(int(columns.LensOf(c.Cells).Most), mostNumberLen)
	}
	var key []byte
	for i := 0; most > MaxKeySize && i < entries.Len; i++ {
		if key = columns.AppendEntry(key[:0], entries.Key(), i); PrefixLen+len(key) > MaxKeySize {
			return tooLarge(PrefixLen+len(key), 0)
		}
	}
	return nil
}

func tooLarge(key, value int) error {
	if key > MaxKeySize {
		return fault.New(fault.BadInput, "a key of %d bytes is past the limit of %s", key, humanize.IBytes(MaxKeySize)).WithCode(1071)
	}
	return fault.New(fault.BadInput, "a row of %d bytes is past the limit of %s", key+value, humanize.IBytes(MaxRowSize)).WithCode(1118)
}
