package backend

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/data/timezone"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/txn"
)

// Table is one statement's reference to a table.
type Table struct {
	*layout
	provider *Provider
	access   access
	// asksLock is set by FOR UPDATE and FOR SHARE. Without them a read may lock for its transaction's sake.
	asksLock bool
	// past reads the table in the place of the session's transaction, or is nil.
	past     *txn.Txn
	hiding   hiding
	readable []int          // indexes, by position
	zone     *time.Location // in which the session reads and writes TIMESTAMP
}

var (
	_ sql.AutoIncrementTable    = (*Table)(nil)
	_ sql.CheckTable            = (*Table)(nil)
	_ sql.CommentedTable        = (*Table)(nil)
	_ sql.IndexAddressableTable = (*Table)(nil)
	_ sql.PrimaryKeyTable       = (*Table)(nil)
	_ sql.StatisticsTable       = (*Table)(nil)
)

func newTable(ctx *sql.Context, p *Provider, l *layout, how access) (t *Table, err error) {
	t = &Table{layout: l, provider: p, access: how, asksLock: how.Lock, zone: time.UTC}
	if t.readable, err = how.readable(l.stored); err != nil {
		return nil, err
	}
	t.access.Lock = session.Locks(ctx, how.Lock)
	if t.access.Lock && Diverts(ctx) && diversionOf(ctx).Creates == nil { // a new table comes before any later write
		return nil, fault.NotSupported("a job with a locking read, or under SERIALIZABLE,")
	}
	t.zone, err = session.Zone(ctx)
	return t, err
}

func (t *Table) isTimestamp(position int) bool {
	return t.stored.Columns[position].Type.Kind == schema.Timestamp
}

// Stored is the catalog's record.
func (t *Table) Stored() *schema.Table { return t.stored }

// Scale returns how many digits of a second a column was declared with.
func (t *Table) Scale(ordinal int) int { return t.stored.Columns[t.stored.Visible[ordinal]].Type.Scale }

// Places is D of a FLOAT(M,D) or DOUBLE(M,D) column, and Digits is M. They are 0 for any other.
func (t *Table) Places(ordinal int) (digits, places int) {
	typ := &t.stored.Columns[t.stored.Visible[ordinal]].Type
	return typ.Digits, typ.Places
}

// These describe the table to the engine.

func (t *Table) Name() string                   { return t.stored.Name }
func (t *Table) String() string                 { return t.stored.Name }
func (t *Table) Comment() string                { return t.stored.Comment }
func (t *Table) Schema(*sql.Context) sql.Schema { return t.schema.Schema }
func (t *Table) Collation() sql.CollationID     { return sqltype.Collation(t.stored.Collation) }

func (t *Table) PrimaryKeySchema(*sql.Context) sql.PrimaryKeySchema { return t.schema }

// RowCount is not known. If it were exact, the engine would answer COUNT(*) with it, whatever the index.
func (t *Table) RowCount(*sql.Context) (count uint64, exact bool, err error) {
	return 0, false, nil
}

// DataLength is not known.
func (t *Table) DataLength(*sql.Context) (uint64, error) { return 0, nil }

// reserveIDs returns the first of count AUTO_INCREMENT values, all greater than above.
func (t *Table) reserveIDs(ctx *sql.Context, count, above uint64) (uint64, error) {
	if t.stored.ID == 0 {
		return diversionOf(ctx).reserveIDs(count, above)
	}
	return session.ReserveIDs(ctx, session.IDRequest{Table: t.stored, Count: count, Above: above})
}

// raiseIDs has later AUTO_INCREMENT values pass id.
func (t *Table) raiseIDs(ctx *sql.Context, id uint64) error {
	if t.stored.ID == 0 {
		_, err := t.reserveIDs(ctx, 0, id)
		return err
	}
	return session.RaiseIDs(ctx, t.stored, id)
}

// PeekNextAutoIncrementValue implements sql.AutoIncrementTable.
func (t *Table) PeekNextAutoIncrementValue(ctx *sql.Context) (uint64, error) {
	if _, ok := t.stored.AutoIncrementColumn(); !ok {
		return 0, sql.ErrNoAutoIncrementCol
	}
	next, err := t.reserveIDs(ctx, 0, 0)
	if fault.Is(err, fault.Conflict) { // the snapshot still has the table, but its counter is gone
		return 1, nil
	}
	return cmp.Or(next, math.MaxUint64), err // a counter that is used up has wrapped round
}

// GetNextAutoIncrementValue is not called: an insertion numbers its rows in batches.
func (t *Table) GetNextAutoIncrementValue(*sql.Context, any) (uint64, error) {
	return 0, fmt.Errorf("table %s was asked for a single AUTO_INCREMENT value", t.Name())
}

// AutoIncrementSetter is not called: ALTER TABLE does not reach the engine.
func (t *Table) AutoIncrementSetter(*sql.Context) sql.AutoIncrementSetter { return nil }

func (t *Table) reader(ctx *sql.Context) (table.Table, error) {
	tx, err := session.Reader(ctx)
	if t.past != nil {
		tx = t.past
	} else if err == nil && t.access.Lock {
		if tx = tx.Locking(); t.asksLock {
			session.Of(ctx).NoteLock()
		}
		if t.access.Exclusive {
			session.Of(ctx).QueueForReads(t.stored.ID)
		}
	} else if err == nil && (session.Of(ctx).Writes() || tx.Size() > 0) {
		tx = tx.Watching()
	}
	hold := func(bytes int) error { return session.Hold(ctx, t, bytes) }
	return table.Table{Codec: t.codec, Txn: tx, Hold: hold, LocksRows: t.access.Lock && t.access.Exclusive}, err
}

// decode returns the engine's form of a stored column.
func (t *Table) decode(position int, value codec.Value) any {
	return sqltype.DecodeIn(t.stored.Columns[position].Type, value, t.zone)
}

// load is decode for a value that may be too large for that.
func (t *Table) load(position int, value codec.Value) (any, error) {
	return sqltype.Load(t.stored.Columns[position].Type, value, t.zone)
}

// encode returns the stored form of a value of the column's engine type.
func (t *Table) encode(ctx *sql.Context, position int, value any) (codec.Value, error) {
	if clock, ok := value.(time.Time); ok && t.isTimestamp(position) {
		value = timezone.Instant(clock, t.zone)
	} else if text, ok := value.([]byte); ok && t.stored.Columns[position].Type.Kind == schema.JSON { // see assigner.onlyStores
		return codec.Value{Bytes: text}, nil
	} else if text := unparsed(value); text != nil {
		return codec.Value{Bytes: text}, nil
	}
	return sqltype.Encode(ctx, t.stored.Columns[position].Type, value)
}

func (t *Table) decodeRow(ctx *sql.Context, stored []codec.Value, prefix sql.Row) sql.Row {
	row := append(make(sql.Row, 0, len(prefix)+len(t.stored.Visible)), prefix...)
	for _, position := range t.stored.Visible {
		row = append(row, t.scanned(ctx, position, stored[position]))
	}
	return row
}

// encodeRow takes all the visible columns.
func (t *Table) encodeRow(ctx *sql.Context, row sql.Row) (stored []codec.Value, err error) {
	stored = make([]codec.Value, len(t.stored.Columns))
	for ordinal, position := range t.stored.Visible {
		if stored[position], err = t.encode(ctx, position, row[ordinal]); err != nil {
			return nil, err
		}
	}
	return stored, nil
}

// HasOldWeights reports whether a visible column's type has them.
func (t *Table) HasOldWeights(ordinal int) bool {
	return t.stored.Columns[t.stored.Visible[ordinal]].Type.HasOldWeights()
}
