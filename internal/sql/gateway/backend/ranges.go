package backend

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/table"
)

// mostBoxes bounds the ranges of one read. Past it, some conditions are only checked.
const mostBoxes = 100_000

// interval is the keys [Lo, Hi) of one of an index's columns. The zero one is all of them.
type interval struct {
	table.Span
	// only is set if it holds a single value.
	only *codec.Value
	// least and most, unless nil, are the values from which Lo and Hi were made.
	least, most *codec.Value
}

// box has an interval for each of an index's columns.
type box []interval

// path returns the part of the index that holds at least the rows that meet a restriction.
func (i index) path(ctx *sql.Context, r restriction, frame sql.Row) table.Path {
	path, wholeKeys := table.Path{Index: i.position}, i.IsUnique()
	for _, b := range i.boxes(ctx, r, frame) {
		var fixed []codec.Value
		for len(fixed) < len(b) && b[len(fixed)].only != nil {
			fixed = append(fixed, *b[len(fixed)].only)
		}
		prefix := i.table.codec.AppendValues(nil, i.position, fixed)
		span := table.Span{Lo: prefix, Hi: codec.After(prefix)}
		if len(fixed) < len(b) { // the columns after the next are left to the conditions
			next := b[len(fixed)]
			if span.Lo = slices.Concat(prefix, next.Lo); next.Hi != nil {
				span.Hi = slices.Concat(prefix, next.Hi)
			}
		}
		path.Spans = append(path.Spans, span)
		hasNull := slices.ContainsFunc(fixed, func(v codec.Value) bool { return v.Null })
		if wholeKeys = wholeKeys && len(fixed) == len(b) && !hasNull; wholeKeys {
			path.Keys = append(path.Keys, i.table.codec.AppendKey(nil, i.position, fixed))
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

// shortScan is about how many rows come to the gateway for the price of a stage on all nodes.
const shortScan = 1000

// IsShort reports whether the scan surely finds few rows, since it has few values of a unique index to look at.
func (s *Scan) IsShort(ctx *sql.Context, frame sql.Row) bool {
	if !s.Narrowed || !s.index.IsUnique() {
		return false
	}
	total := 0.0
	for _, b := range s.index.boxes(ctx, s.restriction, frame) {
		values := 1.0
		for n, part := range b {
			switch {
			case part.only != nil && !part.only.Null:
			case part.only != nil || part.least == nil || part.most == nil || s.index.columnType(n).Kind != schema.Int:
				return false
			default:
				values *= float64(uint64(part.most.Int-part.least.Int)) + 1
			}
		}
		total += values
	}
	return total <= shortScan
}

func (i index) boxes(ctx *sql.Context, r restriction, frame sql.Row) (found []box) {
	whole, n := []box{make(box, len(i.stored.Columns))}, slices.Index(i.stored.Columns, r.position)
	switch {
	case r.relation == allOf:
		for _, part := range r.parts {
			whole = intersection(whole, i.boxes(ctx, part, frame))
		}
		return whole
	case r.relation == anyOf:
		for _, part := range r.parts {
			found = append(found, i.boxes(ctx, part, frame)...)
		}
		return found
	case n < 0:
		return whole
	}
	values, ok := r.values(ctx, frame)
	if !ok {
		return whole
	}
	for _, value := range values {
		b := make(box, len(i.stored.Columns))
		if b[n], ok = i.interval(ctx, n, r, value); ok {
			found = append(found, b)
		}
	}
	return found
}

// values passes over an error, which the condition reports if there is a row to check.
func (r restriction) values(ctx *sql.Context, frame sql.Row) (_ []any, ok bool) {
	if r.subquery != nil {
		values, ok, _ := r.subquery.Candidates(ctx, r.value, mostBoxes)
		return values, ok
	}
	value, err := r.value.Eval(ctx, frame)
	return []any{value}, err == nil
}

func intersection(as, bs []box) (both []box) {
	if len(as)*len(bs) > max(mostBoxes, len(as), len(bs)) {
		if as[0][0].Lo == nil {
			return bs
		}
		return as
	}
	for _, a := range as {
		for _, b := range bs {
			if common, ok := a.within(b); ok {
				both = append(both, common)
			}
		}
	}
	return both
}

func (b box) within(other box) (_ box, ok bool) {
	b = slices.Clone(b)
	for n, limit := range other {
		if bytes.Compare(limit.Lo, b[n].Lo) > 0 {
			b[n].Lo, b[n].least = limit.Lo, limit.least
		}
		if b[n].Hi == nil || limit.Hi != nil && bytes.Compare(limit.Hi, b[n].Hi) < 0 {
			b[n].Hi, b[n].most = limit.Hi, limit.most
		}
		if b[n].only == nil {
			b[n].only = limit.only
		}
		if b[n].Hi != nil && bytes.Compare(b[n].Lo, b[n].Hi) >= 0 {
			return nil, false
		}
	}
	return b, true
}

// key spells a value of the nth column.
func (i index) key(n int, value codec.Value) []byte {
	values := append(slices.Repeat([]codec.Value{{Null: true}}, n), value)
	skipped := len(i.table.codec.AppendValues(nil, i.position, values[:n]))
	return i.table.codec.AppendValues(nil, i.position, values)[skipped:]
}

func (i index) point(n int, value codec.Value) interval {
	key := i.key(n, value)
	return interval{table.Span{Lo: key, Hi: codec.After(key)}, &value, &value, &value}
}

// interval holds the values of the nth column that may stand in a relation to a value. It returns false if none does.
func (i index) interval(ctx *sql.Context, n int, r restriction, value any) (_ interval, ok bool) {
	if value == nil {
		return i.point(n, codec.Value{Null: true}), r.relation == equalsOrNull
	}
	notNull := interval{Span: table.Span{Lo: []byte{codec.NotNull}}}
	low, high, ok := i.table.nearest(ctx, r.position, value, r.value.Type(ctx))
	if !ok {
		return notNull, true
	}
	if r.relation == startsWith {
		return i.prefixed(n, low.value.Bytes), true
	}
	hasLow, hasHigh := r.relation != below && r.relation != atMost, r.relation != above && r.relation != atLeast
	if hasLow && low.beyond > 0 || hasHigh && high.beyond < 0 {
		return interval{}, false
	}
	if hasLow && hasHigh && low.beyond == 0 && high.beyond == 0 && bytes.Equal(i.key(n, low.value), i.key(n, high.value)) {
		return i.point(n, low.value), true
	}
	if i.pads(n) {
		low, high = widened(low, i.columnType(n).Weights(), false), widened(high, i.columnType(n).Weights(), true)
	}
	if hasLow && low.beyond == 0 {
		notNull.least = &low.value
		if notNull.Lo = i.key(n, low.value); low.exact && r.relation == above {
			notNull.Lo = codec.After(notNull.Lo)
		}
	}
	if hasHigh && high.beyond == 0 {
		notNull.most = &high.value
		if notNull.Hi = i.key(n, high.value); !high.exact || r.relation != below {
			notNull.Hi = codec.After(notNull.Hi)
		}
	}
	return notNull, true
}

// prefixed holds the texts that start with a prefix. Their keys start with what those of very different ones have in common.
func (i index) prefixed(n int, prefix []byte) interval {
	common := i.key(n, codec.Value{Bytes: prefix})
	for _, next := range []string{"0", "\U0010FFFF"} {
		other := i.key(n, codec.Value{Bytes: slices.Concat(prefix, []byte(next))})
		for !bytes.HasPrefix(other, common) {
			common = common[:len(common)-1]
		}
	}
	return interval{Span: table.Span{Lo: common, Hi: codec.After(common)}}
}

// bound is a value, as near as a column can hold it.
type bound struct {
	value codec.Value
	exact bool
	// beyond is -1 if it is below all that the column can hold, and 1 if above.
	beyond int
}

// approximates reports whether an exact column is compared with a type's values as a DOUBLE, which several of its own may equal.
func (t *Table) approximates(position int, typ sql.Type) bool {
	kind := t.stored.Columns[position].Type.Kind
	return (kind == schema.Int || kind == schema.Decimal) && !isExact(typ)
}

// nearest returns the least and the greatest stored values that may compare as equal to a value, or false if they are not known.
func (t *Table) nearest(ctx *sql.Context, position int, value any, typ sql.Type) (low, high bound, ok bool) {
	stored := t.stored.Columns[position].Type
	if t.approximates(position, typ) || stored.Kind == schema.Float {
		number, _, err := types.Float64.Convert(ctx, value)
		if value = number; err != nil {
			return low, high, false
		}
		const exactIntegers, doubt = 1 << 53, 1e-14
		if f := number.(float64); stored.Kind == schema.Decimal || stored.Kind == schema.Int && math.Abs(f) >= exactIntegers {
			low, _ = round(ctx, stored, f-math.Abs(f)*doubt)
			high, _ = round(ctx, stored, f+math.Abs(f)*doubt)
			low.exact, high.exact = false, false
			return low, high, true
		}
	}
	low, ok = round(ctx, stored, value)
	if high = low; ok && t.isZoned(position) { // near a change of the clocks, a local time is two instants or none
		offset := func(days int) int64 {
			_, seconds := time.UnixMicro(low.value.Int).AddDate(0, 0, days).In(t.zone).Zone()
			return int64(seconds) * time.Second.Microseconds()
		}
		before, after := offset(-2), offset(2)
		low.value.Int, high.value.Int = low.value.Int-max(before, after), low.value.Int-min(before, after)
		low.exact = low.exact && before == after
		high.exact = low.exact
	}
	return low, high, ok
}

// round gives a value that a type holds, such that it holds no other between the two.
func round(ctx *sql.Context, stored schema.Type, value any) (_ bound, ok bool) {
	if stored.Bit { // the engine would take a negative number for its bits
		stored = schema.Type{Kind: schema.Int, Bits: 64, Unsigned: true}
	}
	var order sql.Type
	switch stored.Kind {
	case schema.Int, schema.Decimal:
		order = types.InternalDecimalType
	case schema.Float:
		order = types.Float64
	case schema.Date, schema.DateTime, schema.Timestamp:
		order = types.DatetimeMaxPrecision
	case schema.Text, schema.Binary:
		stored.Fixed, stored.Large, stored.Length = false, true, types.LongTextBlobMax
	default:
		order = sqltype.ToEngine(stored)
	}
	converted, err := sqltype.Convert(ctx, stored, value)
	switch {
	case err != nil && types.IsNumber(order) && stored.Kind != schema.Year:
		sign, err := types.Float64.Compare(ctx, value, 0)
		return bound{beyond: sign}, err == nil && sign != 0
	case err != nil:
		return bound{}, false
	case order == nil:
		return bound{value: converted, exact: true}, true
	case stored.Kind == schema.Year: // which reads 27 as 2027
		difference, err := types.Int64.Compare(ctx, converted.Int, value)
		return bound{value: converted, exact: true}, err == nil && difference == 0
	}
	difference, err := order.Compare(ctx, sqltype.Decode(stored, converted), value)
	return bound{value: converted, exact: difference == 0}, err == nil
}
