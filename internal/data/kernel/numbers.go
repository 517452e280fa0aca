package kernel

import (
	"hash/crc32"
	"math"
	"math/bits"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/sqlexpr"
)

// mostDigits bounds an exact number's digits and its scale, so that the sum of two fits an int64.
const mostDigits = 18

var tenTo = [mostDigits + 1]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

func abs(x int64) int64 { return max(x, -x) }

// HasAtMost reports whether an exact number has no more than so many digits.
func (v *Value) HasAtMost(digits int) bool {
	return uint64(abs(v.Digits)) < uint64(tenTo[min(digits, mostDigits)])
}

func (v *Value) inRange() bool { return v.HasAtMost(mostDigits) && v.Scale <= mostDigits }

func multiply(x, y int64) (product int64, ok bool) {
	high, low := bits.Mul64(uint64(abs(x)), uint64(abs(y)))
	return x * y, high == 0 && low < uint64(tenTo[mostDigits])
}

// AtScale returns the digits of an exact number at another scale, rounded half away from zero.
func (v *Value) AtScale(scale int) (digits int64, ok bool) {
	switch {
	case scale == v.Scale:
		return v.Digits, true
	case scale > mostDigits:
		return 0, false
	case scale > v.Scale:
		return multiply(v.Digits, tenTo[scale-v.Scale])
	}
	unit := tenTo[v.Scale-scale]
	if v.Digits < 0 {
		return (v.Digits - unit/2) / unit, true
	}
	return (v.Digits + unit/2) / unit, true
}

// rescale gives k the value of an exact number at a scale.
func (k *Kernel) rescale(from *Value, scale int) (ok bool) {
	k.Digits, ok = from.AtScale(scale)
	k.Scale = scale
	return ok
}

// aligned returns two exact numbers at the greater of their scales.
func aligned(a, b *Value) (x, y int64, scale int, ok bool) {
	scale = max(a.Scale, b.Scale)
	x, okX := a.AtScale(scale)
	y, okY := b.AtScale(scale)
	return x, y, scale, okX && okY
}

// readNumeral reads digits, with perhaps a minus before them and a point among them.
func (v *Value) readNumeral(text []byte) bool {
	negative := len(text) > 0 && text[0] == '-'
	if negative {
		text = text[1:]
	}
	digits, scale := int64(0), 0
	for i, c := range text {
		switch {
		case c-'0' <= 9:
			digits = digits*10 + int64(c-'0')
		case c == '.' && scale == 0 && i > 0 && i < len(text)-1:
			scale = len(text) - 1 - i
		default:
			return false
		}
	}
	if negative {
		digits = -digits
	}
	v.Digits, v.Scale = digits, scale
	return len(text) > 0 && len(text) <= mostDigits && (digits != 0 || !negative) // the engine keeps a zero's sign
}

// AsDouble returns the value of any kernel as a DOUBLE.
func (k *Kernel) AsDouble() (x float64, ok bool) {
	if k.Kind == Double {
		return k.Double, true
	}
	if k.Kind == Text && !k.readNumeral(k.Text) || k.Kind == Exact && k.Digits == 0 && types.IsDecimal(k.typ) {
		return 0, false
	}
	// A double holds both numbers exactly, so the quotient is rounded as the numeral would be.
	return float64(k.Digits) / float64(tenTo[k.Scale]), abs(k.Digits) <= 1<<53
}

func (k *Kernel) arithmetic(operator string, args []*Kernel) {
	a, b := args[0], args[1]
	if k.Kind == Double {
		k.apply(func() bool { return k.onDoubles(operator, a, b) }, args)
	} else if have(args, Exact, Exact) {
		leastScale, unsigned := k.typeScale(), types.IsUnsigned(k.typ)
		k.apply(func() bool {
			return k.onExact(operator, &a.Value, &b.Value) && k.inRange() && (!unsigned || k.Digits >= 0) &&
				k.rescale(&k.Value, max(k.Scale, leastScale))
		}, args)
	}
}

func (k *Kernel) onDoubles(operator string, a, b *Kernel) bool {
	x, okX := a.AsDouble()
	y, okY := b.AsDouble()
	switch operator {
	case "+":
		k.Double = x + y
	case "-":
		k.Double = x - y
	case "*":
		k.Double = x * y
	case "/":
		k.Double = x / y
	default:
		k.Double = math.Mod(x, y)
	}
	return okX && okY && math.Abs(k.Double) <= math.MaxFloat64
}

func (k *Kernel) onExact(operator string, a, b *Value) (ok bool) {
	if operator == "*" {
		k.Digits, ok = multiply(a.Digits, b.Digits)
		k.Scale = a.Scale + b.Scale
		return ok
	}
	x, y, scale, ok := aligned(a, b)
	switch k.Scale = scale; {
	case operator == "+":
		k.Digits = x + y
	case operator == "-":
		k.Digits = x - y
	case !ok || y == 0:
		return false
	case operator == "%":
		k.Digits = x % y
	case operator == "div":
		k.Digits, k.Scale = x/y, 0
	default:
		k.Scale = sqlexpr.QuotientScale(a.Scale, b.Scale)
		x, ok = a.AtScale(k.Scale + b.Scale)
		k.Digits = x / b.Digits
	}
	return ok
}

// exactFunction returns the body of a function that gives an exact number, or nil.
func (k *Kernel) exactFunction(name string, args []*Kernel) body {
	a := args[0]
	switch {
	case strings.HasPrefix(name, "convert(%s, ") && (a.Kind == Exact || a.Kind == Text):
		return k.cast(a)
	case name == "length" && a.Kind == Text:
		return func() bool { k.Digits = int64(len(a.Text)); return true }
	case name == "char_length" && a.Kind == Text:
		return func() bool { k.Digits = int64(utf8.RuneCount(a.Text)); return true }
	case name == "crc32" && a.Kind == Text:
		return func() bool { k.Digits = int64(crc32.ChecksumIEEE(a.Text)); return true }
	case a.Kind != Exact:
		return nil
	}
	scale := k.typeScale()
	switch name {
	case "-(%s)":
		return func() bool { k.Digits, k.Scale = -a.Digits, a.Scale; return true }
	case "abs":
		return func() bool { k.Digits, k.Scale = abs(a.Digits), a.Scale; return true }
	case "rounded", "merged":
		return func() bool { return k.rescale(&a.Value, scale) }
	case "round":
		return func() bool { return placesOf(args) >= int64(scale) && k.rescale(&a.Value, scale) }
	}
	return nil
}

// placesOf returns the second argument of ROUND.
func placesOf(args []*Kernel) int64 {
	if len(args) == 1 {
		return 0
	}
	return args[1].Digits
}

func (k *Kernel) doubleFunction(name string, args []*Kernel) body {
	a := args[0]
	switch {
	case name == "numeric" || name == "double":
		return func() (ok bool) { k.Double, ok = a.AsDouble(); return ok }
	case a.Kind != Double:
		return nil
	case name == "round":
		return func() bool {
			places := placesOf(args)
			if places < 0 || places > mostDigits {
				return false
			}
			unit := float64(tenTo[places])
			k.Double = math.RoundToEven(a.Double*unit) / unit
			return !math.IsInf(k.Double, 0)
		}
	}
	negate := func(x float64) float64 { return -x }
	if f := map[string]func(float64) float64{"-(%s)": negate, "abs": math.Abs, "floor": math.Floor, "ceil": math.Ceil}[name]; f != nil {
		return func() bool { k.Double = f(a.Double); return true }
	}
	return nil
}

// cast is CAST AS SIGNED, UNSIGNED or DECIMAL.
func (k *Kernel) cast(a *Kernel) body {
	scale, precision, unsigned := k.typeScale(), mostDigits, types.IsUnsigned(k.typ)
	decimal, isDecimal := k.typ.(sql.DecimalType)
	if isDecimal {
		precision = int(decimal.Precision())
	}
	return func() bool {
		if a.Kind == Text && (!a.readNumeral(a.Text) || a.Scale > 0 && !isDecimal) {
			return false
		}
		return k.rescale(&a.Value, scale) && k.HasAtMost(precision) && (!unsigned || a.Digits >= 0)
	}
}
