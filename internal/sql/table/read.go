// Package table reads and writes a table's rows in a transaction, and keeps every index in step with them.
package table

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/storage/store/remote"
	"bulkhead/internal/storage/txn"
)

// Rows are fetched for a secondary index's entries in batches that grow between these sizes,
// and hold about batchBytes at most.
const (
	firstBatch   = 16
	largestBatch = 4096
	batchGrowth  = 4
	batchBytes   = 4 << 20
	// holdStep is the least growth that Table.Hold is told of.
	holdStep = 256 << 10
	// rowCopies counts a row as it is read, sent and decoded.
	rowCopies = 3
)

// Table is a table as one transaction sees it.
type Table struct {
	Codec *codec.Table
	Txn   *txn.Txn
	// Hold, if set, is told how many bytes a scan is about to keep in memory, and may refuse.
	Hold func(bytes int) error
	// LocksRows has a lookup fetch its rows even if an index has the columns, since their keys name the locks.
	LocksRows bool
}

// Span is a range of an index on every shard: keys without their prefix.
type Span = txn.Span

// Bounds returns a span's whole keys on one shard.
func Bounds(c *codec.Table, shard, index int, s Span) (lo, hi []byte) {
	start, end := codec.IndexBounds(shard, c.Schema.ID, c.Schema.Indexes[index].ID)
	if s.Hi != nil {
		end = slices.Concat(start, s.Hi)
	}
	return slices.Concat(start, s.Lo), end
}

// Merge sorts spans, drops the empty ones and joins those that touch.
func Merge(spans []Span) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return bytes.Compare(a.Lo, b.Lo) })
	var merged []Span
	for _, s := range spans {
		if s.Hi != nil && bytes.Compare(s.Lo, s.Hi) >= 0 {
			continue
		}
		if len(merged) == 0 {
			merged = append(merged, s)
		} else if last := &merged[len(merged)-1]; last.Hi != nil && bytes.Compare(last.Hi, s.Lo) < 0 {
			merged = append(merged, s)
		} else if last.Hi != nil && (s.Hi == nil || bytes.Compare(last.Hi, s.Hi) < 0) {
			last.Hi = s.Hi
		}
	}
	return merged
}

// Path is a part of one index: either whole keys of a unique one, or spans. Both are in ascending order.
type Path struct {
	Index   int // position in the table's indexes
	Keys    [][]byte
	Spans   []Span
	Reverse bool
}

// CompareKeys orders the whole keys of one index, whatever their shards.
func CompareKeys(a, b []byte) int { return bytes.Compare(a[codec.PrefixLen:], b[codec.PrefixLen:]) }

// Whole is the path through all of an index.
func Whole(index int) Path { return Path{Index: index, Spans: []Span{{}}} }

// Covers reports whether an index alone gives the wanted columns, which are marked by position.
func Covers(c *codec.Table, index int, want []bool) bool {
	for position, wanted := range want {
		if wanted && index != 0 && !c.Covers(index, position) {
			return false
		}
	}
	return true
}

// Decode sets the wanted columns of row from a record of an index that covers them.
func Decode(c *codec.Table, row []codec.Value, index int, record Record, want []bool) error {
	if index == 0 {
		return c.DecodeRow(row, record.Key, record.Value, want)
	}
	return c.DecodeEntry(row, index, record.Key, record.Value, want)
}

// Record is a row or an index entry as it is stored.
type Record struct{ Key, Value []byte }

// Read says which rows to read.
type Read struct {
	Path
	Want []bool // the columns to decode, by position
	// Filter lets the shards drop records early. The caller must still check the rows.
	Filter []byte
}

// Rows yields rows in the order of the path. Keys that the transaction writes meanwhile don't show.
type Rows struct {
	table   Table
	read    Read
	covered bool
	// fields are the wanted ones of a row's payload, or nil for all.
	fields pages.Fields
	lookup *txn.Lookup
	scan   *txn.Iterator // nil at its end
	ready  []Record
	batch  int
	last   Record
	one    [1]Record // spares a plain scan an allocation for each row
	// taken is the bytes read so far, and held what Hold was last told.
	taken, held int
}

// Open starts a read. It does no I/O.
func (t Table) Open(read Read) *Rows {
	keys := slices.Clone(read.Keys)
	if read.Reverse {
		slices.Reverse(keys)
	}
	r := &Rows{table: t, read: read, lookup: t.Txn.Lookup(keys)}
	r.batch = min(firstBatch, fitting(longestOf(t.Codec.Schema)))
	r.covered = Covers(t.Codec, read.Index, read.Want) && (read.Index == 0 || len(keys) == 0 || !t.LocksRows)
	if !r.covered {
		read.Filter = nil
	}
	if fields := t.Codec.Fields(0, read.Want); slices.Contains(fields, false) {
		r.fields = fields
	}
	if read.Index == 0 {
		r.lookup.Fields = r.fields
	}
	if read.Index != 0 && t.Txn.Moving && t.Codec.Schema.Indexes[read.Index].Unique {
		r.lookup.Hidden = r.checkHidden
	}
	if s := t.Codec.Schema; len(read.Spans) > 0 {
		r.scan = t.Txn.Scan(txn.Range{
			Table: s.ID, Index: s.Indexes[read.Index].ID, Spans: read.Spans, Reverse: read.Reverse, Filter: read.Filter,
			Shards: s.ShardIDs(), Fields: t.Codec.Fields(read.Index, read.Want),
		})
		r.scan.Hidden = r.lookup.Hidden
	}
	return r
}

// Next sets the wanted columns of row to the next row's, or returns io.EOF.
func (r *Rows) Next(ctx context.Context, row []codec.Value) error {
	for len(r.ready) == 0 {
		if len(r.lookup.Keys) == 0 && r.scan == nil {
			return cmp.Or(r.hold(0), io.EOF)
		}
		need := rowCopies * longestOf(r.table.Codec.Schema)
		if need >= r.held+holdStep {
			if err := r.hold(need); err != nil {
				return err
			}
		}
		memory.TakeTurn(2 * need)() // as much again is left as garbage
		if err := r.fill(ctx); err != nil {
			return err
		}
		if err := r.holdNextRound(ctx); err != nil {
			return err
		}
	}
	r.last, r.ready = r.ready[0], r.ready[1:]
	if r.source() != 0 && r.table.Txn.Records() { // the row may change and leave its entry alone
		key, err := r.Key()
		if err != nil {
			return err
		}
		r.table.Txn.Cover(key)
	}
	return Decode(r.table.Codec, row, r.source(), r.last, r.read.Want)
}

// holdNextRound counts the next round of a scan as it is sent and as it is kept, beside the one before it.
func (r *Rows) holdNextRound(ctx context.Context) error {
	size, longest := 0, 0
	for _, record := range r.ready {
		size, longest = size+len(record.Key)+len(record.Value), max(longest, len(record.Value))
	}
	if err := memory.CheckRow(ctx, longest); err != nil { // the node that sent it has more memory
		return err
	}
	if r.source() == 0 && (size > 0 || longestOf(r.table.Codec.Schema) == presumedLongest) {
		noteLongest(r.table.Codec.Schema, longest)
	}
	r.taken += size
	if next := rowCopies * max(size, min(r.taken*remote.RoundGrowth, remote.MaxRoundBytes)); next >= r.held+holdStep {
		return r.hold(next)
	}
	return nil
}

func (r *Rows) hold(bytes int) error {
	if r.table.Hold == nil || bytes == r.held {
		return nil
	}
	r.held = bytes
	return r.table.Hold(bytes)
}

// source is the index that the ready records belong to.
func (r *Rows) source() int {
	if r.covered {
		return r.read.Index
	}
	return 0
}

// Key returns the key of the row that Next gave last.
func (r *Rows) Key() ([]byte, error) {
	if r.source() == 0 {
		return r.last.Key, nil
	}
	return r.table.Codec.RowKeyOf(nil, r.source(), r.last.Key, r.last.Value)
}

func (r *Rows) fill(ctx context.Context) (err error) {
	switch {
	case len(r.lookup.Keys) > 0:
		r.ready, err = existing(ctx, r.lookup, min(len(r.lookup.Keys), fitting(longestOf(r.table.Codec.Schema))))
	case r.covered:
		r.ready, err = r.take(ctx, r.one[:0])
	default:
		r.ready, err = r.take(ctx, make([]Record, 0, r.batch))
	}
	if r.read.Index != 0 && r.table.Txn.Moving {
		r.ready = slices.DeleteFunc(r.ready, func(entry Record) bool { return r.table.overtaken(r.read.Index, entry) })
	}
	if err == nil && !r.covered && len(r.ready) > 0 {
		r.ready, err = r.table.rowsOf(ctx, r.read.Index, r.ready, r.fields)
		r.batch = nextBatch(r.batch, r.ready)
	}
	return err
}

// overtaken reports whether an entry is from another's later change to a row that this transaction has written,
// with all of its entries. The commit will fail, and until then the transaction sees its own row alone.
func (t Table) overtaken(index int, entry Record) bool {
	row, err := t.Codec.RowKeyOf(nil, index, entry.Key, entry.Value)
	return err == nil && t.Txn.WroteKey(row) && !t.Txn.WroteKey(entry.Key)
}

// checkHidden fails if an own write hides the entry of a rival's row, which a read by another index would find.
// That write would lose at the commit.
func (r *Rows) checkHidden(key, payload []byte) error {
	row, err := r.table.Codec.RowKeyOf(nil, r.read.Index, key, payload)
	if err == nil && !r.table.Txn.WroteKey(row) {
		return fault.New(fault.Conflict, "another transaction wrote the same value of index %s first", r.table.Codec.Schema.Indexes[r.read.Index].Name)
	}
	return err
}

func nextBatch(batch int, last []Record) int {
	longest := 1
	for _, row := range last {
		longest = max(longest, len(row.Value))
	}
	return min(batchGrowth*batch, largestBatch, fitting(longest))
}

// fitting is how many rows of a length make a batch.
func fitting(length int) int { return max(batchBytes/max(length, 1), 1) }

// take fills records from the scan.
func (r *Rows) take(ctx context.Context, records []Record) ([]Record, error) {
	for len(records) < cap(records) && r.scan != nil {
		key, value, err := r.scan.Next(ctx)
		if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
			r.scan = nil
			break
		} else if err != nil {
			return nil, err
		}
		records = append(records, Record{key, value})
	}
	return records, nil
}

// existing returns the records of those of the next keys that exist.
func existing(ctx context.Context, lookup *txn.Lookup, count int) ([]Record, error) {
	keys := lookup.Keys
	items, err := lookup.Next(ctx, count)
	if err != nil {
		return nil, err
	}
	records := make([]Record, 0, len(items))
	for i, item := range items {
		if item.Found {
			records = append(records, Record{keys[i], item.Value})
		}
	}
	return records, nil
}

// rowsOf returns the rows that the entries of a secondary index point at.
func (t Table) rowsOf(ctx context.Context, index int, entries []Record, fields pages.Fields) ([]Record, error) {
	keys := make([][]byte, len(entries))
	for i, entry := range entries {
		var err error
		if keys[i], err = t.Codec.RowKeyOf(nil, index, entry.Key, entry.Value); err != nil {
			return nil, err
		}
	}
	lookup := t.Txn.Lookup(keys)
	lookup.Fields = fields
	rows, err := existing(ctx, lookup, len(keys))
	if err == nil && len(rows) < len(entries) {
		s := t.Codec.Schema
		return nil, fault.New(fault.Corrupt, "index %s of table %s points at a missing row: run CHECK TABLE", s.Indexes[index].Name, s.Name)
	}
	return rows, err
}
