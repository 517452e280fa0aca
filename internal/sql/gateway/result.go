package gateway

import (
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
)

// result is a statement's rows. It finishes the statement when they end.
type result struct {
	ctx      *sql.Context
	held     []sql.Row
	rows     sql.RowIter
	finished bool
	writes   bool
	// strict makes errors of the warnings about bad values.
	strict bool
}

func (r *result) Next(*sql.Context) (row sql.Row, err error) {
	if len(r.held) > 0 {
		row, r.held = r.held[0], r.held[1:]
		return row, nil
	}
	defer r.recover(&err)
	return r.read()
}

func (r *result) read() (sql.Row, error) {
	if r.finished {
		return nil, io.EOF
	}
	row, err := r.rows.Next(r.ctx)
	if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection, not the end of the rows
		if err := r.finish(nil); err != nil {
			return nil, err
		}
	} else if err != nil {
		return nil, r.finish(err)
	}
	return row, err
}

func (r *result) Close(*sql.Context) error { return r.finish(nil) }

func (r *result) finish(err error) error {
	if r.finished {
		return err
	}
	r.finished = true
	if r.rows != nil {
		if closeErr := r.rows.Close(r.ctx); err == nil {
			err = closeErr
		}
	}
	if err == nil && r.strict {
		err = sqltype.Strictly(r.ctx.Warnings())
	} else if r.strict && fault.From(err).Code == sqlexpr.ErrWrongValue { // strict mode has failed on the warning before it
		err = fault.New(fault.BadInput, "%s", err.Error()).WithCode(mysql.ERTruncatedWrongValue)
	}
	if err == nil && r.writes {
		err = requirePlace(r.ctx)
	}
	if err = session.FinishStatement(r.ctx, err); session.Of(r.ctx).Undone() {
		return err
	}
	return unlessInterrupted(r.ctx, err)
}

// recover fails the statement, and not the connection, when the engine panics on it.
func (r *result) recover(err *error) {
	if cause := recover(); cause != nil {
		slog.Error("statement panicked", "cause", cause, "stack", string(debug.Stack()))
		r.rows = nil
		*err = r.finish(fmt.Errorf("internal error: %v", cause))
	}
}
