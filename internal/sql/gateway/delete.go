package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/storage/txn"
)

// sampleAfter is how long a write runs before a sample is taken of its rows. Most are over by then.
const sampleAfter = 30 * time.Millisecond

// starvedAfter is how long a DELETE loses to other writes before it becomes a job, to which they lose.
const starvedAfter = 5 * time.Second

var errJobNeeded = errors.New("the statement is too large for a transaction")

// delete runs an autocommit DELETE as a transaction and, if it is too large for one or starves, as a job.
// Reading up to the limit takes seconds, so a sample may end the transaction early.
func (g *Gateway) delete(ctx *sql.Context, stmt Statement, target *sqlparser.Delete, deadline time.Time) (sql.Schema, sql.RowIter, error) {
	job, noJob := g.admin.DeleteJob(ctx, target, stmt.Bindings)
	if noJob != nil {
		return g.repeatOrDivert(ctx, stmt, deadline)
	} else if testhook.On("delete-as-job") {
		return g.runAsJob(ctx, stmt, job.Statement())
	}
	attempt, stopSampling := untilJobIsNeeded(ctx, job.IsNeeded)
	schema, rows, starved, err := g.repeatUnlessStarved(attempt, stmt, job, deadline)
	isNeeded := stopSampling()
	switch {
	case !mayRunAgain(ctx, err):
		return schema, rows, err
	case !starved && !tooLarge(err) && !isNeeded:
		return nil, nil, err
	}
	return g.runAsJob(ctx, stmt, job.Statement())
}

// untilJobIsNeeded returns the context for a statement's transaction, which ends if a sample shows that it needs a job.
// Stop ends the sampling, and reports whether it did show that.
func untilJobIsNeeded(ctx *sql.Context, sample func(context.Context) bool) (_ *sql.Context, stop func() (isNeeded bool)) {
	attempt, giveUp := context.WithCancelCause(ctx.Context)
	sampling, stopSampling := context.WithCancel(attempt)
	timer := time.AfterFunc(sampleAfter, func() {
		if sample(sampling) && sampling.Err() == nil {
			giveUp(errJobNeeded)
		}
	})
	return ctx.WithContext(attempt), func() bool {
		timer.Stop()
		stopSampling()
		return errors.Is(context.Cause(attempt), errJobNeeded)
	}
}

// mayRunAgain reports whether a transaction has surely failed, and its client still waits.
func mayRunAgain(ctx *sql.Context, err error) bool {
	return err != nil && !errors.Is(err, txn.ErrUnknown) && ctx.Err() == nil
}

func (g *Gateway) runAsJob(ctx *sql.Context, stmt Statement, job sqlparser.Statement) (sql.Schema, sql.RowIter, error) {
	return g.try(ctx, Statement{Text: stmt.Text, Parsed: job}, session.Defines, false)
}

func cannotBeJob(failure, reason error) error {
	return fault.New(fault.BadInput, "%v. It cannot run as a job either: %v", failure, reason).WithCode(codeOf(failure))
}

// repeatUnlessStarved is repeat for a DELETE. One that loses to a job is not starved, and waits for that as any write does.
func (g *Gateway) repeatUnlessStarved(ctx *sql.Context, stmt Statement, job *admin.DeleteJob, deadline time.Time,
) (_ sql.Schema, _ sql.RowIter, starved bool, _ error) {
	for time.Until(deadline) > starvedAfter {
		hadJob := job.TableHasJob()
		schema, rows, err := g.repeat(ctx, stmt, session.Writes, time.Now().Add(starvedAfter))
		if !lost(err) && !mayWait(stmt, err) || ctx.Err() != nil {
			return schema, rows, false, err
		} else if fault.Is(err, fault.Conflict) && !hadJob && !job.TableHasJob() {
			return nil, nil, true, err
		} else if time.Now().After(deadline) {
			return nil, nil, false, err
		}
	}
	schema, rows, err := g.repeat(ctx, stmt, session.Writes, deadline)
	return schema, rows, false, err
}

// tooLarge tells that a transaction has met its own limit, or that of its node's memory.
func tooLarge(err error) bool {
	return codeOf(err) == txn.CodeTooLarge || codeOf(err) == mysql.EROutOfSortMemory
}

func codeOf(err error) int {
	if sent, ok := errors.AsType[*mysql.SQLError](err); ok {
		return sent.Num
	} else if err != nil {
		return fault.From(err).Code
	}
	return 0
}
