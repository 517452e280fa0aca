package sqltype

import (
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
)

// KeepCollation spells an expression so that it means in a GeneratingSession what it does in ctx's. Constants and some
// functions have the connection's collation. They get a COLLATE clause where that decides, which a dump then keeps too.
func KeepCollation(ctx *sql.Context, t *schema.Table, text string) (string, error) {
	tree, err := sqlexpr.Read(text)
	if err != nil || ctx.GetCollation() == sql.Collation_Default {
		return text, err
	}
	c := collating{ctx, GeneratingSession(), t}
	return sqlexpr.Spell(c.keep(tree, tree), nil), nil
}

type collating struct {
	own, generating *sql.Context
	table           *schema.Table
}

// keep is for one of some operands, among which one collation wins.
func (c collating) keep(e ast.Expr, operands ...ast.Expr) ast.Expr {
	var own []ast.Expr
	eachOperand(e, func(operand ast.Expr) ast.Expr { own = append(own, operand); return operand })
	place := -1
	kept := eachOperand(e, func(operand ast.Expr) ast.Expr {
		place++
		return c.keep(operand, rivals(sqlexpr.Written(e), own, place)...)
	})
	wanted, isText := c.collationOf(c.own, e)
	winner, decides := c.collationOf(c.own, operands...)
	if !isText || !decides || winner != wanted {
		return kept
	}
	alone, _ := c.collationOf(c.generating, kept)
	if together, _ := c.collationOf(c.generating, operands...); alone == wanted || together == wanted && sqlexpr.Spell(kept, nil) == sqlexpr.Spell(e, nil) {
		return kept
	}
	return &ast.CollateExpr{Expr: kept, Collation: wanted.Name()}
}

// rivals returns those of e's operands whose collations compete with that of the one in a place. It returns none if
// that has no effect.
func rivals(e ast.Expr, operands []ast.Expr, place int) (found []ast.Expr) {
	switch e := e.(type) {
	case *ast.CollateExpr, *ast.ConvertExpr, *ast.BinaryExpr, *ast.UnaryExpr:
		return nil
	case *ast.FuncExpr:
		if e.Name.EqualString("json_extract") {
			return nil
		}
	case *ast.CaseExpr:
		isResult := func(i int) bool { return (i%2 == 0) == (e.Expr != nil) && i > 0 || i == len(operands)-1 }
		for i, operand := range operands {
			if isResult(i) == isResult(place) {
				found = append(found, operand)
			}
		}
		return found
	}
	return operands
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

// collationOf passes over an operand that is no value by itself, such as an INTERVAL.
func (c collating) collationOf(ctx *sql.Context, operands ...ast.Expr) (sql.CollationID, bool) {
	var bound []sql.Expression
	for _, operand := range operands {
		if e, err := Bind(ctx, c.table, sqlexpr.Spell(operand, nil)); err == nil {
			bound = append(bound, e)
		}
	}
	return sqlexpr.CollationOf(ctx, bound...)
}
