package backend

import (
	"bytes"
	"context"

	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// longDocument is the length from which JSON that only passes through stays text. Its tree takes dozens of times as much.
const longDocument = 64 << 10

func isLongDocument(t schema.Type, value codec.Value) bool {
	return t.Kind == schema.JSON && len(value.Bytes) >= longDocument
}

type printsKey struct{}

// OnlyPrinting marks a query that does nothing with its columns but print them.
func OnlyPrinting(ctx context.Context) context.Context {
	return context.WithValue(ctx, printsKey{}, true)
}

// scanned is decode for a scan.
func (t *Table) scanned(ctx context.Context, position int, value codec.Value) any {
	if isLongDocument(t.stored.Columns[position].Type, value) && ctx.Value(printsKey{}) != nil {
		return types.NewLazyJSONDocument(bytes.Clone(value.Bytes))
	}
	return t.decode(position, value)
}
