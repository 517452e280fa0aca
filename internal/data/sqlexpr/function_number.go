package sqlexpr

import (
	"math"
	"math/bits"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
)

func numberFunctions() map[string]builtin {
	ofDouble := func(f func(float64) float64) builtin {
		return builtin{takes: takes{asDouble}, gives: aDouble, body: func(a *arguments) any { return f(a.double(0)) }}
	}
	return map[string]builtin{
		"abs": {takes: takes{asNumeric}, gives: sameKind, body: func(a *arguments) any {
			if a.call.typ == types.Float64 {
				return math.Abs(a.double(0))
			}
			return a.exactly(sqlvalue.Padded(new(apd.Decimal).Abs(a.decimal(0)), Scale(a.ctx, a.call)))
		}},
		"sign":         {takes: takes{asReadable}, gives: anInteger, body: func(a *arguments) any { return a.decimal(0).Sign() }},
		"round":        rounding(apd.RoundHalfUp, math.RoundToEven),
		"truncate":     rounding(apd.RoundDown, math.Trunc),
		"ceil ceiling": toWhole(rounding(apd.RoundCeiling, math.Ceil)),
		"floor":        toWhole(rounding(apd.RoundFloor, math.Floor)),
		"pi":           {gives: aDouble, body: func(*arguments) any { return math.Pi }},
		"sqrt":         ofDouble(math.Sqrt),
		"exp":          ofDouble(exponential),
		"sin":          ofDouble(sine),
		"cos":          ofDouble(cosine),
		"tan":          ofDouble(tangent),
		"asin":         ofDouble(arcSine),
		"acos":         ofDouble(arcCosine),
		"cot":          ofDouble(func(x float64) float64 { return 1 / tangent(x) }),
		"degrees":      ofDouble(func(x float64) float64 { return x * (180 / math.Pi) }),
		"radians":      ofDouble(func(x float64) float64 { return x * (math.Pi / 180) }),
		"ln":           logarithmTo(0),
		"log2":         logarithmTo(2),
		"log10":        logarithmTo(10),
		"log": {takes: takes{asDouble}, gives: aDouble, body: func(a *arguments) any {
			if !a.has(1) {
				return logarithmTo(0).body(a)
			} else if a.double(0) == 1 || a.double(0) <= 0 || a.double(1) <= 0 {
				return noLogarithm(a)
			}
			return logarithm(a.double(1), 0) / logarithm(a.double(0), 0)
		}},
		"atan atan2": {takes: takes{asDouble}, gives: aDouble, body: func(a *arguments) any {
			if a.has(1) {
				return arcTangent(a.double(0), a.double(1))
			}
			return arcTangent(a.double(0), 1)
		}},
		"pow power": {takes: takes{asDouble}, gives: aDouble, body: power},
		"bit_count": {takes: takes{asBits}, gives: anInteger, body: func(a *arguments) any { return bits.OnesCount64(a.values[0].(uint64)) }},
		"bin":       {takes: takes{asNumeral}, gives: aText, body: func(a *arguments) any { return rebased(a.text(0), 10, 2) }},
		"oct":       {takes: takes{asNumeral}, gives: aText, body: func(a *arguments) any { return rebased(a.text(0), 10, 8) }},
		"conv":      {takes: takes{asText, asInteger}, gives: aText, body: conv},
		"format":    {takes: takes{asNumeric, asInteger, asText}, gives: aText, body: formatNumber},
	}
}

func sameKind(ctx *sql.Context, args []sql.Expression) sql.Type { return widened(args[0].Type(ctx)) }

// precise works in more digits than a DOUBLE has. Go's powers and logarithms lose the last few, which compound interest would show.
var precise = apd.BaseContext.WithPrecision(25)

func allDigits(x float64) *apd.Decimal {
	number, _ := new(apd.Decimal).Reduce(sqlvalue.DecimalOf(nil, strconv.FormatFloat(x, 'e', int(precise.Precision), 64)))
	return number
}

// logarithm is NaN where there is none. A base of 0 stands for e.
func logarithm(x, base float64) float64 {
	var result, divisor apd.Decimal
	_, _ = precise.Ln(&result, allDigits(x)) // it fails only below 0
	if base != 0 {
		_, _ = precise.Ln(&divisor, allDigits(base))
		_, _ = precise.Quo(&result, &result, &divisor)
	}
	return sqlvalue.DoubleOf(nil, &result)
}

func exponential(x float64) float64 {
	var result apd.Decimal
	if rough := math.Exp(x); rough == 0 || math.IsInf(rough, 0) {
		return rough
	} else if _, err := precise.Exp(&result, allDigits(x)); err != nil {
		return rough
	}
	return sqlvalue.DoubleOf(nil, &result)
}

func power(a *arguments) any {
	var result apd.Decimal
	if rough := math.Pow(a.double(0), a.double(1)); math.IsNaN(rough) {
		return math.Inf(1)
	} else if rough == 0 || math.IsInf(rough, 0) || math.Abs(rough) == 1 {
		return rough
	} else if _, err := precise.Pow(&result, allDigits(a.double(0)), allDigits(a.double(1))); err != nil {
		return rough
	}
	return sqlvalue.DoubleOf(nil, &result)
}

// seeded gives RAND(seed) MySQL's numbers. A constant seed starts one sequence for the statement, and any other one for each row.
func seeded(engine constructor) constructor {
	const modulus = 1<<30 - 1
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if len(args) != 1 {
			return engine(ctx, args)
		}
		var mu sync.Mutex // an import evaluates a default in many tasks
		var first, second uint64
		started, once := false, isLiteral(args[0])
		c := operator("", types.Float64, func(a *arguments) any {
			mu.Lock()
			defer mu.Unlock()
			if !started || !once {
				var seed uint32
				if a.values[0] != nil {
					seed = uint32(a.integer(0))
				}
				first, second, started = uint64(seed*0x10001+55555555)%modulus, uint64(seed*0x10000001)%modulus, true
			}
			first = (3*first + second) % modulus
			second = (first + second + 33) % modulus
			return float64(first) / modulus
		}, asInteger(ctx, args[0]))
		c.name, c.acts, c.seesNull = "rand", true, true
		return c, nil
	}
}

// rounding is ROUND, TRUNCATE, CEIL or FLOOR. A DECIMAL's result has the places asked for, if they are a constant.
func rounding(exact apd.Rounder, approximate func(float64) float64) builtin {
	return builtin{takes: takes{asNumeric, asInteger}, gives: func(ctx *sql.Context, args []sql.Expression) sql.Type {
		if !types.IsDecimal(args[0].Type(ctx)) {
			return sameKind(ctx, args)
		} else if len(args) == 1 {
			return Fixed(0)
		} else if places, ok := constant(ctx, args[1]); ok {
			return Fixed(max(min(sqlvalue.IntegerOf(nil, places), Scale(ctx, args[0])), 0))
		}
		return sameKind(ctx, args)
	}, body: func(a *arguments) any {
		places, scale := max(a.integerOr(1, 0), -2*maxExponent), 0
		if a.call.typ == types.Float64 {
			return roundDouble(a.double(0), places, approximate)
		} else if typ, ok := a.call.typ.(sql.DecimalType); ok {
			scale = int(typ.Scale())
		}
		return a.exactly(sqlvalue.Padded(sqlvalue.ToScale(a.decimal(0), min(places, scale), exact), scale))
	}}
}

// toWhole has CEIL or FLOOR of a DECIMAL give an integer, unless that is made from numbers too wide for one.
func toWhole(b builtin) builtin {
	const integerDigits = 18
	asDecimal := b.gives
	b.gives = func(ctx *sql.Context, args []sql.Expression) sql.Type {
		if !types.IsDecimal(args[0].Type(ctx)) || wholeDigits(ctx, args[0], false) > integerDigits {
			return asDecimal(ctx, args)
		}
		return types.Int64
	}
	return b
}

// wholeDigits is about how many digits a number can have before its point. A computed DECIMAL's type does not tell.
// A signed integer counts only as a factor.
func wholeDigits(ctx *sql.Context, e sql.Expression, factor bool) (digits int) {
	if a, ok := e.(*arithmetic); ok && a.Op == "*" {
		return wholeDigits(ctx, a.LeftChild, true) + wholeDigits(ctx, a.RightChild, true)
	} else if ok && a.Op == "/" {
		return wholeDigits(ctx, a.LeftChild, true) + Scale(ctx, a.RightChild)
	}
	for _, child := range e.Children() {
		digits = max(digits, wholeDigits(ctx, child, factor))
	}
	t := e.Type(ctx)
	switch exact, isDecimal := t.(sql.DecimalType); {
	case len(e.Children()) > 0 || !isExact(t) || types.IsSigned(t) && !factor:
		return digits
	case isA[*expression.Literal](e):
		return len(strings.TrimLeft(strings.Split(e.String(), ".")[0], "-0"))
	case isDecimal:
		return int(exact.Precision() - exact.Scale())
	default:
		return int(t.MaxTextResponseByteLength(ctx)) - 1
	}
}

// maxExponent is that of the largest DOUBLE.
const maxExponent = 308

func roundDouble(x float64, places int, round func(float64) float64) float64 {
	switch unit := math.Pow10(max(places, -places)); {
	case places < -maxExponent:
		return 0
	case places < 0:
		return round(x/unit) * unit
	case places > maxExponent || math.IsInf(x*unit, 0):
		return x
	default:
		return round(x*unit) / unit
	}
}

// asNumeral is the argument of BIN and OCT.
func asNumeral(ctx *sql.Context, e sql.Expression) sql.Expression {
	if isBytes(e.Type(ctx)) {
		e = asReadable(ctx, e)
	}
	return asText(ctx, BitsAsNumber(ctx, e))
}

// conv takes a hexadecimal constant as its number, whatever base it is told.
func conv(a *arguments) any {
	from := a.integer(1)
	if number, base := hexNumber(a.call.args[0]), max(from, -from); number != nil && a.text(0) != "" && base >= 2 && base <= 36 {
		return rebased(strconv.FormatUint(number.Uint64(), 10), 10, a.integer(2))
	}
	return rebased(a.text(0), from, a.integer(2))
}

// rebased is CONV. A negative base reads or prints a signed number.
func rebased(text string, from, to int) any {
	const digits = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	in, out := max(from, -from), max(to, -to)
	if text == "" || min(in, out) < 2 || max(in, out) > len(digits) {
		return nil
	}
	text, negative := strings.CutPrefix(strings.ToUpper(strings.TrimLeft(text, " \t+")), "-")
	n, err := strconv.ParseUint("0"+text[:len(text)-len(strings.TrimLeft(text, digits[:in]))], in, 64)
	switch {
	case from < 0 && negative:
		n = -min(n, 1<<63)
	case from < 0:
		n = min(n, math.MaxInt64)
	case negative && err == nil:
		n = -n
	}
	if to < 0 {
		return strings.ToUpper(strconv.FormatInt(int64(n), out))
	}
	return strings.ToUpper(strconv.FormatUint(n, out))
}

// separators are the thousands' separator and the point of FORMAT's locales.
var separators = map[string][2]string{
	"en_us": {",", "."}, "en_gb": {",", "."}, "en_ca": {",", "."}, "en_au": {",", "."}, "ja_jp": {",", "."}, "zh_cn": {",", "."},
	"de_de": {".", ","}, "da_dk": {".", ","}, "nb_no": {".", ","}, "no_no": {".", ","}, "es_es": {".", ","}, "de_ch": {"'", "."},
	"fr_fr": {"", ","}, "it_it": {"", ","}, "nl_nl": {"", ","}, "pt_br": {"", ","}, "pt_pt": {"", ","}, "pl_pl": {"", ","},
	"sv_se": {" ", ","}, "fi_fi": {" ", ","}, "ru_ru": {" ", ","},
}

func formatNumber(a *arguments) any {
	places, value, locale := max(min(a.integer(1), types.DecimalTypeMaxScale), 0), sqlvalue.Scalar(a.values[0]), "en_US"
	if a.has(2) {
		locale = a.text(2)
	}
	marks, ok := separators[strings.ToLower(locale)]
	if !ok {
		return fault.NotSupported("FORMAT in the locale %.16q", locale)
	}
	if x, ok := value.(float64); ok {
		value = roundDouble(x, places, math.RoundToEven)
	}
	number := sqlvalue.ToScale(sqlvalue.DecimalOf(nil, value), places, apd.RoundHalfUp)
	text := humanize.BigComma(sqlvalue.ToScale(number, 0, apd.RoundDown).Coeff.MathBigInt())
	if text = strings.ReplaceAll(text, ",", marks[0]); places > 0 {
		_, fraction, _ := strings.Cut(number.Text('f'), ".")
		text += marks[1] + fraction
	}
	if x, _ := value.(float64); number.Negative || math.Signbit(x) {
		return "-" + text
	}
	return text
}

// ErrNoLogarithm is the number of the warning that an argument has none.
const ErrNoLogarithm = 3020

func noLogarithm(a *arguments) any {
	a.ctx.Warn(ErrNoLogarithm, "Invalid argument for logarithm")
	return nil
}

// logarithmTo takes 0 for the base e.
func logarithmTo(base float64) builtin {
	return builtin{takes: takes{asDouble}, gives: aDouble, body: func(a *arguments) any {
		if a.double(0) <= 0 {
			return noLogarithm(a)
		}
		return logarithm(a.double(0), base)
	}}
}
