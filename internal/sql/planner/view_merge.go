package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqltree"
)

// mostCopies keeps a stack of views, each of which names a column twice, from doubling an expression without end.
const mostCopies = 256

// mostMentions counts those of the column that a query names most often. It is at least 1.
func mostMentions(query ast.SelectStatement) int {
	most, mentions := 1, map[string]int{}
	_ = sqltree.Walk(func(node ast.SQLNode) (bool, error) { // the visitor returns no error
		if name, is := node.(*ast.ColName); is && name != nil {
			mentions[name.Name.Lowered()]++
			most = max(most, mentions[name.Name.Lowered()])
		}
		return true, nil
	}, query)
	return most
}

func nodesOf(e sql.Expression) int {
	nodes := 1
	for _, child := range e.Children() {
		if child != nil {
			nodes += nodesOf(child)
		}
	}
	return nodes
}

// merges reports whether a view's query can become part of the one that reads it. It must have onlyColumns on the inner
// side of an outer join, since an expression might not turn NULL with them, and where it would be copied too often.
func merges(e *ast.Select, onlyColumns bool) bool {
	if len(e.From) != 1 || e.With != nil || e.Having != nil || e.Limit != nil || e.QueryOpts.Distinct || len(e.GroupBy)+len(e.OrderBy)+len(e.Window) > 0 {
		return false
	}
	from, _ := e.From[0].(*ast.AliasedTableExpr)
	if from == nil || sqltree.Contains(e, callsVolatile) {
		return false
	} else if name, isTable := from.Expr.(ast.TableName); !isTable || name.DbQualifier.IsEmpty() { // as DUAL's is
		return false
	}
	seen := map[string]bool{}
	for _, item := range e.SelectExprs {
		value := item.(*ast.AliasedExpr).Expr // stars have been spelled out
		name, isColumn := bare(value).(*ast.ColName)
		if isColumn && !seen[name.Name.Lowered()] {
			seen[name.Name.Lowered()] = true
		} else if onlyColumns || needsQuery(value) || !sqltree.Contains(value, namesColumn) { // an aggregate of a constant might belong to another query
			return false
		}
	}
	return true
}

func callsVolatile(node ast.SQLNode) bool {
	f, ok := node.(*ast.FuncExpr)
	return ok && slices.Contains(volatileFunctions, f.Name.Lowered())
}

// merge returns a view's one table, as a member of the scope's query, with the view's conditions and only its columns.
func (b *binder) merge(s *scope, e *ast.Select, names []string) *source {
	inner := &scope{block: s.block, optional: s.optional}
	r := b.from(inner, e.From)
	if inner = inner.with(r.names); e.Where != nil {
		b.where(r, b.condition(inner, e.Where.Expr))
	}
	t := r.tables[0]
	unread := slices.DeleteFunc(slices.Clone(t.columns), (*column).isFilled)
	var shown []*column
	for _, item := range e.SelectExprs {
		value := item.(*ast.AliasedExpr).Expr
		var c *column
		if name, isColumn := bare(value).(*ast.ColName); isColumn {
			c = inner.column(name)
		}
		if c == nil || c.isGone || slices.Contains(shown, c) {
			raw := b.raw(inner, value)
			c = b.like("", b.finish(nil, raw))
			c.source, c.block, c.stands = t, s.block, raw
		}
		shown = append(shown, c)
	}
	for _, c := range unread {
		c.dormant = true
	}
	for i, c := range shown {
		if same := b.columnOf(c.stands); same != nil && !slices.Contains(shown, same) {
			same.alias = names[i] // its last name may now be another column's
		}
		c.alias = names[i]
	}
	t.shown, t.conditions = shown, r.conditions
	return t
}
