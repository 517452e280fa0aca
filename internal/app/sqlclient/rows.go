package sqlclient

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Row is a result row by column name, in JSON's types. It keeps the columns
// that this client doesn't know, so that --json shows all that the server said.
type Row map[string]any

// binary is a value that is not UTF-8, which a JSON string could only garble.
type binary string

func (b binary) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, `"0x%X"`, string(b)), nil }

// Result is all that a statement returned.
type Result struct {
	Columns []string
	Rows    []Row
	// Warnings is set only by QueryWithWarnings and Repeat.
	Warnings []string
}

// Querier is a pool, or one of its connections.
type Querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
}

// Query runs a statement and returns all of its rows.
func Query(ctx context.Context, db Querier, statement string, args ...any) (Result, error) {
	result := Result{Rows: []Row{}}
	var rows *sql.Rows
	err := untilAdmitted(ctx, func() (err error) {
		rows, err = db.QueryContext(ctx, statement, args...) //nolint:rowserrcheck // they are read below
		return err
	})
	if err != nil {
		return result, err
	}
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	if err != nil {
		return result, err
	}
	for _, column := range columns {
		name := column.Name()
		for slices.Contains(result.Columns, name) {
			name += "'"
		}
		result.Columns = append(result.Columns, name)
	}
	values := make([]any, len(columns))
	for rows.Next() {
		for i := range values {
			values[i] = new(any)
		}
		if err := rows.Scan(values...); err != nil {
			return result, Classify(err)
		}
		row := Row{}
		for i, column := range columns {
			value := *values[i].(*any)
			if text, ok := value.([]byte); ok && column.DatabaseTypeName() == "JSON" {
				value = json.RawMessage(text)
			} else if ok && !utf8.Valid(text) {
				value = binary(text)
			} else if ok {
				value = string(text)
			}
			row[result.Columns[i]] = value
		}
		result.Rows = append(result.Rows, row)
	}
	return result, Classify(rows.Err())
}

// QueryWithWarnings is Query, followed by SHOW WARNINGS. It leaves out mere notes.
func QueryWithWarnings(ctx context.Context, session *sql.Conn, statement string, args ...any) (Result, error) {
	result, err := Query(ctx, session, statement, args...)
	if err != nil {
		return result, err
	}
	shown, err := Query(ctx, session, "SHOW WARNINGS")
	if err != nil { // the statement has taken effect, so this must not pass for its failure
		result.Warnings = []string{"the statement succeeded, but its warnings could not be read: " + err.Error()}
	}
	for _, row := range shown.Rows {
		if row["Level"] == "Warning" {
			result.Warnings = append(result.Warnings, fmt.Sprint(row["Message"]))
		}
	}
	return result, nil
}

// Exec runs a statement that returns no rows.
func Exec(ctx context.Context, db *sql.DB, statement string, args ...any) error {
	return untilAdmitted(ctx, func() error {
		_, err := db.ExecContext(ctx, statement, args...)
		return err
	})
}

// Decode fills a struct from the row, by its json tags.
func (r Row) Decode(into any) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// QuoteName makes "table" or "database.table" safe to put in a statement.
func QuoteName(name string) string {
	parts := strings.SplitN(name, ".", 2)
	for i, part := range parts {
		parts[i] = quoteIdentifier(part)
	}
	return strings.Join(parts, ".")
}

func quoteIdentifier(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }
