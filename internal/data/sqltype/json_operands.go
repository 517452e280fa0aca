package sqltype

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
)

// jsonOperands writes out the conversions that BETWEEN and CASE give to JSON, which a GeneratingSession leaves out.
type jsonOperands struct {
	ctx     *sql.Context
	table   *schema.Table
	changed bool
}

func (j *jsonOperands) convert(e ast.Expr) ast.Expr {
	e = eachOperand(e, j.convert)
	switch e := e.(type) {
	case *ast.RangeCond:
		if sides, changed := j.casts(e.Left, e.From, e.To); changed {
			return &ast.RangeCond{Operator: e.Operator, Left: sides[0], From: sides[1], To: sides[2]}
		}
	case *ast.CaseExpr:
		searched, needsCast := &ast.CaseExpr{Else: e.Else}, false
		for i := 0; i < len(e.Whens) && e.Expr != nil; i++ {
			sides, changed := j.casts(e.Expr, e.Whens[i].Cond)
			equal := &ast.ComparisonExpr{Operator: ast.EqualStr, Left: &ast.ParenExpr{Expr: sides[0]}, Right: &ast.ParenExpr{Expr: sides[1]}}
			searched.Whens, needsCast = append(searched.Whens, &ast.When{Cond: equal, Val: e.Whens[i].Val}), needsCast || changed
		}
		if needsCast {
			return searched
		}
	}
	return e
}

func (j *jsonOperands) casts(sides ...ast.Expr) (_ []ast.Expr, changed bool) {
	bound := make([]sql.Expression, len(sides))
	for i, side := range sides {
		var err error
		if bound[i], err = Bind(j.ctx, j.table, sqlexpr.Spell(side, nil)); err != nil {
			return sides, false // the whole expression will fail too
		}
	}
	cast := sqlexpr.CastJSON(j.ctx, sides, bound)
	changed = !slices.EqualFunc(cast, sides, func(a, b ast.Expr) bool { return sqlexpr.Spell(a, nil) == sqlexpr.Spell(b, nil) })
	j.changed = j.changed || changed
	return cast, changed
}
