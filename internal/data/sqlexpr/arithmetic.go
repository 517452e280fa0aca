package sqlexpr

import (
	"math"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/sqlvalue"
)

// Arithmetic makes the operator op, which is + - * / % or div.
func Arithmetic(ctx *sql.Context, left, right sql.Expression, op string) (sql.Expression, error) {
	if isA[*expression.Interval](left) {
		left, right = right, left
	}
	if interval, ok := right.(*expression.Interval); ok {
		return shift(ctx, left, interval, op == "-"), nil
	}
	if err := singleValues(ctx, left, right); err != nil {
		return nil, err
	}
	operands := TypeParameters(ctx, left, right)
	if hasType(ctx, operands, types.IsTime) { // a parameter that is no date is a number
		operands = each(operands, func(e sql.Expression) sql.Expression { return withParameters(ctx, e, numberLiteral) })
	}
	left, right = asNumeric(ctx, operands[0]), asNumeric(ctx, operands[1])
	a := &arithmetic{Arithmetic: expression.NewArithmetic(left, right, op)}
	l, r := left.Type(ctx), right.Type(ctx)
	switch a.whole = isWhole(l) && isWhole(r) && op != "/"; {
	case a.whole || op == "div":
		a.typ = types.Int64
		if (isUnsigned(l) || isUnsigned(r) && op != "%") && (op != "-" || !signedSubtraction(ctx)) {
			a.typ = types.Uint64
		}
	case !isExact(l) || !isExact(r):
		a.typ = types.Float64
	case op == "/":
		a.typ = Fixed(Scale(ctx, left) + QuotientDigits)
	case op == "*":
		a.typ = Fixed(Scale(ctx, left) + Scale(ctx, right))
	default:
		a.typ = Fixed(max(Scale(ctx, left), Scale(ctx, right)))
	}
	return a, nil
}

func signedSubtraction(ctx *sql.Context) bool {
	return sql.LoadSqlMode(ctx).ModeEnabled("NO_UNSIGNED_SUBTRACTION")
}

func correctArithmetic(ctx *sql.Context, e expression.ArithmeticOp) (sql.Expression, error) {
	return Arithmetic(ctx, e.Left(), e.Right(), strings.ToLower(e.Operator()))
}

// arithmetic takes the place of the engine's operators, in which integers wrap round and quotients lose their spare digits.
type arithmetic struct {
	*expression.Arithmetic
	typ sql.Type
	// whole is set if both operands and the result are integers.
	whole bool
}

func (a *arithmetic) Type(*sql.Context) sql.Type { return a.typ }

// DependsOnMode reports whether e is a subtraction that NO_UNSIGNED_SUBTRACTION has made signed, as another node would not.
func DependsOnMode(ctx *sql.Context, e sql.Expression) bool {
	a, ok := e.(*arithmetic)
	return ok && a.Op == "-" && a.typ == types.Int64 && hasType(ctx, a.Children(), isUnsigned)
}

func (a *arithmetic) divides() bool { return a.Op == "/" || a.Op == "%" || a.Op == "div" }

func (a *arithmetic) IsNullable(ctx *sql.Context) bool {
	return a.divides() || a.LeftChild.IsNullable(ctx) || a.RightChild.IsNullable(ctx)
}

func (a *arithmetic) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return Arithmetic(ctx, children[0], children[1], a.Op)
}

func (a *arithmetic) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	left, err := a.LeftChild.Eval(ctx, row)
	if err != nil || left == nil {
		return nil, err
	}
	right, err := a.RightChild.Eval(ctx, row)
	switch {
	case err != nil || right == nil:
		return nil, err
	case a.divides() && isZero(right):
		ctx.Warn(expression.ERDivisionByZero, "Division by 0")
		return nil, nil
	case a.whole:
		var x, y apd.BigInt
		return a.onIntegers(bigOf(&x, left), bigOf(&y, right))
	case a.typ == types.Float64:
		return a.onDoubles(sqlvalue.DoubleOf(ctx, left), sqlvalue.DoubleOf(ctx, right))
	default:
		return a.onDecimals(sqlvalue.DecimalOf(ctx, left), sqlvalue.DecimalOf(ctx, right))
	}
}

func isZero(value any) bool {
	if number, ok := value.(*apd.Decimal); ok {
		return number.IsZero()
	}
	return sqlvalue.DoubleOf(nil, value) == 0
}

func bigOf(into *apd.BigInt, value any) *apd.BigInt {
	bits, negative := sqlvalue.BitsOf(nil, value)
	if negative {
		return into.SetInt64(int64(bits))
	}
	return into.SetUint64(bits)
}

func (a *arithmetic) onIntegers(x, y *apd.BigInt) (any, error) {
	var result apd.BigInt
	switch a.Op {
	case "+":
		result.Add(x, y)
	case "-":
		result.Sub(x, y)
	case "*":
		result.Mul(x, y)
	case "%":
		result.Rem(x, y)
	default:
		result.Quo(x, y)
	}
	switch {
	case a.typ == types.Int64 && result.IsInt64():
		return result.Int64(), nil
	case a.typ == types.Int64:
		return nil, sqlvalue.OutOfRange("BIGINT", a)
	case result.IsUint64() || result.Sign() == 0:
		return result.Uint64(), nil
	default:
		return nil, sqlvalue.OutOfRange("BIGINT UNSIGNED", a)
	}
}

func (a *arithmetic) onDoubles(x, y float64) (any, error) {
	switch a.Op {
	case "+":
		x += y
	case "-":
		x -= y
	case "*":
		x *= y
	case "%":
		x = math.Mod(x, y)
	default:
		x /= y
	}
	if math.IsInf(x, 0) {
		return nil, sqlvalue.OutOfRange("DOUBLE", a)
	}
	return x, nil
}

// mostDigits is how many digits MySQL computes with, in groups of groupDigits on either side of the point.
const mostDigits, groupDigits = 81, 9

func wholeGroups(digits int) int {
	return (max(digits, 0) + groupDigits - 1) / groupDigits * groupDigits
}

func (a *arithmetic) onDecimals(x, y *apd.Decimal) (_ any, err error) {
	result := new(apd.Decimal)
	switch a.Op {
	case "+":
		_, err = apd.BaseContext.Add(result, x, y)
	case "-":
		_, err = apd.BaseContext.Sub(result, x, y)
	case "*":
		_, err = apd.BaseContext.Mul(result, x, y)
	case "/":
		result = Quotient(x, y)
	default:
		scale := int(max(-x.Exponent, -y.Exponent, 0))
		dividend, divisor := signedDigits(sqlvalue.Padded(x, scale)), signedDigits(sqlvalue.Padded(y, scale))
		if a.Op == "div" {
			return a.onIntegers(dividend, divisor)
		}
		result = apd.NewWithBigInt(dividend.Rem(dividend, divisor), int32(-scale))
	}
	room := mostDigits - wholeGroups(int(result.NumDigits())+int(result.Exponent))
	if err != nil || room < 0 {
		return nil, sqlvalue.OutOfRange("DECIMAL", a)
	}
	return sqlvalue.ToScale(result, min(max(int(-result.Exponent), int(a.typ.(sql.DecimalType).Scale())), room), apd.RoundDown), nil
}

func signedDigits(number *apd.Decimal) *apd.BigInt {
	if number.Negative {
		return new(apd.BigInt).Neg(&number.Coeff)
	}
	return new(apd.BigInt).Set(&number.Coeff)
}

// Quotient divides by a number other than zero, to as many places as MySQL does. Those past QuotientDigits are spare.
func Quotient(x, y *apd.Decimal) *apd.Decimal {
	left, right := int(max(-x.Exponent, 0)), int(max(-y.Exponent, 0))
	scale := QuotientScale(left, right)
	dividend := signedDigits(sqlvalue.Padded(x, scale+right))
	return sqlvalue.ToScale(apd.NewWithBigInt(dividend.Quo(dividend, signedDigits(sqlvalue.Padded(y, right))), int32(-scale)), scale, apd.RoundDown)
}

// QuotientScale is how many places Quotient gives, for a dividend and a divisor with so many.
func QuotientScale(left, right int) int {
	return max(wholeGroups(left)+wholeGroups(right), wholeGroups(left+right+QuotientDigits))
}

const negation = "-(%s)"

// negate is the unary minus. The engine's wraps round in a column's own width.
func negate(ctx *sql.Context, e sql.Expression) sql.Expression {
	e = asNumeric(ctx, Padded(ctx, e))
	typ := widened(e.Type(ctx))
	if isWhole(typ) {
		typ = types.Int64
		if value, ok := constant(ctx, e); ok {
			if bits, negative := sqlvalue.BitsOf(nil, value); bits > 1<<63 || negative {
				typ = Fixed(0)
			}
		}
	}
	return operator(negation, typ, func(a *arguments) any {
		if typ == types.Float64 {
			return -a.double(0)
		}
		return a.exactly(new(apd.Decimal).Neg(a.decimal(0)))
	}, e)
}

// widened is the type of a result that has the kind and the places of a number.
func widened(t sql.Type) sql.Type {
	switch exact, ok := t.(sql.DecimalType); {
	case ok:
		return Fixed(int(exact.Scale()))
	case isUnsigned(t):
		return types.Uint64
	case isWhole(t):
		return types.Int64
	default:
		return types.Float64
	}
}

var bitOperators = map[string]func(x, y uint64) uint64{
	"&":  func(x, y uint64) uint64 { return x & y },
	"|":  func(x, y uint64) uint64 { return x | y },
	"^":  func(x, y uint64) uint64 { return x ^ y },
	"<<": func(x, y uint64) uint64 { return x << y },
	">>": func(x, y uint64) uint64 { return x >> y },
}

func bitOperator(ctx *sql.Context, op string, operands []sql.Expression) sql.Expression {
	apply := bitOperators[op]
	return operator("(%s "+op+" %s)", types.Uint64, func(a *arguments) any {
		return apply(a.values[0].(uint64), a.values[1].(uint64))
	}, mapped(ctx, operands, asBits)...)
}
