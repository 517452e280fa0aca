package parallel

import (
	"bytes"
	"context"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/pushdown"
)

// orderOf compares values of any type that are not NULL.
func orderOf(t schema.Type) func(a, b *codec.Value) int {
	if t.Kind == schema.Text && t.Collation != "" {
		weights := t.Weights()
		return func(a, b *codec.Value) int {
			return bytes.Compare(codec.OrderKey(weights, a.Bytes), codec.OrderKey(weights, b.Bytes))
		}
	}
	stored, engine := sqltype.StoredOrder(t), sqltype.ToEngine(t)
	if t.Kind == schema.Decimal {
		stored = sqltype.StoredOrder(schema.Type{Kind: schema.Int})
	}
	return func(a, b *codec.Value) int {
		if stored != nil && (t.Kind != schema.Decimal || len(a.Bytes)+len(b.Bytes) == 0) {
			return stored(a, b)
		}
		// The engine takes any values of its own type.
		order, _ := engine.Compare(context.Background(), pushdown.Decode(t, *a), pushdown.Decode(t, *b))
		return order
	}
}
