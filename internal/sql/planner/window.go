package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
)

// window is a call of a window function, with all the expressions that it evaluates.
type window struct {
	*executor.Window
	reads []sql.Expression
	// ordering is shared by the functions that must see the rows in one order.
	ordering string
}

// windowFunction completes a call from as many arguments as it takes, and gives an expression of its type.
type windowFunction struct {
	least, most int
	build       func(b *binder, call *executor.WindowCall, args []sql.Expression) sql.Expression
}

func numbering(typ sql.Type) *windowFunction {
	return &windowFunction{build: func(*binder, *executor.WindowCall, []sql.Expression) sql.Expression {
		return sqlexpr.Computed(typ)
	}}
}

func nth(n int) *windowFunction {
	return &windowFunction{1, 1, func(_ *binder, call *executor.WindowCall, args []sql.Expression) sql.Expression {
		call.Args, call.N = args, n
		return args[0]
	}}
}

func lead(direction int) *windowFunction {
	return &windowFunction{1, 3, func(b *binder, call *executor.WindowCall, args []sql.Expression) sql.Expression {
		args = append(args, []sql.Expression{one, expression.NewLiteral(nil, types.Null)}[len(args)-1:]...)
		values := sqlexpr.TypeParameters(b.ctx, args[0], args[2])
		convert := sqlexpr.Merger(b.ctx, values)
		call.Args, call.N = []sql.Expression{convert(values[0]), convert(values[1])}, direction*int(b.count(args[1]))
		return call.Args[0]
	}}
}

func (b *binder) positive(e sql.Expression) int {
	n := b.count(e)
	if n == 0 {
		refuse(mysql.ERWrongArguments, "Incorrect arguments to a window function: 0")
	}
	return int(n)
}

var windowFunctions = map[string]*windowFunction{
	"row_number":   numbering(types.Uint64),
	"rank":         numbering(types.Uint64),
	"dense_rank":   numbering(types.Uint64),
	"percent_rank": numbering(types.Float64),
	"cume_dist":    numbering(types.Float64),
	"first_value":  nth(0),
	"last_value":   nth(-1),
	"lag":          lead(-1),
	"lead":         lead(1),
	"nth_value": {2, 2, func(b *binder, call *executor.WindowCall, args []sql.Expression) sql.Expression {
		call.Args, call.N = args[:1], b.positive(args[1])-1
		return args[0]
	}},
	"ntile": {1, 1, func(b *binder, call *executor.WindowCall, args []sql.Expression) sql.Expression {
		call.N = b.positive(args[0])
		return sqlexpr.Computed(types.Uint64)
	}},
}

func (b *binder) window(s *scope, e *ast.FuncExpr) sql.Expression {
	name, k := e.Name.Lowered(), s.block
	if e.Distinct {
		fail(fault.NotSupported("a window function with DISTINCT"))
	}
	if s.clause != inSelect && s.clause != inOrderBy || s.inAggregate {
		refuse(erMisplacedWindow, "You cannot use the window function '%s' in this context", name)
	}
	w := window{Window: &executor.Window{WindowCall: executor.WindowCall{Name: name}}}
	args := b.callArguments(s, e)
	if len(args) > 0 && (!isAggregate(name) || !types.IsEnum(args[0].Type(b.ctx))) { // only an aggregate of the column itself reads its place
		args[0] = b.enums().Label(args[0])
	}
	for i, arg := range args {
		args[i] = sqlexpr.BitsAsNumber(b.ctx, arg)
	}
	w.reads = b.finishAll(k, args)
	var result sql.Expression
	switch f := windowFunctions[name]; {
	case f == nil && isAggregate(name):
		for i, arg := range args {
			args[i] = sqlexpr.Rounded(b.ctx, arg)
		}
		result = b.function(name, args)
		w.Aggregate = b.finish(k, result).(executor.Function)
	case f == nil:
		fail(sql.ErrSyntaxError.New(name + " is no window function"))
	case len(args) < f.least || len(args) > f.most:
		fail(sql.ErrInvalidArgumentNumber.New(name, f.most, len(args)))
	default:
		result = f.build(b, &w.WindowCall, slices.Clone(w.reads))
	}
	b.define(s, &w, inherit(k.namedWindows, ast.WindowDef(*e.Over), 0))
	if b.readsWindow(k, w.reads...) {
		refuse(erMisplacedWindow, "You cannot use a window function inside '%s'", name)
	}
	c := b.computed(k, result)
	c.role, c.Name, c.Nullable, w.Slot = windowed, name+"()", true, c.slot
	c.choices = w.Args
	b.addWindow(k, w)
	return sqlexpr.Rounded(b.ctx, b.field(c)) // MySQL keeps it in a temporary table
}

func (b *binder) readsWindow(k *block, expressions ...sql.Expression) bool {
	return slices.ContainsFunc(executor.Slots(expressions...), func(slot int) bool { return b.columns[slot].block == k && b.columns[slot].role == windowed })
}

// inherit completes a definition from the named one that it refers to.
func inherit(named ast.Window, own ast.WindowDef, depth int) ast.WindowDef {
	if own.NameRef.IsEmpty() {
		return own
	}
	at := slices.IndexFunc(named, func(w *ast.WindowDef) bool { return w.Name.Equal(own.NameRef) })
	if at < 0 || depth > len(named) {
		refuse(erNoSuchWindow, "Window name '%s' is not defined", own.NameRef)
	}
	base := inherit(named, *named[at], depth+1)
	if len(own.PartitionBy) > 0 || len(own.OrderBy) > 0 && len(base.OrderBy) > 0 || own.Frame != nil && base.Frame != nil {
		refuse(erWindowInheritance, "A window cannot inherit '%s', since it defines the same clause or a partitioning", own.NameRef)
	}
	if base.OrderBy = slices.Concat(base.OrderBy, own.OrderBy); own.Frame != nil {
		base.Frame = own.Frame
	}
	return base
}

// define binds a window's order and frame.
func (b *binder) define(s *scope, w *window, definition ast.WindowDef) {
	var order ast.OrderBy
	for _, tree := range definition.PartitionBy {
		order = append(order, &ast.Order{Expr: tree})
	}
	w.Partitioned = len(order)
	w.By = b.sortKeys(append(order, definition.OrderBy...), func(tree ast.Expr) sql.Expression {
		return b.windowKey(s.block, b.expr(s, tree))
	})
	w.reads, w.ordering = append(w.reads, valuesOf(w.By)...), orderingOf(w.Window)
	frame := definition.Frame
	if frame == nil {
		w.Start.Unbounded = true
		return
	}
	end := frame.Extent.End
	if end == nil {
		end = &ast.FrameBound{Type: ast.CurrentRow}
	}
	if frame.Extent.Start.Type == ast.UnboundedFollowing || end.Type == ast.UnboundedPreceding {
		refuse(erWindowFrame, "A window's frame cannot start after its last row, or end before its first")
	}
	w.Start, w.End = b.bound(s, w, frame.Unit, frame.Extent.Start), b.bound(s, w, frame.Unit, end)
}

// corrected is for a tree that is made after sqlexpr.CorrectTree has run.
func (b *binder) corrected(tree ast.Expr) ast.Expr {
	holder := &ast.Select{SelectExprs: arguments(substitute(tree, func(ast.Expr) ast.Expr { return nil }))}
	fail(sqlexpr.CorrectTree(holder))
	return holder.SelectExprs[0].(*ast.AliasedExpr).Expr
}

func (b *binder) bound(s *scope, w *window, unit ast.FrameUnit, tree *ast.FrameBound) executor.Bound {
	precedes := tree.Type == ast.ExprPreceding
	switch {
	case tree.Type == ast.UnboundedPreceding || tree.Type == ast.UnboundedFollowing:
		return executor.Bound{Unbounded: true}
	case tree.Type == ast.CurrentRow:
		return executor.Bound{InRows: unit == ast.RowsUnit}
	case unit == ast.RowsUnit && precedes:
		return executor.Bound{InRows: true, Rows: -int(b.count(b.expr(s, tree.Expr)))}
	case unit == ast.RowsUnit:
		return executor.Bound{InRows: true, Rows: int(b.count(b.expr(s, tree.Expr)))}
	}
	_, isInterval := tree.Expr.(*ast.IntervalExpr)
	keys := w.By[w.Partitioned:]
	if len(keys) != 1 || isInterval != types.IsTime(keys[0].Value.Type(b.ctx)) || !isInterval && !types.IsNumber(keys[0].Value.Type(b.ctx)) {
		refuse(erRangeFrameOrder, "A RANGE frame with a distance needs one ORDER BY expression, of a numeric or temporal type that suits it")
	}
	key := keys[0].Value
	if !isInterval { // so that neither the sum nor its comparison can overflow or round
		key = sqlexpr.Merger(b.ctx, []sql.Expression{key, expression.NewLiteral(nil, types.InternalDecimalType)})(key)
	} else {
		key = sqlexpr.Merger(b.ctx, []sql.Expression{key, expression.NewLiteral(nil, types.DatetimeMaxPrecision)})(key)
	}
	keys[0].Value = key
	operator := ast.PlusStr
	if precedes != keys[0].Descending {
		operator = ast.MinusStr
	}
	return executor.Bound{Value: b.expr(s, b.corrected(&ast.BinaryExpr{Operator: operator, Left: built(key), Right: tree.Expr}))}
}
