package sqlexpr

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"bulkhead/internal/data/sqlvalue"
)

// QuotientDigits is how many more places a quotient has than its dividend.
const QuotientDigits = 4

func isText(t sql.Type) bool     { return types.IsTextOnly(t) }
func isBytes(t sql.Type) bool    { return types.IsText(t) && !isText(t) && types.IsBinaryType(t) }
func isString(t sql.Type) bool   { return isText(t) || isBytes(t) || types.IsEnum(t) || types.IsSet(t) }
func isWhole(t sql.Type) bool    { return types.IsInteger(t) || types.IsYear(t) || types.IsBit(t) }
func isUnsigned(t sql.Type) bool { return types.IsUnsigned(t) || types.IsYear(t) || types.IsBit(t) }
func isExact(t sql.Type) bool    { return isWhole(t) || types.IsDecimal(t) }
func isNumber(t sql.Type) bool   { return isExact(t) || types.IsFloat(t) }
func isTemporal(t sql.Type) bool { return types.IsTime(t) || types.IsTimespan(t) }

// Fixed is the widest DECIMAL with so many places. Its values may have more, as a quotient's do: see Rounded.
func Fixed(scale int) sql.Type {
	return types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, uint8(min(scale, types.DecimalTypeMaxScale)))
}

func datetime(scale int) sql.Type {
	return types.MustCreateDatetimeType(sqltypes.Datetime, min(scale, sqlvalue.MicroDigits))
}

// Scale returns how many digits e's values show after the point.
func Scale(ctx *sql.Context, e sql.Expression) int {
	switch t := e.Type(ctx).(type) {
	case sql.DecimalType:
		return int(t.Scale())
	case sql.DatetimeType:
		return t.Precision()
	default:
		return 0
	}
}

func nonNull(ctx *sql.Context, list []sql.Expression) []sql.Expression {
	return slices.DeleteFunc(slices.Clone(list), func(e sql.Expression) bool { return e.Type(ctx) == types.Null })
}

// commonType returns the type that holds the values of all the expressions, if they are all numbers or all instants. Otherwise it is nil.
func commonType(ctx *sql.Context, list ...sql.Expression) sql.Type {
	list = nonNull(ctx, list)
	all := func(is func(sql.Type) bool) bool { return allOfType(ctx, list, is) }
	digits := 0
	for _, e := range list {
		digits = max(digits, Scale(ctx, e))
	}
	switch {
	case len(list) == 0:
		return nil
	case all(types.IsDateType):
		return types.Date
	case all(types.IsTime):
		return datetime(digits)
	case all(types.IsYear):
		return types.Year
	case all(isUnsigned):
		return types.Uint64
	case all(func(t sql.Type) bool { return isWhole(t) && t != types.Uint64 && !types.IsBit(t) }):
		return types.Int64
	case all(isExact):
		return Fixed(digits)
	case all(func(t sql.Type) bool {
		return t == types.Float32 || t == types.Int8 || t == types.Int16 || types.IsYear(t)
	}):
		return types.Float32
	case all(isNumber):
		return types.Float64
	default:
		return nil
	}
}

// mergedType is commonType for expressions of any kinds. What has no closer type in common becomes a string.
func mergedType(ctx *sql.Context, list ...sql.Expression) sql.Type {
	list = nonNull(ctx, list)
	switch typ := commonType(ctx, list...); {
	case typ != nil:
		return typ
	case len(list) == 0:
		return types.Null
	case allOfType(ctx, list, types.IsTimespan):
		return types.Time
	case allOfType(ctx, list, isTemporal):
		return commonType(ctx, mapped(ctx, list, asInstant)...)
	case allOfType(ctx, list, types.IsJSON):
		return types.JSON
	default:
		return stringType(ctx, list)
	}
}

// stringType is that of a string made from the expressions: bytes, or text in the collation of the one that ranks first.
func stringType(ctx *sql.Context, list []sql.Expression) sql.Type {
	list = mapped(ctx, list, asText)
	collation, rank := coercibility(ctx, list)
	for _, e := range list {
		if isBytes(e.Type(ctx)) && (rank > columnCoercibility || rank > 0 && outranksColumn(e)) {
			return types.LongBlob
		}
	}
	return types.CreateLongText(collation)
}

// outranksColumn reports whether bytes win over a column's collation. Those of a cast or a variable do, and those of a plain constant do not.
func outranksColumn(e sql.Expression) bool {
	c, ok := e.(*call)
	return !isLiteral(e) || ok && c.ownCollation || isA[*expression.UserVar](e) || slices.ContainsFunc(e.Children(), outranksColumn)
}

// isLiteral reports whether e is made of constants and user variables alone.
func isLiteral(e sql.Expression) bool {
	if isA[*expression.UserVar](e) { // a statement is planned each time that it runs
		return true
	} else if c, ok := e.(*call); ok && c.acts {
		return false
	} else if ok || isA[*arithmetic](e) || isA[*expression.CollatedExpression](e) {
		return !slices.ContainsFunc(e.Children(), func(child sql.Expression) bool { return !isLiteral(child) })
	}
	return isA[*expression.Literal](e)
}

// constant returns the value of an expression that isLiteral, unless it fails or is NULL.
func constant(ctx *sql.Context, e sql.Expression) (any, bool) {
	if !isLiteral(e) {
		return nil, false
	}
	value, err := e.Eval(ctx, nil)
	return value, err == nil && value != nil
}
