package dialect

import (
	"io"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"bulkhead/internal/base/fault"
)

// frameless functions look at the whole partition, whatever the frame.
var frameless = []string{"row_number", "rank", "dense_rank", "percent_rank", "ntile", "lag", "lead"}

func correctWindow(ctx *sql.Context, n *plan.Window) (sql.Node, error) {
	selected := slices.Clone(n.SelectExprs)
	for i, e := range selected {
		f, ok := e.(sql.WindowAdaptableExpression)
		if _, done := e.(ranged); done || !ok || f.Window() == nil {
			continue
		}
		window := *f.Window()
		window.PartitionBy, window.OrderBy = mapped(ctx, window.PartitionBy, sortKey), sortedBy(ctx, window.OrderBy)
		f = f.WithWindow(ctx, &window)
		named, _ := f.(sql.FunctionExpression)
		isRange := window.Frame == nil || strings.HasPrefix(window.Frame.String(), "RANGE")
		if isRange && len(window.OrderBy) > 0 && (named == nil || !slices.Contains(frameless, strings.ToLower(named.FunctionName()))) {
			f = ranged{f}
		}
		selected[i] = f
	}
	return n.WithExpressions(ctx, selected...)
}

// ranged is a function over a RANGE frame, which is the default one. The engine's
// frames see only the first column of ORDER BY, and take it to rise and hold no NULL.
type ranged struct{ sql.WindowAdaptableExpression }

func (r ranged) NewWindowFunction(ctx *sql.Context) (sql.WindowFunction, error) {
	f, err := r.WindowAdaptableExpression.NewWindowFunction(ctx)
	if err != nil {
		return nil, err
	}
	frame, order := r.Window().Frame, r.Window().OrderBy
	if frame == nil {
		return framed{f, &peers{order: order, fromStart: true}}, nil
	}
	if frame.StartNPreceding() == nil && frame.StartNFollowing() == nil && frame.EndNPreceding() == nil && frame.EndNFollowing() == nil {
		return framed{f, &peers{order: order, fromStart: frame.UnboundedPreceding(), toEnd: frame.UnboundedFollowing()}}, nil
	}
	if order[0].Order == sql.Descending {
		return nil, fault.NotSupported("RANGE with a distance, in descending order,")
	}
	return withoutNulls{f, order[0].Expr}, nil
}

type framed struct {
	sql.WindowFunction
	framer sql.WindowFramer
}

func (f framed) DefaultFramer() sql.WindowFramer { return f.framer }

type withoutNulls struct {
	sql.WindowFunction
	order sql.Expression
}

func (w withoutNulls) StartPartition(ctx *sql.Context, partition sql.WindowInterval, rows sql.WindowBuffer) error {
	if partition.Start < partition.End { // NULL sorts first
		if first, err := w.order.Eval(ctx, rows[partition.Start]); err == nil && first == nil {
			return fault.NotSupported("RANGE with a distance, over a NULL,")
		}
	}
	return w.WindowFunction.StartPartition(ctx, partition, rows)
}

// peers frames each row with those that sort equal to it, and perhaps all before or after them.
type peers struct {
	order            sql.SortConditions
	fromStart, toEnd bool
	partition, group sql.WindowInterval
	next             int
}

func (p *peers) NewFramer(partition sql.WindowInterval) (sql.WindowFramer, error) {
	fresh := *p
	fresh.partition, fresh.group, fresh.next = partition, sql.WindowInterval{End: partition.Start}, partition.Start
	return &fresh, nil
}

func (p *peers) Next(ctx *sql.Context, rows sql.WindowBuffer) (sql.WindowInterval, error) {
	if p.next >= p.partition.End {
		return sql.WindowInterval{}, io.EOF
	}
	if p.next == p.group.End {
		for p.group.Start, p.group.End = p.next, p.next+1; p.group.End < p.partition.End; p.group.End++ {
			if tie, err := p.ties(ctx, rows[p.next], rows[p.group.End]); err != nil {
				return sql.WindowInterval{}, err
			} else if !tie {
				break
			}
		}
	}
	p.next++
	return p.Interval()
}

func (p *peers) ties(ctx *sql.Context, a, b sql.Row) (bool, error) {
	for _, condition := range p.order {
		x, err := condition.Expr.Eval(ctx, a)
		if err != nil {
			return false, err
		}
		y, err := condition.Expr.Eval(ctx, b)
		if err != nil {
			return false, err
		}
		if order, err := condition.Expr.Type(ctx).Compare(ctx, x, y); err != nil || order != 0 {
			return false, err
		}
	}
	return true, nil
}

func (p *peers) FirstIdx() int {
	if p.fromStart {
		return p.partition.Start
	}
	return p.group.Start
}

func (p *peers) LastIdx() int {
	if p.toEnd {
		return p.partition.End
	}
	return p.group.End
}

func (p *peers) Interval() (sql.WindowInterval, error) {
	return sql.WindowInterval{Start: p.FirstIdx(), End: p.LastIdx()}, nil
}
