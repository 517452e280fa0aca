package sqljson

import (
	"context"
	"encoding/json"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/sqlvalue"
)

// Stored is the text that ParseStoredJSON reads back.
func Stored(ctx context.Context, document sql.JSONWrapper) ([]byte, error) {
	if parsed, ok := document.(types.JSONDocument); ok {
		document = types.JSONDocument{Val: WithScalars(parsed.Val, storedNumber)}
	}
	return types.JsonToMySqlBytes(ctx, document)
}

// storedNumber gives a large DOUBLE an exponent, without which it would be read back as an integer.
func storedNumber(value any) any {
	if f, ok := value.(float64); ok && math.Abs(f) >= LongNumber && f == math.Trunc(f) {
		return json.RawMessage(sqlvalue.WithExponent(f))
	}
	return value
}

// ShownNumber spells very large and very small numbers as MySQL does.
func ShownNumber(value any) any {
	if f, ok := value.(float64); ok && f != 0 && math.Abs(f) < 1e-15 {
		return json.RawMessage(sqlvalue.WithExponent(f))
	}
	return storedNumber(value)
}

// WithScalars copies a JSON value, and changes each of its scalars.
func WithScalars(value any, change func(any) any) any {
	switch v := value.(type) {
	case []any:
		cells := make([]any, len(v))
		for i, cell := range v {
			cells[i] = WithScalars(cell, change)
		}
		return cells
	case map[string]any:
		members := make(map[string]any, len(v))
		for name, member := range v {
			members[name] = WithScalars(member, change)
		}
		return members
	}
	return change(value)
}
