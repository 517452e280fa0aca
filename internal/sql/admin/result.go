package admin

import (
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/sql/statement"
)

// result describes the columns of a statement that returns one row per T.
type result[T any] []column[T]

type column[T any] struct {
	name    string
	sqlType sql.Type
	value   func(T) any
}

func (r result[T]) schema() (columns sql.Schema) {
	for _, column := range r {
		columns = append(columns, &sql.Column{Name: column.name, Type: column.sqlType, Nullable: true})
	}
	return columns
}

func (r result[T]) rows(items ...T) (rows []sql.Row) {
	for _, item := range items {
		row := make(sql.Row, len(r))
		for i, column := range r {
			row[i] = column.value(item)
			// A message may quote a damaged file, and the engine refuses to send such text.
			if text, ok := row[i].(string); ok {
				row[i] = strings.ToValidUTF8(text, "\uFFFD")
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func (r result[T]) query(name string, run func(*statement.Call) ([]T, error)) ast.Statement {
	return statement.Query(name, r.schema(), func(call *statement.Call) ([]sql.Row, error) {
		items, err := run(call)
		return r.rows(items...), err
	})
}

func orNull[T comparable](v T) any {
	if v == *new(T) {
		return nil
	}
	return v
}

func instant(t time.Time) any {
	if t.IsZero() {
		return nil
	}
	return t.UTC()
}
