package planner

import (
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/statement"
)

// expr binds an expression that gives a single value.
func (b *binder) expr(s *scope, tree ast.Expr) sql.Expression {
	return b.finish(s.block, b.raw(s, tree))
}

// condition binds a WHERE, an ON or a HAVING.
func (b *binder) condition(s *scope, tree ast.Expr) sql.Expression {
	e := b.finish(s.block, sqlexpr.AsCondition(b.ctx, b.raw(s, tree)))
	fail(b.enums().Condition(e))
	return e
}

// raw binds an expression that may still become part of another.
func (b *binder) raw(s *scope, tree ast.Expr) sql.Expression {
	e := b.scalar(substitute(tree, func(e ast.Expr) ast.Expr { return b.replacement(s, e) }))
	if b.reading != nil && b.reading.isForeign {
		return must(sqlexpr.WithFixedCollation(b.ctx, e, s.clause == inSelect))
	}
	return e
}

// replacement binds the nodes that depend on the query around them, and returns nil for all others.
func (b *binder) replacement(s *scope, tree ast.Expr) ast.Expr {
	switch e := tree.(type) {
	case *ast.SQLVal:
		return e
	case *ast.ColName:
		if !sqltree.IsVariable(e) {
			return built(b.resolve(s, e))
		}
	case *ast.SubstrExpr:
		if e.Name != nil {
			return built(b.raw(s, &ast.FuncExpr{Name: ast.NewColIdent("substring"), Exprs: arguments(e.Name, e.From, e.To)}))
		}
	case *ast.ValuesFuncExpr:
		for upsert := s; upsert != nil; upsert = upsert.parent {
			if upsert.inserted != nil {
				return built(b.resolve(&scope{names: names{columns: upsert.inserted}, block: s.block}, &ast.ColName{Name: e.Name.Name}))
			} else if upsert.column(e.Name) != nil { // as in MySQL, a subquery's own column comes first, and nothing is inserted into that
				break
			}
		}
		return &ast.NullVal{}
	case *ast.Default:
		if namesDefault(e) {
			return built(b.defaultOf(s, defaultedColumn(e)))
		}
	case *ast.Subquery:
		return built(b.scalarSubquery(s, e))
	case *ast.ExistsExpr:
		return built(b.exists(s, e.Subquery))
	case *ast.ComparisonExpr:
		if subquery, ok := e.Right.(*ast.Subquery); ok && e.Operator == ast.InStr {
			return built(b.in(s, b.raw(s, e.Left), subquery))
		} else if ok && e.Operator == ast.NotInStr {
			return built(expression.NewNot(b.in(s, b.raw(s, e.Left), subquery)))
		}
	case *ast.GroupConcatExpr:
		return built(b.aggregate(s, sqlexpr.SpellGroupConcat(e)))
	case *ast.FuncExpr:
		switch name := e.Name.Lowered(); {
		case e.Over != nil:
			return built(b.window(s, e))
		case name == "current_user":
			return b.currentUser()
		case name == "any_value" && len(e.Exprs) == 1:
			return built(sqlexpr.AnyValue(b.ctx, b.enums().Label(b.arguments(s, e.Exprs)[0])))
		case isAggregate(name):
			return built(b.aggregate(s, e))
		case windowFunctions[name] != nil:
			fail(sql.ErrSyntaxError.New(name + " needs an OVER clause"))
		}
	}
	return nil
}

// arguments binds those of a function, raw.
func (b *binder) arguments(s *scope, list ast.SelectExprs) (values []sql.Expression) {
	for _, item := range list {
		value, ok := item.(*ast.AliasedExpr)
		if !ok {
			fail(sql.ErrStarUnsupported.New())
		}
		values = append(values, b.raw(s, value.Expr))
	}
	return values
}

// finish corrects a raw expression, and notes what the block needs for it.
func (b *binder) finish(owner *block, raw sql.Expression) sql.Expression {
	fail(sqlexpr.CheckOperands(b.ctx, raw, 1))
	enums := b.enums()
	e := must(sqlexpr.CorrectExpression(sqlexpr.WithOrigins(b.ctx, enums.Origin), raw))
	fail(enums.Value(e))
	e, _, err := transform.Expr(b.ctx, e, hashLists)
	fail(err)
	if owner != nil {
		owner.reads, owner.volatile = append(owner.reads, executor.Slots(e)...), owner.volatile || isVolatile(e)
	}
	return e
}

// enums looks for chosen ENUMs through the aliases, derived tables and subqueries that MySQL may not keep in temporary tables.
func (b *binder) enums() sqlexpr.EnumCheck {
	return sqlexpr.EnumCheck{Context: b.ctx, Passages: b.passages, Origin: func(e sql.Expression) sql.Expression {
		if subquery, ok := e.(*executor.Subquery); ok && subquery.Result != nil {
			return b.subqueries[subquery.Query].outputs[subquery.Column].value
		}
		if c := b.columnOf(e); c != nil {
			return b.enumOrigin(c)
		}
		return nil
	}}
}

// enumOrigin returns nil for a column that keeps no more of an ENUM than its label.
func (b *binder) enumOrigin(c *column) sql.Expression {
	switch {
	case c.role == windowed:
		return nil
	case c.choices != nil: // a UNION of one ENUM and NULLs keeps its place
		given := slices.DeleteFunc(slices.Clone(c.choices), func(e sql.Expression) bool { return e.Type(b.ctx) == types.Null })
		if len(given) != 1 || !types.IsEnum(given[0].Type(b.ctx)) {
			return nil
		}
		return must(sqlexpr.Case(b.ctx, given))
	case c.origin != nil && c.source != nil && !c.source.isMerged && !sqlexpr.IsColumn(c.origin):
		return nil
	default:
		return c.origin
	}
}

// hashLists makes IN quick for a long list of constants.
func hashLists(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	const short = 8
	in, ok := e.(*expression.InTuple)
	if !ok || len(in.Right().Children()) <= short || !types.IsInteger(in.Left().Type(ctx)) && !types.IsTextOnly(in.Left().Type(ctx)) ||
		slices.ContainsFunc(in.Right().Children(), func(e sql.Expression) bool { _, is := e.(*expression.Literal); return !is }) {
		return e, transform.SameTree, nil
	}
	hashed, err := expression.NewHashInTuple(ctx, in.Left(), in.Right())
	return hashed, transform.NewTree, err
}

// volatileFunctions give another value, or have an effect, each time they are called.
var volatileFunctions = slices.Concat(statement.Random, statement.Effectful)

func isVolatile(e sql.Expression) bool {
	if subquery, ok := e.(*executor.Subquery); ok && subquery.Volatile {
		return true
	}
	if f, ok := e.(sql.FunctionExpression); ok {
		name := strings.ToLower(f.FunctionName())
		if slices.Contains(volatileFunctions, name) && (name != "last_insert_id" || len(e.Children()) > 0) {
			return true
		}
	}
	return e != nil && slices.ContainsFunc(e.Children(), isVolatile)
}

// count reads the number of a LIMIT, a window's frame or the like. It is 1 for a placeholder that has no value yet.
func (b *binder) count(e sql.Expression) int64 {
	const most = math.MaxInt64 / 4 // so that sums of them fit
	if transform.InspectExpr(b.ctx, e, func(_ *sql.Context, e sql.Expression) bool { _, is := e.(*expression.BindVar); return is }) {
		return 1
	}
	if len(executor.Slots(e)) == 0 {
		number, _, err := types.InternalDecimalType.Convert(b.ctx, must(e.Eval(b.ctx, nil)))
		if whole, ok := number.(*apd.Decimal); ok && err == nil && !whole.Negative && whole.Exponent >= 0 {
			if n, err := whole.Int64(); err == nil {
				return min(n, most)
			}
			return most
		}
	}
	refuse(mysql.ERWrongArguments, "%s is no whole number of rows", e)
	return 0
}

// opaque hides an expression's parts from the engine, which would look for their columns in its own plan.
type opaque struct{ sql.Expression }

func (opaque) Children() []sql.Expression { return nil }

func (o opaque) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) { return o, nil }

// withSlots has an expression read other slots.
func (b *binder) withSlots(e sql.Expression, slot func(int) int) sql.Expression {
	e, _, err := transform.Expr(b.ctx, e, func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if field, ok := e.(*expression.GetField); ok {
			return field.WithIndex(slot(field.Index())), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	})
	fail(err)
	return e
}

func distinct(slots ...[]int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(slots...))))
}
