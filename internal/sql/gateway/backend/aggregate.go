package backend

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/pushdown/exact"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/txn"
)

// Grouped returns an operator that runs a grouping of the scan on the nodes that hold the rows, whenever it can.
func (s *Scan) Grouped(group *executor.Group) executor.Operator { return grouped{group, s} }

type grouped struct {
	*executor.Group
	scan *Scan
}

func (g grouped) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	a := &pushedAggregate{Scan: g.scan, frame: frame, room: pushdown.Room{Account: session.Of(ctx).Account()}}
	defer a.room.Release()
	emitted := false
	err := a.run(ctx, g.Group, func(groups []*pushdown.Group) (err error) {
		if !emitted && a.addsFewDoubles(groups) {
			return errStaysHere
		}
		err = a.compensate(groups)
		for i := 0; err == nil && i < len(groups); i++ {
			for _, output := range a.outputs {
				output(groups[i])
			}
			emitted, err = true, emit()
		}
		return err
	})
	if !emitted && fault.Is(err, fault.Unsupported) {
		a.room.Release()
		return g.Group.Run(ctx, frame, emit)
	}
	return err
}

var errStaysHere = fault.New(fault.Unsupported, "the nodes cannot run this grouping")

// pushedAggregate is a GROUP BY over a scan, in the form that the nodes run.
type pushedAggregate struct {
	*Scan
	frame sql.Row
	query pushdown.Query
	room  pushdown.Room
	// outputs put a group in the frame.
	outputs []func(*pushdown.Group)
	// inexact are the query's aggregates that add DOUBLEs.
	inexact []int
}

// run returns fault.Unsupported if the gateway has to read the rows.
func (a *pushedAggregate) run(ctx *sql.Context, group *executor.Group, take func([]*pushdown.Group) error) error {
	a.query.Spans, a.query.Strict = a.path(ctx, a.frame).Spans, group.Strict
	if len(a.query.Spans) == 0 || a.Table.access.Lock || !a.describeGroup(ctx, group) {
		return errStaysHere
	}
	stored, err := a.Table.reader(ctx)
	if err != nil {
		return err
	}
	if a.isExtreme() {
		return a.extreme(ctx, stored, take)
	}
	if ok, err := a.sendable(ctx, stored, &a.query); err != nil {
		return err
	} else if !ok {
		return errStaysHere
	}
	nodes := a.Table.provider.pushdown
	nodes.Room = &a.room
	return nodes.InParts(ctx, a.query, take)
}

// sendable completes a query of the scan's index, if the nodes can run it.
func (s *Scan) sendable(ctx *sql.Context, stored table.Table, q *pushdown.Query) (bool, error) {
	if stored.Txn.Wrote(s.Table.stored.ID) { // the nodes don't have the transaction's own writes
		return false, nil
	}
	if err := stored.Txn.View().Losses.Check(s.Table.stored); err != nil {
		return false, err
	}
	q.Snapshot = stored.Txn.Snapshot(s.Table.stored)
	if table.Covers(stored.Codec, s.index.position, q.Want()) {
		return true, cover(stored, q)
	}
	// COUNT(DISTINCT) is too costly to be worth a scan of the table in place of an index.
	if s.Table.access.restricts() || slices.ContainsFunc(q.Aggregates, func(a pushdown.Aggregate) bool { return a.Distinct != nil }) {
		return false, nil
	}
	many, err := exceeds(ctx, stored, table.Path{Index: s.index.position, Spans: q.Spans}, fewEntries)
	many = many && s.tableIsCheaper(ctx, stored, q.Spans)
	q.Filter.Index, q.Spans = 0, table.Whole(0).Spans
	if !many || err != nil {
		return false, err
	}
	return true, cover(stored, q)
}

// cover counts as read what the nodes are about to scan.
func cover(stored table.Table, q *pushdown.Query) (err error) {
	if !stored.Txn.Records() {
		return nil
	}
	s := stored.Codec.Schema
	scanned := txn.Range{Table: s.ID, Index: s.Indexes[q.Filter.Index].ID, Spans: q.Spans}
	if len(q.Filter.Conditions) > 0 {
		scanned.Filter, err = q.Filter.Encode()
	}
	stored.Txn.CoverRange(scanned)
	return err
}

func exceeds(ctx *sql.Context, t table.Table, path table.Path, count int) (bool, error) {
	rows := t.Open(table.Read{Path: path, Want: make([]bool, len(t.Codec.Schema.Columns))})
	for range count + 1 {
		if err := rows.Next(ctx, nil); err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}

// describeGroup fills in the query and its outputs, and reports whether all of the grouping can travel.
func (a *pushedAggregate) describeGroup(ctx *sql.Context, group *executor.Group) (ok bool) {
	if a.query.Filter, ok = a.pushed(ctx, a.frame); !ok {
		return false
	}
	if a.query.GroupBy, ok = a.columns(group.Keys); !ok && !a.groupByValues(ctx, group.Keys) {
		return false
	}
	for _, slot := range group.Slots {
		position := a.Table.stored.Visible[slices.Index(a.Slots, slot)]
		at := slices.Index(a.query.GroupBy, position)
		if at < 0 {
			return false
		}
		a.outputs = append(a.outputs, func(g *pushdown.Group) { a.frame[slot] = a.Table.decode(position, g.Key[at]) })
	}
	for at, aggregate := range group.Aggregates {
		result := a.describeAggregate(ctx, aggregate)
		if result == nil {
			return false
		}
		a.outputs = append(a.outputs, func(g *pushdown.Group) { a.frame[aggregate.Slot] = result(&g.States[at]) })
	}
	return true
}

// columns returns the positions of keys that are all plain columns.
func (a *pushedAggregate) columns(keys []sql.Expression) ([]int, bool) {
	by := make([]executor.SortKey, len(keys))
	for i, key := range keys {
		by[i].Value = key
	}
	positions, ok := a.sortedColumns(by)
	return positions, ok && !slices.ContainsFunc(positions, a.Table.isZoned)
}

// groupByValues is for keys that are not all plain columns. The gateway works them out again, from one row of each group.
func (a *pushedAggregate) groupByValues(ctx *sql.Context, keys []sql.Expression) bool {
	reads := make([]bool, len(a.Table.stored.Columns))
	for _, key := range keys {
		described, ok := a.describe(ctx, key, a.frame)
		if !ok {
			return false
		}
		described.Mark(reads)
		a.query.Computed = append(a.query.Computed, described)
	}
	a.query.GroupBy = nil
	for position, read := range reads {
		if read {
			a.query.GroupBy = append(a.query.GroupBy, position)
		}
	}
	return len(a.query.GroupBy) > 0
}

// describeAggregate adds an aggregate to the query, and returns how to read its result, or nil.
func (a *pushedAggregate) describeAggregate(ctx *sql.Context, aggregate executor.Aggregate) func(*pushdown.State) any {
	var pushed pushdown.Aggregate
	result := func(s *pushdown.State) any {
		if s.Total.Count == 0 {
			return nil
		}
		return a.Table.decode(pushed.Argument.Column, s.Best)
	}
	switch f := aggregate.Function.(type) {
	case *aggregation.Count:
		pushed.Func, result = pushdown.Count, func(s *pushdown.State) any { return s.Total.Count }
	case *exact.Sum:
		pushed.Func, result = pushdown.Sum, func(s *pushdown.State) any { return f.Result(ctx, &s.Total) }
		if !exact.IsExact(f.Argument().Type(ctx)) {
			a.inexact = append(a.inexact, len(a.query.Aggregates))
		}
	case *aggregation.Min:
		pushed.Func = pushdown.Min
	case *aggregation.Max:
		pushed.Func = pushdown.Max
	default:
		return nil
	}
	var ok bool
	if aggregate.Distinct != nil {
		pushed.Argument = pushdown.Null()
		pushed.Distinct, ok = a.columns(aggregate.Distinct)
		ok = ok && pushed.Func == pushdown.Count && len(a.query.Computed) == 0
	} else {
		argument := aggregate.Function.(sql.Expression).Children()[0]
		pushed.Argument, ok = a.describe(ctx, sqlexpr.Picked(argument), a.frame)
	}
	if !ok || pushed.Func.Picks() && !pushed.Argument.IsColumn() {
		return nil
	}
	a.query.Aggregates = append(a.query.Aggregates, pushed)
	return result
}

// isExtreme reports whether the query is only the MIN or MAX of the primary key's first column.
func (a *pushedAggregate) isExtreme() bool {
	q := a.query
	return len(a.Conditions) == 0 && a.index.position == 0 && len(q.GroupBy) == 0 && len(q.Aggregates) == 1 &&
		q.Aggregates[0].Func.Picks() && q.Aggregates[0].Argument.Column == a.index.stored.Columns[0] && !a.index.pads(0)
}

// extreme reads one row from an end of the primary key.
func (a *pushedAggregate) extreme(ctx *sql.Context, t table.Table, take func([]*pushdown.Group) error) error {
	aggregate, row := a.query.Aggregates[0], make([]codec.Value, len(t.Codec.Schema.Columns))
	read := table.Read{Path: table.Whole(0), Want: a.query.Want()}
	read.Reverse = aggregate.Func == pushdown.Max
	var state pushdown.State
	if err := t.Open(read).Next(ctx, row); err == nil {
		state.Total.Count, state.Best = 1, row[aggregate.Argument.Column]
	} else if err != io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
		return err
	}
	return take([]*pushdown.Group{{States: []pushdown.State{state}}})
}
