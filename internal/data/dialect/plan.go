package dialect

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
)

func hasType(ctx *sql.Context, list []sql.Expression, is func(sql.Type) bool) bool {
	return slices.ContainsFunc(list, func(e sql.Expression) bool { return is(e.Type(ctx)) })
}

func rewriting(change func(*sql.Context, sql.Expression) (sql.Expression, error)) transform.ExprFunc {
	return func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		changed, err := change(ctx, e)
		return changed, transform.TreeIdentity(err != nil || same(changed, e)), err
	}
}

// CorrectExpression is Correct for an expression that belongs to no statement.
func CorrectExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	e, _, err := transform.Expr(ctx, e, rewriting(protect))
	if err == nil {
		e, _, err = transform.Expr(ctx, e, rewriting(correctExpression))
	}
	return e, err
}

// Correct corrects a whole plan, once its indexes have been chosen.
func Correct(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if show, prints := node.(*plan.ShowCreateTable); prints {
		scaled, err := show.WithTargetSchema(withLabels(ctx, ScaleTimes(ctx, show.Child, show.TargetSchema())))
		return scaled, transform.NewTree, err
	}
	return transform.NodeWithOpaque(ctx, node, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		node, identity, err := transform.OneNodeExpressions(ctx, node, rewriting(scaleTexts(node)))
		if err != nil {
			return nil, identity, err
		}
		if corrected, err := correctNode(ctx, node); corrected != nil || err != nil {
			return corrected, transform.NewTree, err
		}
		return node, identity, nil
	})
}

// withLabels has SHOW CREATE TABLE print an ENUM's default by its label. The engine prints its number, in quotes.
func withLabels(ctx *sql.Context, columns sql.Schema) sql.Schema {
	columns = columns.Copy()
	for _, column := range columns {
		if types.IsEnum(column.Type) && column.Default != nil && column.Default.IsLiteral() {
			if label, err := asText(ctx, column.Default).Eval(ctx, nil); err == nil && label != nil {
				column.Default = &sql.ColumnDefaultValue{Expr: expression.NewLiteral(label, types.LongText), OutType: types.LongText, Literal: true}
			}
		}
	}
	return columns
}

func correctExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case *plan.Subquery:
		query, identity, err := Correct(ctx, e.Query)
		if err != nil || identity == transform.SameTree {
			return e, err
		}
		return e.WithQuery(query), nil
	case *plan.InSubquery:
		return correctInSubquery(ctx, e), nil
	case expression.Comparer:
		return correctComparison(ctx, e)
	case *expression.Between:
		if collation := collationOf(ctx, e.Children()...); collation != "" {
			return e.WithChildren(ctx, each(e.Children(), func(e sql.Expression) sql.Expression { return collated(e, collation) })...)
		}
	case *expression.Case:
		return correctCase(ctx, e), nil
	case *expression.Arithmetic:
		return correctArithmetic(ctx, e)
	case *expression.Convert:
		return correctCast(ctx, e)
	case *json.JSONExtract:
		if slices.ContainsFunc(e.Paths, func(path sql.Expression) bool { return strings.Contains(path.String(), "**") }) {
			return refused(ctx, e.JSON, "** in a JSON path"), nil
		}
	case *expression.SetField:
		if value := assignable(ctx, e.RightChild, e.LeftChild.Type(ctx)); !same(value, e.RightChild) {
			return expression.NewSetField(e.LeftChild, value), nil
		}
	case *aggregation.GroupConcat:
		if strings.HasPrefix(e.String(), "group_concat(distinct ") && collationOf(ctx, e.Children()[len(e.Children())-1]) != "" {
			return nil, fault.NotSupported("GROUP_CONCAT(DISTINCT) of text with a collation other than the default")
		}
	case *function.NullIf:
		if left, right := operands(ctx, e.LeftChild, e.RightChild); !same(left, e.LeftChild) || !same(right, e.RightChild) {
			equal := expression.CaseBranch{Cond: expression.NewEquals(left, right), Value: expression.NewLiteral(nil, types.Null)}
			return expression.NewCase(nil, []expression.CaseBranch{equal}, e.LeftChild), nil
		}
	case *aggregation.Min, *aggregation.Max:
		if args := e.Children(); collationOf(ctx, args[0]) != "" {
			return e.WithChildren(ctx, slices.Concat([]sql.Expression{ordered(ctx, args[0])}, args[1:])...)
		}
	case *aggregation.CountDistinct:
		return e.WithChildren(ctx, keys(ctx, e.Children(), distinctKey)...)
	}
	return e, nil
}

func isInterval(e sql.Expression) bool {
	_, ok := e.(*expression.Interval)
	return ok
}

func keys(ctx *sql.Context, list []sql.Expression, key func(*sql.Context, sql.Expression) sql.Expression) []sql.Expression {
	return each(list, func(e sql.Expression) sql.Expression { return key(ctx, e) })
}

// correctNode returns nil for a node that is right as it is.
func correctNode(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	switch n := node.(type) {
	case *plan.InsertInto: // its source is not its child
		source, _, err := Correct(ctx, n.Source)
		if projection, ok := source.(*plan.Project); ok {
			source, err = correctInserted(ctx, projection)
		}
		return n.WithSource(source), err
	case *plan.Sort, *plan.TopN:
		sorter := n.(sql.Expressioner)
		return sorter.WithExpressions(ctx, keys(ctx, sorter.Expressions(), sortKey)...)
	case *plan.GroupBy:
		return n.WithExpressions(ctx, slices.Concat(n.SelectDeps, keys(ctx, n.GroupByExprs, groupKey))...)
	case *plan.Window:
		return correctWindow(ctx, n)
	case *plan.Distinct:
		if on := n.DistinctOn(); len(on) > 0 {
			return plan.NewDistinct(n.Child, keys(ctx, on, distinctKey)...), nil
		}
		return distinct(ctx, n.Child), nil
	case *plan.OrderedDistinct:
		if hasCollation(ctx, n) {
			return distinct(ctx, n.Child), nil
		}
	case *plan.HashLookup:
		entry, probe := operands(ctx, jsonKey(ctx, n.RightEntryKey), jsonKey(ctx, n.LeftProbeKey))
		if !same(entry, n.RightEntryKey) || !same(probe, n.LeftProbeKey) {
			return plan.NewHashLookup(ctx, n.Child, entry, probe, n.JoinType), nil
		}
	case *plan.Into: // a variable would give a DATE a time of day
		return n.WithChildren(ctx, plan.NewProject(ctx, each(columnsOf(ctx, n.Child), func(e sql.Expression) sql.Expression {
			return assignable(ctx, e, types.LongText)
		}), n.Child))
	case *plan.JSONTable:
		return correctJSONTable(ctx, n)
	case *plan.SetOp:
		return correctSetOp(ctx, n)
	}
	return nil, nil
}

// assignable has an ENUM go by its label, and a DATE without a time of day, into a column of text or another ENUM.
// It leaves the rounding of a quotient to the column.
func assignable(ctx *sql.Context, e sql.Expression, column sql.Type) sql.Expression {
	if (types.IsText(column) || types.IsEnum(column)) && misprinted(e.Type(ctx)) {
		return asText(ctx, e)
	}
	return Unrounded(ctx, e)
}

// correctInserted takes the projection that puts an INSERT's values in the table's order. It gives them the table's types.
func correctInserted(ctx *sql.Context, n *plan.Project) (sql.Node, error) {
	switch values := n.Child.(type) {
	case *plan.Values, *plan.Project:
		exact, err := values.(sql.Expressioner).WithExpressions(ctx, keys(ctx, values.(sql.Expressioner).Expressions(), Unrounded)...)
		if err != nil {
			return nil, err
		}
		n = plan.NewProject(ctx, n.Projections, exact)
	}
	given := n.Child.Schema(ctx)
	return n.WithExpressions(ctx, each(n.Projections, func(e sql.Expression) sql.Expression {
		if field, ok := e.(*expression.GetField); ok && field.Index() < len(given) && misprinted(given[field.Index()].Type) {
			return assignable(ctx, retyped(field, given[field.Index()].Type), field.Type(ctx))
		}
		return e
	})...)
}

func distinct(ctx *sql.Context, node sql.Node) sql.Node {
	return plan.NewDistinct(node, keys(ctx, columnsOf(ctx, node), distinctKey)...)
}

func hasCollation(ctx *sql.Context, node sql.Node) bool {
	return slices.ContainsFunc(columnsOf(ctx, node), func(e sql.Expression) bool { return collationOf(ctx, e) != "" })
}

// correctSetOp takes DISTINCT, ORDER BY and LIMIT out of the engine's node, which would skip the OFFSET before it sorts.
func correctSetOp(ctx *sql.Context, n *plan.SetOp) (sql.Node, error) {
	isUnion := n.SetOpType == plan.UnionType
	if !isUnion && hasCollation(ctx, n) {
		return nil, fault.NotSupported("INTERSECT or EXCEPT on text with a collation other than the default")
	}
	bare := *n
	bare.Distinct, bare.SortConditions, bare.Offset, bare.Limit = n.Distinct && !isUnion, nil, nil, nil
	var node sql.Node = &bare
	if n.Distinct && isUnion {
		node = distinct(ctx, node)
	}
	if len(n.SortConditions) > 0 {
		node = plan.NewSort(sortedBy(ctx, n.SortConditions), node)
	}
	if n.Offset != nil {
		node = plan.NewOffset(n.Offset, node)
	}
	if n.Limit != nil {
		node = plan.NewLimit(n.Limit, node)
	}
	return node, nil
}

func sortedBy(ctx *sql.Context, conditions sql.SortConditions) sql.SortConditions {
	conditions = slices.Clone(conditions)
	for i := range conditions {
		conditions[i].Expr = sortKey(ctx, conditions[i].Expr)
	}
	return conditions
}

// Strictly returns the error that strict mode makes of a write's warnings: a division by zero, or text that is no number or date.
func Strictly(warnings []*sql.Warning) error {
	for _, w := range warnings {
		if w.Code == expression.ERDivisionByZero || w.Code == mysql.ERTruncatedWrongValue || w.Code == mysql.ErrWrongValueForType {
			return fault.New(fault.BadInput, "%s", w.Message).WithCode(w.Code)
		}
	}
	return nil
}
