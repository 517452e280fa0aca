package testcluster

import (
	"context"
	"errors"
	"strings"

	"github.com/go-sql-driver/mysql"

	"bulkhead/internal/app/sqlclient"
)

// Result is what a statement returned, as the text protocol prints it. NULL is nil.
type Result struct {
	Columns []string
	Rows    [][]*string
}

// Query runs a statement and reads all of its rows. Errors are the driver's own.
func Query(ctx context.Context, db sqlclient.Querier, statement string, args ...any) (Result, error) {
	result := Result{Rows: [][]*string{}}
	rows, err := db.QueryContext(ctx, statement, args...)
	if err != nil {
		return result, err
	}
	defer rows.Close()
	if result.Columns, err = rows.Columns(); err != nil {
		return result, err
	}
	for rows.Next() {
		row, into := make([]*string, len(result.Columns)), make([]any, len(result.Columns))
		for i := range row {
			into[i] = &row[i]
		}
		if err := rows.Scan(into...); err != nil {
			return result, err
		}
		result.Rows = append(result.Rows, row)
	}
	return result, rows.Err()
}

// Lines joins each row's values, with the given text for NULL.
func (r Result) Lines(separator, null string) (lines []string) {
	for _, row := range r.Rows {
		lines = append(lines, strings.Join(spell(row, null), separator))
	}
	return lines
}

// Records gives each row's values by column name, with the given text for NULL.
func (r Result) Records(null string) (records []map[string]string) {
	for _, row := range r.Rows {
		record := map[string]string{}
		for i, text := range spell(row, null) {
			record[r.Columns[i]] = text
		}
		records = append(records, record)
	}
	return records
}

func spell(row []*string, null string) []string {
	texts := make([]string, len(row))
	for i, value := range row {
		if texts[i] = null; value != nil {
			texts[i] = *value
		}
	}
	return texts
}

// ErrorCode returns an error's MySQL number, 0 for nil, and -1 for an error that no server sent.
func ErrorCode(err error) int {
	if sent, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return int(sent.Number)
	} else if err != nil {
		return -1
	}
	return 0
}
