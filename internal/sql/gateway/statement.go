package gateway

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/ddl"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/storage/txn"
)

const (
	// Up to heldRows and heldBytes are read before any is sent, so that a short result can still be tried again.
	heldRows, heldBytes = 256, 1 << 20
	// The pause between tries doubles from firstPause to longestPause.
	firstPause   = time.Millisecond
	longestPause = 70 * time.Millisecond
)

// Statement is one parsed SQL statement.
type Statement struct {
	Text     string
	Parsed   sqlparser.Statement       // nil if Text holds only comments
	Bindings map[string]sqlparser.Expr // the values of its placeholders
	values   []sqltypes.Value          // the same, as they were sent
	prepared *session.Prepared         // or nil
	kept     *session.Tree             // or nil, if prepared is not to keep Parsed
	// cutsBlobs is set if sqlexpr.TypeBlobs has changed Parsed, in a way that cannot be spelled for workers.
	cutsBlobs bool
	// onlyPlans has a try end once the statement is planned.
	onlyPlans bool
	shortcut  shortcut
	// check, if set, runs on each try's snapshot, before the statement does.
	check func(*sql.Context) error
}

// Run executes a statement in ctx's session, which NewSession made. An autocommit
// statement that loses to another transaction, a migration or an import runs again,
// and a write has committed by the time that Run returns.
func (g *Gateway) Run(ctx *sql.Context, stmt Statement) (sql.Schema, sql.RowIter, error) {
	target := stmt.Parsed
	kind, err := kindOf(stmt)
	if err != nil {
		return nil, nil, err
	}
	if err := stmt.correct(); err != nil {
		return nil, nil, err
	}
	ctx = sqlexpr.WithParameters(limitTime(ctx, stmt), target, stmt.values)
	s := session.Of(ctx)
	s.NewStatement()
	defer s.EndStatement()
	if load, ok := target.(*admin.LoadData); ok {
		return g.load(ctx, stmt, load)
	} else if create, ok := target.(*ddl.CreateSelect); ok {
		return g.createAndFill(ctx, stmt, create)
	} else if kind == session.Sets || isA[*sqlparser.Explain](target) { // either may run a locking read
		return g.tryInTurn(ctx, stmt, kind)
	} else if kind != session.Reads && kind != session.Writes {
		return g.try(ctx, stmt, kind, false)
	} else if !session.Autocommit(ctx) {
		heading, rows, err := g.tryInTurn(ctx, stmt, kind)
		return heading, rows, adviseAutocommit(ctx, stmt, err)
	}
	deadline := time.Now().Add(session.RetryWait(ctx))
	if writesSelection(target) {
		return g.write(ctx, stmt, deadline)
	} else if !onlyAdds(target) {
		return g.repeat(ctx, stmt, kind, deadline)
	}
	if !s.InsertFailed {
		schema, rows, err := g.try(ctx, stmt, kind, true)
		if err == nil || errors.Is(err, txn.ErrUnknown) || ctx.Err() != nil || fault.Is(err, fault.Unavailable) && time.Now().After(deadline) {
			return schema, rows, err
		}
	}
	schema, rows, err := g.repeat(ctx, stmt, kind, deadline)
	s.InsertFailed = err != nil
	return schema, rows, err
}

// repeat tries a statement until it has not lost, or the deadline has passed.
func (g *Gateway) repeat(ctx *sql.Context, stmt Statement, kind session.Kind, deadline time.Time) (sql.Schema, sql.RowIter, error) {
	return g.repeatUnless(ctx, stmt, kind, deadline, neverGiveUp)
}

func neverGiveUp(error) error { return nil }

// repeatUnless is repeat that tells giveUp of each loss, and ends with its error.
func (g *Gateway) repeatUnless(ctx *sql.Context, stmt Statement, kind session.Kind, deadline time.Time, giveUp func(error) error,
) (sql.Schema, sql.RowIter, error) {
	defer session.Of(ctx).LeaveQueues()
	var overwritten overwrites
	if kind == session.Writes {
		ctx = ctx.WithContext(overwritten.With(ctx.Context))
	}
	pauses := wait.Backoff{First: firstPause, Longest: longestPause}
	for isFirst := true; ; isFirst = false {
		schema, rows, err := g.tryInTurn(ctx, stmt, kind)
		if isFirst && mayWait(stmt, err) { // the wait for its turn may have taken any time
			deadline = time.Now().Add(session.RetryWait(ctx))
		}
		if err == nil || !lost(err) && !mayWait(stmt, err) {
			return schema, rows, err
		}
		isLast := time.Now().After(deadline)
		if !isLast {
			if err := giveUp(err); err != nil {
				return nil, nil, err
			}
			if err := keepPlace(ctx, err); err != nil {
				return nil, nil, err
			}
		}
		if overwritten.starve(err, isLast) {
			schema, rows, err = g.tryFirst(ctx, stmt, kind, &overwritten)
			isLast = !lost(err) && !mayWait(stmt, err) || time.Now().After(deadline)
		}
		if isLast {
			return schema, rows, err
		}
		if mayWait(stmt, err) {
			session.Of(ctx).Account().Persist() // its tree's share
		}
		if !pauses.Sleep(ctx) {
			return nil, nil, unlessInterrupted(ctx, err)
		}
		if fault.Is(err, fault.Conflict) {
			session.AwaitRows(ctx)
		}
		if err := checkPlace(ctx); err != nil {
			return nil, nil, err
		}
	}
}

// tryInTurn starts again once the statement has waited for its rows, and whenever older statements need
// the memory, unless that would not free it.
func (g *Gateway) tryInTurn(ctx *sql.Context, stmt Statement, kind session.Kind) (sql.Schema, sql.RowIter, error) {
	for {
		schema, rows, err := g.try(ctx, stmt, kind, false)
		evicted := errors.Is(err, memory.ErrEvicted) && !session.Of(ctx).Account().Holds()
		if !evicted && !errors.Is(err, session.ErrOvertaken) {
			return schema, rows, err
		}
	}
}

// lost reports whether a statement surely changed nothing, and may succeed on a new snapshot.
func lost(err error) bool {
	wasPassed := errors.Is(err, fence.ErrOvertaken) || errors.Is(err, fence.ErrTableTaken)
	if errors.Is(err, txn.ErrUnknown) || order.IsLaterRow(err) || wasPassed || skips.IsRefusal(err) ||
		errors.Is(err, txn.ErrHalved) || errors.Is(err, catalog.ErrIsolated) {
		return false
	}
	return fault.Is(err, fault.Conflict, fault.TooOld, fault.Unavailable, fault.NotLeader)
}

// try runs a statement once. A blind try is for a write that reads nothing, and only its success counts.
func (g *Gateway) try(ctx *sql.Context, stmt Statement, kind session.Kind, blind bool) (schema sql.Schema, _ sql.RowIter, err error) {
	// The engine cancels the query's context when its rows are closed, which is before the commit.
	ctx = ctx.WithContext(ctx.Context)
	ctx.ProcessList = keepQueryListed{ctx.ProcessList}

	if kind.CommitsFirst() { // it may wait for a job, for hours
		session.Of(ctx).Account().SetIdle(true)
	}
	writing := kind == session.Writes
	r := &result{ctx: ctx, writes: writing, strict: writing && !ignores(stmt.Parsed)}
	defer r.recover(&err)
	if err = g.admit(ctx, kind, blind); err == nil && stmt.check != nil {
		err = stmt.check(ctx)
	}
	if err != nil {
		return nil, nil, r.finish(err)
	}
	if ran, err := control(ctx, stmt); ran {
		sql.IncrementStatusVariable(ctx, "Questions", 1)
		ctx.ClearWarnings()
		return types.OkResultSchema, r, r.finish(err)
	}
	if set, ok := stmt.Parsed.(*sqlparser.Set); ok {
		ctx.ClearWarnings() // the engine would keep them
		renameVariables(set)
		admin.ReadDefaultsAsGlobal(set)
		if err := keepCollation(set, stmt.Text); err != nil {
			return nil, nil, r.finish(err)
		}
		session.Of(ctx).ForNextTransaction(forNextTransaction(set, stmt.Text))
	}
	if schema, r.rows, err = g.start(ctx, stmt); err != nil {
		return nil, nil, r.finish(err)
	}
	// One row that is looked up FOR UPDATE is held at any size.
	for size := 0; kind != session.Reads || len(r.held) < heldRows && size < heldBytes || len(r.held) == 1 && session.Of(ctx).MayQueue(); {
		row, err := r.read()
		if err == io.EOF { //nolint:errorlint // as in read
			break
		} else if err != nil {
			return nil, nil, err
		}
		if writing && types.IsOkResult(row) {
			schema = types.OkResultSchema
		}
		r.held, size = append(r.held, row), size+executor.VariableBytes(row)
	}
	if kind == session.Reads {
		session.Of(ctx).NoteSending()
	}
	return schema, r, nil
}

// admit starts a try, and makes sure that it is planned under grants no older than its snapshot.
func (g *Gateway) admit(ctx *sql.Context, kind session.Kind, blind bool) error {
	if err := session.StartStatement(ctx, kind); err != nil || !kind.NeedsView() {
		return err
	}
	if blind {
		session.Of(ctx).GoBlind()
	}
	view, err := session.View(ctx)
	if err != nil {
		return err
	}
	return g.admin.CatchUp(ctx, view)
}

type keepQueryListed struct{ sql.ProcessList }

func (keepQueryListed) EndQuery(*sql.Context) {}

// Parse reads one statement, and with multi returns the text that follows it.
func (g *Gateway) Parse(ctx *sql.Context, text string, multi bool) (stmt Statement, rest string, err error) {
	options := sql.LoadSqlMode(ctx).ParserOptions()
	if err := cmp.Or(checkEncoding(ctx, text), g.checkTree(text, options)); err != nil && !sqltext.EndsTransaction(text) {
		return stmt, "", err
	}
	if session.Restores(ctx) {
		ctx = ctx.WithContext(sqlexpr.Restoring(ctx.Context))
	}
	stmt.Parsed, stmt.Text, rest, err = g.engine.Parser.ParseWithOptions(ctx, text, ';', multi, options)
	if errors.Is(err, sqlparser.ErrEmpty) {
		return Statement{Text: stmt.Text}, rest, nil
	}
	if _, classified := errors.AsType[*fault.Error](err); err != nil && !classified {
		err = sql.ErrSyntaxError.New(err.Error())
	}
	if err == nil && sqltext.QuotesWildcard(text, options) {
		return Statement{}, "", fault.NotSupported("a privilege on a database or table whose name is * or empty")
	}
	return stmt, rest, err
}
