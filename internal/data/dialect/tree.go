package dialect

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// correctTree mends what the engine would lose when it reads a statement's tree.
func correctTree(node sqlparser.SQLNode) (descend bool, err error) {
	switch n := node.(type) {
	case *sqlparser.SetOp:
		if n != nil && n.With != nil { // which Walk passes over
			return true, sqlparser.Walk(correctTree, n.With)
		}
	case *sqlparser.Set:
		for _, e := range n.Exprs { // the engine would set it for the whole session
			if e.Scope == sqlparser.SetScope_None && strings.EqualFold(sqlparser.String(e.Expr), "'read only'") && e.Name.Name.EqualString("transaction") {
				return false, unsupported("SET TRANSACTION READ ONLY (use START TRANSACTION READ ONLY)")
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

// CorrectTree is for a statement that is about to be planned. It may be repeated on a prepared one.
func CorrectTree(stmt sqlparser.Statement) error { return sqlparser.Walk(correctTree, stmt) }

// keepDigits protects a decimal constant that is compared with a column. The
// engine would round it to the column's scale, so that 1.01 > 1.005 would be false.
func keepDigits(operand sqlparser.Expr) sqlparser.Expr {
	if enclosed, ok := operand.(*sqlparser.ParenExpr); ok {
		enclosed.Expr = keepDigits(enclosed.Expr)
	}
	constant := operand
	if signed, ok := operand.(*sqlparser.UnaryExpr); ok {
		constant = signed.Expr
	}
	if value, ok := constant.(*sqlparser.SQLVal); !ok || (value.Type != sqlparser.FloatVal && value.Type != sqlparser.ValArg) {
		return operand
	}
	return sqlparser.InjectedExpr{
		Auth:       sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE},
		Expression: wideDecimal(sqlparser.String(operand)),
		Children:   sqlparser.Exprs{operand},
	}
}

// wideDecimal gives a decimal literal a type that is wider than any column's. It holds the literal's text.
type wideDecimal string

func (w wideDecimal) String() string { return string(w) }

func (wideDecimal) WithResolvedChildren(_ context.Context, children []any) (any, error) {
	if literal, ok := children[0].(*expression.Literal); ok {
		if typ, ok := literal.Typ.(sql.DecimalType); ok && typ.Scale() > 0 {
			return expression.NewLiteral(literal.Value(), types.CreateLiteralDecimalType(types.DecimalTypeMaxPrecision+1, typ.Scale())), nil
		}
	}
	return children[0], nil
}
