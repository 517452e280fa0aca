package backend

import (
	"bytes"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqljson"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/session"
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

func onlyPrints(ctx context.Context) bool { return ctx.Value(printsKey{}) != nil }

// Passage tells which columns a statement does not look into. It gets past a document there that is too large to parse.
type Passage func(column string) bool

type passageKey struct{}

// With gives a statement's context the passage.
func (p Passage) With(ctx context.Context) context.Context {
	return context.WithValue(ctx, passageKey{}, p)
}

// isHuge reports whether a document is too large to parse and then send, for which its tree counts several times.
func isHuge(text []byte) bool {
	const copies = 3
	return memory.CheckDocument(copies*sqljson.DocumentSize(text)) != nil
}

// staysText reports whether a value is a document that the statement has no need to parse, and should not.
func (t *Table) staysText(ctx context.Context, position int, value codec.Value) bool {
	if !isLongDocument(t.stored.Columns[position].Type, value) {
		return false
	}
	passage, known := ctx.Value(passageKey{}).(Passage)
	return onlyPrints(ctx) || known && isHuge(value.Bytes) && passage(t.stored.Columns[position].Name)
}

// unparsed returns the stored form of a document that is too large to parse, or nil for any other value.
func unparsed(value any) []byte {
	if document, ok := value.(*types.LazyJSONDocument); ok && isHuge(document.Bytes) {
		return document.Bytes
	}
	return nil
}

// passage is an upsert's, for the existing row and the new one. To copy a document to a column is not to look into it.
func (all assignments) passage(columns sql.Schema) Passage {
	var read []int
	for _, a := range slices.Backward(all) {
		_, copies := a.value.(*expression.GetField)
		if !copies || !types.IsJSON(columns[a.ordinal].Type) || slices.Contains(read, a.ordinal) {
			read = append(read, executor.Slots(a.value)...)
		}
	}
	return func(column string) bool {
		ordinal := columns.IndexOfColName(column)
		return !slices.Contains(read, ordinal) && !slices.Contains(read, len(columns)+ordinal)
	}
}

// scanned is decode for a row that the statement has come upon.
func (t *Table) scanned(ctx context.Context, position int, value codec.Value) any {
	if t.staysText(ctx, position, value) {
		return types.NewLazyJSONDocument(bytes.Clone(value.Bytes))
	}
	return t.decode(position, value)
}

// documents counts what some columns' JSON takes once it is parsed.
type documents struct {
	table     *Table
	positions []int
	// reserved is the most that a row has needed, so that a statement need not wait its turn for each.
	reserved int
}

// documents returns the count of one part of the statement, which decodes the wanted columns of one row at a time.
func (t *Table) documents(ctx *sql.Context, part any, wanted func(ordinal int) bool) *documents {
	type key struct{ part any }
	return session.Local(ctx, key{part}, func() *documents {
		d := &documents{table: t}
		for ordinal, position := range t.stored.Visible {
			if t.stored.Columns[position].Type.Kind == schema.JSON && wanted(ordinal) {
				d.positions = append(d.positions, position)
			}
		}
		return d
	})
}

// reserve comes before the rows are decoded.
func (d *documents) reserve(ctx *sql.Context, rows ...[]codec.Value) error {
	need := 0
	for _, position := range d.positions {
		for _, row := range rows {
			if d.table.staysText(ctx, position, row[position]) {
				continue
			}
			size := sqljson.DocumentSize(row[position].Bytes)
			if err := memory.CheckDocument(size); err != nil {
				return err
			}
			need += size
		}
	}
	return d.raise(ctx, need)
}

// parse is for a document that has stayed text, and then goes to a column of another type.
func (t *Table) parse(ctx *sql.Context, text []byte) (any, error) {
	size := sqljson.DocumentSize(text)
	if err := memory.CheckDocument(size); err != nil {
		return nil, err
	}
	if err := t.documents(ctx, t, func(int) bool { return false }).raise(ctx, size); err != nil {
		return nil, err
	}
	return sqljson.ParseStored(text)
}

func (d *documents) raise(ctx *sql.Context, need int) error {
	if need <= d.reserved {
		return nil
	}
	err := session.Reserve(ctx, need-d.reserved)
	if err == nil {
		d.reserved = need
	}
	return err
}
