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

	"bulkhead/internal/base/fault"
)

// unchecked marks a node that needs no privilege of its own. The tables inside it are still checked.
var unchecked = sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE}

// correctTree mends what the engine would lose when it reads a statement's tree.
func correctTree(node sqlparser.SQLNode) (descend bool, err error) {
	for _, operand := range operandsOf(node) {
		*operand = withOwnType(*operand)
	}
	switch n := node.(type) {
	case *sqlparser.Select:
		if n != nil && n.Having != nil {
			return true, spellTotals(n)
		}
	case *sqlparser.Order:
		if n != nil {
			n.Expr = correctKey(n.Expr)
		}
	case sqlparser.GroupBy:
		for i := range n {
			n[i] = correctKey(n[i])
		}
	case *sqlparser.SetOp:
		if n != nil && limitsSetOp(n.Left) {
			derived := &sqlparser.AliasedTableExpr{Expr: &sqlparser.Subquery{Select: n.Left}, As: sqlparser.NewTableIdent("limited"), Auth: unchecked}
			n.Left = &sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}}, From: sqlparser.TableExprs{derived}}
		}
		if n != nil && n.With != nil { // which Walk passes over
			return true, sqlparser.Walk(correctTree, n.With)
		}
	case *sqlparser.Set:
		for _, e := range n.Exprs { // the engine would set it for the whole session
			if e.Scope == sqlparser.SetScope_None && strings.EqualFold(sqlparser.String(e.Expr), "'read only'") && e.Name.Name.EqualString("transaction") {
				return false, fault.NotSupported("SET TRANSACTION READ ONLY (use START TRANSACTION READ ONLY)")
			}
		}
	case *sqlparser.ConvertExpr:
		if n.Type.Length != nil && strings.EqualFold(n.Type.Type, "char") { // the engine ignores the length
			whole := &sqlparser.ConvertExpr{Name: n.Name, Expr: n.Expr, Type: &sqlparser.ConvertType{Type: n.Type.Type}}
			arguments := sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: whole}, &sqlparser.AliasedExpr{Expr: n.Type.Length}}
			n.Expr, n.Type.Length = &sqlparser.FuncExpr{Name: sqlparser.NewColIdent("left"), Exprs: arguments}, nil
		}
	case *sqlparser.ComparisonExpr:
		n.Left, n.Right = keepDigits(n.Left), keepDigits(n.Right)
	case *sqlparser.GroupConcatExpr:
		if !strings.HasPrefix(sqlparser.String(n.Exprs), "concat(") || len(n.Exprs) > 1 { // the engine reads only the first, and prints it wrongly
			n.Exprs = sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: &sqlparser.FuncExpr{Name: sqlparser.NewColIdent("concat"), Exprs: n.Exprs}}}
		}
	}
	return true, nil
}

// limitsSetOp finds a LIMIT that the engine would move to the enclosing UNION.
func limitsSetOp(query sqlparser.SelectStatement) bool {
	if enclosed, ok := query.(*sqlparser.ParenSelect); ok {
		return limitsSetOp(enclosed.Select)
	}
	union, ok := query.(*sqlparser.SetOp)
	return ok && union.Limit != nil
}

// CorrectTree is for a statement that is about to be planned. It may be repeated on a prepared one.
func CorrectTree(stmt sqlparser.Statement) error { return sqlparser.Walk(correctTree, stmt) }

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
		return onceBuilt(e, correctBuilt)
	}
	return e
}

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

func isConstant(e sqlparser.Expr) bool {
	_, ok := e.(*sqlparser.SQLVal)
	return ok
}

// correctKey is for GROUP BY and ORDER BY, where a constant is a column's position.
func correctKey(key sqlparser.Expr) sqlparser.Expr {
	if isConstant(key) {
		return key
	}
	return withOwnType(key)
}
