package dialect

import (
	"bytes"
	"math"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

func isText(t sql.Type) bool { return types.IsTextOnly(t) }

func isEnumOrDate(t sql.Type) bool { return types.IsEnum(t) || types.IsDateType(t) }

// Printable returns a type that prints t's values as MySQL does. Unless t was declared
// for a column, its six digits of a second are only the engine's guess.
func Printable(t sql.Type, declared bool) sql.Type {
	if stamp, ok := t.(sql.DatetimeType); ok && t.Type() == sqltypes.Timestamp {
		// The engine would hold a local time to the range that applies in UTC.
		t = types.MustCreateDatetimeType(sqltypes.Datetime, stamp.Precision())
	}
	switch {
	case types.IsTime(t) || types.IsTimespan(t):
		return temporal{t, declared && types.IsTime(t)}
	case types.IsFloat(t):
		return floating{t}
	case types.IsDecimal(t):
		return fixedPoint{t}
	default:
		return t
	}
}

type engineType = sql.Type

// temporal pads a year to four digits.
type temporal struct {
	engineType
	keepsZeros bool
}

func (t temporal) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	printed, err := t.engineType.SQL(ctx, dest, value)
	text := printed.Raw()
	if !t.keepsZeros {
		text = bytes.TrimSuffix(text, []byte(".000000"))
	}
	if digits := bytes.IndexByte(text, '-'); digits > 0 && digits < 4 {
		text = append([]byte("000"[digits-1:]), text...)
	}
	return sqltypes.MakeTrusted(printed.Type(), text), err
}

// floating prints a million as 1000000, where the engine has 1e+06.
type floating struct{ engineType }

func (f floating) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	printed, err := f.engineType.SQL(ctx, dest, value)
	if err != nil || !bytes.ContainsRune(printed.Raw(), 'e') {
		return printed, err
	}
	text := strings.Replace(printed.ToString(), "e+", "e", 1)
	number, err := strconv.ParseFloat(text, 64)
	if size := math.Abs(number); size >= 1e-15 && size < 1e15 {
		text = strconv.FormatFloat(number, 'f', -1, 64)
	}
	return sqltypes.MakeTrusted(printed.Type(), []byte(text)), err
}

// asText gives a date, time, ENUM or DECIMAL the text that a client would see.
// The engine's string functions fail on some of these, and add a time of day to a DATE.
func asText(ctx *sql.Context, e sql.Expression) sql.Expression {
	if sum, ok := e.(*expression.Arithmetic); ok {
		e = correctArithmetic(ctx, sum)
	}
	from, to := e.Type(ctx), sql.Type(types.LongText)
	if enum, ok := from.(sql.EnumType); ok {
		to = types.CreateLongText(enum.Collation())
	} else if !types.IsTime(from) && !types.IsTimespan(from) && !types.IsDecimal(from) {
		return e
	}
	_, declared := e.(*expression.GetField)
	printer := Printable(from, declared)
	return wrap("text", e, to, func(ctx *sql.Context, value any) (any, error) {
		if enum, ok := from.(sql.EnumType); ok { // its SQL method would use the client's character set
			label, _, err := types.TypeAwareConversion(ctx, value, enum, to)
			return label, err
		}
		printed, err := printer.SQL(ctx, nil, value)
		return printed.ToString(), err
	})
}

// characters and integer read an argument of any type.

func characters(ctx *sql.Context, value any) ([]rune, error) {
	text, err := types.ConvertToString(ctx, value, types.LongText, nil)
	return []rune(text), err
}

func integer(ctx *sql.Context, value any) (int, error) {
	number, _, err := types.ConvertOrTruncate(ctx, value, types.Int64)
	whole, _ := number.(int64)
	return int(whole), err
}
