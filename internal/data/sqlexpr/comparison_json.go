package sqlexpr

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

type orderOfJSONKey struct{}

// WithOrderOfJSON binds BETWEEN and CASE as 0.6.0 did, to compare JSON as = and < do. Generated columns and indexes hold such values.
func WithOrderOfJSON(ctx *sql.Context) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, orderOfJSONKey{}, true))
}

// withoutJSON is for the comparisons in which MySQL takes JSON for its text, or beside a number for a DOUBLE.
func withoutJSON(ctx *sql.Context, sides ...sql.Expression) []sql.Expression {
	if !hasType(ctx, sides, types.IsJSON) || hasType(ctx, sides, isTemporal) || ctx.Value(orderOfJSONKey{}) != nil {
		return sides
	}
	if hasType(ctx, sides, isNumber) {
		return mapped(ctx, sides, asDouble)
	}
	return mapped(ctx, sides, asText)
}

// CastJSON spells what withoutJSON does to the sides of a comparison, given also their bound forms.
func CastJSON(ctx *sql.Context, sides []ast.Expr, bound []sql.Expression) []ast.Expr {
	sides = slices.Clone(sides)
	for i, converted := range withoutJSON(ctx, bound...) {
		switch to := converted.Type(ctx); {
		case !types.IsJSON(bound[i].Type(ctx)):
		case isNumber(to):
			sides[i] = &ast.ConvertExpr{Name: "cast", Expr: sides[i], Type: &ast.ConvertType{Type: "double"}}
		case isText(to):
			text := &ast.ConvertExpr{Name: "cast", Expr: sides[i], Type: &ast.ConvertType{Type: "char"}}
			sides[i] = &ast.CollateExpr{Expr: text, Collation: jsonTextType.Collation().Name()}
		}
	}
	return sides
}
