package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/session"
)

// longestUnfolded bounds an expression, which each view may double.
const longestUnfolded = 64 << 10

var errStaysFolded = fault.NotSupported("a job that reads this view")

// Unfold spells a query of one view as a query of the table beneath it, for a job's workers, and returns the views
// that it has passed. The query has only SELECT, FROM and WHERE. It fails unless the session can run it, and each view merges.
func (p Planner) Unfold(ctx *sql.Context, query *ast.Select, parameters map[string]ast.Expr) (_ *ast.Select, passed []*schema.View, err error) {
	defer recoverFailure(&err)
	p.newBinder(ctx, query, parameters).query(&scope{}, query)
	for {
		name := query.From[0].(*ast.AliasedTableExpr).Expr.(ast.TableName)
		if _, hidden := session.Temporary(ctx, fullName(ctx, name)); hidden { // the job would take that one
			return nil, nil, errStaysFolded
		}
		v := must(FindView(ctx, name))
		if v == nil {
			return query, passed, nil
		}
		inner, plain := must(parseView(ctx, v.Text())).(*ast.Select)
		if !plain || v.Algorithm == temporaryTable || !merges(inner, false) || v.Collation != ctx.GetCollation().Name() || len(query.OrderBy) > 0 {
			return nil, nil, errStaysFolded
		}
		query, passed = unfold(query, inner, v.Columns), append(passed, v)
	}
}

// unfold puts a view's expressions in the place of its columns' names.
func unfold(outer, inner *ast.Select, names []string) *ast.Select {
	own := sqlexpr.QuoteName
	var values []string
	for _, item := range inner.SelectExprs {
		value := item.(*ast.AliasedExpr).Expr
		if text := spellWith(value, own); namesColumn(value) {
			values = append(values, text)
		} else {
			values = append(values, "("+text+")")
		}
	}
	through := func(name string) string {
		at := slices.IndexFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
		if at < 0 {
			fail(errStaysFolded)
		}
		return values[at]
	}
	var items, conditions []string
	for _, item := range outer.SelectExprs {
		if value, ok := item.(*ast.AliasedExpr); ok {
			items = append(items, spellWith(value.Expr, through))
		} else {
			items = append(items, values...)
		}
	}
	if inner.Where != nil {
		conditions = append(conditions, spellWith(inner.Where.Expr, own))
	}
	if outer.Where != nil {
		conditions = append(conditions, spellWith(outer.Where.Expr, through))
	}
	unfolded := &ast.Select{From: inner.From}
	for _, text := range items {
		unfolded.SelectExprs = append(unfolded.SelectExprs, arguments(must(sqlexpr.Read(text)))...)
	}
	if conditions != nil {
		unfolded.Where = ast.NewWhere(ast.WhereStr, must(sqlexpr.Read("("+strings.Join(conditions, ") AND (")+")")))
	}
	return unfolded
}

// spellWith prints an expression over one table, with what column gives for each of its names.
func spellWith(e ast.Expr, column func(name string) string) string {
	if needsQuery(e) {
		fail(errStaysFolded)
	}
	return sqlexpr.Spell(e, func(out *ast.TrackedBuffer, node ast.SQLNode) bool {
		name, isName := node.(*ast.ColName)
		if !isName {
			return false
		} else if strings.Contains(ast.String(name), "@") || out.Len() > longestUnfolded { // a variable, or a column that would be read as one
			fail(errStaysFolded)
		}
		out.WriteString(column(name.Name.String()))
		return true
	})
}
