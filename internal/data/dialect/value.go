package dialect

import (
	"context"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"bulkhead/internal/base/fault"
)

func isText(t sql.Type) bool { return types.IsTextOnly(t) }

func isWhole(t sql.Type) bool    { return types.IsInteger(t) || types.IsYear(t) }
func isUnsigned(t sql.Type) bool { return types.IsUnsigned(t) || types.IsYear(t) }

// commonType returns the type that holds the values of all the expressions, if they are all numbers or all instants. Otherwise it is nil.
func commonType(ctx *sql.Context, list ...sql.Expression) sql.Type {
	list = slices.DeleteFunc(slices.Clone(list), func(e sql.Expression) bool { return e.Type(ctx) == types.Null })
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
	case all(types.IsUnsigned):
		return types.Uint64
	case all(func(t sql.Type) bool { return types.IsInteger(t) && t != types.Uint64 }):
		return types.Int64
	case all(func(t sql.Type) bool { return types.IsInteger(t) || types.IsDecimal(t) }):
		return Fixed(digits)
	case all(func(t sql.Type) bool { return t == types.Float32 || t == types.Int8 }):
		return types.Float32
	case all(func(t sql.Type) bool { return types.IsInteger(t) || types.IsDecimal(t) || types.IsFloat(t) }):
		return types.Float64
	default:
		return nil
	}
}

// convert returns a value in a type that commonType gave. It rounds nothing.
func convert(ctx *sql.Context, value any, typ sql.Type) (any, error) {
	if exact, ok := typ.(sql.DecimalType); ok {
		number, err := decimal(ctx, value)
		if err != nil {
			return nil, err
		}
		return padded(number, int(exact.Scale())), nil
	}
	result, inRange, err := typ.Convert(ctx, value)
	if err == nil && inRange != sql.InRange {
		err = fault.New(fault.BadInput, "%s value is out of range: %v", strings.ToUpper(typ.String()), value).WithCode(mysql.ERDataOutOfRange)
	}
	return result, err
}

func converted(e sql.Expression, typ sql.Type) sql.Expression {
	return wrap("converted", e, typ, func(ctx *sql.Context, value any) (any, error) { return convert(ctx, value, typ) })
}

func stringOf(ctx context.Context, value any) (string, error) {
	return types.ConvertToString(ctx, value, types.LongText, nil)
}

func characters(ctx *sql.Context, value any) ([]rune, error) {
	text, err := stringOf(ctx, value)
	return []rune(text), err
}

func integer(ctx *sql.Context, value any) (int, error) {
	number, _, err := types.ConvertOrTruncate(ctx, value, types.Int64)
	whole, _ := number.(int64)
	return int(whole), err
}

func decimal(ctx *sql.Context, value any) (*apd.Decimal, error) {
	if number, ok := value.(*apd.Decimal); ok {
		return number, nil
	}
	number, _, err := types.ConvertOrTruncate(ctx, value, types.InternalDecimalType)
	if err != nil {
		return nil, err
	}
	return number.(*apd.Decimal), nil
}

// asDouble is for what makes a DOUBLE of a FLOAT.
func asDouble(ctx *sql.Context, e sql.Expression) sql.Expression {
	if e.Type(ctx) == types.Float32 {
		return converted(e, types.Float64)
	}
	return e
}

const microDigits = 6

func datetime(scale int) sql.Type {
	return types.MustCreateDatetimeType(sqltypes.Datetime, min(scale, microDigits))
}
