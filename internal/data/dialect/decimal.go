package dialect

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Fixed is the widest DECIMAL with so many places.
func Fixed(scale int) sql.Type {
	return types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, uint8(min(scale, types.DecimalTypeMaxScale)))
}

// QuotientDigits is how many more places a quotient has than its dividend.
const QuotientDigits = 4

// Scale returns how many digits e's values have after the point. The engine gives the most to a DECIMAL that it knows nothing of.
func Scale(ctx *sql.Context, e sql.Expression) int {
	if op, ok := e.(expression.ArithmeticOp); ok && types.IsDecimal(e.Type(ctx)) { // its type counts a quotient's spare digits
		switch left, right := Scale(ctx, op.Left()), Scale(ctx, op.Right()); op.Operator() {
		case "/":
			return left + QuotientDigits
		case "*":
			return left + right
		default:
			return max(left, right)
		}
	}
	switch t := e.Type(ctx).(type) {
	case sql.DecimalType:
		return int(t.Scale())
	case sql.DatetimeType:
		return t.Precision()
	default:
		return 0
	}
}

// Unrounded lets a quotient keep the spare digits that MySQL rounds away only to print it.
// The engine rounds at the outermost operator, so 0.12496 would go to 0.1250, and ROUND would make that 0.13.
func Unrounded(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !types.IsDecimal(e.Type(ctx)) || !hasQuotient(ctx, e) {
		return e
	}
	switch c := e.(type) {
	case expression.ArithmeticOp:
		own, err := transform.Clone(ctx, e) // an operator marks its operands
		if err != nil {
			return e
		}
		scale, zero := Scale(ctx, e), expression.NewLiteral(apd.New(0, -types.DecimalTypeMaxScale), Fixed(types.DecimalTypeMaxScale))
		return wrap("unrounded", expression.NewPlus(own, zero), Fixed(scale), func(ctx *sql.Context, value any) (any, error) {
			number, _ := new(apd.Decimal).Reduce(value.(*apd.Decimal))
			return padded(number, scale), nil
		})
	case *call:
		if c.choose == nil && c.name != "retyped" {
			return e
		}
	case *expression.Alias, *expression.Case, *expression.UnaryMinus, *function.AbsVal:
	default:
		return e
	}
	if changed, err := e.WithChildren(ctx, mapped(ctx, e.Children(), Unrounded)...); err == nil {
		return changed
	}
	return e
}

func hasQuotient(ctx *sql.Context, e sql.Expression) bool {
	return transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool { return isA[*expression.Div](e) })
}

// padded returns number with zeros added up to a Scale, if that is known.
func padded(number *apd.Decimal, scale int) *apd.Decimal {
	if int(-number.Exponent) < scale && scale < types.DecimalTypeMaxScale {
		if longer, err := sql.DecimalRound(number, int32(scale)); err == nil {
			return longer
		}
	}
	return number
}
