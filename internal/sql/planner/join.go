package planner

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/gateway/backend"
)

// joinNeeds are what a query asks of its join.
type joinNeeds struct {
	// repeated says that it may run many times.
	repeated bool
	// order would spare a sort, and few says that only its first rows are wanted.
	order []executor.SortKey
	few   bool
	// distinct says that of rows that are the same, one is enough.
	distinct bool
}

// step is a member in its place in a join, with the conditions that can first be checked once it has given a row.
type step struct {
	member
	conditions []sql.Expression
}

// planJoin gives the rows of a relation, and reports whether they are in the wished order.
func (b *binder) planJoin(r *relation, needs joinNeeds) (op executor.Operator, sorted bool) {
	var first, each, last []sql.Expression
	for _, condition := range r.conditions {
		switch slots := executor.Slots(condition); {
		case b.Naive || isVolatile(condition):
			last = append(last, condition)
		case b.readsAny(slots, r.tables):
			each = append(each, condition)
		case len(slots) > 0 || hasQuery(condition) || !b.isTrue(condition):
			first = append(first, condition)
		}
	}
	for n, s := range b.joinOrder(r.members, each, needs) {
		if n > 0 {
			inner, _ := b.planStep(s, joinNeeds{repeated: true, distinct: needs.distinct})
			op = &executor.Join{Outer: op, Inner: inner}
		} else {
			op, sorted = b.planStep(s, needs)
			r.first = s.source
			if scan, ok := op.(*backend.Scan); ok && !scan.Narrowed && (!sorted || !needs.few) {
				r.scanned = share(slices.DeleteFunc(slices.Clone(s.conditions), hasQuery)) // those are checked here
			}
		}
	}
	if op == nil {
		op = filter(executor.OneRow{}, first)
	} else if len(first) > 0 {
		op = &executor.Join{Outer: filter(executor.OneRow{}, first), Inner: op}
	}
	return filter(op, last), sorted
}

// isTrue passes over an error, which the constant gives again when it is checked.
func (b *binder) isTrue(constant sql.Expression) bool {
	holds, _ := executor.Holds(b.ctx, []sql.Expression{constant}, nil)
	return holds
}

func (b *binder) readsAny(slots []int, tables []*source) bool {
	return slices.ContainsFunc(slots, func(slot int) bool { return slices.Contains(tables, b.columns[slot].source) })
}

// filled lists the slots of some tables.
func filled(tables ...*source) (slots []int) {
	for _, t := range tables {
		slots = append(slots, slices.DeleteFunc(t.slots(), func(slot int) bool { return slot < 0 })...)
	}
	return slots
}

func (b *binder) planStep(s step, needs joinNeeds) (_ executor.Operator, sorted bool) {
	t := s.source
	if t == nil {
		inner, _ := b.planJoin(s.optional, joinNeeds{repeated: needs.repeated})
		return filter(&executor.OrNulls{Input: inner, Slots: filled(s.optional.tables...)}, s.conditions), false
	}
	probe := b.probe(t, s.conditions)
	if t.table != nil {
		return b.planScan(t, s.conditions, probe, needs)
	}
	if t.query != nil {
		probe.All = b.planDerived(t, probe.Fixed)
	} else if t.json != nil {
		probe.All = &executor.JSONTable{Name: t.name, Table: t.json, Slots: t.slots()}
	} else {
		probe.All = &executor.EngineTable{Name: t.name, Node: t.node, Builder: b.Engine.Analyzer.ExecBuilder, Slots: t.slots(), Equal: b.equalTexts(probe.Fixed)}
	}
	t.plan = probe.All
	if !needs.repeated || len(t.outer) > 0 {
		return filter(probe.All, s.conditions), false
	}
	return probe, false
}

// probe sorts the conditions on a table by whether they depend on it alone.
func (b *binder) probe(t *source, conditions []sql.Expression) *executor.Probe {
	p := &executor.Probe{Slots: filled(t)}
	isOwn := func(slot int) bool { return b.columns[slot].source == t }
	for _, condition := range conditions {
		if slices.ContainsFunc(executor.Slots(condition), func(slot int) bool { return !isOwn(slot) }) {
			p.Varying = append(p.Varying, condition)
		} else {
			p.Fixed = append(p.Fixed, condition)
		}
	}
	p.Keys = b.equalities(p.Varying, isOwn)
	return p
}

func (b *binder) scan(t *source, conditions []sql.Expression) *backend.Scan {
	scan := t.table.NewScan(t.slots(), conditions)
	scan.ChooseIndex(b.ctx)
	t.mayNarrow = t.mayNarrow || scan.Narrowed
	return scan
}

// lockedRowsPerLookup keeps a join from locking all of a table of which it needs only a small part.
const lockedRowsPerLookup = 8

func (b *binder) planScan(t *source, conditions []sql.Expression, probe *executor.Probe, needs joinNeeds) (_ executor.Operator, sorted bool) {
	direct := b.scan(t, conditions)
	switch {
	case b.Naive:
		return direct, false
	case len(needs.order) > 0 && (!needs.repeated || direct.Varies) && direct.ChooseOrder(b.ctx, needs.order):
		return direct, true
	case !needs.repeated || direct.Varies && (len(probe.Keys.Inner) == 0 || t.table.AsksLock()):
		return direct, false
	}
	all := b.scan(t, probe.Fixed)
	probe.Direct, probe.Indexed, probe.All = direct, direct.Varies, all
	if probe.Cost = rowsPerRange; direct.Rows <= 1 {
		probe.Cost = rowsPerKey
	}
	if direct.Varies && t.table.Locks() {
		probe.All, probe.Lock, probe.Cost = all.Unlocked(), all, lockedRowsPerLookup
	} else if needs.distinct && len(probe.Slots) > 0 && !slices.ContainsFunc(probe.Slots, func(slot int) bool { return !b.columns[slot].equalIsSame() }) {
		probe.All, probe.Worth = b.planDistinct(t, all), t.table.IsCheaperThan
	}
	if len(probe.Fixed) > 0 {
		probe.Worth = t.table.IsCheaperThan
	}
	probe.Fixed = nil // which the scan checks
	return probe, false
}

// planDistinct gives each of a scan's rows once.
func (b *binder) planDistinct(t *source, scan *backend.Scan) executor.Operator {
	from := &relation{names: names{tables: []*source{t}}, members: []member{{source: t}}, conditions: scan.Conditions}
	q := &query{block: &block{from: from, distinct: true}}
	group := &executor.Group{Input: scan, Slots: filled(t)}
	for _, slot := range group.Slots {
		field := b.columns[slot].getField()
		group.Keys, q.outputs = append(group.Keys, field), append(q.outputs, &output{value: field, field: field, slot: slot})
	}
	b.letSpill(group, group.Slots)
	return b.newDistribution(q, scan, false).at(whole, group)
}

// mostStarts bounds the tables that are tried as a join's first.
const mostStarts = 8

// joinOrder tries each member as the first, follows it with the cheapest next one each time, and takes the best such order.
func (b *binder) joinOrder(members []member, conditions []sql.Expression, needs joinNeeds) (best []step) {
	if len(members) == 1 {
		return []step{{members[0], conditions}}
	}
	least := math.Inf(1)
	for start := range min(len(members), mostStarts) {
		steps, cost := b.greedyOrder(members, conditions, start)
		if steps == nil {
			continue
		}
		if t := steps[0].source; needs.few && t != nil && t.table != nil && len(needs.order) > 0 && b.scan(t, steps[0].conditions).ChooseOrder(b.ctx, needs.order) {
			cost *= earlyEnd
		}
		if best == nil || cost < least && !b.Naive {
			best, least = steps, cost
		}
	}
	return best
}

// greedyOrder returns nil if the member at start needs another's row.
func (b *binder) greedyOrder(members []member, conditions []sql.Expression, start int) (steps []step, total float64) {
	rows := 1.0
	for len(members) > 0 {
		var best struct {
			at         int
			step       step
			left       []sql.Expression
			rows, cost float64
		}
		best.at = -1
		for at, m := range members {
			var later []*source
			for other := range members {
				if other != at {
					later = append(later, members[other].tables()...)
				}
			}
			if steps == nil && at != start || b.readsAny(m.reads(), later) {
				continue
			}
			s, left := step{member: m}, []sql.Expression(nil)
			for _, condition := range conditions {
				if b.readsAny(executor.Slots(condition), later) {
					left = append(left, condition)
				} else {
					s.conditions = append(s.conditions, condition)
				}
			}
			if after, cost := b.estimate(s, rows, steps == nil); best.at < 0 || cost < best.cost && !b.Naive {
				best.at, best.step, best.left, best.rows, best.cost = at, s, left, after, cost
			}
		}
		if best.at < 0 {
			return nil, 0
		}
		steps, conditions, members = append(steps, best.step), best.left, slices.Delete(slices.Clone(members), best.at, best.at+1)
		rows, total = best.rows, total+best.cost
	}
	return steps, total
}
