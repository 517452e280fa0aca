package gateway

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// keepEscapes spells out the ESCAPE of a LIKE whose pattern may hold a backslash.
// Without one, the engine turns the pattern into a range and leaves the backslash in.
func keepEscapes(like *sqlparser.ComparisonExpr, bindings map[string]sqlparser.Expr) {
	if like.Escape != nil || (like.Operator != sqlparser.LikeStr && like.Operator != sqlparser.NotLikeStr) {
		return
	}
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) { // never fails
		value, ok := node.(*sqlparser.SQLVal)
		if ok && value.Type == sqlparser.ValArg {
			value, _ = bindings[string(value.Val[1:])].(*sqlparser.SQLVal)
		}
		if ok && (value == nil || slices.Contains(value.Val, '\\')) {
			like.Escape = sqlparser.NewStrVal([]byte{'\\'})
		}
		return true, nil
	}, like.Right)
}

// dropEscapes is for SHOW ... LIKE, which has no ESCAPE. An escaped underscore then still matches itself.
func dropEscapes(filter *sqlparser.ShowFilter) {
	if filter != nil {
		filter.Like = strings.ReplaceAll(filter.Like, `\_`, "_")
	}
}

// keepDigits protects a decimal constant that is compared with a column. The
// engine would round it to the column's scale, so that 1.01 > 1.005 would be false.
func keepDigits(operand sqlparser.Expr) sqlparser.Expr {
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
