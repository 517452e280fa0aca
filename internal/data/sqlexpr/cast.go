package sqlexpr

import (
	"cmp"
	"math"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
)

// TypeName gives a type's name in lower case, and for REAL that of the type that sql_mode has it stand for.
func TypeName(ctx *sql.Context, written string) string {
	if !strings.EqualFold(written, "real") {
		return strings.ToLower(written)
	} else if mode := sql.LoadSqlMode(ctx); mode.ModeEnabled("REAL_AS_FLOAT") || mode.ModeEnabled(sql.ANSI) {
		return "float"
	}
	return "double"
}

// castKinds has a type of the kind that each CAST gives its parameters.
var castKinds = map[string]sql.Type{
	"signed": types.Int64, "unsigned": types.Uint64, "decimal": types.Int64, "double": types.Float64, "float": types.Float64,
	"date": types.Date, "datetime": types.Datetime, "time": types.Time, "year": types.Year,
}

// cast makes CAST(e AS to) from what the engine built of it, which is e itself if that has the type already.
func cast(ctx *sql.Context, e sql.Expression, to *sqlparser.ConvertType) (sql.Expression, error) {
	if built, ok := e.(*expression.Convert); ok {
		if e = built.Child; isA[*expression.EnumToString](e) {
			e = e.Children()[0]
		}
	}
	size := func(digits *sqlparser.SQLVal, otherwise int) int {
		if digits == nil {
			return otherwise
		}
		return sqlvalue.Atoi(string(digits.Val))
	}
	format := "convert(%s, " + sqlparser.String(to) + ")"
	kind := TypeName(ctx, to.Type)
	if like, ok := castKinds[kind]; kind == "year" { // MySQL reads even a bare '0' as a number here
		e = typedAs(ctx, withoutFraction(ctx, e), like)
	} else if kind == "signed" || kind == "unsigned" { // and rounds a bare parameter here
		e = parametersAs(ctx, asCount(ctx, e), like)
	} else if ok {
		e = parametersAs(ctx, e, like)
	}
	switch kind {
	case "signed", "unsigned":
		typ := map[string]sql.Type{"signed": types.Int64, "unsigned": types.Uint64}[kind]
		return operator(format, typ, func(a *arguments) any { return castToInteger(a.ctx, a.values[0], typ == types.Uint64) }, asReadable(ctx, e)), nil
	case "decimal":
		return castToDecimal(format, asReadable(ctx, e), cmp.Or(size(to.Length, 0), 10), size(to.Scale, 0))
	case "double":
		return operator(format, types.Float64, func(a *arguments) any { return a.double(0) }, asReadable(ctx, e)), nil
	case "float":
		return operator(format, types.Float32, func(a *arguments) any {
			if math.Abs(a.double(0)) > math.MaxFloat32 {
				return sqlvalue.OutOfRange("DOUBLE", a.call)
			}
			return float32(a.double(0))
		}, asReadable(ctx, e)), nil
	case "char", "nchar", "binary":
		if parameter := untypedLiteral(e, size(to.Length, -1)); parameter != nil && kind == "char" && to.Charset == "" {
			return parameter, nil
		} else if set := strings.ToLower(to.Charset); isForeign(set) {
			e = onlyASCII(asText(ctx, e), set)
		}
		return castToString(ctx, format, e, kind == "binary" || strings.EqualFold(to.Charset, "binary"), size(to.Length, -1)), nil
	case "date":
		return operator(format, types.Date, func(a *arguments) any { return sqlvalue.Midnight(a.instant(0)) }, asInstant(ctx, e)), nil
	case "datetime":
		scale := min(size(to.Length, 0), sqlvalue.MicroDigits)
		return operator(format, datetime(scale), func(a *arguments) any {
			if at := a.instant(0).Round(sqlvalue.LastDigit(scale)).UTC(); sqlvalue.InCalendar(at) {
				return at
			}
			return nil
		}, asInstant(ctx, e)), nil
	case "time":
		c := roundTime(asTimeText(ctx, e), min(size(to.Length, 0), sqlvalue.MicroDigits))
		c.hidden, c.format = false, format
		return c, nil
	case "year":
		return operator(yearCast, types.Year, castToYear, e), nil
	case "json":
		return operator(format, types.JSON, func(a *arguments) any { return a.values[0] }, asDocument(ctx, e)), nil
	default:
		return nil, fault.NotSupported("CAST AS %s", strings.ToUpper(kind))
	}
}

// castToInteger keeps the bits of an integer, or of text. A fraction that is too large becomes the largest integer.
func castToInteger(ctx *sql.Context, value any, unsigned bool) any {
	bits, negative := sqlvalue.BitsOf(ctx, value)
	switch sqlvalue.Scalar(value).(type) {
	case float64:
		if !negative {
			bits = min(bits, math.MaxInt64)
		}
	case *apd.Decimal:
		if !negative && !unsigned {
			bits = min(bits, math.MaxInt64)
		}
	}
	if unsigned {
		return bits
	}
	return int64(bits)
}

// castToDecimal has a number that is too large become the type's largest.
func castToDecimal(format string, e sql.Expression, precision, scale int) (sql.Expression, error) {
	typ, err := types.CreateDecimalType(uint8(min(precision, math.MaxUint8)), uint8(min(scale, math.MaxUint8)))
	if err != nil {
		return nil, err
	}
	largest := new(apd.BigInt).Sub(sqlvalue.TenTo(precision), apd.NewBigInt(1))
	return operator(format, typ, func(a *arguments) any {
		number := sqlvalue.ToScale(a.decimal(0), scale, apd.RoundHalfUp)
		if number.Coeff.Cmp(largest) <= 0 {
			return number
		}
		a.ctx.Warn(mysql.ERWarnDataOutOfRange, "Out of range value for %s", typ)
		limit := apd.NewWithBigInt(largest, int32(-scale))
		limit.Negative = number.Negative
		return limit
	}, e), nil
}

// castToString cuts to a length, unless that is negative. It pads bytes with zeros.
func castToString(ctx *sql.Context, format string, e sql.Expression, binary bool, length int) sql.Expression {
	typ := sql.Type(types.LongBlob)
	if binary {
		e = foreignBytes(ctx, e)
	} else {
		typ = types.CreateLongText(ctx.GetCollation())
	}
	c := operator(format, typ, func(a *arguments) any {
		text := a.text(0)
		if !binary && !validText(a.ctx, text) {
			return nil
		} else if length < 0 {
			return text
		} else if !binary || length <= len(text) {
			kept := a.units().first(text, length)
			if len(kept) < len(text) {
				a.ctx.Warn(mysql.ERTruncatedWrongValue, "Truncated incorrect CHAR(%d) value: '%.128s'", length, text)
			}
			return kept
		} else if !a.fits(length, 1) {
			return nil
		}
		return text + strings.Repeat("\x00", length-len(text))
	}, asText(ctx, e))
	if c.ownCollation = true; length >= 0 {
		c.castLength = &length
	}
	return c
}

const yearCast = "convert(%s, year)"

func castToYear(a *arguments) any {
	if isTemporal(a.call.args[0].Type(a.ctx)) {
		return int16(a.instant(0).Year())
	}
	text, isText := sqlvalue.Scalar(a.values[0]).(string)
	switch year := a.integer(0); {
	case isText && sqlvalue.IntegerPrefix.FindStringSubmatch(text)[1] == "":
		return nil
	case year == 0 && !isText || year > 1900 && year <= 2155:
		return int16(year)
	case year >= 0 && year < 100:
		return int16(sqlvalue.FullYear(year))
	default:
		return nil
	}
}
