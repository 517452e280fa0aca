package verify

import (
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/fieldsum"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
)

// Scan calls visit with every live user key and payload of one index on one
// shard, at a snapshot that is the same for every call.
type Scan func(index schema.IndexID, visit func(key, payload []byte) error) error

// ScanBatches is Scan in batches of a layout. They need only the given fields of the payload, or all if that is nil.
type ScanBatches func(
	index schema.IndexID, layout columns.Layout, fields pages.Fields, visit func(*columns.Batch) error,
) error

// Stored reports on one shard of a live table, for the given index positions. Nil stands for all of
// the table's. It shares no derivation with a load or with its verification, and its digests differ from a LoadTally's.
func Stored(c *codec.Table, shard int, scan ScanBatches, indexes []int) (r Report, err error) {
	t := newRowTally(c, shard, secondary(c.Schema, indexes))
	if err := scan(schema.PrimaryID, c.Layout(0), t.fields, t.add); err != nil {
		return r, err
	}
	for _, position := range t.insert.indexes {
		var have Digest
		id := c.Schema.Indexes[position].ID
		err := scan(id, t.layouts[position], nil, func(entries *columns.Batch) error {
			t.sums.Reset(entries.Len, termOfShard(shard))
			t.sums.AddAll(entries.Columns, 0)
			have.Merge(Digest(t.sums.Total()))
			return nil
		})
		if err != nil {
			return r, err
		}
		mergeInto(&r.Want, id, t.want[position])
		mergeInto(&r.Have, id, have)
	}
	return r, nil
}

// termOfShard makes an entry's sum depend on where it lies.
func termOfShard(shard int) uint64 { return fieldsum.TermOf(shard) }

// rowTally digests the entries that batches of rows call for. INSERT's way, a row at a time, decides what those are.
// It sums whole columns instead, which is many times as fast, wherever that gives the same for a batch's first row.
type rowTally struct {
	table  *codec.Table
	shard  int
	insert *deriver
	fields pages.Fields
	// These are by index position.
	layouts     []columns.Layout
	want, first []Digest
	inserted    []insertedEntries

	// inValue marks the columns that a row's value has.
	inValue []bool
	// inKey has each indexed column of the table as keys spell it.
	inKey      []columns.Column
	spelled    []columns.Scratch
	parts      []columns.Column
	keys       columns.Joiner
	sums       fieldsum.Sums
	key, value []byte
}

// insertedEntries are some entries of one index, and the termOfShard of each.
type insertedEntries struct {
	columns.Cutter
	sums fieldsum.Sums
}

func (e *insertedEntries) add(key, payload []byte) {
	e.Add(key[codec.PrefixLen:], payload)
	e.sums = append(e.sums, termOfShard(codec.ShardOf(key)))
}

// digest empties it.
func (e *insertedEntries) digest(layout columns.Layout) Digest {
	all := e.sums
	e.sums = e.sums[:0]
	all.AddAll(e.Cut(layout).Columns, 0)
	return Digest(all.Total())
}

func newRowTally(c *codec.Table, shard int, indexes []int) *rowTally {
	insert, width, n := newDeriver(c, indexes), len(c.Schema.Columns), len(c.Schema.Indexes)
	t := &rowTally{
		table: c, shard: shard, insert: insert, fields: c.Fields(0, insert.indexed),
		want: make([]Digest, n), first: make([]Digest, n), inserted: make([]insertedEntries, n),
		inKey: make([]columns.Column, width), spelled: make([]columns.Scratch, width),
	}
	for position := range width {
		t.inValue = append(t.inValue, c.InValue(position))
	}
	for position := range n {
		t.layouts = append(t.layouts, c.Layout(position).WithRest()) // an entry that is too long must count too
	}
	return t
}

func (t *rowTally) add(rows *columns.Batch) error {
	clear(t.first)
	if err := t.addAsInserted(t.first, rows, 1); err != nil {
		return err
	}
	before := slices.Clone(t.want)
	differs := func(index int) bool { return t.addByColumn(index, rows) != t.first[index] }
	if t.spellColumns(rows) && !slices.ContainsFunc(t.insert.indexes, differs) {
		return nil
	}
	t.want = before
	return t.addAsInserted(t.want, rows, rows.Len)
}

// addAsInserted adds the entries of the first n rows.
func (t *rowTally) addAsInserted(to []Digest, rows *columns.Batch, n int) error {
	for i := range n {
		if err := t.insertRow(rows, i); err != nil {
			return err
		}
	}
	for _, position := range t.insert.indexes {
		to[position].Merge(t.inserted[position].digest(t.layouts[position]))
	}
	return nil
}

func (t *rowTally) insertRow(rows *columns.Batch, i int) error {
	t.key = columns.AppendEntry(codec.AppendPrefix(t.key[:0], t.shard, t.table.Schema.ID, schema.PrimaryID), rows.Key(), i)
	t.value = t.value[:0]
	for field, wanted := range t.fields {
		end := len(t.value)
		if !wanted {
			t.value = append(t.value, codec.Null)
		} else if t.value = rows.Payload()[field].AppendField(t.value, i); len(t.value) == end {
			break // the row is older than the column
		}
	}
	return t.insert.derive(t.key, t.value, func(index int, key, payload []byte) { t.inserted[index].add(key, payload) })
}

// spellColumns sets inKey, unless a row is older than an indexed column.
func (t *rowTally) spellColumns(rows *columns.Batch) bool {
	s, field := t.table.Schema, 0
	for position, indexed := range t.insert.indexed {
		inKey, inValue := slices.Index(s.Indexes[0].Columns, position), t.inValue[position]
		if inValue {
			field++
		}
		switch {
		case !indexed:
		case !inValue:
			t.inKey[position] = rows.Key()[inKey]
		case !rows.Payload()[field-1].InAll():
			return false
		default:
			t.inKey[position] = t.spell(position, &rows.Payload()[field-1], rows.Len)
		}
	}
	return true
}

func (t *rowTally) spell(position int, c *columns.Column, n int) columns.Column {
	if columns.Numeric(c.Field) && t.table.Schema.Columns[position].Type.Kind != schema.Float {
		return *c
	}
	spelled := &t.spelled[position]
	spelled.Reset()
	if c.Numbers == nil {
		t.table.AddAsInserted(spelled, position, c)
		return spelled.Column(c.Field)
	}
	for i := range n {
		t.value = c.AppendField(t.value[:0], i)
		spelled.Add(t.table.AppendInKey(spelled.Text, position, t.value))
	}
	return spelled.Column(c.Field)
}

// addByColumn adds the rows' entries in one index, and returns the digest of the first.
func (t *rowTally) addByColumn(position int, rows *columns.Batch) (first Digest) {
	index := t.table.Schema.Indexes[position]
	t.parts = t.parts[:0]
	for _, column := range index.Columns {
		t.parts = append(t.parts, t.inKey[column])
	}
	t.sums.Reset(rows.Len, termOfShard(t.shard))
	t.sums.AddAll(rows.Key(), len(t.parts))
	if index.Unique {
		// Only an entry with a NULL lies on its row's shard, and has the row's key in its own.
		keys := t.keys.Join(nil, t.parts, nil, rows.Len)
		mayHaveNull := slices.ContainsFunc(t.parts, func(c columns.Column) bool { return columns.LensOf(c.Cells).Least <= 1 })
		for i, cell := range keys.Cells {
			if !mayHaveNull || !t.hasNull(i) {
				t.sums[i] = termOfShard(int(t.table.ShardFor(cell.In(keys.Text))))
			}
		}
		t.sums.AddAll(rows.Key(), len(t.layouts[position].Key))
	}
	t.sums.AddAll(t.parts, 0)
	t.want[position].Merge(Digest(t.sums.Total()))
	return Digest(t.sums[:1].Total())
}

func (t *rowTally) hasNull(row int) bool {
	for i := range t.parts {
		if t.parts[i].IsNull(row) {
			return true
		}
	}
	return false
}
