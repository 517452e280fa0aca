package sqlexpr

import (
	"context"
	"reflect"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// Substitute copies an expression's tree. Where replace returns something, that stands for the whole subtree.
func Substitute(e ast.Expr, replace func(ast.Expr) ast.Expr) ast.Expr {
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

// Built stands in a tree for an expression that is already built.
func Built(e sql.Expression) ast.Expr { return ast.InjectedExpr{Auth: unchecked, Expression: ready{e}} }

type ready struct{ sql.Expression }

func (r ready) WithResolvedChildren(context.Context, []any) (any, error) { return r.Expression, nil }

// Build has the engine build a tree that names no column. It reports errors only for a statement, so it is given one.
func Build(builder *planbuilder.Builder, tree ast.Expr) (sql.Expression, error) {
	if injected, ok := tree.(ast.InjectedExpr); ok {
		if r, ok := injected.Expression.(ready); ok {
			return r.Expression, nil
		}
	}
	var holder scalarHolder
	_, _, err := builder.BindOnly(ast.InjectedStatement{Auth: unchecked, Statement: &holder, Children: ast.Exprs{tree}}, "", nil)
	return holder.built, err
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

// CheckOperands refuses a row of other than so many values, and rows anywhere inside it but in comparisons.
func CheckOperands(ctx *sql.Context, e sql.Expression, width int) error {
	widthOf := func(e sql.Expression) int {
		if row, ok := e.(expression.Tuple); ok {
			return len(row)
		}
		return 1
	}
	if widthOf(e) != width {
		return sql.ErrInvalidOperandColumns.New(width, widthOf(e))
	}
	operands, width := e.Children(), 1
	switch e.(type) {
	case *expression.InTuple:
		operands, width = append(operands[:1:1], operands[1].Children()...), widthOf(operands[0])
	case expression.Comparer:
		if err := types.ErrIfMismatchedColumns(operands[0].Type(ctx), operands[1].Type(ctx)); err != nil {
			return err
		}
		width = widthOf(operands[0])
	}
	for _, operand := range operands {
		if _, inRow := e.(expression.Tuple); inRow {
			width = widthOf(operand)
		}
		if operand == nil {
			continue
		}
		if err := CheckOperands(ctx, operand, width); err != nil {
			return err
		}
	}
	return nil
}
