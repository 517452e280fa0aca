package gateway

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/storage/txn"
)

const (
	// Over tooManyRows would hardly fit in a transaction, and would take it longer than a job.
	tooManyRows = 500_000
	// A statement that runs out of memory with fewer than manyRows owes that to their size, which a job would meet too.
	manyRows = 10_000
)

// writesSelection reports whether a statement is an UPDATE, or an INSERT of a query's rows.
func writesSelection(stmt sqlparser.Statement) bool {
	if insert, ok := stmt.(*sqlparser.Insert); ok {
		_, selects := insert.Rows.(sqlparser.SelectStatement)
		return selects
	}
	_, updates := stmt.(*sqlparser.Update)
	return updates
}

// writeSelection runs such a statement, in autocommit, as a transaction and, if it is too large for one, as a job.
func (g *Gateway) writeSelection(ctx *sql.Context, stmt Statement, deadline time.Time) (sql.Schema, sql.RowIter, error) {
	job, noJob := g.admin.SelectJob(ctx, stmt.Parsed, stmt.Bindings)
	if noJob == nil && testhook.On("write-as-job") {
		return g.runAsJob(ctx, stmt, job.Statement())
	}
	attempt, stopSampling := untilJobIsNeeded(ctx, func(ctx context.Context) bool { return noJob == nil && job.HasRows(ctx, tooManyRows) })
	schema, rows, err := g.repeat(attempt, stmt, session.Writes, deadline)
	if stopSampling() && mayRunAgain(ctx, err) {
		if schema, rows, noJob = g.runAsJob(ctx, stmt, job.Statement()); !fault.Is(noJob, fault.Unsupported) {
			return schema, rows, noJob
		}
		schema, rows, err = g.repeat(ctx, stmt, session.Writes, deadline) // it may fit after all
	}
	if !mayRunAgain(ctx, err) || !tooLarge(err) {
		return schema, rows, err
	}
	overLimit := codeOf(err) == txn.CodeTooLarge
	if noJob == nil && (overLimit || job.HasRows(ctx, manyRows)) {
		if schema, rows, noJob = g.runAsJob(ctx, stmt, job.Statement()); !fault.Is(noJob, fault.Unsupported) {
			return schema, rows, noJob
		}
	}
	if noJob != nil {
		return g.divertAfter(ctx, stmt, err)
	}
	return nil, nil, err
}
