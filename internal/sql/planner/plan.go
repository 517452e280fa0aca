package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/gateway/backend"
)

func (q *query) isOneRow() bool {
	return q.combined == nil && len(q.groupBy) == 0 && (len(q.from.members) == 0 || len(q.aggregates) > 0)
}

// afterGrouping lists the expressions that read a query's groups, or its rows if it has none.
func (q *query) afterGrouping() []sql.Expression {
	all := slices.Concat(q.having, valuesOf(q.order), q.windowKeys.Values)
	for _, w := range q.windows {
		all = slices.Concat(all, w.reads, valuesOf(w.By))
	}
	for _, o := range q.outputs {
		all = append(all, o.value)
	}
	return all
}

// needed lists the slots of a query's tables, and of its drawn keys, that are read after its grouping.
func (b *binder) needed(q *query) []int {
	return slices.DeleteFunc(distinct(executor.Slots(q.afterGrouping()...)), func(slot int) bool {
		return b.columns[slot].block != q.block || b.columns[slot].source == nil && !slices.Contains(q.drawn.Slots, slot)
	})
}

// plan chooses the operators of a query. Nothing may be bound to its tables afterwards.
func (b *binder) plan(q *query) executor.Operator {
	op, sorted := q.combined, false
	var nodes *distribution
	if op == nil {
		op, sorted, nodes = b.planBlock(q)
	}
	if len(q.order) > 0 && !sorted {
		op = &executor.Sort{Input: op, By: q.order, Slots: q.slots(), First: q.first(), Spilling: b.Spilling}
	}
	op = nodes.at(whole, op)
	if q.limit != nil {
		q.limit.Input, op = op, q.limit
	}
	if q.kept != nil {
		op = &executor.Common{Input: op, Slots: q.slots(), Kept: q.kept, Spilling: b.Spilling}
	}
	return op
}

// first is how many rows of a query are wanted, or 0 for all.
func (q *query) first() int {
	if q.limit == nil || q.limit.ReadsAll {
		return 0
	}
	return int(q.limit.Offset + q.limit.Count)
}

// planBlock also reports whether the rows come in the query's order, and returns what may leave it to the nodes, or nil.
func (b *binder) planBlock(q *query) (op executor.Operator, sorted bool, nodes *distribution) {
	needs := joinNeeds{repeated: len(q.outer) > 0}
	keepsRows := !q.isGrouped() && len(q.windows) == 0
	if keepsRows {
		needs.order, needs.few, needs.distinct = q.order, q.first() > 0, q.ignoresDuplicates && !q.volatile
	}
	op, sorted = b.planJoin(q.from, needs)
	scan, _ := op.(*backend.Scan)
	if b.Naive || q.volatile {
		scan = nil
	}
	picksFirst := scan != nil && !sorted && keepsRows && q.having == nil && !q.distinct && len(q.order) > 0 && needs.few
	if !picksFirst || !scan.KeepFirst(q.order, q.first()) {
		nodes = b.newDistribution(q, op, sorted)
	}
	// A part of the query may go to the nodes by itself, unless the rest relies on its order.
	upTo := func(l level, has bool) {
		if has && !sorted {
			op = nodes.at(l, op)
		}
	}
	upTo(joined, scan == nil || slices.ContainsFunc(q.from.conditions, hasQuery))
	if q.isGrouped() {
		group := b.planGroup(q, op)
		op = group
		if scan != nil && scan.Extreme(group) != nil {
			op, nodes = scan.Extreme(group), nil
		}
	}
	upTo(grouped, q.isGrouped())
	op = filter(op, q.having)
	upTo(groupsFiltered, q.having != nil && q.isGrouped())
	op = b.planWindows(q, op)
	upTo(ranked, len(q.windows) > 0)
	op = b.planOutputs(q, op)
	if q.distinct {
		var fields []sql.Expression
		for _, o := range q.selectedOutputs() {
			fields = append(fields, o.field)
		}
		group := &executor.Group{Input: op, Keys: b.keys(fields)}
		if !sorted {
			b.letSpill(group, q.slots(), executor.Slots(valuesOf(q.order)...))
		}
		op = group
	}
	upTo(deduplicated, q.distinct && len(q.order) > 0)
	return op, sorted, nodes
}

func (b *binder) planGroup(q *query, op executor.Operator) *executor.Group {
	if len(q.drawn.Slots) > 0 {
		q.drawn.Input, op = op, &q.drawn
	}
	group := &executor.Group{Input: op, Keys: b.keys(q.groupBy), Slots: b.needed(q)}
	var reads []int
	for _, a := range q.aggregates {
		group.Aggregates, reads = append(group.Aggregates, a.Aggregate), append(reads, a.reads...)
	}
	b.letSpill(group, group.Slots, reads)
	return group
}

// letSpill has a grouping put aside some slots of the rows whose groups don't fit in memory.
func (b *binder) letSpill(group *executor.Group, slots ...[]int) {
	group.Spilling, group.Spilled = b.Spilling, distinct(slots...)
	group.KeySlot = b.computed(nil, expression.NewLiteral("", types.LongText)).slot
}

func (k *block) selectedOutputs() []*output {
	return slices.DeleteFunc(slices.Clone(k.outputs), func(o *output) bool { return o.carried })
}

func (b *binder) planWindows(q *query, op executor.Operator) executor.Operator {
	if len(q.windows) == 0 {
		return op
	}
	kept := append(b.needed(q), q.windowKeys.Slots...)
	if len(q.windowKeys.Slots) > 0 {
		q.windowKeys.Input, op = op, &q.windowKeys
	}
	for _, a := range q.aggregates {
		kept = append(kept, a.Slot)
	}
	for _, w := range q.windows {
		w.Input, w.Slots = op, slices.Clone(kept)
		op, kept = w.Window, append(kept, w.Slot)
	}
	return op
}

// planOutputs works out those whose slots are not given.
func (b *binder) planOutputs(q *query, op executor.Operator, given ...int) executor.Operator {
	project := &executor.Project{Input: op}
	for _, o := range q.outputs {
		if c := b.columnOf(o.value); (c == nil || c.slot != o.slot) && !slices.Contains(given, o.slot) {
			project.Values, project.Slots = append(project.Values, o.value), append(project.Slots, o.slot)
		}
	}
	if len(project.Values) == 0 {
		return op
	}
	return project
}

func filter(op executor.Operator, conditions []sql.Expression) executor.Operator {
	if len(conditions) == 0 {
		return op
	}
	return &executor.Filter{Input: op, Conditions: conditions}
}

// planDerived gives a derived table's rows. The conditions on them alone are also checked inside it, where an index may serve them.
func (b *binder) planDerived(t *source, conditions []sql.Expression) executor.Operator {
	q := t.query
	inner := func(slot int) int { return q.outputs[slices.Index(t.columns, b.columns[slot])].slot }
	for _, condition := range conditions {
		if !b.Naive && !hasQuery(condition) && !slices.ContainsFunc(executor.Slots(condition), func(slot int) bool { return !b.passesThrough(q, inner(slot)) }) {
			q.from.conditions = append(q.from.conditions, b.withSlots(condition, inner))
		}
	}
	project := &executor.Project{}
	for i, c := range t.columns {
		if c.slot >= 0 {
			project.Values, project.Slots = append(project.Values, q.outputs[i].field), append(project.Slots, c.slot)
		}
	}
	if wanted := executor.Slots(slices.Concat(project.Values, valuesOf(q.order))...); !q.distinct && q.kept == nil {
		q.outputs = slices.DeleteFunc(q.outputs, func(o *output) bool { return !slices.Contains(wanted, o.slot) })
	}
	project.Input = b.plan(q)
	return project
}

// passesThrough reports whether dropping a query's rows by a slot's value drops just those of its result that have that value.
func (b *binder) passesThrough(q *query, slot int) bool {
	c := b.columns[slot]
	if q.combined != nil || q.kept != nil || q.limit != nil || len(q.windows) > 0 || c.source == nil {
		return false
	}
	isKey := slices.ContainsFunc(q.groupBy, func(key sql.Expression) bool { return b.columnOf(key) == c })
	return !q.isGrouped() && !q.distinct || c.equalIsSame() && (isKey || !q.isGrouped())
}

// equalIsSame reports whether nothing can tell two equal values of a column apart.
func (c *column) equalIsSame() bool {
	return types.IsInteger(c.Type) || types.IsTime(c.Type) || types.IsEnum(c.Type) || sqlexpr.ComparesBytes(c.Type)
}

func hasQuery(e sql.Expression) bool {
	_, is := e.(*executor.Subquery)
	return is || e != nil && slices.ContainsFunc(e.Children(), hasQuery)
}
