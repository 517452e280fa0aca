package admin

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/statement"
)

// filter is [WHERE condition] [ORDER BY column [DESC]] [LIMIT [offset,] count], over the rows of a SHOW statement.
type filter struct {
	// condition is text, since binding changes a tree and a prepared statement runs many times.
	condition     string
	options       ast.ParserOptions
	order         string
	descending    bool
	offset, count uint64
}

func readFilter(t *tokens) filter {
	f := filter{options: t.options, count: math.MaxUint64}
	if from := t.position(); t.take("WHERE") {
		to := from
		for ; !slices.Contains([]int{0, ';', ast.ORDER, ast.LIMIT, ast.LEX_ERROR}, t.kind); t.next() {
			to = t.position()
		}
		if f.condition = t.source[from:to]; f.condition == "" {
			t.fail("a condition")
		}
	}
	if t.take("ORDER") {
		t.need("BY")
		f.order = t.name("a column's name")
		f.descending = !t.take("ASC") && t.take("DESC")
	}
	if t.take("LIMIT") {
		if f.count = t.number("a number of rows"); t.take(",") {
			f.offset, f.count = f.count, t.number("a number of rows")
		} else if t.take("OFFSET") {
			f.offset = t.number("a number of rows")
		}
	}
	return f
}

// apply returns the rows that the filter keeps.
func (f filter) apply(ctx *sql.Context, functions sql.Catalog, columns sql.Schema, rows []sql.Row) ([]sql.Row, error) {
	if f.condition != "" {
		query, err := f.parse(ctx)
		if err != nil {
			return nil, err
		}
		if rows, err = keepWhere(ctx, functions, query, columns, rows); err != nil {
			return nil, err
		}
	}
	if err := f.sort(ctx, columns, rows); err != nil {
		return nil, err
	}
	rows = rows[min(f.offset, uint64(len(rows))):]
	return rows[:min(f.count, uint64(len(rows)))], nil
}

func (f filter) sort(ctx *sql.Context, columns sql.Schema, rows []sql.Row) (err error) {
	if f.order == "" {
		return nil
	}
	i := columns.IndexOfColName(f.order)
	if i < 0 {
		return fault.New(fault.BadInput, "Unknown column '%s' in 'order clause'", f.order).WithCode(1054)
	}
	slices.SortStableFunc(rows, func(a, b sql.Row) int {
		if hasNull, order := types.CompareNulls(a[i], b[i]); hasNull {
			return -order // the engine's puts NULL last
		}
		order, failure := columns[i].Type.Compare(ctx, a[i], b[i])
		err = cmp.Or(err, failure)
		return order
	})
	if f.descending {
		slices.Reverse(rows)
	}
	return err
}

// parse returns the condition as the WHERE of a SELECT.
func (f filter) parse(ctx *sql.Context) (*ast.Select, error) {
	parser := sqlexpr.Parser{Parser: sql.DefaultMySQLParser}
	stmt, _, _, err := parser.ParseWithOptions(ctx, "SELECT 1 WHERE ("+f.condition+"\n)", ';', false, f.options)
	if err != nil {
		return nil, statement.SyntaxError("%v", err)
	}
	query, ok := stmt.(*ast.Select)
	if !ok {
		return nil, errNoCondition
	}
	return query, nil
}

// keepWhere returns the rows that meet the WHERE of a SELECT that has no FROM.
func keepWhere(ctx *sql.Context, functions sql.Catalog, query *ast.Select, columns sql.Schema, rows []sql.Row) (kept []sql.Row, err error) {
	condition, err := bindWhere(ctx, functions, query, columns)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		if met, err := sql.EvaluateCondition(ctx, condition, row); err != nil {
			return nil, err
		} else if sql.IsTrue(met) {
			kept = append(kept, row)
		}
	}
	return kept, nil
}

// bindWhere has the engine bind it over a derived table with the given columns.
func bindWhere(ctx *sql.Context, functions sql.Catalog, query *ast.Select, columns sql.Schema) (sql.Expression, error) {
	if err := sqlexpr.CorrectTree(query); err != nil {
		return nil, err
	}
	query.From = ast.TableExprs{derivedTable(columns)}
	node, _, err := planbuilder.New(ctx, functions, nil).BindOnly(query, "", nil)
	if err != nil {
		return nil, err
	}
	project, ok := node.(*plan.Project)
	if !ok {
		return nil, errNoCondition
	}
	where, ok := project.Child.(*plan.Filter)
	if !ok {
		return nil, errNoCondition
	}
	condition, _, err := transform.Expr(ctx, where.Expression, func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		switch e := e.(type) {
		case *expression.GetField:
			if i := columns.IndexOfColName(e.Name()); i >= 0 {
				return e.WithIndex(i), transform.NewTree, nil
			}
			return nil, transform.SameTree, errNoCondition
		case *plan.Subquery, *plan.ExistsSubquery, sql.Aggregation:
			return nil, transform.SameTree, errNoCondition
		}
		return e, transform.SameTree, nil
	})
	if err != nil {
		return nil, err
	}
	return sqlexpr.CorrectExpression(ctx, condition)
}

var errNoCondition = statement.SyntaxError("expected a condition on one row, with no subquery")

func derivedTable(columns sql.Schema) ast.TableExpr {
	unchecked := ast.AuthInformation{AuthType: ast.AuthType_IGNORE}
	var row ast.Select
	for _, column := range columns {
		value := ast.InjectedExpr{Auth: unchecked, Expression: typedNull{column.Type}}
		row.SelectExprs = append(row.SelectExprs, &ast.AliasedExpr{Expr: value, As: ast.NewColIdent(column.Name)})
	}
	return &ast.AliasedTableExpr{Auth: unchecked, Expr: &ast.Subquery{Select: &row}, As: ast.NewTableIdent("shown")}
}

// typedNull stands for a column in a syntax tree.
type typedNull struct{ sql.Type }

func (n typedNull) WithResolvedChildren(context.Context, []any) (any, error) {
	return expression.NewLiteral(nil, n.Type), nil
}

// evaluate returns the text of an expression that reads no table, and false for NULL.
func (a *Admin) evaluate(call *statement.Call, expression string, options ast.ParserOptions) (text string, found bool, _ error) {
	query, err := filter{condition: "CONCAT((" + expression + "\n))", options: options}.parse(call.Context)
	if err != nil {
		return "", false, err
	}
	bound, err := bindWhere(call.Context, a.engine.Analyzer.Catalog, query, sql.Schema{{Name: "", Type: types.Text}})
	if err != nil {
		return "", false, err
	}
	value, err := bound.Eval(call.Context, sql.Row{nil})
	if err != nil || value == nil {
		return "", false, err
	}
	text, err = types.ConvertToString(call, value, types.LongText, nil)
	return text, true, err
}
