package sqltype

import (
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
)

// KeepCollation spells an expression so that it means in a GeneratingSession what it does in ctx's. Constants and some
// functions have the connection's collation. They get a COLLATE clause where that decides, which a dump then keeps too.
// The collation of the result itself is kept only with asKey. JSON gets a CAST in BETWEEN and CASE.
func KeepCollation(ctx *sql.Context, t *schema.Table, text string, asKey bool) (string, error) {
	tree, err := sqlexpr.Read(text)
	if err != nil {
		return text, err
	}
	json := jsonOperands{ctx: ctx, table: t}
	if converted := json.convert(tree); json.changed {
		text = sqlexpr.Spell(converted, nil)
		tree, err = sqlexpr.Read(text)
	}
	if err != nil || ctx.GetCollation() == sql.Collation_Default {
		return text, err
	}
	c := collating{ctx, GeneratingSession(), t}
	var result contest
	if asKey {
		result = c.contestOf(tree)
	}
	return sqlexpr.Spell(c.keep(tree, result), nil), nil
}

type collating struct {
	own, generating *sql.Context
	table           *schema.Table
}

// contest has the collations that win among some operands in each of the two sessions. It is zero if none does.
type contest struct{ own, generating sql.CollationID }

func (c collating) contestOf(operands ...ast.Expr) contest {
	return contest{c.collationOf(c.own, operands...), c.collationOf(c.generating, operands...)}
}

// keep is for one of the operands of a contest.
func (c collating) keep(e ast.Expr, among contest) ast.Expr {
	var operands []ast.Expr
	eachOperand(e, func(operand ast.Expr) ast.Expr { operands = append(operands, operand); return operand })
	contests, place := c.contestsIn(sqlexpr.Written(e), operands), -1
	kept := eachOperand(e, func(operand ast.Expr) ast.Expr {
		place++
		return c.keep(operand, contests(place))
	})
	wanted := among.own
	if wanted == 0 || c.collationOf(c.own, e) != wanted || c.collationOf(c.generating, kept) == wanted ||
		among.generating == wanted && sqlexpr.Spell(kept, nil) == sqlexpr.Spell(e, nil) {
		return kept
	}
	if _, isOperator := kept.(*ast.BinaryExpr); isOperator {
		kept = &ast.ParenExpr{Expr: kept}
	}
	return &ast.CollateExpr{Expr: kept, Collation: wanted.Name()}
}

// contestsIn tells the contest of each of e's operands, by its place.
func (c collating) contestsIn(e ast.Expr, operands []ast.Expr) func(place int) contest {
	side := func(int) int { return 0 }
	switch e := e.(type) {
	case *ast.CollateExpr, *ast.ConvertExpr, *ast.BinaryExpr, *ast.UnaryExpr, *ast.ParenExpr:
		operands = nil
	case *ast.FuncExpr:
		if e.Name.EqualString("json_extract") {
			operands = nil
		} else if sqlexpr.GoesByOneOperand(e.Name.Lowered()) {
			side = func(i int) int { return i }
		}
	case *ast.ComparisonExpr:
		if row, ok := e.Left.(ast.ValTuple); ok {
			side = func(i int) int { return i % len(row) }
		}
	case *ast.CaseExpr:
		side = func(i int) int {
			if isResult := (i%2 == 0) == (e.Expr != nil) && i > 0 || i == len(operands)-1; isResult {
				return 1
			}
			return 0
		}
	}
	rivals, contests := map[int][]ast.Expr{}, map[int]contest{}
	for i, operand := range operands {
		rivals[side(i)] = append(rivals[side(i)], operand)
	}
	for i := range rivals {
		contests[i] = c.contestOf(rivals[i]...)
	}
	return func(place int) contest { return contests[side(place)] }
}

// eachOperand returns a copy of e with other operands. The elements of a list count as such.
func eachOperand(e ast.Expr, replace func(ast.Expr) ast.Expr) ast.Expr {
	isRoot := true
	return sqlexpr.Substitute(sqlexpr.Written(e), func(part ast.Expr) ast.Expr {
		if _, isList := part.(ast.ValTuple); isRoot || isList {
			isRoot = false
			return nil
		}
		return replace(part)
	})
}

// collationOf is 0 if no operand is text. It passes over an operand that is no value by itself, such as an INTERVAL.
func (c collating) collationOf(ctx *sql.Context, operands ...ast.Expr) sql.CollationID {
	var bound []sql.Expression
	for _, operand := range operands {
		if e, err := Bind(ctx, c.table, sqlexpr.Spell(operand, nil)); err == nil {
			bound = append(bound, e)
		}
	}
	return sqlexpr.CollationOf(ctx, bound...)
}
