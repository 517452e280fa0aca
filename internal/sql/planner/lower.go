package planner

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/parallel"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/pushdown/exact"
	"bulkhead/internal/sql/session"
)

// lowering makes a plan for package parallel of a bound query, as it is about to run. It keeps the frame's slots.
// Like the binder, it reports an error by a panic.
type lowering struct {
	*distribution
	ctx   *sql.Context
	frame sql.Row
	plan  parallel.Query
	// scans are the plan's.
	scans []*parallel.Scan
	// settled are the correlated subqueries in the plan that nothing else may evaluate.
	settled []*executor.Query
	// readsKept is set if the gateway sends rows that it keeps, which may be too many for it to join.
	readsKept bool
	room      pushdown.Room
}

var errStaysHere = fault.New(fault.Unsupported, "the nodes cannot run this query")

func stayUnless(ok bool) {
	if !ok {
		fail(errStaysHere)
	}
}

// lower returns fault.Unsupported if the nodes cannot run the query up to a level.
func (d *distribution) lower(ctx *sql.Context, frame sql.Row, upTo level) (_ parallel.Query, err error) {
	defer recoverFailure(&err)
	l, q := &lowering{distribution: d, ctx: ctx, frame: frame}, d.q
	l.plan = parallel.Query{
		Settings: backend.Settings(ctx), Frame: &schema.Table{Columns: make([]schema.Column, *d.width)},
		Strict: session.Of(ctx).Writes() && !d.ignore, Warn: ctx.Session.Warn, Account: session.Of(ctx).Account(),
	}
	root, ties := l.block(q, upTo)
	if len(l.scans) == 0 && !l.readsKept { // at any other level too
		d.most = none
		fail(errStaysHere)
	}
	var sent []int
	if upTo == whole {
		l.plan.First = q.first()
		for _, o := range q.outputs {
			if slices.Contains(executor.Slots(valuesOf(q.order)...), o.slot) {
				if l.output(&root, o); l.hasSettled(o.value) {
					sent = append(sent, o.slot)
				}
			}
		}
		l.plan.Order = l.sortKeys(&root, q.order)
		if d.scan != nil && len(q.order) > 0 && !q.isGrouped() && !q.distinct &&
			l.isScanned(root) { // so that pages fit together
			l.scans[0].RowKey = l.plan.AddSlot(backend.BytesType)
			ties = []int{l.scans[0].RowKey}
		}
	}
	l.plan.Root, l.plan.Tidy = root, len(l.plan.Order) == 0
	if upTo == joined && l.addsDoubles(q) {
		ties, l.plan.Tidy = l.readingOrder(&l.plan.Root), false
	}
	l.plan.Order = append(l.plan.Order, parallel.Ascending(ties...)...)
	for _, o := range q.outputs {
		stayUnless(slices.Contains(sent, o.slot) || !l.hasSettled(o.value))
	}
	l.plan.Slots = l.filledOf(root, distinct(l.readAfter(q, upTo), sent))
	return l.plan, nil
}

// hasSettled reports whether an expression has one of the settled subqueries that are in the plan.
func (l *lowering) hasSettled(e sql.Expression) bool {
	return slices.ContainsFunc(subqueriesOf(e), func(s *executor.Subquery) bool { return slices.Contains(l.settled, s.Query) })
}

// readingOrder returns slots that sort a join's rows by the primary keys of its tables, from the one that the gateway
// would read first. Other rows go by their values, so that a sum of DOUBLEs never depends on which node was quickest.
func (l *lowering) readingOrder(root *parallel.Node) []int {
	keys := []int{l.slotOf(root, one)}
	for _, t := range append([]*source{l.q.from.first}, l.q.from.tables...) {
		for _, scan := range l.scans {
			if scan.RowKey < 0 && slices.ContainsFunc(scan.Slots, func(slot int) bool { return slot >= 0 && l.columns[slot].source == t }) {
				scan.RowKey = l.plan.AddSlot(backend.BytesType)
				keys = append(keys, scan.RowKey)
			}
		}
	}
	return keys
}

// isScanned reports whether the plan's first scan is that of the query's only table.
func (l *lowering) isScanned(root parallel.Node) bool {
	own := filled(l.q.from.tables...)
	return len(own) > 0 && len(l.scans) > 0 && slices.Contains(l.scans[0].Slots, own[0]) && slices.Contains(root.Fills(), own[0])
}

// readAfter lists the slots that a query's clauses read after a level.
func (l *lowering) readAfter(q *query, done level) (slots []int) {
	for _, o := range q.outputs {
		slots = append(slots, executor.Slots(o.value)...)
	}
	if done < whole {
		slots = append(slots, executor.Slots(q.afterGrouping()...)...)
	}
	if done < grouped {
		slots = slices.Concat(slots, executor.Slots(q.groupBy...), executor.Slots(q.drawn.Values...))
		for _, a := range q.aggregates {
			slots = append(slots, a.reads...)
		}
	}
	return distinct(slots)
}

// filledOf returns those of some slots that a node fills.
func (l *lowering) filledOf(node parallel.Node, slots []int) []int {
	fills := node.Fills()
	slots = slices.DeleteFunc(slots, func(slot int) bool { return !slices.Contains(fills, slot) })
	for _, slot := range slots {
		l.declare(slot)
	}
	return slots
}

// declare tells the plan a slot's type.
func (l *lowering) declare(slot int) int {
	c := l.columns[slot]
	typ, ok := pushdown.TypeOf(c.Type)
	if c.source != nil && c.source.table != nil {
		typ, ok = c.source.table.StoredType(slices.Index(c.source.columns, c))
	} else {
		typ.Revised, ok = typ.Revised && !c.oldWeights, ok && l.canCompute(typ)
	}
	stayUnless(ok)
	l.plan.Frame.Columns[slot] = schema.Column{Name: c.Name, Type: typ, Nullable: c.Nullable}
	return slot
}

// canCompute leaves out JSON, whose text does not tell all, and a TIMESTAMP that would be another outside UTC.
func (l *lowering) canCompute(t schema.Type) bool {
	return t.Kind != schema.JSON && (t.Kind != schema.Timestamp || must(session.Zone(l.ctx)) == time.UTC)
}

// block gives a query's rows up to a level, but for its outputs and its order. It also returns the keys of its groups.
func (l *lowering) block(q *query, upTo level) (node parallel.Node, keys []int) {
	if q.combined != nil {
		stayUnless(q.union != nil)
		return l.union(q.union), nil
	}
	node = l.relation(q.from, q.from.conditions)
	if upTo >= grouped && q.isGrouped() {
		stayUnless(len(q.drawn.Slots) == 0)
		keys = l.slotsOf(&node, l.keys(q.groupBy))
		node = l.group(q, node, keys)
	}
	if upTo >= groupsFiltered {
		node = l.filter(node, splitAll(l.ctx, q.having))
	}
	if upTo >= ranked && len(q.windows) > 0 {
		node, keys = l.windows(q.windows, node), nil
	}
	if upTo >= deduplicated && q.distinct {
		var values []sql.Expression
		for _, o := range q.selectedOutputs() {
			values = append(values, o.value)
		}
		carried := l.filledOf(node, l.readAfter(q, deduplicated))
		keys = l.slotsOf(&node, l.keys(values))
		node = &parallel.Group{Input: node, Keys: keys, Carried: carried}
	}
	return node, keys
}

// table gives all of a query's outputs, in no order.
func (l *lowering) table(q *query) parallel.Node {
	l.readsKept = l.readsKept || q.kept != nil
	stayUnless(q.limit == nil && q.kept == nil && len(q.order) == 0 && len(q.outer) == 0)
	stayUnless(len(q.windows) == 0 || !q.inheritsOrder())
	node, _ := l.block(q, deduplicated)
	for _, o := range q.outputs {
		l.output(&node, o)
	}
	return node
}

func (l *lowering) union(u *union) parallel.Node {
	if u.part != nil {
		return l.tableOr(func() parallel.Node { return l.project(l.table(u.part), u.project) }, u.project, u.slots)
	}
	var node parallel.Node = &parallel.Append{
		Inputs: []parallel.Node{l.union(u.sides[0]), l.union(u.sides[1])}, Slots: u.slots,
	}
	if u.keys == nil {
		return node
	}
	keys := l.slotsOf(&node, u.keys)
	return &parallel.Group{Input: node, Keys: keys, Carried: u.slots}
}

func (l *lowering) project(node parallel.Node, p *executor.Project) parallel.Node {
	for i, slot := range p.Slots {
		value := l.expr(&node, p.Values[i])
		node = &parallel.Compute{Input: node, Slot: l.declare(slot), Value: value}
	}
	return node
}

// tableOr is table. If the nodes cannot run the query, it returns the rows that the gateway's plan puts in some slots.
func (l *lowering) tableOr(lower func() parallel.Node, op executor.Operator, slots []int) parallel.Node {
	scans := len(l.scans)
	node, err := func() (_ parallel.Node, err error) {
		defer recoverFailure(&err)
		return lower(), nil
	}()
	if fault.Is(err, fault.Unsupported) {
		l.scans = l.scans[:scans]
		return l.gatewayRows(op, slots)
	}
	fail(err)
	return node
}

func (l *lowering) gatewayRows(op executor.Operator, slots []int) parallel.Node {
	return &parallel.Rows{Slots: distinct(slots), Each: func(emit func(sql.Row) error) error {
		frame := slices.Clone(l.frame)
		return op.Run(l.ctx, frame, func() error { return emit(frame) })
	}}
}

func (l *lowering) output(node *parallel.Node, o *output) {
	if c := l.columnOf(o.value); c == nil || c.slot != o.slot {
		value := l.expr(node, o.value)
		*node = &parallel.Compute{Input: *node, Slot: l.declare(o.slot), Value: value}
	}
}

// funcOf returns "" for a function that the nodes lack.
func funcOf(f executor.Function) parallel.Func {
	switch f := f.(type) {
	case *aggregation.Count:
		return parallel.Count
	case *exact.Sum:
		return parallel.Func(f.FunctionName())
	case *aggregation.Min:
		return parallel.Min
	case *aggregation.Max:
		return parallel.Max
	}
	return ""
}

func (l *lowering) group(q *query, node parallel.Node, keys []int) parallel.Node {
	g := &parallel.Group{Keys: keys, Carried: l.filledOf(node, l.needed(q))}
	for _, a := range q.aggregates {
		lowered := parallel.Aggregate{Func: funcOf(a.Function), Slot: l.declare(a.Slot), Argument: -1}
		stayUnless(lowered.Func != "")
		if argument := sqlexpr.Picked(a.Function.(sql.Expression).Children()[0]); lowered.Func != parallel.Count ||
			argument != one {
			lowered.Argument = l.slotOf(&node, argument)
		}
		lowered.Distinct = l.slotsOf(&node, a.Distinct)
		g.Aggregates = append(g.Aggregates, lowered)
	}
	g.Input = node
	return g
}

// windows sorts the rows anew for each function. If several see the ties of one ordering, it first numbers the rows, and
// they all settle ties by those numbers.
func (l *lowering) windows(all []window, node parallel.Node) parallel.Node {
	numbers := map[string][]int{}
	for i, w := range all {
		lowered := l.window(w, node)
		shares := func(other window) bool { return other.ordering == w.ordering && other.seesTies() }
		if numbers[w.ordering] == nil && w.seesTies() && slices.ContainsFunc(all[i+1:], shares) {
			slot := l.plan.AddSlot(schema.Type{Kind: schema.Int, Bits: 64})
			numbering := *lowered
			numbering.Call = parallel.WindowCall{WindowCall: executor.WindowCall{Name: "row_number"}, Slot: slot}
			lowered.Input, numbers[w.ordering] = &numbering, []int{slot}
		}
		lowered.Ties, node = numbers[w.ordering], lowered
	}
	return node
}

func (l *lowering) window(w window, node parallel.Node) *parallel.Window {
	stayUnless(w.Start.Value == nil && w.End.Value == nil)
	arguments := w.Args
	if w.Aggregate != nil {
		argument := w.Aggregate.(sql.Expression).Children()[0]
		stayUnless(funcOf(w.Aggregate) != "" && sqlexpr.Same(argument, sqlexpr.Picked(argument)))
		arguments = []sql.Expression{argument}
	}
	call := parallel.WindowCall{WindowCall: w.WindowCall, Arguments: l.slotsOf(&node, arguments), Slot: l.declare(w.Slot)}
	keys := l.sortKeys(&node, w.By)
	lowered := &parallel.Window{Input: node, Order: keys[w.Partitioned:], Call: call}
	for _, key := range keys[:w.Partitioned] {
		lowered.Partition = append(lowered.Partition, key.Slot)
	}
	return lowered
}

func (l *lowering) sortKeys(node *parallel.Node, by []executor.SortKey) (keys []parallel.SortKey) {
	for _, key := range by {
		slot := l.slotOf(node, key.Value)
		t := l.plan.Frame.Columns[slot].Type
		stayUnless(t.Kind != schema.JSON && (t.Kind != schema.Text || t.Collation == ""))
		keys = append(keys, parallel.SortKey{Slot: slot, Descending: key.Descending})
	}
	return keys
}

func (l *lowering) slotsOf(node *parallel.Node, values []sql.Expression) (slots []int) {
	for _, value := range values {
		slots = append(slots, l.slotOf(node, value))
	}
	return slots
}

// slotOf returns a slot that has an expression's values, and has the node fill it.
func (l *lowering) slotOf(node *parallel.Node, e sql.Expression) int {
	value := l.expr(node, e)
	if value.IsColumn() {
		return value.Column
	}
	typ, ok := pushdown.TypeOf(sqlexpr.ColumnType(l.ctx, e))
	stayUnless(ok && l.canCompute(typ) && (typ.Kind != schema.Text || !sqlexpr.HasOldWeights(l.ctx, e)))
	slot := l.plan.AddSlot(typ)
	*node = &parallel.Compute{Input: *node, Slot: slot, Value: value}
	return slot
}

// varying lists the slots that an expression reads, but for those that are filled before the plan runs.
func (l *lowering) varying(e sql.Expression) []int {
	return slices.DeleteFunc(executor.Slots(e), func(slot int) bool { return slices.Contains(l.q.outer, slot) })
}

// expr describes an expression over a node's rows. It joins to the node the subqueries that depend on those.
func (l *lowering) expr(node *parallel.Node, e sql.Expression) pushdown.Expr {
	fills := (*node).Fills()
	described, ok := l.room.Describe(l.ctx, l.plan.Frame, e, func(part sql.Expression) (pushdown.Expr, bool) {
		if len(l.varying(part)) == 0 {
			return l.constant(part)
		} else if s, ok := part.(*executor.Subquery); ok {
			return l.subquery(node, s, false), true
		} else if c := l.columnOf(part); c != nil && slices.Contains(fills, c.slot) {
			return pushdown.Column(l.declare(c.slot)), true
		}
		return pushdown.Expr{}, false
	})
	stayUnless(ok)
	return described
}

// constant works out what is the same for all rows. If that fails or warns, the gateway's plan decides whether any row
// meets it.
func (l *lowering) constant(e sql.Expression) (pushdown.Expr, bool) {
	if !sqlexpr.IsValue(e) {
		return pushdown.Expr{}, false
	}
	warnings := l.ctx.WarningCount()
	value, err := e.Eval(l.ctx, l.frame)
	if err != nil && !fault.Is(err, fault.BadInput, fault.Unsupported) && fault.From(err).Kind != fault.Internal {
		fail(err)
	}
	if err != nil || l.ctx.WarningCount() != warnings {
		return pushdown.Expr{}, false
	}
	described, ok := pushdown.Constant(l.ctx, value, e)
	return described, ok && (described.Type == nil || l.canCompute(*described.Type))
}
