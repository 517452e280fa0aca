package encode

import (
	"context"
	"slices"

	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Takers tells which of some unfinished removals may take a stored row. An import that has one of that row's keys must
// wait for it. One whose condition cannot be judged may take any row. Takers belongs to one goroutine.
type Takers struct {
	// Columns marks those that it reads.
	Columns []bool
	// The last in the order comes first, since its job waits for the others anyway.
	tickets    []mvcc.Timestamp
	selections []*Selection
}

// NewTakers takes the removals in their order.
func NewTakers(ctx context.Context, table *codec.Table, removals []order.Removal) *Takers {
	t := &Takers{Columns: make([]bool, len(table.Schema.Columns))}
	for _, removal := range slices.Backward(removals) {
		where := schema.Condition{Expression: "true", TimeZone: "UTC", Line: removal.Ticket}
		if removal.Condition != nil {
			where = *removal.Condition
		}
		selection, err := NewSelection(ctx, table, where)
		if err == nil {
			for _, position := range selection.matcher.Columns() {
				t.Columns[position] = true
			}
		}
		t.tickets, t.selections = append(t.tickets, removal.Ticket), append(t.selections, selection)
	}
	return t
}

// Of returns the ticket of one that may take a row, or 0.
func (t *Takers) Of(key, payload []byte) mvcc.Timestamp {
	for i, selection := range t.selections {
		if selection == nil {
			return t.tickets[i]
		}
		if takes, err := selection.Has(key, payload); takes || err != nil {
			return t.tickets[i]
		}
	}
	return 0
}
