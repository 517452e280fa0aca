package sqlexpr

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"bulkhead/internal/data/sqljson"
	"bulkhead/internal/data/sqlvalue"
)

// Printable returns a type that prints t's values as MySQL does.
func Printable(t sql.Type) sql.Type {
	if stamp, ok := t.(sql.DatetimeType); ok && t.Type() == sqltypes.Timestamp {
		// The engine would hold a local time to the range that applies in UTC.
		t = types.MustCreateDatetimeType(sqltypes.Datetime, stamp.Precision())
	}
	switch {
	case types.IsTime(t):
		return temporal{t}
	case types.IsTimespan(t):
		return scaledTime{t, 0}
	case types.IsFloat(t):
		return floating{t}
	case types.IsDecimal(t):
		return fixedPoint{t}
	case types.IsYear(t):
		return fourDigits{t}
	case types.IsJSON(t):
		return document{t}
	default:
		return t
	}
}

type engineType = sql.Type

// temporal pads a year to four digits.
type temporal struct{ engineType }

func (t temporal) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	printed, err := t.engineType.SQL(ctx, dest, value)
	text := printed.Raw()
	if digits := bytes.IndexByte(text, '-'); digits > 0 && digits < 4 {
		text = append([]byte("000"[digits-1:]), text...)
	}
	return sqltypes.MakeTrusted(printed.Type(), text), err
}

// fourDigits prints the YEAR 0 as 0000.
type fourDigits struct{ engineType }

func (f fourDigits) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	if value != nil && isZero(value) {
		return sqltypes.MakeTrusted(sqltypes.Year, []byte("0000")), nil
	}
	return f.engineType.SQL(ctx, dest, value)
}

// document prints 1e20 with its exponent.
type document struct{ engineType }

func (d document) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	if parsed, ok := value.(types.JSONDocument); ok {
		text, err := printJSON(ctx, parsed.Val)
		return sqltypes.MakeTrusted(sqltypes.TypeJSON, text), err
	}
	return d.engineType.SQL(ctx, dest, value)
}

func printJSON(ctx *sql.Context, value any) ([]byte, error) {
	return types.JsonToMySqlBytes(ctx, types.JSONDocument{Val: sqljson.WithScalars(value, sqljson.ShownNumber)})
}

// floatDigits is how many digits MySQL prints of a FLOAT.
const floatDigits = 6

// floating prints a million as 1000000, where the engine has 1e+06.
type floating struct{ engineType }

func (f floating) SQL(ctx *sql.Context, _ []byte, value any) (sqltypes.Value, error) {
	converted, _, err := types.Float64.Convert(ctx, value)
	if err != nil || converted == nil {
		return sqltypes.NULL, err
	}
	number := converted.(float64)
	if f.engineType == types.Float32 {
		number, _ = strconv.ParseFloat(strconv.FormatFloat(number, 'e', floatDigits-1, 32), 64)
	}
	text := strconv.FormatFloat(number, 'f', -1, 64)
	if size := math.Abs(number); size != 0 && size < 1e-15 || size >= sqljson.LongNumber && number == math.Trunc(number) {
		text = sqlvalue.WithExponent(number)
	}
	return sqltypes.MakeTrusted(f.Type(), []byte(text)), nil
}

// fixedPoint prints no spare digits, and no sign before a zero.
type fixedPoint struct{ engineType }

func (f fixedPoint) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	if number, ok := value.(*apd.Decimal); ok {
		scale := max(int(-number.Exponent), 0)
		if typ := f.engineType.(sql.DecimalType); typ.Precision() == types.DecimalTypeMaxPrecision {
			scale = min(scale, int(typ.Scale()))
		}
		return sqltypes.MakeTrusted(sqltypes.Decimal, sqlvalue.ToScale(number, scale, apd.RoundHalfUp).Append(dest, 'f')), nil
	}
	return f.engineType.SQL(ctx, dest, value)
}

// asText gives a date, time, ENUM or fraction the text that a client would see.
// The engine's string functions fail on some of these, and add a time of day to a DATE.
func asText(ctx *sql.Context, e sql.Expression) sql.Expression {
	from, to := e.Type(ctx), sql.Type(types.LongText)
	if enum, ok := from.(sql.EnumType); ok {
		to = types.CreateLongText(enum.Collation())
	} else if types.IsJSON(from) {
		return wrap("text", e, jsonTextType, func(ctx *sql.Context, value any) (any, error) {
			text, err := printJSON(ctx, sqljson.ValueOf(value))
			return string(text), err
		})
	} else if types.IsBit(from) {
		return bitsAsBytes(ctx, e)
	} else if isWhole(from) && !types.IsYear(from) {
		return wrap("text", e, to, func(_ *sql.Context, value any) (any, error) { return fmt.Sprint(sqlvalue.Scalar(value)), nil })
	} else if !isTemporal(from) && !isNumber(from) {
		return e
	}
	return printedAs("text", e, Printable(from), to)
}

func printedAs(name string, e sql.Expression, printer, to sql.Type) sql.Expression {
	return wrap(name, e, to, func(ctx *sql.Context, value any) (any, error) {
		if enum, ok := printer.(sql.EnumType); ok { // its SQL method would use the client's character set
			label, _, err := types.TypeAwareConversion(ctx, value, enum, to)
			return label, err
		}
		printed, err := printer.SQL(ctx, nil, value)
		return printed.ToString(), err
	})
}

// validText warns of bytes that are no text.
func validText(ctx *sql.Context, text string) bool {
	valid := utf8.ValidString(text)
	if !valid {
		ctx.Warn(mysql.ERInvalidCharacterString, "Invalid utf8mb4 character string: '%.16X'", text)
	}
	return valid
}
