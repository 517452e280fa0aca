package admin

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/sql/statement"
)

// showIndexWhere runs SHOW INDEX with its condition, which the engine parses and drops.
func (a *Admin) showIndexWhere(show ast.Show) ast.Statement {
	condition := show.ShowIndexFilterOpt
	show.ShowIndexFilterOpt = nil
	columns := new(plan.ShowIndexes).Schema(nil)
	return statement.Query("SHOW INDEX", columns, func(call *statement.Call) ([]sql.Row, error) {
		rows, err := delegateQuery(call.Context, a.engine.Analyzer, &show)
		if err != nil {
			return nil, err
		}
		compared := columns.Copy()
		for _, column := range compared[1:] { // as in MySQL, only a table's name has a case
			if types.IsText(column.Type) {
				column.Type = types.CreateLongText(sql.Collation_utf8mb4_0900_ai_ci)
			}
		}
		query := &ast.Select{SelectExprs: ast.SelectExprs{&ast.AliasedExpr{Expr: ast.NewIntVal([]byte("1"))}}, Where: ast.NewWhere(ast.WhereStr, condition)}
		return keepWhere(call.Context, a.engine.Analyzer.Catalog, query, compared, rows)
	})
}
