package sqlexpr

import (
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// rewrite returns what takes the place of an expression, which may be the expression itself.
type rewrite = func(*sql.Context, sql.Expression) sql.Expression

// each applies change to every element.
func each(list []sql.Expression, change func(sql.Expression) sql.Expression) []sql.Expression {
	changed := make([]sql.Expression, len(list))
	for i, e := range list {
		changed[i] = change(e)
	}
	return changed
}

// mapped is each, for a change that needs the context.
func mapped(ctx *sql.Context, list []sql.Expression, change rewrite) []sql.Expression {
	return each(list, func(e sql.Expression) sql.Expression { return change(ctx, e) })
}

// rewriting adapts a correction to the engine's walks, which must be told whether it changed anything.
func rewriting(change func(*sql.Context, sql.Expression) (sql.Expression, error)) transform.ExprFunc {
	return func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if err := ctx.Err(); err != nil {
			return nil, transform.SameTree, err
		}
		changed, err := change(ctx, e)
		return changed, transform.TreeIdentity(err != nil || Same(changed, e)), err
	}
}

// Same reports whether a correction has left an expression as it was.
func Same(a, b sql.Expression) bool {
	as, isList := a.(expression.Tuple)
	bs, _ := b.(expression.Tuple)
	if isList {
		return slices.EqualFunc(as, bs, Same)
	}
	return reflect.TypeOf(a) == reflect.TypeOf(b) && (reflect.TypeOf(a).Kind() != reflect.Pointer || a == b)
}

func isA[E sql.Expression](e sql.Expression) bool {
	_, ok := e.(E)
	return ok
}

func hasType(ctx *sql.Context, list []sql.Expression, is func(sql.Type) bool) bool {
	return slices.ContainsFunc(list, func(e sql.Expression) bool { return is(e.Type(ctx)) })
}

func allOfType(ctx *sql.Context, list []sql.Expression, is func(sql.Type) bool) bool {
	return !hasType(ctx, list, func(t sql.Type) bool { return !is(t) })
}
