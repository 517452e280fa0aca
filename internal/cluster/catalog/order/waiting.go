package order

import (
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// WaitingRemovals has the conditions of the removals from a table that will spare an import's rows, and hold none of
// their own yet. An UNDO is not among them, since it takes only rows that its load wrote.
func (q Queue) WaitingRemovals(name Name, imported mvcc.Timestamp) (conditions []schema.Condition) {
	for _, t := range q {
		if !t.Role.IsRemoval() || t.HasBegun() || t.What == "undo" || !name.Overlaps(t.Names...) {
			continue
		}
		where := schema.EveryRow(t.Number)
		if t.Removes != nil {
			where = *t.Removes
		}
		if where.Line < imported && !where.PicksNoRow() {
			conditions = append(conditions, where)
		}
	}
	return conditions
}
