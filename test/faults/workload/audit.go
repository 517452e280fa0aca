package workload

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"bulkhead/test/faults/history"
)

var indexLine = regexp.MustCompile("(UNIQUE )?KEY `(\\w+)` \\((?:\\(\\w+\\()?`?(\\w+)")

// audit reads everything, and then tries duplicates.
func (r *Round) audit(ctx context.Context) (a history.Audit, err error) {
	if a.Jobs, a.OtherJobs, err = r.jobs(ctx); err != nil {
		return a, err
	}
	var schema [][]string
	for statement, into := range map[string]*[][]string{
		"SHOW CREATE TABLE $db.parcels":              &schema,
		"SELECT " + rowColumns + " FROM $db.parcels": &a.Rows,
		"SELECT * FROM $db.accounts":                 &a.Balances,
		"SELECT * FROM $db.transfers":                &a.Transfers,
	} {
		result, err := r.insist(ctx, statement)
		if err != nil {
			return a, err
		}
		*into = result.rows
	}
	a.Schema = schema[0][1]
	if a.Check, err = r.checkTables(ctx); err != nil {
		return a, err
	}
	for _, match := range indexLine.FindAllStringSubmatch(a.Schema, -1) {
		index := history.Index{Unique: match[1] != "", Name: match[2], Column: slices.Index(history.Columns, match[3])}
		if index.Entries, err = r.readIndex(ctx, index.Name, match[3]); err != nil {
			return a, err
		}
		if index.Unique {
			index.Duplicates = r.tryDuplicates(ctx, index.Column, a.Rows)
		}
		a.Indexes = append(a.Indexes, index)
	}
	return a, nil
}

// checkTables keeps the warnings too: a replica that differs gets one, and leaves the verdict OK.
func (r *Round) checkTables(ctx context.Context) (string, error) {
	r.mu.Lock()
	tables := append([]string{"parcels", "accounts", "transfers"}, r.others...)
	r.mu.Unlock()
	var lines []string
	for _, name := range tables {
		result, err := r.insist(ctx, "CHECK TABLE $db."+name)
		if err != nil {
			return "", err
		}
		for _, row := range result.rows {
			lines = append(lines, row[3])
		}
	}
	return strings.Join(slices.Compact(lines), "; "), nil
}

// readIndex makes sure of the plan first: a scan of the table would give the same answer, and show nothing.
func (r *Round) readIndex(ctx context.Context, name, column string) ([][]string, error) {
	statement := fmt.Sprintf("SELECT %s, id FROM $db.parcels FORCE INDEX (%s) ORDER BY %[1]s", column, name)
	wanted := "index: [parcels." + column
	if name == history.BuiltIndex && r.IndexOnExpression {
		statement = fmt.Sprintf("SELECT %s, id FROM $db.parcels FORCE INDEX (%s) WHERE %[1]s >= ''", tagExpression, name)
		wanted = "index: [left("
	}
	plan, err := r.insist(ctx, "EXPLAIN PLAN "+statement)
	if err != nil {
		return nil, err
	}
	if !strings.Contains(fmt.Sprint(plan.rows), wanted) {
		return nil, fmt.Errorf("%s does not read the index: %v", statement, plan.rows)
	}
	result, err := r.insist(ctx, statement)
	return result.rows, err
}

// tryDuplicates inserts rows that repeat one column of a stored row, for one row of each origin.
func (r *Round) tryDuplicates(ctx context.Context, column int, stored [][]string) (codes []int) {
	victims := map[string][]string{}
	for _, row := range stored {
		victims[row[history.Night]] = row
	}
	for _, victim := range victims {
		row := r.newRow()
		row[column] = victim[column]
		_, err := r.insist(ctx, insertRow, arguments(row)...)
		codes = append(codes, errorCode(err))
	}
	return codes
}
