package gateway

import (
	"errors"
	"io"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/changes"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/ddl"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
)

// leastDivertedTries is how often a diverted statement runs before it gives up, however long each try takes.
const leastDivertedTries = 3

// kindOfDiverted says why, if a write has to read what it has written, or to tell more than a count.
func kindOfDiverted(stmt sqlparser.Statement) (fence.Kind, error) {
	switch s := stmt.(type) {
	case *sqlparser.Insert:
		if s.Action == sqlparser.InsertStr && s.Ignore == "" && len(s.OnDup)+len(s.Returning) == 0 {
			return fence.Insert, nil
		}
	case *sqlparser.Update:
		if s.Ignore == "" && len(s.Returning) == 0 {
			return fence.Update, nil
		}
	case *sqlparser.Delete:
		if len(s.Returning) == 0 {
			return fence.Delete, nil
		}
	}
	return "", fault.NotSupported(
		"a job with REPLACE, IGNORE, ON DUPLICATE KEY or RETURNING (IMPORT INTO ... FROM TABLE has on_duplicate)")
}

// repeatOrDivert runs an autocommit write that a job's workers could not run: as a transaction, unless it proves large.
func (g *Gateway) repeatOrDivert(ctx *sql.Context, stmt Statement, deadline time.Time) (sql.Schema, sql.RowIter, error) {
	giveUp := backend.Outgrown(func(t *schema.Table) error {
		if g.admin.TableHasJob(fence.NameOf(t)) { // which a transaction need not wait for
			return nil
		}
		return errJobNeeded
	})
	heading, rows, err := g.repeat(ctx.WithContext(giveUp.With(ctx.Context)), stmt, session.Writes, deadline)
	if errors.Is(err, errJobNeeded) {
		if heading, rows, err = g.divert(ctx, stmt, ddl.Definition{}); !fault.Is(err, fault.Unsupported) {
			return heading, rows, err
		}
		heading, rows, err = g.repeat(ctx, stmt, session.Writes, deadline) // it may fit after all
	}
	if mayRunAgain(ctx, err) && tooLarge(err) {
		return g.divertAfter(ctx, stmt, err)
	}
	return heading, rows, err
}

// divertAfter is divert for a statement that has proved too large for a transaction.
func (g *Gateway) divertAfter(ctx *sql.Context, stmt Statement, failure error) (sql.Schema, sql.RowIter, error) {
	schema, rows, err := g.divert(ctx, stmt, ddl.Definition{})
	if fault.Is(err, fault.Unsupported) {
		err = cannotBeJob(failure, err)
	}
	return schema, rows, err
}

// divert runs an autocommit write whose rows the workers of a job could not find by themselves. The statement runs
// here, but leaves its changes in a file, and a job commits that. Like a transaction, it runs again if it has lost.
// creates is the zero value, unless the statement fills a new table.
func (g *Gateway) divert(ctx *sql.Context, stmt Statement, creates ddl.Definition) (sql.Schema, sql.RowIter, error) {
	kind, err := kindOfDiverted(stmt.Parsed)
	if err != nil {
		return nil, nil, err
	}
	deadline := time.Now().Add(session.RetryWait(ctx))
	for try := 1; ; try++ {
		schema, rows, err := g.tryDiverted(ctx, stmt, kind, creates)
		again := lost(err) && codeOf(err) != fault.CodeUnknownOutcome || mayWait(stmt, err) || errors.Is(err, memory.ErrEvicted)
		if !again || try >= leastDivertedTries && time.Now().After(deadline) || !wait.Sleep(ctx, longestPause) {
			return schema, rows, unlessInterrupted(ctx, err)
		}
	}
}

func (g *Gateway) tryDiverted(ctx *sql.Context, stmt Statement, kind fence.Kind, creates ddl.Definition,
) (sql.Schema, sql.RowIter, error) {
	// The job looks for writes since the statement's snapshot, so their versions must outlast its transaction.
	keeper, err := g.config.Txns.Begin(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer keeper.Rollback()
	keeper.KeepWhileScanning()

	d := &backend.Diversion{Creates: creates.Table}
	d.MaxID = max(creates.FirstID, 1) - 1
	var outcome sql.Row
	file, err := g.admin.Uploads.Receive(ctx, "changes", func(to io.Writer) error {
		d.To = changes.NewWriter(to)
		_, rows, err := g.try(ctx.WithContext(d.With(ctx.Context)), stmt, session.Writes, false)
		if err == nil {
			outcome, err = rows.Next(ctx)
		}
		if err == nil {
			d.Summary, err = d.To.Finish()
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	defer g.admin.Uploads.Release(file)
	testhook.Wait(ctx, "after-diversion")
	insertID := ctx.GetLastQueryInfo().LastInsertId.Load()
	diverted := job.Changes{Changes: d.Changes, File: file, Kind: kind, Target: d.Target}
	return g.runAsJob(ctx, stmt, g.admin.ChangesJob(diverted, func(ctx *sql.Context) sql.Row {
		ctx.GetLastQueryInfo().LastInsertId.Store(insertID)
		return outcome
	}))
}
