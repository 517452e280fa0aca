package sqlexpr

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlvalue"
)

// AnyValue is ANY_VALUE, which only exempts its argument from ONLY_FULL_GROUP_BY. The engine takes it for an aggregate.
func AnyValue(ctx *sql.Context, e sql.Expression) sql.Expression {
	isField := func(_ *sql.Context, part sql.Expression) bool { return isA[*expression.GetField](part) }
	if isUntyped(e) && !transform.InspectExpr(ctx, e, isField) { // a parameter has yet to take its type, and needs no exemption
		return e
	}
	return anyValue{expression.NewAlias(ctx, "any_value", refusingBits("in ANY_VALUE")(ctx, e))}
}

// AnyValueOf is AnyValue in a tree. It gives an ENUM's label, but in a table's definition its place, which stored rows were made with.
func AnyValueOf(tree ast.Expr) ast.Expr {
	return onceBuilt(tree, func(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
		if !sqlvalue.IsInDefinition(ctx) && ctx.Value(orderOfJSONKey{}) == nil {
			e = EnumCheck{Context: ctx}.Label(e)
		}
		return AnyValue(ctx, e), nil
	})
}

// IsAnyValue reports whether e is a call of ANY_VALUE.
func IsAnyValue(e sql.Expression) bool { return isA[anyValue](e) }

type anyValue struct{ *expression.Alias }

func (a anyValue) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return anyValue{expression.NewAlias(ctx, a.Name(), children[0])}, nil
}
