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
	if noJob != nil {
		return g.repeatOrDivert(ctx, stmt, deadline)
	} else if testhook.On("write-as-job") {
		return g.runAsJob(ctx, stmt, job.Statement())
	}
	attempt, stopSampling := untilJobIsNeeded(ctx, func(ctx context.Context) bool { return job.HasRows(ctx, tooManyRows) })
	schema, rows, err := g.repeat(attempt, stmt, session.Writes, deadline)
	isNeeded := stopSampling() || codeOf(err) == txn.CodeTooLarge
	if !mayRunAgain(ctx, err) || !isNeeded && (!tooLarge(err) || !job.HasRows(ctx, manyRows)) {
		return schema, rows, err
	}
	if schema, rows, err = g.runAsJob(ctx, stmt, job.Statement()); fault.Is(err, fault.Unsupported) {
		return g.repeatOrDivert(ctx, stmt, deadline)
	}
	return schema, rows, err
}
