package gateway

import (
	"errors"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/storage/txn"
)

// tooLarge tells that a transaction has met its own limit, or that of its node's memory.
func tooLarge(err error) bool {
	return codeOf(err) == txn.CodeTooLarge || codeOf(err) == mysql.EROutOfSortMemory
}

// withoutJob follows a transaction that has failed, and a job that could not take its place for some reason.
// One that had given up in the job's favour runs again, as large as the nodes allow.
func (g *Gateway) withoutJob(ctx *sql.Context, stmt Statement, failure, reason error) (heading sql.Schema, rows sql.RowIter, _ error) {
	if codeOf(failure) == txn.CodeTooLarge && g.config.Txns.LargestSize() > txn.UsualSize {
		deadline := time.Now().Add(session.RetryWait(ctx))
		if heading, rows, failure = g.repeat(session.PreferringJob(ctx, false), stmt, session.Writes, deadline); !tooLarge(failure) {
			return heading, rows, failure
		}
	}
	return nil, nil, fault.New(fault.BadInput, "%v. It cannot run as a job either: %v", failure, reason).WithCode(codeOf(failure))
}

// adviseAutocommit takes the outcome of a statement in an open transaction. Drivers and tools often open one unasked.
func adviseAutocommit(ctx *sql.Context, stmt Statement, err error) error {
	if !tooLarge(err) || errors.Is(err, memory.ErrBusy) || !stmt.is(session.Writes) {
		return err
	}
	advice := "With autocommit on and no BEGIN, each statement commits by itself, and only its own rows count"
	_, refusal := kindOfDiverted(stmt.Parsed)
	if isA[*admin.LoadData](stmt.Parsed) || writesSelection(stmt.Parsed) && refusal == nil && !session.IsSerializable(ctx) {
		advice = "With autocommit on and no BEGIN, a statement of this kind runs as a job, which has no such limit"
	} else if !session.Of(ctx).HasWritten() {
		return err
	}
	return fault.New(fault.BadInput, "%w. %s", err, advice).WithCode(codeOf(err))
}
