// Package netchange finds the rows in which two snapshots of a table differ, one shard at a time.
// A row that has been written, and ended as it began, is none of them.
package netchange

import (
	"bytes"
	"context"
	"errors"
	"io"
	"reflect"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/store/remote"
)

// Span is the two snapshots.
type Span struct {
	// Table is as of the later one.
	Table *schema.Table
	// Since is the earlier one. Nil stands for no rows at all.
	Since *shard.Since `cbor:",omitempty"`
	// Earlier is the table as of then, if its rows are not to be read as Table's. The two have the SameKey.
	Earlier *schema.Table `cbor:",omitempty"`
	// NoDeletions leaves out the rows that are gone.
	NoDeletions bool `cbor:",omitempty"`
}

// Sink takes the changes. Keys lack their prefix, and the slices are valid only during the call.
type Sink interface {
	// Upsert takes a stored row of the Table, and UpsertAll some with all their columns.
	Upsert(key, payload []byte) error
	UpsertAll(*columns.Batch) error
	// Delete takes a stored row of the table of its Keys.
	Delete(key, payload []byte) error
}

// Keys returns a table of only the columns of another's primary key, in the key's order. Their rows have the same keys.
func Keys(t *schema.Table) *codec.Table {
	keys := &schema.Table{ID: t.ID, Name: t.Name, Shards: t.Shards}
	for i, position := range t.Indexes[0].Columns {
		column := t.Columns[position]
		keys.Columns, keys.Visible = append(keys.Columns, schema.Column{Name: column.Name, Type: column.Type}), append(keys.Visible, i)
	}
	keys.Indexes = []schema.Index{{ID: schema.PrimaryID, Unique: true, Columns: keys.Visible}}
	return codec.New(keys)
}

// SameKey reports whether every row keeps its primary key from one definition of a table to another, both as it is
// stored and as a reader of files sees it: under the same names, and spelled alike.
func SameKey(then, now *schema.Table) bool {
	return slices.EqualFunc(then.Indexes[0].Columns, now.Indexes[0].Columns, func(a, b int) bool {
		return a == b && then.Columns[a].Name == now.Columns[b].Name && keepsValues(then, now, a)
	})
}

// keepsValues reports whether no value of a column can differ between two definitions.
func keepsValues(then, now *schema.Table, position int) bool {
	was, is := then.Columns[position], now.Columns[position]
	fits := is.Type.Widens(was.Type) || is.Type.Kind == schema.Int // an integer that does not fit fails its rewrite
	if !fits || !spellsAlike(was.Type, is.Type) || is.Type.HasOldWeights() != was.Type.HasOldWeights() {
		return false
	} else if is.Generated == nil {
		return true
	}
	changes := func(source int) bool { return !keepsValues(then, now, source) }
	return reflect.DeepEqual(was.Generated, is.Generated) && !schema.SourcesChange(then, now, position) &&
		!slices.ContainsFunc(is.Generated.Columns, changes)
}

// Reader reads the changes of a Span. It serves one goroutine.
type Reader struct {
	span  Span
	sink  Sink
	now   *codec.Table
	pairs *comparer
	keys  *codec.Table
	// spelled is set if a key does not give its row's values back, as under a collation.
	spelled    bool
	values     []codec.Value
	key, value []byte
}

// NewReader returns one that passes the changes to a sink.
func NewReader(span Span, sink Sink) *Reader {
	r := &Reader{span: span, sink: sink, now: codec.New(span.Table), keys: Keys(span.Table)}
	then := r.now
	if span.Earlier != nil {
		then = codec.New(span.Earlier)
	}
	r.pairs, r.spelled = newComparer(then, r.now), len(r.keys.Layout(0).Payload) > 0
	return r
}

// ReadWritten is for a span with no Earlier table. It costs what has been written, whatever the size of the table.
func (r *Reader) ReadWritten(ctx context.Context, local *store.Store, scan store.LocalScan) error {
	if untouched, err := local.IsUntouched(ctx, scan, *r.span.Since); untouched || err != nil {
		return err
	}
	return local.ScanBeforeAndNow(ctx, scan, *r.span.Since, r.spelled && !r.span.NoDeletions, r.judge)
}

// CompareAll is for a span with an Earlier table, which may lie on other shards.
func (r *Reader) CompareAll(ctx context.Context, local *store.Store, scan store.LocalScan, others *remote.Client) error {
	id, then, now := codec.ShardOf(scan.Lo), r.span.Earlier, r.span.Table
	rows := remote.Range{Table: then.ID, Index: schema.PrimaryID}
	// Each shard has one stretch of the hashes.
	for earlier := id * then.Shards / now.Shards; earlier*now.Shards < (id+1)*then.Shards; earlier++ {
		rows.Shards = append(rows.Shards, earlier)
	}
	old := earlierRows{scanner: others.Scan(rows, r.span.Since.Snapshot), now: r.now, shard: id}
	if err := old.next(ctx); err != nil {
		return err
	}
	// passGone takes the earlier rows below a key, or all that are left.
	passGone := func(below []byte) (err error) {
		for err == nil && old.key != nil && (below == nil || old.compare(below) < 0) {
			if err = r.judge(store.ChangedRow{Key: old.key, Before: old.row}); err == nil {
				err = old.next(ctx)
			}
		}
		return err
	}
	var scanned int64
	err := local.ScanLocal(ctx, scan, func(key, payload []byte) error {
		scanned++
		if err := passGone(key); err != nil {
			return err
		}
		row := store.ChangedRow{Key: key, Now: store.Row{Payload: payload, Live: true}}
		if old.key != nil && old.compare(key) == 0 {
			row.Before = old.row
			if err := old.next(ctx); err != nil {
				return err
			}
		}
		return r.judge(row)
	})
	if err != nil {
		return err
	}
	// A row that the scan had missed would pass for a deleted one.
	if counted, err := local.CountLocal(ctx, scan); err != nil {
		return err
	} else if counted != scanned {
		return fault.New(fault.Corrupt, "verification failed on shard %d: it holds %d rows, but its scan gave %d", id, counted, scanned)
	}
	return passGone(nil)
}

// earlierRows are those of an Earlier table whose keys belong to one shard now.
type earlierRows struct {
	scanner *remote.Scanner
	now     *codec.Table
	shard   int
	read    int
	// key is nil after the last.
	key []byte
	row store.Row
}

func (e *earlierRows) next(ctx context.Context) (err error) {
	for {
		e.row.Live = true
		if e.key, e.row.Payload, err = e.scanner.Next(ctx); errors.Is(err, io.EOF) {
			return nil
		}
		if e.read++; err == nil && e.read%4096 == 0 {
			err = yield.Pause(ctx)
		}
		if err != nil || int(e.now.ShardFor(e.key[codec.PrefixLen:])) == e.shard {
			return err
		}
	}
}

func (e *earlierRows) compare(key []byte) int {
	return bytes.Compare(e.key[codec.PrefixLen:], key[codec.PrefixLen:])
}

// judge passes on a key's change, if it is one.
func (r *Reader) judge(row store.ChangedRow) error {
	switch {
	case row.Now.Live && row.Before.Live:
		if same, err := r.pairs.same(row); same || err != nil {
			return err
		}
	case row.Now.Live:
	case row.Before.Live && !r.span.NoDeletions:
		return r.delete(row)
	default:
		return nil
	}
	return r.sink.Upsert(row.Key[codec.PrefixLen:], row.Now.Payload)
}

func (r *Reader) delete(row store.ChangedRow) error {
	if !r.spelled {
		return r.sink.Delete(row.Key[codec.PrefixLen:], nil)
	}
	was, err := r.pairs.then.decode(row.Key, row.Before.Payload)
	if err != nil {
		return err
	}
	r.values = r.values[:0]
	for _, position := range r.span.Table.Indexes[0].Columns {
		r.values = append(r.values, was[position])
	}
	r.key, r.value = r.keys.AppendRow(r.key[:0], r.value[:0], r.values)
	return r.sink.Delete(row.Key[codec.PrefixLen:], r.value)
}
