package dialect

import (
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
)

// correctOperator gives an operator the type that it has in MySQL.
func correctOperator(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case *expression.Literal: // the engine makes a constant such as 200 unsigned, and what comes of it
		if types.IsUnsigned(e.Typ) && e.Typ != types.Uint64 {
			number, err := integer(ctx, e.Value())
			return expression.NewLiteral(int64(number), types.Int64), err
		}
	case *expression.Arithmetic, *expression.Mod, *expression.IntDiv:
		return correctArithmetic(ctx, e.(expression.ArithmeticOp))
	case *expression.UnaryMinus: // it would wrap round in the column's own width
		if types.IsUnsigned(e.Child.Type(ctx)) {
			return expression.NewUnaryMinus(converted(e.Child, commonType(ctx, e.Child, expression.NewLiteral(int8(0), types.Int8)))), nil
		}
		return e.WithChildren(ctx, asDouble(ctx, e.Child))
	case *expression.Case:
		var results []sql.Expression
		if e.Else != nil {
			results = append(results, e.Else)
		}
		for _, branch := range e.Branches {
			results = append(results, branch.Value)
		}
		if typ := commonType(ctx, results...); types.IsDecimal(typ) || types.IsTime(typ) {
			return retyped(e, typ), nil
		}
	case *function.Extract:
		return correctExtract(ctx, e)
	default:
		return correctTime(ctx, e)
	}
	return e, nil
}

// Arithmetic makes the operator op, which is + - * % or div.
func Arithmetic(ctx *sql.Context, left, right sql.Expression, op string) (sql.Expression, error) {
	switch op {
	case "%":
		return correctArithmetic(ctx, expression.NewMod(left, right))
	case "div":
		return correctArithmetic(ctx, expression.NewIntDiv(left, right))
	default:
		return correctArithmetic(ctx, expression.NewArithmetic(left, right, op))
	}
}

func correctArithmetic(ctx *sql.Context, e expression.ArithmeticOp) (sql.Expression, error) {
	left, right, op := e.Left(), e.Right(), strings.ToLower(e.Operator())
	if isA[*expression.Interval](left) {
		left, right = right, left
	}
	switch {
	case isA[*expression.Interval](right) && op == "-":
		return correctTime(ctx, &function.DateSub{Date: left, Interval: right.(*expression.Interval)})
	case isA[*expression.Interval](right) && op == "+":
		return correctTime(ctx, &function.DateAdd{Date: left, Interval: right.(*expression.Interval)})
	case hasType(ctx, e.Children(), types.IsTimespan):
		return refused(ctx, retyped(left, types.Float64), "arithmetic on a TIME (use TIMEDIFF, TIME_TO_SEC or INTERVAL)"), nil
	case hasType(ctx, e.Children(), types.IsTime):
		return Arithmetic(ctx, dateAsNumber(ctx, left), dateAsNumber(ctx, right), op)
	case !isWhole(left.Type(ctx)) || !isWhole(right.Type(ctx)):
		return e, nil
	case isUnsigned(left.Type(ctx)) || isUnsigned(right.Type(ctx)) && op != "%":
		return &checked{expression.NewArithmetic(left, right, op), types.Uint64}, nil
	default:
		return &checked{expression.NewArithmetic(left, right, op), types.Int64}, nil
	}
}

var withoutPunctuation = strings.NewReplacer("-", "", ":", "", " ", "")

// dateAsNumber spells a DATE as YYYYMMDD, to which the engine would add six zeros, and a DATETIME with its fraction.
func dateAsNumber(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !types.IsTime(e.Type(ctx)) {
		return e
	}
	typ := sql.Type(types.Int64)
	if scale := Scale(ctx, e); scale > 0 {
		typ = Fixed(scale)
	}
	return wrap("number", asText(ctx, e), typ, func(ctx *sql.Context, value any) (any, error) {
		return convert(ctx, withoutPunctuation.Replace(value.(string)), typ)
	})
}

// checked is + - * % or DIV on integers, which in the engine wrap round.
type checked struct {
	*expression.Arithmetic
	typ sql.Type
}

func (c *checked) Type(*sql.Context) sql.Type { return c.typ }

func (c *checked) IsNullable(ctx *sql.Context) bool {
	return c.Op == "%" || c.Op == "div" || c.Arithmetic.IsNullable(ctx)
}

func (c *checked) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return Arithmetic(ctx, children[0], children[1], c.Op)
}

func (c *checked) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	var sides [2]apd.BigInt
	for i, side := range [2]sql.Expression{c.LeftChild, c.RightChild} {
		value, err := side.Eval(ctx, row)
		if err != nil || value == nil {
			return nil, err
		}
		if large, ok := value.(uint64); ok {
			sides[i].SetUint64(large)
		} else if small, err := integer(ctx, value); err != nil {
			return nil, err
		} else {
			sides[i].SetInt64(int64(small))
		}
	}
	var result apd.BigInt
	switch {
	case c.Op == "+":
		result.Add(&sides[0], &sides[1])
	case c.Op == "-":
		result.Sub(&sides[0], &sides[1])
	case c.Op == "*":
		result.Mul(&sides[0], &sides[1])
	case sides[1].Sign() == 0:
		ctx.Warn(expression.ERDivisionByZero, "Division by 0")
		return nil, nil
	case c.Op == "%":
		result.Rem(&sides[0], &sides[1])
	default:
		result.Quo(&sides[0], &sides[1])
	}
	switch {
	case c.typ == types.Uint64 && result.Sign() < 0:
		return nil, fault.New(fault.BadInput, "BIGINT UNSIGNED value is out of range in '%s'", c).WithCode(mysql.ERDataOutOfRange)
	case c.typ == types.Uint64 && result.IsUint64():
		return result.Uint64(), nil
	case c.typ == types.Int64 && result.IsInt64():
		return result.Int64(), nil
	default:
		return nil, fault.New(fault.BadInput, "BIGINT value is out of range in '%s'", c).WithCode(mysql.ERDataOutOfRange)
	}
}
