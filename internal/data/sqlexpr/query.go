package sqlexpr

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqlvalue"
)

// These functions tell a query's operators how MySQL keeps, merges and compares values.

// ColumnType is the type of a column that holds an expression's values.
func ColumnType(ctx *sql.Context, e sql.Expression) sql.Type {
	typ := e.Type(ctx)
	if text, ok := typ.(sql.TypeWithCollation); ok && isText(typ) {
		if collation, _ := coercibility(ctx, []sql.Expression{e}); collation != text.Collation() {
			return types.CreateLongText(collation)
		}
	}
	return typ
}

// Like has what holds an expression's values, such as a derived table's column, rank as that does among collations,
// and show as many places if it is a DOUBLE or a TIME.
func Like(ctx *sql.Context, holder, e sql.Expression) sql.Expression {
	if types.IsTimespan(holder.Type(ctx)) { // a subquery's parameters say nothing of its digits
		return roundTime(holder, TimeScale(ctx, e))
	} else if !isText(holder.Type(ctx)) {
		return WithShownPlaces(holder, doublePlaces(ctx, e))
	}
	_, rank := coercibility(ctx, []sql.Expression{e})
	if rank == columnCoercibility && isA[*expression.GetField](holder) {
		return holder
	}
	like := ranked(retyped(holder, ColumnType(ctx, e)), rank)
	if !isA[*expression.GetField](holder) { // a field has its own mark
		like.weights = weightsOf(ctx, []sql.Expression{e})
	}
	return like
}

// AsColumn gives a value, such as a column's default, the column's type, collation and digits of a second.
func AsColumn(e sql.Expression, typ sql.Type, scale int) sql.Expression {
	return WithScale(ranked(retyped(e, typ), columnCoercibility), scale)
}

// Computed stands for a value of a type that an operator works out, such as a row's rank. It is never evaluated.
func Computed(typ sql.Type) sql.Expression { return held{typ: typ} }

func ranked(c *call, rank byte) *call {
	if c.rank = &rank; rank > columnCoercibility {
		rank = constantCoercibility
	}
	return c
}

// merged names the conversion that Merger makes.
const merged = "merged"

// Merger returns what gives any of the expressions, or a field that holds its values, the type that they have in a UNION.
func Merger(ctx *sql.Context, list []sql.Expression) func(sql.Expression) sql.Expression {
	typ, typed := mergedType(ctx, list...), nonNull(ctx, list)
	differs := func(e sql.Expression) bool { return !ColumnType(ctx, e).Equals(typed[0].Type(ctx)) }
	if len(typed) > 0 && allOfType(ctx, typed, types.IsBit) {
		typ = slices.MaxFunc(typed, func(a, b sql.Expression) int { return cmp.Compare(bitWidth(a.Type(ctx)), bitWidth(b.Type(ctx))) }).Type(ctx)
	} else if len(typed) > 1 && !types.IsEnum(typed[0].Type(ctx)) && !slices.ContainsFunc(typed, differs) {
		typ = typed[0].Type(ctx)
	}
	if len(typed) > 0 && allOfType(ctx, typed, types.IsTimestampType) { // so that they still go by their instants
		typ = types.MustCreateDatetimeType(sqltypes.Timestamp, typ.(sql.DatetimeType).Precision())
	}
	_, rank := coercibility(ctx, mapped(ctx, list, asLabel))
	places, shortYear := doublePlaces(ctx, list...), !types.IsYear(typ) && slices.ContainsFunc(typed, hasShortYear)
	isPlacedFloat := func(e sql.Expression) bool { return e.Type(ctx) == types.Float32 && ColumnPlaces(ctx, e) > 0 }
	losesDigits := isString(typ) && slices.ContainsFunc(typed, isPlacedFloat) // MySQL's digits vary with the other's type
	return func(e sql.Expression) sql.Expression {
		if !isNumber(typ) {
			e = refusingBits("in a UNION with anything but numbers")(ctx, e)
		}
		if losesDigits {
			e = refused(ctx, e, "a FLOAT(M,D) that UNION, LAG or LEAD merges with anything but numbers (CAST it to CHAR)")
		}
		if shortYear {
			e = refused(ctx, e, "a UNION of other types with a parameter under 100 for a YEAR (send four digits)")
		}
		return WithShownPlaces(ranked(mergedAs(asType(ctx, e, typ), typ, places), rank), places)
	}
}

// mergedAs rounds to a type, and a DOUBLE to so many places unless they are 0.
func mergedAs(e sql.Expression, typ sql.Type, places int) *call {
	converted := wrap(merged, e, typ, func(ctx *sql.Context, value any) (any, error) {
		if exact, ok := typ.(sql.DecimalType); ok {
			return sqlvalue.ToScale(sqlvalue.DecimalOf(ctx, value), int(exact.Scale()), apd.RoundHalfUp), nil
		} else if places > 0 {
			return roundDouble(sqlvalue.DoubleOf(ctx, value), places, math.RoundToEven), nil
		} else if at, ok := value.(time.Time); ok && types.IsDateType(typ) { // a recursive query's later rows may have more than its type
			return sqlvalue.Midnight(at), nil
		} else if stamp, isStamp := typ.(sql.DatetimeType); ok && isStamp {
			return at.Round(sqlvalue.LastDigit(stamp.Precision())), nil
		}
		return valueAs(ctx, value, typ)
	})
	converted.rounds = places > 0
	return converted
}

// MayBeNull is IsNullable, but for the engine's own functions, some of which forget that a bad argument gives NULL.
func MayBeNull(ctx *sql.Context, e sql.Expression) bool {
	return e.IsNullable(ctx) || transform.InspectExpr(ctx, e, func(_ *sql.Context, part sql.Expression) bool {
		return isA[sql.FunctionExpression](part) && !isA[*call](part) && len(part.Children()) > 0
	})
}

// SortKey returns what sorts as an expression does.
func SortKey(ctx *sql.Context, e sql.Expression) sql.Expression {
	return keyFor(ctx, Rounded(ctx, e), forOrder)
}

// Key returns what has the same values where an expression's are equal.
func Key(ctx *sql.Context, e sql.Expression) sql.Expression {
	return byInstant(ctx, keyFor(ctx, Rounded(ctx, e), forEquality))
}

func keyFor(ctx *sql.Context, e sql.Expression, use purpose) sql.Expression {
	if key := latin1Key(e); key != nil {
		return key
	}
	return collated(ctx, jsonKey(ctx, e), collationOf(ctx, e), use)
}

// Collated returns the text or TIMESTAMP behind a key or a side of a corrected comparison, with its collation.
func Collated(e sql.Expression) (_ sql.Expression, collation string) {
	if c, ok := e.(*call); ok && c.hidden && codec.HasCollation(c.name) {
		return c.args[0], c.name
	} else if ok && c.hidden && (c.name == "bytewise" || c.name == "bytes" || c.name == instantCall) {
		return c.args[0], ""
	}
	return e, ""
}

// Compared returns the number behind a side of a corrected comparison, which it may have made a DOUBLE or a DECIMAL of.
func Compared(ctx *sql.Context, e sql.Expression) sql.Expression {
	if c, ok := e.(*call); ok && (c.name == "double" || c.name == "converted") && isNumber(c.typ) {
		if t := c.args[0].Type(ctx); isNumber(t) && !types.IsYear(t) {
			return c.args[0]
		}
	}
	return e
}

// IsColumn reports whether a side of a corrected comparison is a column.
func IsColumn(e sql.Expression) bool {
	if c, ok := e.(*call); ok && c.hidden {
		return IsColumn(c.args[0])
	}
	return isA[*expression.GetField](e)
}

// ComparesBytes reports whether a type's values are ordered by their bytes.
func ComparesBytes(t sql.Type) bool {
	text, ok := t.(sql.StringType)
	return ok && (isBytes(t) || text.Collation() == sql.Collation_Default)
}

// Hashable reports whether the sides of a corrected = have the same value whenever it holds, whatever their Go types.
func Hashable(ctx *sql.Context, left, right sql.Expression) bool {
	sides := []sql.Expression{left, right}
	all := func(is func(sql.Type) bool) bool { return allOfType(ctx, sides, is) }
	return all(isExact) || all(ComparesBytes) || all(types.IsTime) || all(types.IsTimespan) ||
		(all(types.IsFloat) || all(types.IsEnum)) && left.Type(ctx).Equals(right.Type(ctx))
}

// ordered keeps a value, and gives it a type that compares as its Key does.
func ordered(ctx *sql.Context, e sql.Expression) sql.Expression {
	if isZoned(ctx, e) {
		return retyped(e, orderedTimestamp{e.Type(ctx).(sql.DatetimeType), sqlvalue.SessionZone(ctx)})
	}
	text, ok := e.Type(ctx).(types.StringType)
	if !ok || collationOf(ctx, e) == "" {
		return e
	}
	collation := collationOf(ctx, e)
	return retyped(refusingGaps(ctx, e, collation, forOrder), orderedText{text, collation})
}

// Picked returns the expression behind the argument of MIN or MAX.
func Picked(argument sql.Expression) sql.Expression {
	if c, ok := argument.(*call); ok {
		if _, ok := c.typ.(orderedText); ok {
			return c.args[0]
		}
	}
	return argument
}

// TruthAsNumber is for a condition that a subquery selects from a table. JSON takes that for 1 or 0.
func TruthAsNumber(ctx *sql.Context, e sql.Expression) sql.Expression {
	if e.Type(ctx) != types.Boolean {
		return e
	}
	return converted(e, types.Int64)
}
