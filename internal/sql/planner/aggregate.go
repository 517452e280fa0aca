package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
)

// aggregate is a call of an aggregate function. Two are the same if they are written alike and read the same slots.
type aggregate struct {
	executor.Aggregate
	text  string
	reads []int
}

func isAggregate(name string) bool {
	is, _ := planbuilder.IsMySQLAggregateFuncName(nil, name) // never fails
	return is
}

func (s *scope) aggregating() *scope {
	inner := *s
	inner.inAggregate = true
	return &inner
}

var one = expression.NewLiteral(int64(1), types.Int64)

// callArguments reads COUNT(*) as COUNT(1).
func (b *binder) callArguments(s *scope, e *ast.FuncExpr) []sql.Expression {
	if len(e.Exprs) == 1 && e.Name.Lowered() == "count" {
		if _, star := e.Exprs[0].(*ast.StarExpr); star {
			return []sql.Expression{one}
		}
	}
	return b.arguments(s, e.Exprs)
}

// function builds an aggregate function of raw arguments. It returns it raw too.
func (b *binder) function(name string, args []sql.Expression) sql.Expression {
	f, ok := b.Engine.Analyzer.Catalog.Function(b.ctx, "", name)
	if !ok {
		fail(sql.ErrFunctionNotFound.New(name))
	}
	return must(f.NewInstance(b.ctx, args))
}

// aggregate returns the slot of a call of one.
func (b *binder) aggregate(s *scope, e *ast.FuncExpr) sql.Expression {
	name, args := e.Name.Lowered(), b.callArguments(s.aggregating(), e)
	added := aggregate{text: ast.String(e), reads: executor.Slots(args...)}
	owner := b.aggregatingBlock(s, added.reads)
	at := slices.IndexFunc(owner.aggregates, func(a aggregate) bool { return a.text == added.text && slices.Equal(a.reads, added.reads) })
	if at >= 0 && !slices.ContainsFunc(args, isVolatile) {
		return b.field(b.columns[owner.aggregates[at].Slot])
	}
	if e.Distinct && name != "min" && name != "max" {
		if name == "sum" || name == "avg" { // whose values are told apart as numbers
			args[0] = sqlexpr.Addend(b.ctx, args[0])
		}
		added.Distinct = b.keys(b.finishAll(owner, args))
		if args[0] = sqlexpr.Rounded(b.ctx, args[0]); name == "count" {
			args = []sql.Expression{one}
		}
	}
	result := b.function(name, args)
	c := b.computed(owner, result)
	c.role, c.Nullable = aggregated, name != "count"
	added.Function, added.Slot = b.finish(owner, result).(executor.Function), c.slot
	owner.aggregates = append(owner.aggregates, added)
	return b.field(c)
}

func (b *binder) finishAll(owner *block, raw []sql.Expression) []sql.Expression {
	finished := make([]sql.Expression, len(raw))
	for i, e := range raw {
		finished[i] = b.finish(owner, e)
	}
	return finished
}

// aggregatingBlock finds the query that an aggregate belongs to: the innermost whose columns it reads, if it may stand there.
func (b *binder) aggregatingBlock(s *scope, reads []int) *block {
	allows := func(s *scope) bool { return s.clause >= inSelect && !s.inAggregate && s.block.from != nil }
	for outer := s; outer != nil; outer = outer.parent {
		if slices.ContainsFunc(reads, func(slot int) bool { return b.columns[slot].block == outer.block }) {
			if allows(outer) {
				s = outer
			}
			break
		}
	}
	if !allows(s) || slices.ContainsFunc(reads, func(slot int) bool { return b.columns[slot].block == s.block && b.columns[slot].role != plain }) {
		refuse(mysql.ERInvalidGroupFuncUse, "Invalid use of group function")
	}
	return s.block
}
