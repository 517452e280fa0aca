package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// update corrects two things in the engine's UPDATE: it clamps values that are out
// of range, and it skips a change that a collation calls equal, such as 'a' to 'A'.
func (b Builder) update(ctx *sql.Context, n *plan.Update, row sql.Row) (sql.RowIter, error) {
	if _, seen := n.Child.(updateTarget); seen {
		return nil, nil
	}
	target, err := plan.GetUpdatable(n.Child)
	if err != nil {
		return nil, err
	}
	source, _, err := transform.Node(ctx, n.Child, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		source, ok := node.(*plan.UpdateSource)
		if !ok {
			return node, transform.SameTree, nil
		}
		strict := *source
		var err error
		strict.UpdateExprs, err = strictUpdates(ctx, source.UpdateExprs, tablesOf(ctx, source), source.Ignore)
		return &strict, transform.NewTree, err
	})
	if err != nil {
		return nil, err
	}
	corrected, err := n.WithChildren(ctx, updateTarget{Node: source, target: target, builder: b.Engine})
	if err != nil {
		return nil, err
	}
	return b.Engine.Build(ctx, corrected, row)
}

func tablesOf(ctx *sql.Context, node sql.Node) (tables []*Table) {
	transform.InspectWithOpaque(ctx, node, func(_ *sql.Context, node sql.Node) bool {
		if source, ok := node.(sql.TableNode); ok {
			if t, ours := source.UnderlyingTable().(*Table); ours {
				tables = append(tables, t)
			}
		}
		return true
	})
	return tables
}

// updateTarget is the source of an UPDATE's rows, which is also where the engine
// takes the schema by which it tells whether a row has changed.
type updateTarget struct {
	sql.Node
	target  sql.UpdatableTable
	builder sql.NodeExecBuilder
}

var _ sql.UpdatableTable = updateTarget{}

func (u updateTarget) Schema(ctx *sql.Context) sql.Schema {
	columns := u.target.Schema(ctx).Copy()
	for _, column := range columns {
		if types.IsTextOnly(column.Type) {
			column.Type = types.LongText // compares bytes
		}
	}
	return columns
}

func (u updateTarget) RowIter(ctx *sql.Context, row sql.Row) (sql.RowIter, error) {
	return u.builder.Build(ctx, u.Node, row)
}

func (u updateTarget) Name() string                            { return u.target.Name() }
func (u updateTarget) Collation() sql.CollationID              { return u.target.Collation() }
func (u updateTarget) Updater(ctx *sql.Context) sql.RowUpdater { return u.target.Updater(ctx) }

func (u updateTarget) Partitions(ctx *sql.Context) (sql.PartitionIter, error) {
	return u.target.Partitions(ctx)
}

func (u updateTarget) PartitionRows(ctx *sql.Context, p sql.Partition) (sql.RowIter, error) {
	return u.target.PartitionRows(ctx, p)
}

// strictUpdates makes each assignment convert its value as an INSERT does.
func strictUpdates(ctx *sql.Context, updates *plan.UpdateExprs, tables []*Table, ignore bool) (*plan.UpdateExprs, error) {
	if !updates.HasUpdates() {
		return updates, nil
	}
	strict := slices.Clone(updates.AllExpressions())
	for i, e := range strict {
		set, ok := e.(*expression.SetField)
		if !ok {
			continue
		}
		field, ok := set.LeftChild.(*expression.GetField)
		if !ok {
			continue
		}
		// The field may name its table by an alias. Any column of its name and type converts alike.
		for _, t := range tables {
			ordinal := slices.IndexFunc(t.columns, func(c *sql.Column) bool {
				return strings.EqualFold(c.Name, field.Name()) && c.Type.Equals(field.Type(ctx))
			})
			if ordinal >= 0 {
				strict[i] = expression.NewSetField(field, assigned{set.RightChild, t.assigner(ordinal, ignore)})
			}
		}
	}
	return updates.WithExpressions(strict)
}

// assigned is an expression whose value goes into a column.
type assigned struct {
	sql.Expression
	column assigner
}

func (a assigned) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := a.Expression.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return a.column.assign(ctx, value)
}
