package codec

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"bulkhead/internal/data/schema"
)

// PrefixLen is the length of the shard, table id and index id that begin every key.
const PrefixLen = 10

// Null is how a key or a row spells NULL.
const Null byte = nullTag

// NotNull is the lowest bound for a key's column that leaves NULL out.
const NotNull byte = nullTag + 1

// AppendPrefix appends what all keys of one index on one shard begin with.
func AppendPrefix(dst []byte, shard int, table schema.TableID, index schema.IndexID) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(shard))
	return binary.BigEndian.AppendUint64(dst, uint64(table)<<32|uint64(index))
}

// ShardOf returns the shard that holds key.
func ShardOf(key []byte) int { return int(binary.BigEndian.Uint16(key)) }

// WithoutShard returns the rest of a key, by which the keys of different shards compare.
func WithoutShard(key []byte) []byte { return key[2:] }

// TableOf returns the table that key belongs to.
func TableOf(key []byte) schema.TableID { return schema.TableID(binary.BigEndian.Uint32(key[2:])) }

// IndexOf returns the index that key belongs to.
func IndexOf(key []byte) schema.IndexID { return schema.IndexID(binary.BigEndian.Uint32(key[6:])) }

// IndexBounds returns the range [lo, hi) of one index on one shard.
func IndexBounds(shard int, table schema.TableID, index schema.IndexID) (lo, hi []byte) {
	return AppendPrefix(nil, shard, table, index), AppendPrefix(nil, shard, table, index+1)
}

// After returns the lowest key above all that begin with prefix, or nil if there is none.
func After(prefix []byte) []byte {
	for end := len(prefix); end > 0; end-- {
		if prefix[end-1] != 0xFF {
			next := bytes.Clone(prefix[:end])
			next[end-1]++
			return next
		}
	}
	return nil
}

// AppendValues appends values, which belong to the first columns of the index,
// as they follow the prefix in a key. The results sort as the values do, NULL
// first, so with After they give the bounds of any range.
func (c *Table) AppendValues(dst []byte, index int, values []Value) []byte {
	for i := range values {
		dst = c.indexes[index].fields[i].appendKey(dst, &values[i])
	}
	return dst
}

// AppendKey appends the whole key for a lookup in the primary key or a unique
// index. There is one value for each of the index's columns, and none is NULL.
func (c *Table) AppendKey(dst []byte, index int, values []Value) []byte {
	start := len(dst)
	dst = c.AppendValues(c.indexes[index].appendPrefix(dst), index, values)
	c.place(dst[start:])
	return dst
}

// place sets key's shard from the hash of its values.
func (c *Table) place(key []byte) {
	binary.BigEndian.PutUint16(key, c.ShardFor(key[PrefixLen:]))
}

// RowKeyOf appends the key of the row that an index entry points at.
func (c *Table) RowKeyOf(dst []byte, index int, entryKey, entryValue []byte) ([]byte, error) {
	primary := entryValue
	if !c.indexes[index].unique {
		var err error
		if primary, err = c.decodeKey(index, entryKey, func(*field, []byte) {}); err != nil {
			return dst, err
		}
	}
	start := len(dst)
	dst = append(c.indexes[0].appendPrefix(dst), primary...)
	c.place(dst[start:])
	return dst, nil
}

// Contested returns the key that two rows are in conflict over, if they both give this one.
// That is the key itself, unless it is an entry with a NULL, which only repeats if its row's key does.
func (c *Table) Contested(key []byte) []byte {
	index, _ := c.Schema.Index(IndexOf(key))
	primary, err := c.decodeKey(index, key, func(*field, []byte) {})
	if err != nil || len(primary) == 0 {
		return key
	}
	return append(AppendPrefix(nil, ShardOf(key), c.Schema.ID, c.indexes[0].id), primary...)
}

// Covers reports whether an index's entries give back a column's exact value.
func (c *Table) Covers(index, position int) bool {
	holds := func(f *field) bool { return f.position == position && !f.lossy() }
	return slices.ContainsFunc(c.indexes[index].fields, holds) || slices.ContainsFunc(c.indexes[0].fields, holds)
}

// DecodeEntry is DecodeRow for an entry of a secondary index. It sets only columns that the index Covers.
func (c *Table) DecodeEntry(row []Value, index int, key, value []byte, want []bool) error {
	set := setter(row, want)
	primary, err := c.decodeKey(index, key, set)
	if err != nil {
		return err
	}
	if c.indexes[index].unique {
		primary = value
	}
	if _, ok := c.indexes[0].split(primary, set); !ok {
		return c.damaged(key)
	}
	return nil
}

func setter(row []Value, want []bool) func(*field, []byte) {
	return func(f *field, encoded []byte) {
		if !f.lossy() && (want == nil || want[f.position]) {
			f.readKey(&row[f.position], encoded)
		}
	}
}

// decodeKey visits the index's columns in key, and returns what follows them.
func (c *Table) decodeKey(index int, key []byte, visit func(f *field, encoded []byte)) ([]byte, error) {
	if len(key) >= PrefixLen {
		if rest, ok := c.indexes[index].split(key[PrefixLen:], visit); ok {
			return rest, nil
		}
	}
	return nil, c.damaged(key)
}

func (l *indexLayout) split(columns []byte, visit func(f *field, encoded []byte)) (rest []byte, ok bool) {
	for _, f := range l.fields {
		n := f.keyLen(columns)
		if n > len(columns) {
			return nil, false
		}
		visit(f, columns[:n])
		columns = columns[n:]
	}
	return columns, true
}

// Describe spells a key's values as error 1062 does. A key under a collation
// that ignores case or accents has lost them: DescribeRow keeps them.
func (c *Table) Describe(index int, key []byte) string {
	var parts []string
	_, err := c.decodeKey(index, key, func(f *field, encoded []byte) {
		var v Value
		f.readKey(&v, encoded)
		parts = append(parts, Format(c.Schema.Columns[f.position].Type, v))
	})
	if err != nil {
		return err.Error()
	}
	return strings.Join(parts, "-")
}

// DescribePrimary spells a primary key that lacks its prefix, as a unique entry has it. A hidden key has no spelling.
func (c *Table) DescribePrimary(key []byte) string {
	if _, hidden := c.Schema.RowIDColumn(); hidden {
		return ""
	}
	return "'" + c.Describe(0, append(c.indexes[0].appendPrefix(nil), key...)) + "'"
}

// DescribeRow spells the values that row has in an index, as error 1062 does.
func (c *Table) DescribeRow(index int, row []Value) string {
	var parts []string
	for _, f := range c.indexes[index].fields {
		parts = append(parts, Format(c.Schema.Columns[f.position].Type, *f.of(row)))
	}
	return strings.Join(parts, "-")
}
