package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/gateway/backend"
)

// tracing follows the values of a query's result back to their tables. It never reaches those that only filter.
type tracing struct {
	*binder
	reached []*source
	seen    map[any]bool
}

// flowsOf returns the stored tables whose rows a query may hand on.
func (b *binder) flowsOf(q *query) (flows []backend.Flow) {
	t := tracing{binder: b, seen: map[any]bool{}}
	t.result(q)
	for _, from := range t.reached {
		flow := backend.Flow{Table: from.table, Columns: make([]string, len(q.outputs))}
		for i := range q.outputs {
			flow.Columns[i] = b.plainColumn(q, i, from)
		}
		flows = append(flows, flow)
	}
	return flows
}

func (t *tracing) isNew(node any) bool {
	seen := t.seen[node]
	t.seen[node] = true
	return !seen
}

func (t *tracing) result(q *query) {
	switch {
	case !t.isNew(q):
	case q.combined != nil && len(q.operands) == 0:
		for _, from := range t.read {
			t.rowsOf(from)
		}
	case q.combined != nil:
		for _, operand := range q.operands {
			t.result(operand)
		}
	case len(q.groupBy) == 0 && len(q.aggregates) > 0 && len(q.outer) == 0: // one total
	default:
		for _, o := range q.outputs {
			t.values(o.value)
		}
	}
}

func (t *tracing) values(expressions ...sql.Expression) {
	for _, e := range expressions {
		switch e := e.(type) {
		case nil:
			continue
		case *expression.GetField:
			t.slot(e.Index())
		case *executor.Subquery:
			if q := t.subqueries[e.Query]; q != nil && !e.Exists && !e.Constant {
				t.result(q)
			}
		}
		t.values(e.Children()...)
	}
}

func (t *tracing) slot(slot int) {
	c := t.columns[slot]
	if c.source != nil {
		t.rowsOf(c.source)
		return
	}
	k := c.block
	if k == nil || k.from == nil || !t.isNew(k) {
		return
	}
	// Its block has computed it, from any of its rows.
	for _, from := range k.from.tables {
		t.rowsOf(from)
	}
	t.values(k.groupBy...)
	for _, a := range k.aggregates {
		for _, slot := range a.reads {
			t.slot(slot)
		}
		if call, ok := a.Function.(sql.Expression); ok {
			t.values(call)
		}
	}
	for _, w := range k.windows {
		t.values(w.reads...)
	}
}

func (t *tracing) rowsOf(from *source) {
	switch {
	case !t.isNew(from):
	case from.table != nil:
		t.reached = append(t.reached, from)
	case from.query != nil:
		t.result(from.query)
	case from.json != nil:
		for _, slot := range from.outer {
			t.slot(slot)
		}
	}
}

// plainColumn names the column of a stored table that a query's output hands on as it is, if there is one.
func (b *binder) plainColumn(q *query, output int, of *source) (name string) {
	if q.combined != nil {
		for i := 0; i < len(q.operands) && name == ""; i++ {
			name = b.plainColumn(q.operands[i], output, of)
		}
		return name
	}
	field, ok := q.outputs[output].value.(*expression.GetField)
	if !ok {
		return ""
	}
	c := b.columns[field.Index()]
	if c.source == of {
		return c.Name
	} else if c.source != nil && c.source.query != nil && slices.Contains(c.source.columns, c) {
		return b.plainColumn(c.source.query, slices.Index(c.source.columns, c), of)
	}
	return ""
}
