package planner

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/parallel"
)

// Some queries have several right answers, and which one they give depends on the order in which their rows come.
// That differs between the gateway and the nodes, and from one run to the next. One statement must see only one of them.

// isArbitrary reports whether a query's own clauses depend on the order of its rows.
func (b *binder) isArbitrary(q *query) bool {
	return q.limit != nil || len(q.windows) > 0 || !b.carriesOnlyKeys(q) || b.addsDoubles(q) ||
		slices.ContainsFunc(q.aggregates, func(a aggregate) bool { return funcOf(a.Function) == "" })
}

// carriesOnlyKeys reports whether it makes no difference which row stands for a group. If it does, MySQL takes the
// first.
func (b *binder) carriesOnlyKeys(q *query) bool {
	keys := executor.Slots(q.groupBy...)
	return !q.isGrouped() || !slices.ContainsFunc(b.needed(q), func(slot int) bool { return !slices.Contains(keys, slot) })
}

func (b *binder) addsDoubles(q *query) bool {
	return slices.ContainsFunc(q.aggregates, func(a aggregate) bool {
		f := funcOf(a.Function)
		return (f == parallel.Sum || f == parallel.Average) && types.IsFloat(b.columns[a.Slot].Type)
	})
}

// picksSpelling reports whether a query gives any one of several texts that their collation calls equal.
func (b *binder) picksSpelling(q *query) bool {
	merges := q.isGrouped() || q.distinct || q.combined != nil && (q.union == nil || q.union.keys != nil)
	return merges && slices.ContainsFunc(q.outputs, func(o *output) bool {
		return types.IsText(b.columns[o.slot].Type) && !b.columns[o.slot].equalIsSame()
	})
}

// evaluatesOnce reports whether an expression is evaluated in one place only. An item of a select list is not: the
// nodes may group, filter or sort by it, and the gateway then works it out again.
func (s *scope) evaluatesOnce() bool {
	return (s.clause == inWhere || s.inAggregate) && (s.parent == nil || s.parent.evaluatesOnce())
}

// settle has an arbitrary subquery give one answer, wherever it is evaluated.
func settle(q *query, s *scope) {
	if q.arbitrary && s.block != nil {
		s.block.arbitrary = true
	}
	q.settled = q.arbitrary && !s.evaluatesOnce()
	if q.settled && len(q.outer) == 0 && !q.volatile {
		q.kept = new(executor.Kept)
	}
}

// mayVary reports whether an expression may have another value when it is evaluated again for the same row.
func (b *binder) mayVary(e sql.Expression) bool {
	return isVolatile(e) || slices.ContainsFunc(subqueriesOf(e), func(s *executor.Subquery) bool {
		return b.subqueries[s.Query].arbitrary && !s.Constant
	})
}

// inheritsOrder reports whether a query's result follows the ORDER BY of its only table, as it does in MySQL.
func (q *query) inheritsOrder() bool {
	if q.combined != nil || len(q.from.tables) != 1 || q.from.tables[0].query == nil || q.isGrouped() {
		return false
	}
	follows := len(q.order)+len(q.windows) == 0 || slices.ContainsFunc(q.windows, func(w window) bool {
		return len(w.By) == w.Partitioned && w.seesTies()
	})
	inner := q.from.tables[0].query
	return follows && (len(inner.order) > 0 || inner.inheritsOrder())
}

// seesTies reports whether a function's values depend on the order of peers.
func (w window) seesTies() bool {
	if w.Aggregate != nil {
		return w.Start.InRows || w.End.InRows || funcOf(w.Aggregate) == ""
	}
	return !slices.Contains([]string{"rank", "dense_rank", "percent_rank", "cume_dist"}, w.Name)
}

// orderingOf is the same for two windows that have the same partitions and the same order.
func orderingOf(w *executor.Window) string {
	var keys []string
	for _, key := range w.By {
		keys = append(keys, fmt.Sprint(key.Value, executor.Slots(key.Value), key.Descending))
	}
	slices.Sort(keys[:w.Partitioned])
	return fmt.Sprint(w.Partitioned, keys)
}

// addWindow puts a function right after the others of its ordering. The gateway's sort is stable, so they all see ties
// in one order.
func (b *binder) addWindow(k *block, w window) {
	for at, other := range slices.Backward(k.windows) {
		if other.ordering == w.ordering {
			k.windows = slices.Insert(k.windows, at+1, w)
			return
		}
	}
	k.windows = append(k.windows, w)
}

// windowKey has a key such as RAND() worked out once for each row, however many functions name it.
func (b *binder) windowKey(k *block, key sql.Expression) sql.Expression {
	if !b.mayVary(key) || b.readsWindow(k, key) {
		return key
	}
	drawn := &k.windowKeys
	at := slices.IndexFunc(drawn.Values, func(other sql.Expression) bool { return other.String() == key.String() })
	if at < 0 {
		c := b.like(key.String(), key)
		c.block, at = k, len(drawn.Slots)
		b.field(c)
		drawn.Values, drawn.Slots = append(drawn.Values, key), append(drawn.Slots, c.slot)
	}
	return b.field(b.columns[drawn.Slots[at]])
}
