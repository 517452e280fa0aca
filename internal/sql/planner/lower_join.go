package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/parallel"
	"bulkhead/internal/sql/pushdown"
)

func splitAll(ctx *sql.Context, conditions []sql.Expression) []sql.Expression {
	return expression.SplitConjunction(ctx, expression.JoinAnd(conditions...))
}

// partition splits a list into those that pass a test and the others.
func partition[T any](all []T, test func(T) bool) (pass, others []T) {
	for _, element := range all {
		if test(element) {
			pass = append(pass, element)
		} else {
			others = append(others, element)
		}
	}
	return pass, others
}

// decidedBy returns a test of whether an expression reads no more than some slots.
func (l *lowering) decidedBy(slots []int) func(sql.Expression) bool {
	return func(e sql.Expression) bool {
		return !slices.ContainsFunc(l.varying(e), func(slot int) bool { return !slices.Contains(slots, slot) })
	}
}

// joins reports whether an expression has a subquery that becomes a join.
func (l *lowering) joins(e sql.Expression) bool {
	return slices.ContainsFunc(subqueriesOf(e), func(s *executor.Subquery) bool { return len(l.varying(s)) > 0 })
}

// isCorrelated reports whether an expression has a subquery whose rows depend on the row.
func (l *lowering) isCorrelated(e sql.Expression) bool {
	return slices.ContainsFunc(subqueriesOf(e), func(s *executor.Subquery) bool {
		return !s.Constant && len(l.varying(s)) > 0
	})
}

// relation gives the rows of some members that meet some conditions. Correlated subqueries come last, when fewest are
// left.
func (l *lowering) relation(r *relation, conditions []sql.Expression) parallel.Node {
	last, pending := partition(splitAll(l.ctx, conditions), l.isCorrelated)
	for _, condition := range pending {
		pending = append(pending, l.implied(condition, r.tables)...)
	}
	var inputs []parallel.JoinInput
	for _, m := range r.members {
		if m.optional == nil {
			var own []sql.Expression
			own, pending = partition(pending, l.decidedBy(filled(m.source)))
			inputs = append(inputs, l.source(m.source, own))
			continue
		}
		var outer parallel.Node
		outer, pending = l.join(inputs, pending, true)
		inner, between := l.inner(m.optional)
		inputs = []parallel.JoinInput{{Node: l.match(outer, inner, between, -1)}}
	}
	node, pending := l.join(inputs, pending, false)
	return l.filter(node, append(pending, last...))
}

// inner gives the rows of a relation that meet its own conditions, and returns those that also read other tables.
func (l *lowering) inner(r *relation) (_ parallel.Node, others []sql.Expression) {
	own, others := partition(splitAll(l.ctx, r.conditions), l.decidedBy(filled(r.tables...)))
	return l.relation(r, own), others
}

// implied returns what follows from an OR over several tables: the equalities that all its branches have, and for each
// table what they say about that alone. These only spare work, and the OR is still checked.
func (l *lowering) implied(condition sql.Expression, tables []*source) (found []sql.Expression) {
	branches := expression.SplitDisjunction(condition)
	if len(branches) < 2 || hasQuery(condition) {
		return nil
	}
	for _, t := range tables {
		isOwn := l.decidedBy(filled(t))
		if isOwn(condition) {
			return nil
		}
		var alternatives []sql.Expression
		for _, branch := range branches {
			if own, _ := partition(expression.SplitConjunction(l.ctx, branch), isOwn); len(own) > 0 {
				alternatives = append(alternatives, expression.JoinAnd(own...))
			}
		}
		if len(alternatives) == len(branches) {
			found = append(found, expression.JoinOr(alternatives...))
		}
	}
	for _, part := range expression.SplitConjunction(l.ctx, branches[0]) {
		isPart := func(e sql.Expression) bool {
			return equatesColumns(e) && slices.Equal(executor.Slots(e), executor.Slots(part))
		}
		lacksPart := func(branch sql.Expression) bool {
			return !slices.ContainsFunc(expression.SplitConjunction(l.ctx, branch), isPart)
		}
		if equatesColumns(part) && !slices.ContainsFunc(branches, lacksPart) {
			found = append(found, part)
		}
	}
	return found
}

func equatesColumns(e sql.Expression) bool {
	_, isEquals := e.(*expression.Equals)
	return isEquals && !slices.ContainsFunc(e.Children(), func(side sql.Expression) bool {
		_, isField := side.(*expression.GetField)
		return !isField
	})
}

// source gives the rows of a table that meet some conditions on it alone.
func (l *lowering) source(t *source, conditions []sql.Expression) (input parallel.JoinInput) {
	stayUnless(len(t.outer) == 0)
	switch {
	case t.table != nil:
		input = l.stored(t, conditions)
	case t.query != nil:
		input.Node = l.tableOr(func() parallel.Node { return l.project(l.table(t.query), t.plan.(*executor.Project)) },
			t.plan, filled(t))
		input.Unique = l.groupKeys(t)
	default:
		input.Node = l.gatewayRows(t.plan, filled(t))
	}
	input.Node = l.filter(input.Node, conditions)
	return input
}

func (l *lowering) stored(t *source, conditions []sql.Expression) (input parallel.JoinInput) {
	stayUnless(!t.table.Locks())
	_, plain := partition(conditions, l.joins)
	scan := l.scan
	if scan == nil || scan.Table != t.table || l.joinsQuery() {
		scan = l.binder.scan(t, plain)
	}
	if onNodes := must(scan.OnNodes(l.ctx, l.frame)); onNodes != nil {
		input.Node, l.scans = onNodes, append(l.scans, onNodes)
	} else {
		input.Node = l.gatewayRows(scan, filled(t))
	}
	for _, ordinals := range t.table.UniqueKeys() {
		var key []int
		for _, ordinal := range ordinals {
			key = append(key, t.columns[ordinal].slot)
		}
		input.Unique = append(input.Unique, key)
	}
	return input
}

// groupKeys returns the columns of a derived table that are the keys of its groups, if it has them all.
func (l *lowering) groupKeys(t *source) [][]int {
	project := t.plan.(*executor.Project)
	var slots []int
	for _, key := range t.query.groupBy {
		at := slices.IndexFunc(project.Values, func(e sql.Expression) bool {
			return l.columnOf(key) != nil && l.columnOf(e) == l.columnOf(key)
		})
		if at < 0 {
			return nil
		}
		slots = append(slots, project.Slots[at])
	}
	if slots == nil {
		return nil
	}
	return [][]int{slots}
}

// filter checks the conditions that need no join first.
func (l *lowering) filter(node parallel.Node, conditions []sql.Expression) parallel.Node {
	joining, plain := partition(conditions, l.joins)
	if len(plain) > 0 {
		node = &parallel.Filter{Input: node, Conditions: l.conditions(node.Fills(), plain)}
	}
	for _, condition := range joining {
		var described pushdown.Expr
		if s, ok := condition.(*executor.Subquery); ok {
			described = l.subquery(&node, s, true)
		} else {
			described = l.expr(&node, condition)
		}
		node = &parallel.Filter{Input: node, Conditions: []pushdown.Expr{described}}
	}
	return node
}

// conditions describes some that read the given slots, and need no join.
func (l *lowering) conditions(slots []int, all []sql.Expression) (described []pushdown.Expr) {
	for _, condition := range all {
		stayUnless(!l.joins(condition))
		var rows parallel.Node = &parallel.Rows{Slots: slots}
		described = append(described, l.expr(&rows, condition))
	}
	return described
}

// join checks those of some conditions that its inputs decide without another join, and returns the others.
func (l *lowering) join(inputs []parallel.JoinInput, conditions []sql.Expression, partial bool) (_ parallel.Node,
	others []sql.Expression) {
	stayUnless(len(inputs) > 0)
	j := &parallel.Join{Inputs: inputs, Partial: partial}
	fills := j.Fills()
	own, others := partition(conditions, func(e sql.Expression) bool { return l.decidedBy(fills)(e) && !l.joins(e) })
	if len(inputs) == 1 {
		return l.filter(inputs[0].Node, own), others
	}
	for a := range inputs {
		for b := range a {
			var left, right []int
			left, right, own = l.keysBetween(&inputs[a].Node, &inputs[b].Node, own)
			for i := range left {
				j.Equal = append(j.Equal, [2]int{left[i], right[i]})
			}
		}
	}
	j.Conditions = l.conditions(fills, own)
	return j, others
}

// keysBetween has two nodes compute the sides of the equalities between them, and returns the other conditions.
func (l *lowering) keysBetween(a, b *parallel.Node, conditions []sql.Expression) (aKeys, bKeys []int,
	others []sql.Expression) {
	aFills, bFills := (*a).Fills(), (*b).Fills()
	isOf := func(e sql.Expression, fills []int) bool { return len(l.varying(e)) > 0 && l.decidedBy(fills)(e) }
	for _, condition := range conditions {
		var left, right sql.Expression
		if equals, ok := condition.(*expression.Equals); ok && !l.joins(condition) &&
			sqlexpr.Hashable(l.ctx, equals.Left(), equals.Right()) {
			if left, right = equals.Left(), equals.Right(); !isOf(left, aFills) {
				left, right = right, left
			}
		}
		if left != nil && isOf(left, aFills) && isOf(right, bFills) {
			aKeys, bKeys = append(aKeys, l.slotOf(a, left)), append(bKeys, l.slotOf(b, right))
		} else {
			others = append(others, condition)
		}
	}
	return aKeys, bKeys, others
}

func (l *lowering) match(outer, inner parallel.Node, conditions []sql.Expression, mark int) *parallel.Match {
	m := &parallel.Match{Outer: outer, Inner: inner, Mark: mark}
	m.OuterKeys, m.InnerKeys, conditions = l.keysBetween(&m.Outer, &m.Inner, conditions)
	m.Conditions = l.conditions(slices.Concat(outer.Fills(), inner.Fills()), conditions)
	return m
}

// subquery joins one to a node, and returns its value. With onlyTruth, FALSE may stand for NULL.
func (l *lowering) subquery(node *parallel.Node, s *executor.Subquery, onlyTruth bool) pushdown.Expr {
	if s.Test != nil && !onlyTruth && sqlexpr.MayBeNull(l.ctx, s.Test) { // a match tells only TRUE from the rest
		stayUnless(s.Probing != nil)
		return l.expr(node, s.Probing)
	}
	q := l.subqueries[s.Query]
	var inner parallel.Node
	var conditions []sql.Expression
	if s.Constant {
		inner = l.tableOr(func() parallel.Node { return l.table(q) }, s.Plan, s.Columns)
	} else {
		if stayUnless(!l.hasSettled(s)); q.settled {
			l.settled = append(l.settled, s.Query)
		}
		stayUnless(q.combined == nil && q.limit == nil && len(q.groupBy)+len(q.having)+len(q.windows) == 0)
		inner, conditions = l.inner(q.from)
	}
	if s.Test == nil && !s.Exists {
		return pushdown.Column(l.scalar(node, q, inner, conditions, q.outputs[s.Column]))
	}
	stayUnless(s.Constant || !q.isGrouped())
	if s.Test != nil {
		for i := 0; !s.Constant && i < len(q.outputs); i++ {
			l.output(&inner, q.outputs[i])
		}
		conditions = append(conditions, expression.SplitConjunction(l.ctx, s.Test)...)
	}
	mark := l.plan.AddSlot(schema.Type{Kind: schema.Int, Bits: 8, Boolean: true})
	*node = l.match(*node, inner, conditions, mark)
	return pushdown.Column(mark)
}

// scalar is for a subquery that has at most one row for each outer one: an aggregate, or a row that a unique key finds.
func (l *lowering) scalar(node *parallel.Node, q *query, inner parallel.Node, conditions []sql.Expression,
	o *output) int {
	if !q.isGrouped() {
		stayUnless(len(q.from.tables) == 1 && q.from.tables[0].table != nil)
		l.output(&inner, o)
		m, t := l.match(*node, inner, conditions, -1), q.from.tables[0]
		stayUnless(slices.ContainsFunc(t.table.UniqueKeys(), func(ordinals []int) bool {
			return !slices.ContainsFunc(ordinals, func(ordinal int) bool {
				return !slices.Contains(m.InnerKeys, t.columns[ordinal].slot)
			})
		}))
		*node = m
		return l.declare(o.slot)
	}
	m := l.match(*node, inner, conditions, -1)
	stayUnless(len(m.Conditions) == 0 && len(l.needed(q)) == 0)
	group := l.group(q, m.Inner, m.InnerKeys).(*parallel.Group)
	m.Inner, *node = group, m
	for _, a := range group.Aggregates {
		if a.Func == parallel.Count { // which is 0 of no rows
			*node = &parallel.Compute{
				Input: *node, Slot: a.Slot, Value: pushdown.Apply("ifnull()", pushdown.Column(a.Slot), pushdown.Integer(0)),
			}
		}
	}
	l.output(node, o)
	return l.declare(o.slot)
}
