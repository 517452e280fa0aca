package planner

import (
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
)

// declarer derives the types of the statement's results, through its derived tables and subqueries.
func (b *binder) declarer() sqlexpr.Declarer {
	return sqlexpr.Declarer{Context: b.ctx, Known: func(e sql.Expression) (sqlexpr.Declared, bool) {
		switch e := e.(type) {
		case *expression.GetField:
			return b.declareColumn(b.columns[e.Index()]), true
		case *expression.Literal:
			_, selects := b.tree.(ast.SelectStatement)
			if _, isParameter := b.parameters[e]; isParameter && selects {
				return sqlexpr.DeclareParameter(e), true
			}
		case *executor.Subquery:
			if e.Result != nil {
				return b.declarer().Declare(b.subqueries[e.Query].outputs[e.Column].value).Selected(), true
			}
		}
		return sqlexpr.Declared{}, false
	}}
}

// noting keeps parameters known as such, so that the types of a query's results do not depend on their sizes, and
// comparisons can tell them from constants. It spares the rows of an INSERT, which may have thousands.
func (b *binder) noting(parameters map[string]ast.Expr) map[string]ast.Expr {
	if insert, ok := b.tree.(*ast.Insert); ok {
		if _, selects := insert.Rows.(ast.SelectStatement); !selects {
			return parameters
		}
	}
	b.parameters = make(map[sql.Expression]int, len(parameters))
	b.ctx = sqlexpr.WithPlaces(b.ctx, func(e sql.Expression) (int, bool) {
		at, ok := b.parameters[e]
		return at, ok
	})
	noted := make(map[string]ast.Expr, len(parameters))
	for name, value := range parameters {
		number, _ := strconv.Atoi(strings.TrimPrefix(name, "v")) // the gateway has named them
		noted[name] = sqlexpr.Noted(value, func(e sql.Expression) { b.parameters[e] = number - 1 })
	}
	return noted
}

// declareColumn works out a column's type once, since each level of a query may read it several times.
func (b *binder) declareColumn(c *column) sqlexpr.Declared {
	if c.declared == nil {
		c.declared = new(b.deriveType(c))
	}
	return *c.declared
}

func (b *binder) deriveType(c *column) sqlexpr.Declared {
	r := b.declarer()
	switch {
	case c.role == windowed && len(c.choices) > 1:
		return r.DeclareChoice(c.Type, c.choices...).Selected()
	case c.role == windowed:
		return r.Declare(c.origin).Selected()
	case c.choices != nil:
		return r.DeclareUnion(c.Type, c.choices...)
	case c.origin == nil:
		return sqlexpr.DeclareColumn(c.Type, c.scale).WithDigits(c.digits, c.places)
	case c.source != nil:
		return r.Declare(c.origin).Derived(!c.source.isMerged || c.source.selectsQueries)
	default:
		return r.Declare(c.origin)
	}
}

// makeRoom declares a recursive query's integers as BIGINTs if a step may outgrow one, since its later rows are not held to the type of its first.
func (b *binder) makeRoom(q, step *query) {
	outgrown := false
	for i, o := range q.outputs {
		outgrown = outgrown || b.declarer().Declare(step.outputs[i].value).Outgrows(b.declarer().Declare(o.field))
	}
	if !outgrown {
		return
	}
	for _, o := range q.outputs {
		c := b.columnOf(o.field)
		c.declared = new(b.declareColumn(c).Widened())
	}
}
