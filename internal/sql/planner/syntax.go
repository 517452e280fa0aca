package planner

import (
	"context"
	"reflect"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
)

// substitute copies an expression's tree. Where replace returns something, that stands for the whole subtree.
func substitute(e ast.Expr, replace func(ast.Expr) ast.Expr) ast.Expr {
	substituteIn(reflect.ValueOf(&e).Elem(), replace)
	return e
}

var (
	exprType       = reflect.TypeFor[ast.Expr]()
	selectExprType = reflect.TypeFor[ast.SelectExpr]()
)

// substituteIn makes a copy of what v refers to, and changes that.
func substituteIn(v reflect.Value, replace func(ast.Expr) ast.Expr) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case kind == reflect.Struct:
		for i := range v.NumField() {
			substituteIn(v.Field(i), replace)
		}
	case kind == reflect.Pointer && !v.IsNil():
		copied := reflect.New(v.Type().Elem())
		copied.Elem().Set(v.Elem())
		substituteIn(copied.Elem(), replace)
		v.Set(copied)
	case kind == reflect.Slice && v.Len() > 0:
		v.Set(reflect.AppendSlice(reflect.Zero(v.Type()), v))
		for i := range v.Len() {
			substituteIn(v.Index(i), replace)
		}
	case v.Type() != exprType && v.Type() != selectExprType || v.IsNil():
	default:
		if e, ok := v.Interface().(ast.Expr); ok {
			if replaced := replace(e); replaced != nil {
				v.Set(reflect.ValueOf(replaced))
				return
			}
		}
		copied := reflect.New(v.Elem().Type()).Elem()
		copied.Set(v.Elem())
		substituteIn(copied, replace)
		v.Set(copied)
	}
}

var unchecked = ast.AuthInformation{AuthType: ast.AuthType_IGNORE}

// checked restores a table's privilege check. The parser drops it if the table or its database shares a name with a common table.
func checked(auth ast.AuthInformation, privilege string) ast.AuthInformation {
	if auth.AuthType == ast.AuthType_IGNORE {
		auth.AuthType = privilege
	}
	return auth
}

// built stands in a tree for an expression that is already built.
func built(e sql.Expression) ast.Expr { return ast.InjectedExpr{Auth: unchecked, Expression: ready{e}} }

type ready struct{ sql.Expression }

func (r ready) WithResolvedChildren(context.Context, []any) (any, error) { return r.Expression, nil }

// scalar has the engine build a tree that names no column. It reports errors only for a statement, so it is given one.
func (b *binder) scalar(tree ast.Expr) sql.Expression {
	if injected, ok := tree.(ast.InjectedExpr); ok {
		if r, ok := injected.Expression.(ready); ok {
			return r.Expression
		}
	}
	var holder scalarHolder
	_, _, err := b.builder.BindOnly(ast.InjectedStatement{Auth: unchecked, Statement: &holder, Children: ast.Exprs{tree}}, "", nil)
	fail(err)
	return holder.built
}

type scalarHolder struct {
	sql.ExecSourceRel
	built sql.Expression
}

func (h *scalarHolder) WithResolvedChildren(_ context.Context, children []any) (any, error) {
	h.built, _ = children[0].(sql.Expression)
	if h.built == nil {
		return nil, sql.ErrSyntaxError.New("DISTINCT outside an aggregate function")
	}
	return h, nil
}

func hasSubquery(tree ast.SQLNode) bool {
	return sqlexpr.Contains(tree, func(node ast.SQLNode) bool { _, is := node.(*ast.Subquery); return is })
}

// bare strips parentheses.
func bare(e ast.Expr) ast.Expr {
	if enclosed, ok := e.(*ast.ParenExpr); ok {
		return bare(enclosed.Expr)
	}
	return e
}

func arguments(values ...ast.Expr) (list ast.SelectExprs) {
	for _, value := range values {
		if value != nil {
			list = append(list, &ast.AliasedExpr{Expr: value})
		}
	}
	return list
}

func isDescending(key *ast.Order) bool { return strings.EqualFold(key.Direction, ast.DescScr) }
