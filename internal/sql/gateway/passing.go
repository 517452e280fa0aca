package gateway

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/gateway/backend"
)

func (s Statement) passage() backend.Passage {
	return func(column string) bool { return passesOver(s.Parsed, column) }
}

// passesOver reports whether a statement on one table at most prints, copies, keeps or overwrites a column's values.
func passesOver(stmt sqlparser.Statement, column string) bool {
	var unread []sqlparser.SQLNode
	switch s := stmt.(type) {
	case *sqlparser.Select:
		if len(s.From) != 1 || s.Into != nil || s.QueryOpts.Distinct || len(s.GroupBy) > 0 || s.Having != nil {
			return false
		}
		for _, selected := range s.SelectExprs {
			if e, ok := selected.(*sqlparser.AliasedExpr); ok && isA[*sqlparser.ColName](e.Expr) && !names(s.OrderBy, e.As.String()) {
				unread = append(unread, e.Expr)
			}
		}
		if slices.ContainsFunc(s.OrderBy, func(o *sqlparser.Order) bool { return !isA[*sqlparser.ColName](o.Expr) }) { // it may be a position
			return false
		}
	case *sqlparser.Insert:
		query, selects := s.Rows.(*sqlparser.Select)
		return selects && s.With == nil && passesOver(query, column) && onlyCopies(sqlparser.AssignmentExprs(s.OnDup), query, column)
	case *sqlparser.Update:
		for _, set := range s.Exprs {
			unread = append(unread, set.Name)
			isRead := func(other *sqlparser.AssignmentExpr) bool { return names(other.Expr, set.Name.Name.String()) }
			if isA[*sqlparser.ColName](set.Expr) && !slices.ContainsFunc(s.Exprs, isRead) {
				unread = append(unread, set.Expr)
			}
		}
	case *sqlparser.Delete:
	default:
		return false
	}
	return !sqltree.Contains(stmt, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.ColName:
			return n.Name.EqualString(column) && !slices.Contains(unread, node)
		case *sqlparser.Select:
			return node != stmt
		}
		return isA[*sqlparser.JoinTableExpr](node) || isA[*sqlparser.Subquery](node)
	})
}

// onlyCopies reports whether no assignment of an upsert computes with a column of its query, under any name.
func onlyCopies(all sqlparser.AssignmentExprs, query *sqlparser.Select, column string) bool {
	holders := []string{column}
	for _, selected := range query.SelectExprs {
		if e, ok := selected.(*sqlparser.AliasedExpr); ok && names(e.Expr, column) {
			holders = append(holders, e.As.String())
		}
	}
	for _, set := range all {
		reads := slices.ContainsFunc(holders, func(name string) bool { return names(set.Expr, name) })
		switch {
		case sqltree.Contains(set.Expr, isA[*sqlparser.Subquery]):
			return false
		case !reads:
		case isA[*sqlparser.ColName](set.Expr), isA[*sqlparser.ValuesFuncExpr](set.Expr):
			holders = append(holders, set.Name.Name.String())
		default:
			return false
		}
	}
	return true
}

func names(tree sqlparser.SQLNode, column string) bool {
	return sqltree.Contains(tree, func(node sqlparser.SQLNode) bool {
		name, ok := node.(*sqlparser.ColName)
		return ok && name.Name.EqualString(column)
	})
}

func isA[T sqlparser.SQLNode](node sqlparser.SQLNode) bool {
	_, ok := node.(T)
	return ok
}
