package sqltree

import (
	"slices"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

var errLoneInterval = fault.New(fault.BadInput, "syntax error: an INTERVAL must be added to a date").WithCode(mysql.ERParseError)

// intervalOf returns the INTERVAL that a part of a tree shifts a date or bounds a frame by, or nil.
// The parser takes one for a value anywhere, but it has none.
func intervalOf(part any) *sqlparser.IntervalExpr {
	switch n := part.(type) {
	case *sqlparser.BinaryExpr:
		if right := asInterval(n.Right); right != nil && (n.Operator == sqlparser.PlusStr || n.Operator == sqlparser.MinusStr) {
			return right
		} else if n.Operator == sqlparser.PlusStr {
			return asInterval(n.Left)
		}
	case *sqlparser.FuncExpr:
		if len(n.Exprs) == 2 && slices.ContainsFunc([]string{"date_add", "date_sub", "adddate", "subdate"}, n.Name.EqualString) {
			if last, ok := n.Exprs[1].(*sqlparser.AliasedExpr); ok {
				return asInterval(last.Expr)
			}
		}
	case *sqlparser.FrameBound:
		return asInterval(n.Expr)
	}
	return nil
}

func asInterval(e sqlparser.Expr) *sqlparser.IntervalExpr {
	if enclosed, ok := e.(*sqlparser.ParenExpr); ok {
		return asInterval(enclosed.Expr)
	}
	interval, _ := e.(*sqlparser.IntervalExpr)
	return interval
}
