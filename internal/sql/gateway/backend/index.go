package backend

import (
	"bytes"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/dialect"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/table"
)

// GetIndexes lists the indexes that the statement may read.
func (t *Table) GetIndexes(*sql.Context) ([]sql.Index, error) {
	indexes := make([]sql.Index, len(t.readable))
	for i, position := range t.readable {
		indexes[i] = index{t, position, &t.stored.Indexes[position]}
	}
	return indexes, nil
}

// IndexedAccess implements sql.IndexAddressable.
func (t *Table) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return t }

// PreciseMatch is false, so the engine keeps its filter, and a path only has to include the matching rows.
func (t *Table) PreciseMatch() bool { return false }

type index struct {
	table    *Table
	position int
	stored   *schema.Index
}

var _ sql.OrderedIndex = index{}

func (i index) ID() string                                 { return i.stored.Name }
func (i index) Database() string                           { return i.table.stored.Database }
func (i index) Table() string                              { return i.table.Name() }
func (i index) IsUnique() bool                             { return i.stored.Unique }
func (i index) Comment() string                            { return i.stored.Comment }
func (i index) IndexType() string                          { return "BTREE" }
func (i index) IsSpatial() bool                            { return false }
func (i index) IsFullText() bool                           { return false }
func (i index) IsVector() bool                             { return false }
func (i index) IsGenerated() bool                          { return false }
func (i index) PrefixLengths() []uint16                    { return nil }
func (i index) CanSupport(*sql.Context, ...sql.Range) bool { return true }
func (i index) CanSupportOrderBy(sql.Expression) bool      { return false }
func (i index) Reversible(*sql.Context) bool               { return true }

func (i index) CoversColumns(names []string) bool {
	return i.position == 0 || !slices.ContainsFunc(names, func(name string) bool {
		position, ok := i.table.stored.Column(name)
		return !ok || !i.table.codec.Covers(i.position, position)
	})
}

func (i index) Expressions() []string {
	names := make([]string, len(i.stored.Columns))
	for n, position := range i.stored.Columns {
		names[n] = i.table.Name() + "." + i.table.stored.Columns[position].Name
	}
	return names
}

// ColumnExpressionTypes gives types into which the engine can convert a bound without rounding it.
func (i index) ColumnExpressionTypes(*sql.Context) []sql.ColumnExpressionType {
	columns := make([]sql.ColumnExpressionType, len(i.stored.Columns))
	for n, name := range i.Expressions() {
		columns[n] = sql.ColumnExpressionType{Expression: strings.ToLower(name), Type: i.boundType(n)}
	}
	return columns
}

func (i index) columnType(n int) schema.Type { return i.table.stored.Columns[i.stored.Columns[n]].Type }

func (i index) boundType(n int) sql.Type {
	switch stored := i.columnType(n); stored.Kind {
	case schema.Decimal:
		return types.InternalDecimalType
	case schema.Float:
		return types.Float64
	case schema.Date, schema.DateTime, schema.Timestamp:
		return types.DatetimeMaxPrecision
	case schema.Text, schema.Binary:
		return dialect.Ordered(sqltype.ToEngine(stored).Promote(), stored.Collation)
	default:
		return sqltype.ToEngine(stored)
	}
}

// bound is a range's key, as near as the column can hold it.
type bound struct {
	value codec.Value
	exact bool
	// known is false if the column holds nothing near the key.
	known bool
}

func (i index) bound(ctx *sql.Context, n int, key any) bound {
	stored, position := i.columnType(n), i.stored.Columns[n]
	if stored.Kind == schema.Text || stored.Kind == schema.Binary {
		stored.Fixed, stored.Large, stored.Length = false, true, types.LongTextBlobMax
	}
	value, err := sqltype.Convert(ctx, stored, key)
	if err != nil {
		return bound{}
	}
	order, err := i.boundType(n).Compare(ctx, sqltype.Decode(stored, value), key)
	if i.table.isTimestamp(position) {
		value = sqltype.ToUTC(value, i.table.zone)
	}
	return bound{value: value, exact: err == nil && order == 0, known: true}
}

// pathOf returns the part of an index that holds at least the rows of a lookup.
func (t *Table) pathOf(ctx *sql.Context, lookup sql.IndexLookup) table.Path {
	i := lookup.Index.(index)
	path := table.Path{Index: i.position, Reverse: lookup.IsReverse}
	wholeKeys := i.IsUnique()
	for _, columns := range lookup.Ranges.(sql.MySQLRangeCollection) {
		equal, ok := i.equalities(ctx, columns)
		if !ok {
			continue
		}
		path.Spans = append(path.Spans, i.span(ctx, equal, columns))
		hasNull := slices.ContainsFunc(equal, func(v codec.Value) bool { return v.Null })
		if wholeKeys = wholeKeys && len(equal) == len(i.stored.Columns) && !hasNull; wholeKeys {
			path.Keys = append(path.Keys, t.codec.AppendKey(nil, i.position, equal))
		}
	}
	if !wholeKeys {
		path.Keys, path.Spans = nil, table.Merge(path.Spans)
		return path
	}
	slices.SortFunc(path.Keys, table.CompareKeys)
	path.Keys, path.Spans = slices.CompactFunc(path.Keys, bytes.Equal), nil
	return path
}

// equalities returns the values of the leading columns that a range fixes, and false if no row can match.
func (i index) equalities(ctx *sql.Context, columns sql.MySQLRange) (values []codec.Value, ok bool) {
	for n, column := range columns {
		switch column.Type() {
		case sql.RangeType_Empty:
			return nil, false
		case sql.RangeType_EqualNull:
			values = append(values, codec.Value{Null: true})
		case sql.RangeType_ClosedClosed:
			low, high := sql.GetMySQLRangeCutKey(column.LowerBound), sql.GetMySQLRangeCutKey(column.UpperBound)
			if low == nil {
				return nil, false // = NULL
			}
			if order, err := i.boundType(n).Compare(ctx, low, high); err != nil || order != 0 {
				return values, true
			}
			b := i.bound(ctx, n, low)
			if !b.exact {
				return nil, false
			}
			values = append(values, b.value)
		default:
			return values, true
		}
	}
	return values, true
}

// span bounds the first column that is not fixed. The later ones are left to the filter.
func (i index) span(ctx *sql.Context, equal []codec.Value, columns sql.MySQLRange) table.Span {
	prefix := i.table.codec.AppendValues(nil, i.position, equal)
	span := table.Span{Lo: prefix, Hi: codec.After(prefix)}
	n := len(equal)
	if n == len(columns) {
		return span
	}
	// edge returns the key of a cut. A rounded bound is included.
	edge := func(cut sql.MySQLRangeCut, upper bool) ([]byte, bool) {
		if !sql.MySQLRangeCutIsBinding(cut) {
			return nil, false
		}
		b := i.bound(ctx, n, sql.GetMySQLRangeCutKey(cut))
		if !b.known {
			return nil, false
		}
		if i.pads(n) {
			b = widened(b, i.columnType(n).Collation, upper)
		}
		key := i.table.codec.AppendValues(nil, i.position, append(slices.Clip(equal), b.value))
		if _, above := cut.(sql.Above); (b.exact && above) || (!b.exact && upper) {
			key = codec.After(key)
		}
		return key, key != nil
	}
	if _, withNull := columns[n].LowerBound.(sql.BelowNull); !withNull {
		span.Lo = append(slices.Clip(prefix), codec.NotNull)
	}
	if key, ok := edge(columns[n].LowerBound, false); ok {
		span.Lo = key
	}
	if key, ok := edge(columns[n].UpperBound, true); ok {
		span.Hi = key
	}
	return span
}
