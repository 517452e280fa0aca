package verify

import (
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/fieldsum"
	"bulkhead/internal/data/schema"
)

// LoadTally digests the batches of one shard of a load. It makes no entries: it hashes the rows' own columns in the
// order in which each index must have them. A row of each batch also takes INSERT's way, and must come to the same.
type LoadTally struct {
	table   *codec.Table
	shard   int
	indexes []int
	report  Report
	// places is set for AnyShard. The shard is then that of each batch's first row.
	places bool

	hasher         Hasher
	sums, ofRowKey fieldsum.Sums
	// nulls marks the entries of a unique index that have a NULL, and so stay with their rows. It is empty if there are none.
	nulls  []bool
	inKey  columns.Scratch
	joiner columns.Joiner
	shards []uint16

	insert     *deriver
	cutter     columns.Cutter
	key, value []byte
}

// AnyShard is for rows that have not been placed yet. A tally of those can only Want.
const AnyShard = -1

// NewLoadTally returns one that finds what rows call for at the given index positions. Nil stands for all of the table's.
func NewLoadTally(c *codec.Table, shard int, indexes []int) *LoadTally {
	indexes = secondary(c.Schema, indexes)
	return &LoadTally{table: c, shard: shard, places: shard == AnyShard, indexes: indexes, insert: newDeriver(c, indexes)}
}

// Columns marks those of the table that Want reads.
func (t *LoadTally) Columns() []bool { return t.insert.indexed }

// Report returns the digests so far.
func (t *LoadTally) Report() Report { return t.report }

// Have counts what a file holds at an index position, and checks that it belongs on this shard.
func (t *LoadTally) Have(index int, b *columns.Batch) error {
	if index == 0 {
		mergeInto(&t.report.Have, schema.PrimaryID, t.hasher.Rows(b))
		if err := t.checkPlaces(b.Key(), b.Len, nil); err != nil {
			return err
		}
		return t.Want(b)
	}
	definition := t.table.Schema.Indexes[index]
	mergeInto(&t.report.Have, definition.ID, t.Entries(index, b))
	if !definition.Unique {
		return nil
	}
	return t.checkPlaces(b.Columns[:len(definition.Columns)], b.Len, t.nulls)
}

// Entries digests some that rows of this shard call for at an index position, as Have does wherever they lie.
func (t *LoadTally) Entries(index int, b *columns.Batch) Digest {
	t.sumEntries(t.table.Schema.Indexes[index], b)
	return Digest(t.sums.Total())
}

func (t *LoadTally) checkPlaces(key []columns.Column, n int, except []bool) error {
	keys := t.joiner.Join(nil, key, nil, n)
	shards := columns.Resize(&t.shards, n)
	t.table.Place(shards, keys)
	if first := keys.Cells[0].In(keys.Text); t.table.ShardFor(first) != shards[0] {
		return damaged("the check disagrees with INSERT about the shard of key %.64x", first)
	}
	for i, shard := range shards {
		if int(shard) != t.shard && (len(except) == 0 || !except[i]) {
			return damaged("key %.64x belongs on another shard", keys.Cells[i].In(keys.Text))
		}
	}
	return nil
}

// sumEntries ties those that stay with their rows to this shard.
func (t *LoadTally) sumEntries(index schema.Index, b *columns.Batch) {
	t.begin(index, b.Len)
	for i := range b.Columns {
		if t.sums.Add(&b.Columns[i], i); i < len(index.Columns) {
			t.noteNulls(index, &b.Columns[i])
		}
	}
	for i, null := range t.nulls {
		if null {
			t.sums[i] += t.shardTerm()
		}
	}
}

func (t *LoadTally) shardTerm() uint64 { return termOf(t.shard) }

func termOf(shard int) uint64 { return fieldsum.TermOf(shard) }

// tieToOwnShards moves the entries that stay with their rows from the first row's shard to their own.
func (t *LoadTally) tieToOwnShards(index schema.Index) {
	for i, shard := range t.shards {
		if !index.Unique || len(t.nulls) > 0 && t.nulls[i] {
			t.sums[i] += termOf(int(shard)) - t.shardTerm()
		}
	}
}

func (t *LoadTally) begin(index schema.Index, n int) {
	var term uint64
	if !index.Unique {
		term = t.shardTerm()
	}
	t.sums.Reset(n, term)
	t.nulls = t.nulls[:0]
}

func (t *LoadTally) noteNulls(index schema.Index, c *columns.Column) {
	if !index.Unique || columns.LensOf(c.Cells).Least > 1 {
		return
	}
	for i := range c.Cells {
		if !c.IsNull(i) {
			continue
		} else if len(t.nulls) == 0 {
			clear(columns.Resize(&t.nulls, len(c.Cells)))
		}
		t.nulls[i] = true
	}
}

// Want counts the entries that some rows of this shard call for. The rows need only their keys and Columns.
func (t *LoadTally) Want(rows *columns.Batch) error {
	if t.places {
		t.table.Place(columns.Resize(&t.shards, rows.Len), t.joiner.Join(nil, rows.Key(), nil, rows.Len))
		t.shard = int(t.shards[0])
	}
	expected, err := t.asInserted(rows)
	if err != nil {
		return err
	}
	for k, position := range t.indexes {
		index := t.table.Schema.Indexes[position]
		t.begin(index, rows.Len)
		for place, column := range index.Columns {
			c := t.keyColumn(rows, column)
			t.sums.Add(&c, place)
			t.noteNulls(index, &c)
		}
		t.addRowKeys(index, rows)
		if t.places {
			t.tieToOwnShards(index)
		}
		if t.sums[0] != expected[k] {
			return damaged("the check of index %s disagrees with INSERT about the row with key %.64x", index.Name, t.key)
		}
		mergeInto(&t.report.Want, index.ID, Digest(t.sums.Total()))
	}
	return nil
}

// addRowKeys puts the primary key after the values of an entry that stays with its row, and in a unique entry's payload.
func (t *LoadTally) addRowKeys(index schema.Index, rows *columns.Batch) {
	if !index.Unique {
		t.sums.AddAll(rows.Key(), len(index.Columns))
		return
	}
	if t.sums.AddAll(rows.Key(), len(index.Columns)+rows.Keys); len(t.nulls) == 0 {
		return
	}
	t.ofRowKey.Reset(rows.Len, t.shardTerm())
	t.ofRowKey.AddAll(rows.Key(), len(index.Columns))
	for i, null := range t.nulls {
		if null {
			t.sums[i] += t.ofRowKey[i]
		}
	}
}

// keyColumn returns a column of the table as a key has it.
func (t *LoadTally) keyColumn(rows *columns.Batch, position int) columns.Column {
	from, inKey := t.table.ColumnOf(position)
	c := &rows.Columns[from]
	if inKey || t.table.SameInKey(position) {
		return *c
	}
	field := c.Field
	if c.Numbers == nil {
		field = columns.Terminated
	}
	return t.table.InKeys(&t.inKey, position, c, field, rows.Len)
}

// asInserted returns the sum of the first row's entry in each index, as INSERT would write it.
func (t *LoadTally) asInserted(rows *columns.Batch) (expected []uint64, err error) {
	t.key = columns.AppendEntry(codec.AppendPrefix(t.key[:0], t.shard, t.table.Schema.ID, schema.PrimaryID), rows.Key(), 0)
	t.value = t.value[:0]
	for i, wanted := range t.table.OwnFields(t.Columns()) {
		if !wanted {
			t.value = append(t.value, codec.Null)
			continue
		}
		if c := &rows.Payload()[i]; c.InAll() {
			t.value = c.AppendField(t.value, 0)
		} else {
			return nil, damaged("a row near key %.64x lacks an indexed column", t.key)
		}
	}
	err = t.insert.derive(t.key, t.value, func(index int, key, payload []byte) {
		t.cutter.Add(key[codec.PrefixLen:], payload)
		t.sumEntries(t.table.Schema.Indexes[index], t.cutter.Cut(t.table.Layout(index)))
		expected = append(expected, t.sums[0])
	})
	return expected, err
}
