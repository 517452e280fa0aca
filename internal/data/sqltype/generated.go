package sqltype

import (
	"regexp"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
)

// GeneratingSession returns the session in which generated columns are worked out, whoever writes or reads the row.
func GeneratingSession() *sql.Context {
	ctx, _ := NewSession("UTC", time.Unix(0, 0), nil) // it fails only for settings that it does not know
	return sqlexpr.WithOrderOfJSON(ctx)
}

// BindGenerated is Bind for one of t's generated columns, in a new GeneratingSession.
func BindGenerated(t *schema.Table, g *schema.Generated) (*sql.Context, sql.Expression, error) {
	ctx := GeneratingSession()
	if !g.Revised {
		ctx = sqlexpr.Unrevised(ctx)
	}
	e, err := Bind(ctx, t.ScopeOf(g), g.Expression)
	return ctx, e, Judge(ctx, err)
}

// WithOffset finds a time that is read as the session's clock at that instant.
var WithOffset = regexp.MustCompile(`\d[+-]\d\d:\d\d`)

// DependsOnZone is false for a condition that only compares its TIMESTAMPs with each other, or asks whether they are NULL.
func DependsOnZone(t *schema.Table, condition string) (depends bool, err error) {
	tree, err := sqlexpr.Read(condition)
	if err != nil {
		return false, err
	}
	timestamps := func(operands ...ast.Expr) bool {
		return !slices.ContainsFunc(operands, func(e ast.Expr) bool {
			column, named := e.(*ast.ColName)
			if !named {
				return true
			}
			position, found := t.Column(column.Name.String())
			return !found || t.Columns[position].Type.Kind != schema.Timestamp
		})
	}
	err = sqltree.Walk(func(node ast.SQLNode) (bool, error) {
		switch e := node.(type) {
		case *ast.ComparisonExpr:
			return !timestamps(e.Left, e.Right), nil
		case *ast.RangeCond:
			return !timestamps(e.Left, e.From, e.To), nil
		case *ast.IsExpr:
			return !timestamps(e.Expr), nil
		case *ast.ColName:
			depends = depends || timestamps(e)
		case *ast.FuncExpr:
			depends = depends || e.Name.EqualString("from_unixtime")
		}
		return true, nil
	}, tree)
	return depends || WithOffset.MatchString(condition), err
}
