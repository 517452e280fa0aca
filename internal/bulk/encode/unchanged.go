package encode

import (
	"bytes"
	"slices"

	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// Unchanged finds the unique entries that a stored row and the row that takes its place both call for. Those stay as
// they are, which spares their shards a deletion, a new entry and a check. It belongs to one goroutine.
type Unchanged struct {
	streams []uniquePair
	tally   *verify.LoadTally
	digests verify.Report

	rowKeys, storedKeys columns.Joiner
	pairs               [][2]int
	entry, storedEntry  []byte
	inRows, inStored    Omissions
}

// uniquePair derives one stream's entries for both sides.
type uniquePair struct {
	stream, index    int
	id               schema.IndexID
	ofRows, ofStored *codec.Deriver
}

// Omissions has, for each stream, the ascending positions of the rows whose entries are left out.
type Omissions [][]int

// NewUnchanged takes the index position of each stream.
func NewUnchanged(table *codec.Table, shard int, indexes []int) *Unchanged {
	u := &Unchanged{tally: verify.NewLoadTally(table, shard, nil), inRows: make(Omissions, len(indexes)), inStored: make(Omissions, len(indexes))}
	for stream, position := range indexes {
		if index := table.Schema.Indexes[position]; position != 0 && index.Unique && index.HasAllEntries() {
			u.streams = append(u.streams, uniquePair{stream, position, index.ID, table.NewDeriver(position), table.NewDeriver(position)})
		}
	}
	return u
}

// Find takes two batches in key order, which have their indexed columns. Its answer is valid until the next call.
func (u *Unchanged) Find(rows, stored *columns.Batch) (inRows, inStored Omissions) {
	if len(u.streams) == 0 {
		return nil, nil
	}
	u.pair(rows, stored)
	for _, s := range u.streams {
		entries, storedEntries := s.ofRows.Derive(rows), s.ofStored.Derive(stored)
		own, their := u.inRows[s.stream][:0], u.inStored[s.stream][:0]
		for _, pair := range u.pairs {
			u.entry = columns.AppendEntry(u.entry[:0], entries.Columns, pair[0])
			u.storedEntry = columns.AppendEntry(u.storedEntry[:0], storedEntries.Columns, pair[1])
			if bytes.Equal(u.entry, u.storedEntry) {
				own, their = append(own, pair[0]), append(their, pair[1])
			}
		}
		if u.inRows[s.stream], u.inStored[s.stream] = own, their; len(their) > 0 {
			digest := u.tally.Entries(s.index, only(storedEntries, their))
			u.digests.Merge(verify.Report{Have: map[schema.IndexID]verify.Digest{s.id: digest}})
		}
	}
	return u.inRows, u.inStored
}

// pair lists the positions that have one primary key.
func (u *Unchanged) pair(rows, stored *columns.Batch) {
	own, their := u.rowKeys.Join(nil, rows.Key(), nil, rows.Len), u.storedKeys.Join(nil, stored.Key(), nil, stored.Len)
	u.pairs = u.pairs[:0]
	for i, j := 0, 0; i < rows.Len && j < stored.Len; {
		order := bytes.Compare(own.Cells[i].In(own.Text), their.Cells[j].In(their.Text))
		if order == 0 {
			u.pairs = append(u.pairs, [2]int{i, j})
		}
		if order <= 0 {
			i++
		}
		if order >= 0 {
			j++
		}
	}
}

// Digests are of all that it has found, by index.
func (u *Unchanged) Digests() map[schema.IndexID]verify.Digest { return u.digests.Have }

// only returns a batch of the entries at some positions. It shares nothing but their text with b.
func only(b *columns.Batch, positions []int) *columns.Batch {
	some := &columns.Batch{Len: len(positions), Keys: b.Keys, Columns: slices.Clone(b.Columns)}
	for i := range some.Columns {
		c := &some.Columns[i]
		c.Numbers, c.Cells, c.Parts = valuesAt(c.Numbers, positions), valuesAt(c.Cells, positions), columns.Parts{}
	}
	return some
}

func valuesAt[T any](values []T, positions []int) []T {
	if values == nil {
		return nil
	}
	some := make([]T, len(positions))
	for i, position := range positions {
		some[i] = values[position]
	}
	return some
}

// othersThan returns the positions below n that an ascending list lacks.
func othersThan(positions []int, n int) (others []int) {
	for i := range n {
		if len(positions) > 0 && positions[0] == i {
			positions = positions[1:]
		} else {
			others = append(others, i)
		}
	}
	return others
}
