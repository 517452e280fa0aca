package planner

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/gateway/backend"
)

// level is how many of a query's clauses the nodes run.
type level int

const (
	none level = iota
	joined
	grouped
	groupsFiltered
	ranked
	deduplicated
	whole
)

// distribution decides, each time that a query runs, whether all nodes do its work.
//
// Nothing tells how many rows a condition keeps. So the gateway begins by itself, and counts what that costs. Once it
// has spent about what the nodes would, or is likely to, it stops and leaves the query to them. That is never more
// than a few times slower than the better choice, and costs a small statement nothing.
type distribution struct {
	*binder
	q *query
	// scan is set if the gateway's plan for the FROM clause is only that.
	scan *backend.Scan
	// eager is set if the nodes need only one stage, and are no worse unless the scan is short.
	eager bool
	// sorted is set if the gateway's plan has the rows in order from the start.
	sorted bool
	// most is the highest level that the nodes may try in the present run.
	most level
	// stages describes what they did in their last.
	stages []string
}

// newDistribution returns nil if a query is not worth the nodes' while, however large its tables are.
func (b *binder) newDistribution(q *query, from executor.Operator, sorted bool) *distribution {
	if b.Naive || b.Nodes == nil || q.volatile || len(q.from.tables) == 0 || q.inheritsOrder() {
		return nil
	}
	d := &distribution{binder: b, q: q, sorted: sorted}
	d.scan, _ = from.(*backend.Scan)
	merges := q.isGrouped() || q.distinct && !sorted && len(q.windows) == 0
	d.eager = d.scan != nil && merges && !d.joinsQuery() && b.carriesOnlyKeys(q)
	switch {
	case d.eager:
	case b.scansHere || len(q.outer) > 0:
		return nil
	case d.scan != nil && !merges && len(q.windows) == 0 && (sorted || len(q.order) == 0) && !d.joinsQuery():
		return nil
	}
	return d
}

// joinsQuery reports whether the query has a subquery that depends on its rows.
func (d *distribution) joinsQuery() bool {
	all := slices.Concat(d.q.from.conditions, d.q.groupBy, d.q.afterGrouping())
	for _, a := range d.q.aggregates {
		if f, ok := a.Function.(sql.Expression); ok {
			all = append(append(all, f), a.Distinct...)
		}
	}
	return slices.ContainsFunc(subqueriesOf(all...), func(s *executor.Subquery) bool {
		return d.readsAny(executor.Slots(s), d.q.from.tables)
	})
}

func subqueriesOf(expressions ...sql.Expression) (found []*executor.Subquery) {
	for _, e := range expressions {
		if s, ok := e.(*executor.Subquery); ok {
			found = append(found, s)
		} else if e != nil {
			found = append(found, subqueriesOf(e.Children()...)...)
		}
	}
	return found
}

// at lets the nodes give the rows of an operator, which has the query's clauses up to a level. d may be nil.
func (d *distribution) at(l level, op executor.Operator) executor.Operator {
	if d == nil {
		return op
	} else if l == whole {
		return &distributed{op, d}
	}
	return &distributedPart{op, d, l}
}

// distributed is a whole query, whose rows the nodes may give.
type distributed struct {
	executor.Operator
	*distribution
}

func (d *distributed) Explain() (string, []executor.Operator) {
	var inputs []executor.Operator
	for _, stage := range d.stages {
		inputs = append(inputs, executor.Note(stage))
	}
	inputs = append(inputs, d.Operator)
	if d.eager {
		return "On all nodes, as far as they can", inputs
	}
	return "On all nodes, if it proves large", inputs
}

func (d *distributed) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	d.most, d.stages = none, nil
	if large, err := d.tryHere(ctx, frame, emit); !large {
		return err
	}
	d.most = whole
	return (&distributedPart{d.Operator, d.distribution, whole}).Run(ctx, frame, emit)
}

// distributedPart is a query up to a level. The nodes get it if they should, and could not do more.
type distributedPart struct {
	executor.Operator
	*distribution
	level level
}

func (*distributedPart) Transparent() {}

func (d *distributedPart) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	if d.level <= d.most {
		if done, err := d.runOnNodes(ctx, frame, emit); done {
			return err
		}
	}
	return d.Operator.Run(ctx, frame, emit)
}

// runOnNodes reports false if the gateway has to run the operator after all.
func (d *distributedPart) runOnNodes(ctx *sql.Context, frame sql.Row, emit func() error) (done bool, err error) {
	plan, err := d.lower(ctx, frame, d.level)
	if err != nil {
		return !fault.Is(err, fault.Unsupported), err
	}
	outputs, emitted := executor.Operator(executor.OneRow{}), false
	if d.level >= deduplicated {
		outputs = d.planOutputs(d.q, outputs, plan.Slots...)
	}
	stages, err := d.Nodes.Run(ctx, plan, frame, func() error {
		emitted = true
		return outputs.Run(ctx, frame, emit)
	})
	d.stages = append(d.stages, stages...)
	if emitted || !fault.Is(err, fault.Unsupported) {
		return true, err
	}
	// Whatever the nodes could not do, they would meet again, unless it came after the join.
	d.stages, d.most = append(d.stages, "Left to the client's node, since "+err.Error()), min(joined, d.level-1)
	return false, nil
}

const (
	// leastCost is about what the nodes take for a query of several stages, in rows that come to the gateway.
	leastCost = 30_000
	// sizeCost is a few times what it takes to ask for a table's size.
	sizeCost = 2000
	// scannedPerRow is how many rows the nodes scan in the time of one such row.
	scannedPerRow = 200
)

// tryHere runs the gateway's own plan, unless that proves large, or too large for its memory, before its first row.
func (d *distributed) tryHere(ctx *sql.Context, frame sql.Row, emit func() error) (large bool, err error) {
	if d.eager && !d.scan.IsShort(ctx, frame) || d.Eager {
		err := executor.Spend(ctx, 0) // the query around this one may be large too
		return err == nil, err
	}
	t := &trial{distribution: d.distribution, ctx: ctx}
	err = d.Operator.Run(executor.WithMeter(ctx, t.spend), frame, func() error {
		streams := !d.q.isGrouped() && len(d.q.windows) == 0 && (len(d.q.order) == 0 || d.sorted)
		if streams && d.q.isResult && d.q.limit == nil {
			_ = t.spend(0) // its verdict stays
		}
		if t.isLarge {
			return executor.ErrLarge
		}
		t.isOver = true
		return emit()
	})
	return t.isLarge || !t.isOver && errors.Is(err, memory.ErrTooLarge), err
}

// trial counts what the gateway spends on a query.
type trial struct {
	*distribution
	ctx *sql.Context
	// bound is what the gateway is likely to spend in all, and allowed what the nodes would. Each is 0 until it matters.
	spent, bound, allowed int64
	isLarge, isOver       bool
}

// spend is an executor.Meter. A cost of 0 says that the last cheap moment to decide has come.
func (t *trial) spend(cost int) error {
	if t.isOver {
		return nil
	}
	t.spent += int64(cost)
	if t.bound == 0 && (cost == 0 || t.spent >= sizeCost) {
		t.bound = 1 + t.expected(t.q)
	}
	if t.allowed == 0 && max(t.spent, t.bound) >= leastCost {
		var total int64
		for _, read := range t.q.read {
			total += t.size(read.table)
		}
		t.allowed = max(leastCost, total/scannedPerRow)
	}
	t.isLarge = t.allowed > 0 && max(t.spent, t.bound) >= t.allowed
	if t.isLarge {
		return executor.ErrLarge
	}
	return nil
}

// size passes over an error, which the plan meets when it reads the table.
func (t *trial) size(table *backend.Table) (rows int64) {
	if table != nil {
		rows, _ = table.EstimateRows(t.ctx)
	}
	return rows
}

// expected guesses how many rows of its first table the gateway's plan for a query goes through. It is 0 if an index
// or a LIMIT may make them few.
func (t *trial) expected(q *query) int64 {
	switch from := q.from; {
	case from.first == nil || q.limit != nil && !q.isGrouped() && len(q.windows)+len(q.order) == 0:
		return 0
	case from.first.query != nil:
		return t.expected(from.first.query)
	case from.scanned > 0:
		return int64(from.scanned * float64(t.size(from.first.table)))
	}
	return 0
}
