package dialect

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// ScaleTimes gives the TIME columns of a plan's result the digits that they were declared with. The engine has a single TIME type.
func ScaleTimes(ctx *sql.Context, node sql.Node, result sql.Schema) sql.Schema {
	for i, column := range result {
		if node == nil || !types.IsTimespan(column.Type) {
			continue
		}
		if scale, ok := declaredScale(ctx, node, i); ok {
			result = slices.Clone(result)
			result[i] = column.Copy()
			result[i].Type = scaledTime{column.Type, scale}
		}
	}
	return result
}

// declaredScale finds the scale of the stored column that a node's column repeats, if it does.
func declaredScale(ctx *sql.Context, node sql.Node, at int) (scale int, ok bool) {
	if schema := node.Schema(ctx); at < 0 || at >= len(schema) || !types.IsTimespan(schema[at].Type) {
		return 0, false
	}
	children := node.Children()
	switch n := node.(type) {
	case sql.TableNode:
		if table, ok := n.UnderlyingTable().(interface{ Scale(ordinal int) int }); ok {
			return table.Scale(at), true
		}
		return 0, false
	case sql.Projector:
		if field, ok := repeated(n.ProjectedExprs()[at]).(*expression.GetField); ok && len(children) == 1 {
			return declaredScale(ctx, children[0], field.Index())
		}
		return 0, false
	case *plan.SetOp:
		left, leftOK := declaredScale(ctx, n.Left(), at)
		right, rightOK := declaredScale(ctx, n.Right(), at)
		return max(left, right), leftOK && rightOK
	}
	for _, child := range children { // a join has its sides' columns in turn
		width := len(child.Schema(ctx))
		if at < width {
			return declaredScale(ctx, child, at)
		}
		at -= width
	}
	return 0, false
}

func repeated(e sql.Expression) sql.Expression {
	switch e.(type) {
	case *expression.Alias, *aggregation.Min, *aggregation.Max:
		return repeated(e.Children()[0])
	default:
		return e
	}
}

type scaledTime struct {
	engineType
	scale int
}

func (s scaledTime) Precision() int { return s.scale }

func (s scaledTime) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	printed, err := s.engineType.SQL(ctx, dest, value)
	if err != nil || printed.IsNull() {
		return printed, err
	}
	seconds, fraction, _ := bytes.Cut(printed.Raw(), []byte("."))
	if fraction = bytes.TrimRight(fraction, "0"); len(fraction) > 0 || s.scale > 0 {
		seconds = slices.Concat(seconds, []byte("."), fraction, bytes.Repeat([]byte("0"), max(s.scale-len(fraction), 0)))
	}
	return sqltypes.MakeTrusted(printed.Type(), seconds), nil
}
