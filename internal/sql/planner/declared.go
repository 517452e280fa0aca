package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
)

// declarer derives the types of the statement's results, through its derived tables and subqueries.
func (b *binder) declarer() sqlexpr.Declarer {
	return sqlexpr.Declarer{Context: b.ctx, Known: func(e sql.Expression) (sqlexpr.Declared, bool) {
		switch e := e.(type) {
		case *expression.GetField:
			return b.declareColumn(b.columns[e.Index()]), true
		case *executor.Subquery:
			if e.Result != nil {
				return b.declarer().Declare(b.subqueries[e.Query].outputs[e.Column].value).Selected(), true
			}
		}
		return sqlexpr.Declared{}, false
	}}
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
	case c.role == windowed && c.choices != nil:
		return r.DeclareChoice(c.Type, c.choices...).Selected()
	case c.role == windowed:
		return r.Declare(c.origin).Selected()
	case c.choices != nil:
		return r.DeclareUnion(c.Type, c.choices...)
	case c.origin == nil:
		return sqlexpr.DeclareColumn(c.Type, c.scale)
	case c.source != nil:
		return r.Declare(c.origin).Derived(!c.source.isMerged)
	default:
		return r.Declare(c.origin)
	}
}
