package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/dialect"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/table"
)

// top runs ORDER BY columns LIMIT n over one table, without bringing all its rows here. It returns nil if the engine has to.
func (b Builder) top(ctx *sql.Context, n *plan.TopN, row sql.Row) (sql.RowIter, error) {
	source, columns := projected(ctx, n.Child)
	s, ok, err := scanOf(ctx, source, row)
	if err != nil || !ok || len(row) > 0 || n.CalcFoundRows || len(s.path.Spans) == 0 {
		return nil, err
	}
	by, ok := s.sorting(ctx, n.SortConditions, columns)
	if !ok {
		return nil, nil
	}
	var above sql.Node = n
	if by.follows(ctx, index{s.table, s.path.Index, &s.table.stored.Indexes[s.path.Index]}) { // which the engine sees only for one range
		s.path.Reverse, s.ordered, above = by.descending[0], true, plan.NewLimit(n.Limit, n.Child)
	} else if s.path, ok, err = b.Provider.firstRows(ctx, s, by, n.Limit); err != nil || !ok {
		return nil, err
	} else {
		s.ordered = false
	}
	var child sql.Node = replanned{source, s}
	if project, ok := n.Child.(*plan.Project); ok {
		if child, err = project.WithChildren(ctx, child); err != nil {
			return nil, err
		}
	}
	if above, err = above.WithChildren(ctx, child); err != nil {
		return nil, err
	}
	return b.Engine.Build(ctx, above, row)
}

// replanned stands in for the part of a plan that a scan was made from.
type replanned struct {
	sql.Node
	scan scan
}

func (r replanned) RowIter(ctx *sql.Context, _ sql.Row) (sql.RowIter, error) { return r.scan.open(ctx) }

// sorting is an ORDER BY of plain columns.
type sorting struct {
	positions  []int
	descending []bool
}

// sorting reads conditions whose fields refer to the given expressions over the scan.
func (s scan) sorting(ctx *sql.Context, conditions sql.SortConditions, columns []sql.Expression) (by sorting, ok bool) {
	for _, condition := range conditions {
		key := dialect.Grouped(condition.Expr)
		if alias, ok := key.(*expression.Alias); ok {
			key = alias.Child
		}
		field, ok := key.(*expression.GetField)
		if !ok {
			return by, false
		}
		position, ok := s.column(ctx, columns[field.Index()])
		if !ok {
			return by, false
		}
		by.positions, by.descending = append(by.positions, position), append(by.descending, condition.Order == sql.Descending)
	}
	return by, true
}

// follows reports whether an index has its entries in this order, or in its reverse.
func (by sorting) follows(ctx *sql.Context, i index) bool {
	leading := i.stored.Columns[:min(len(by.positions), len(i.stored.Columns))]
	return slices.Equal(by.positions, leading) && !slices.Contains(by.descending, !by.descending[0]) && i.Order(ctx) == sql.IndexOrderAsc
}

// firstRows has the nodes find the first rows of a scan, and returns the path to just those.
func (p *Provider) firstRows(ctx *sql.Context, s scan, by sorting, limit sql.Expression) (_ table.Path, ok bool, err error) {
	count, err := iters.GetInt64Value(ctx, limit)
	if err != nil || count < 1 || s.table.access.Lock {
		return s.path, false, err
	}
	stored, err := s.table.reader(ctx)
	if err != nil {
		return s.path, false, err
	}
	q := pushdown.Query{Snapshot: stored.Txn.Snapshot(s.table.stored), Spans: s.path.Spans, GroupBy: by.positions}
	if q.Filter, ok = s.pushed(ctx); !ok || stored.Txn.Wrote(s.table.stored.ID) || !table.Covers(stored.Codec, s.path.Index, q.Want()) {
		return s.path, false, nil
	}
	keys, err := p.pushdown.Top(ctx, q, by.descending, int(count))
	if fault.Is(err, fault.Unsupported) {
		return s.path, false, nil
	}
	slices.SortFunc(keys, table.CompareKeys)
	return table.Path{Keys: keys}, true, err
}
