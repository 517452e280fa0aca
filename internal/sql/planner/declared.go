package planner

import (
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
			if b.parameters[e] {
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

// noting keeps a query's parameters known as such, so that the types of its results do not depend on their sizes.
func (b *binder) noting(parameters map[string]ast.Expr) map[string]ast.Expr {
	if _, selects := b.tree.(ast.SelectStatement); !selects {
		return parameters
	}
	b.parameters = make(map[sql.Expression]bool, len(parameters))
	noted, note := make(map[string]ast.Expr, len(parameters)), func(e sql.Expression) { b.parameters[e] = true }
	for name, value := range parameters {
		noted[name] = sqlexpr.Noted(value, note)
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
		return sqlexpr.DeclareColumn(c.Type, c.scale)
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
