package dialect

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// operandsOf returns the places in a node that hold an expression whose type matters.
func operandsOf(node sqlparser.SQLNode) (places []*sqlparser.Expr) {
	computed := func(all ...*sqlparser.Expr) []*sqlparser.Expr { // a constant that is only compared or stored is right as it is
		return slices.DeleteFunc(all, func(e *sqlparser.Expr) bool { return isConstant(*e) })
	}
	switch n := node.(type) {
	case *sqlparser.AliasedExpr:
		return append(places, &n.Expr)
	case *sqlparser.BinaryExpr:
		return append(places, &n.Left, &n.Right)
	case *sqlparser.UnaryExpr:
		return append(places, &n.Expr)
	case *sqlparser.ParenExpr:
		return append(places, &n.Expr)
	case *sqlparser.CaseExpr:
		for _, when := range n.Whens {
			places = append(places, &when.Cond, &when.Val)
		}
		return append(places, &n.Expr, &n.Else)
	case *sqlparser.ConvertExpr:
		return computed(&n.Expr)
	case *sqlparser.ComparisonExpr:
		return computed(&n.Left, &n.Right)
	case *sqlparser.RangeCond:
		return computed(&n.Left, &n.From, &n.To)
	case *sqlparser.AssignmentExpr:
		return computed(&n.Expr)
	case *sqlparser.TimestampFuncExpr:
		return computed(&n.Expr1, &n.Expr2)
	case sqlparser.ValTuple:
		for i := range n {
			if !isConstant(n[i]) {
				places = append(places, &n[i])
			}
		}
	}
	return places
}

// typedKey is for GROUP BY and ORDER BY, where a constant is a column's position.
func typedKey(key sqlparser.Expr) sqlparser.Expr {
	if isConstant(key) {
		return key
	}
	return withOwnType(key)
}

func isConstant(e sqlparser.Expr) bool {
	_, ok := e.(*sqlparser.SQLVal)
	return ok
}

// withOwnType wraps an expression to which the engine may give another type than MySQL does.
func withOwnType(e sqlparser.Expr) sqlparser.Expr {
	var mistyped bool
	switch e := e.(type) {
	case *sqlparser.SQLVal:
		mistyped = e.Type == sqlparser.IntVal && len(e.Val) > 2 || e.Type == sqlparser.ValArg
	case *sqlparser.ColName:
		mistyped = strings.HasPrefix(e.Name.String(), "@") && !strings.HasPrefix(e.Name.String(), "@@")
	case *sqlparser.FuncExpr:
		mistyped = slices.Contains(timeFunctions, e.Name.Lowered())
	case *sqlparser.ConvertExpr:
		if scale := 0; strings.EqualFold(e.Type.Type, "time") {
			if e.Type.Length != nil {
				scale, _ = strconv.Atoi(string(e.Type.Length.Val)) // the grammar has only digits here
			}
			return onceBuilt(e, func(_ *sql.Context, cast sql.Expression) (sql.Expression, error) {
				return roundTime(cast, min(scale, microDigits)), nil
			})
		}
	case *sqlparser.BinaryExpr, *sqlparser.UnaryExpr, *sqlparser.CaseExpr, *sqlparser.TimestampFuncExpr, *sqlparser.ExtractFuncExpr:
		mistyped = true
	}
	if mistyped {
		return onceBuilt(e, correctOperator)
	}
	return e
}

// keepDigits protects a decimal constant that is compared with a column. The
// engine would round it to the column's scale, so that 1.01 > 1.005 would be false.
func keepDigits(operand sqlparser.Expr) sqlparser.Expr {
	if enclosed, ok := operand.(*sqlparser.ParenExpr); ok {
		enclosed.Expr = keepDigits(enclosed.Expr)
	}
	if value, ok := operand.(*sqlparser.SQLVal); !ok || (value.Type != sqlparser.FloatVal && value.Type != sqlparser.ValArg) {
		return operand
	}
	return onceBuilt(operand, func(_ *sql.Context, e sql.Expression) (sql.Expression, error) {
		if literal, ok := e.(*expression.Literal); ok {
			if typ, ok := literal.Typ.(sql.DecimalType); ok && typ.Scale() > 0 {
				return expression.NewLiteral(literal.Value(), types.CreateLiteralDecimalType(types.DecimalTypeMaxPrecision+1, typ.Scale())), nil
			}
		}
		return e, nil
	})
}

// onceBuilt has the engine pass an expression through change as soon as it has built it.
// What uses the expression, a derived table too, then sees the corrected type.
func onceBuilt(e sqlparser.Expr, change func(*sql.Context, sql.Expression) (sql.Expression, error)) sqlparser.Expr {
	return sqlparser.InjectedExpr{Auth: unchecked, Expression: &pending{e, change}, Children: sqlparser.Exprs{e}}
}

type pending struct {
	written sqlparser.Expr
	change  func(*sql.Context, sql.Expression) (sql.Expression, error)
}

func (p *pending) String() string { return sqlparser.String(p.written) }

func (p *pending) WithResolvedChildren(ctx context.Context, children []any) (any, error) {
	return p.change(ctx.(*sql.Context), children[0].(sql.Expression))
}
