package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	bulk "bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/ddl"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/storage/txn"
)

// This file chooses between a transaction and a job, for every write in autocommit. The write's size decides, whatever
// else its table is doing. A write that probably fits a transaction never waits for its table: its job is only tried,
// and if that would wait, the transaction runs after all. So it does at any size if the job finds no room or is refused.

const (
	// A write starves once it has lost to others leastLosses times, and for starvedAfter. They lose to a job.
	starvedAfter, leastLosses = 5 * time.Second, 3
	// A statement that runs out of memory with fewer than manyRows owes that to their size, which a job would meet too.
	manyRows = 10_000
	// A write of largeRows may well be too large for a transaction, so its job waits its turn.
	largeRows = 100_000
)

var errJobIsBetter = errors.New("the statement is better run as a job")

// workersJob is a write whose rows the workers of a job can find by themselves.
type workersJob interface {
	Statement() sqlparser.Statement
	Condition(line mvcc.Timestamp) *schema.Condition
	// SampleAfter is how long the write runs before a sample is taken of its rows. Most are over by then.
	SampleAfter() time.Duration
	// HasRows and IsQuicker go by a sample, and use no session.
	HasRows(ctx context.Context, rows int) bool
	IsQuicker(context.Context) bool
	// EndsStarving reports whether the job is worth the conflicts that it gives the table's other writers.
	EndsStarving(context.Context) bool
	IsSerializable() bool
}

// writesSelection reports whether a statement is a DELETE, an UPDATE, or an INSERT of a query's rows.
func writesSelection(stmt sqlparser.Statement) bool {
	if insert, ok := stmt.(*sqlparser.Insert); ok {
		_, selects := insert.Rows.(sqlparser.SelectStatement)
		return selects
	}
	return isA[*sqlparser.Update](stmt) || isA[*sqlparser.Delete](stmt)
}

// workersJobOf returns nil for a statement that can only be diverted.
func (g *Gateway) workersJobOf(ctx *sql.Context, stmt Statement) (_ workersJob, forced bool) {
	if stmt.cutsBlobs {
		return nil, false
	} else if deletion, ok := stmt.Parsed.(*sqlparser.Delete); ok {
		if job, err := g.admin.DeleteJob(ctx, deletion, stmt.Bindings); err == nil {
			return job, testhook.On("delete-as-job")
		}
	} else if job, err := g.admin.SelectJob(ctx, stmt.Parsed, stmt.Bindings); err == nil {
		job.Check = stmt.check
		return job, testhook.On("write-as-job")
	}
	return nil, false
}

// write runs a statement that writesSelection.
func (g *Gateway) write(ctx *sql.Context, stmt Statement, deadline time.Time) (_ sql.Schema, _ sql.RowIter, err error) {
	if stmt.changesRows() && session.SafeUpdates(ctx) { // the planner enforces it, and sees nothing of a workers' job
		if err := g.planOnly(ctx, stmt); err != nil {
			return nil, nil, err
		}
	}
	job, forced := g.workersJobOf(ctx, stmt)
	ctx, place := g.withPlace(session.PreferringJob(ctx, true), stmt.Parsed, job)
	session.Of(ctx).BeginJobs()
	defer func() {
		place.Leave(err)
		session.Of(ctx).EndJobs(ctx, err)
		g.refused.note(ctx, stmt, err)
	}()
	if err := g.refused.queueFirst(ctx, stmt); err != nil {
		return nil, nil, err
	}
	if testhook.On("divert-writes") {
		return g.asJob(ctx, stmt, nil)
	} else if forced {
		return g.asJob(ctx, stmt, job)
	}
	isLarge := sync.OnceValue(func() bool { return job != nil && job.HasRows(ctx, largeRows) })
	heading, rows, err := g.unlessJobIsBetter(ctx, stmt, job, deadline)
	switch _, selects := job.(*admin.SelectJob); {
	case errors.Is(err, errJobIsBetter):
		return g.preferJob(ctx, stmt, job, isLarge, true)
	case !needsJob(ctx, err, isLarge):
		return heading, rows, err
	case selects && codeOf(err) != txn.CodeTooLarge && !job.HasRows(ctx, manyRows):
		return nil, nil, err
	}
	heading, rows, jobErr := g.asJob(ctx, stmt, job)
	if fault.Is(jobErr, fault.Unsupported) {
		return g.withoutJob(ctx, stmt, err, jobErr)
	}
	return heading, rows, jobErr
}

// preferJob runs a write as a job, and as a transaction if that wasTurnedAway. With mayStarve, a transaction that then
// starves tries the job once more, since the table may be free by then.
func (g *Gateway) preferJob(ctx *sql.Context, stmt Statement, job workersJob, isLarge func() bool, mayStarve bool,
) (sql.Schema, sql.RowIter, error) {
	trying := ctx
	if !isLarge() {
		trying = session.WaitingFor(ctx, bulk.TriedWait)
	}
	heading, rows, err := g.asJob(trying, stmt, job)
	waited := fault.Is(err, fault.LockWait)
	if !wasTurnedAway(ctx, err) || waited && isLarge() {
		return heading, rows, err
	}
	giveUp := neverGiveUp
	if waited && mayStarve && job != nil {
		giveUp = g.unlessStarving(ctx, job)
	}
	patiently := func() (sql.Schema, sql.RowIter, error) { return g.asJob(ctx, stmt, job) }
	heading, rows, err = g.afterTriedJob(ctx, stmt, err, giveUp, isLarge, patiently)
	if errors.Is(err, errJobIsBetter) {
		return g.preferJob(ctx, stmt, job, isLarge, false)
	}
	return heading, rows, err
}

// load runs LOAD DATA, for which a job is always the quicker way.
func (g *Gateway) load(ctx *sql.Context, stmt Statement, target *admin.LoadData) (_ sql.Schema, _ sql.RowIter, err error) {
	load := target.Begin()
	defer load.Close()
	asInserts := Statement{Text: stmt.Text, Parsed: load.AsInserts()}
	patiently := func() (sql.Schema, sql.RowIter, error) { return g.runAsJob(ctx, stmt, load.AsJob(false)) }
	if !session.Autocommit(ctx) {
		heading, rows, err := g.tryInTurn(ctx, asInserts, session.Writes)
		return heading, rows, adviseAutocommit(ctx, stmt, err)
	}
	placed, place := g.admin.WithPlace(ctx.Context)
	ctx = session.PreferringJob(ctx.WithContext(placed), true)
	session.Of(ctx).BeginJobs()
	defer func() {
		place.Leave(err)
		session.Of(ctx).EndJobs(ctx, err)
	}()
	if load.NeedsJob() {
		return patiently()
	}
	heading, rows, err := g.runAsJob(session.WaitingFor(ctx, bulk.TriedWait), stmt, load.AsJob(true))
	if !wasTurnedAway(ctx, err) || load.LostFile() != nil {
		return heading, rows, err
	}
	if _, _, err := g.runAsJob(ctx, stmt, load.TakePlace()); err != nil {
		return nil, nil, err
	}
	return g.afterTriedJob(ctx, asInserts, err, func(error) error { return load.LostFile() }, load.IsLarge, patiently)
}

// wasTurnedAway reports whether a job has surely changed nothing, for a cause that a transaction does not have.
func wasTurnedAway(ctx *sql.Context, err error) bool {
	return hasFailed(ctx, err) && fault.Is(err, fault.LockWait, fault.NoSpace, fault.Unsupported)
}

// needsJob takes the last error of a transaction. One that meets the rows of another job loses before it can prove too large.
func needsJob(ctx *sql.Context, err error, isLarge func() bool) bool {
	return hasFailed(ctx, err) && (tooLarge(err) || txn.LostToRival(err) && isLarge())
}

// afterTriedJob runs the transaction of a job that wasTurnedAway. If that is too large, the job waits its turn after all.
func (g *Gateway) afterTriedJob(ctx *sql.Context, stmt Statement, jobErr error, giveUp func(error) error, isLarge func() bool,
	patiently func() (sql.Schema, sql.RowIter, error),
) (sql.Schema, sql.RowIter, error) {
	heading, rows, err := g.repeatUnless(ctx, stmt, session.Writes, time.Now().Add(session.RetryWait(ctx)), giveUp)
	switch {
	case !needsJob(ctx, err, isLarge):
		return heading, rows, err
	case fault.Is(jobErr, fault.LockWait), errors.Is(jobErr, admin.ErrOnlyIfTooLarge):
		return patiently()
	case !tooLarge(err):
		return nil, nil, err
	case fault.Is(jobErr, fault.Unsupported):
		return g.withoutJob(ctx, stmt, err, jobErr)
	}
	return nil, nil, jobErr
}

// unlessJobIsBetter runs a write as a transaction, or gives errJobIsBetter with nothing changed.
func (g *Gateway) unlessJobIsBetter(ctx *sql.Context, stmt Statement, job workersJob, deadline time.Time,
) (sql.Schema, sql.RowIter, error) {
	if testhook.On("job-is-quicker") {
		return nil, nil, errJobIsBetter
	} else if job == nil {
		giveUp := backend.Outgrown{Err: errJobIsBetter}
		return g.repeat(ctx.WithContext(giveUp.With(ctx.Context)), stmt, session.Writes, deadline)
	}
	// Reading up to the limit takes seconds, so a sample may end the transaction early.
	attempt, giveUp := context.WithCancelCause(ctx.Context)
	sampling, stopSampling := context.WithCancel(attempt)
	defer stopSampling()
	s := session.Of(ctx)
	defer time.AfterFunc(job.SampleAfter(), func() {
		if job.IsQuicker(sampling) && g.admin.Bulk.HasRoom(sampling) && sampling.Err() == nil {
			s.BetweenReservations(func() { giveUp(errJobIsBetter) })
		}
	}).Stop()
	heading, rows, err := g.repeatUnless(ctx.WithContext(attempt), stmt, session.Writes, deadline, g.unlessStarving(attempt, job))
	if hasFailed(ctx, err) && errors.Is(context.Cause(attempt), errJobIsBetter) {
		err = errJobIsBetter
	}
	return heading, rows, err
}

// unlessStarving is for repeatUnless, and gives errJobIsBetter once a write keeps losing to other writes.
// Conflicts with a job don't count, nor those that a fault has caused.
func (g *Gateway) unlessStarving(ctx context.Context, job workersJob) func(error) error {
	var losses streak
	return func(loss error) error {
		if metJob(loss) || !txn.LostToRival(loss) {
			losses = streak{}
		} else if losses.lengthen() && job.EndsStarving(ctx) && g.admin.Bulk.HasRoom(ctx) {
			return errJobIsBetter
		}
		return nil
	}
}

// asJob leaves a write to the workers, and diverts it if job is nil or they cannot run it, or lose.
func (g *Gateway) asJob(ctx *sql.Context, stmt Statement, job workersJob) (sql.Schema, sql.RowIter, error) {
	if err := session.DrawLineOfJob(ctx); err != nil {
		return nil, nil, unlessInterrupted(ctx, err)
	} else if suits, err := g.suitsWorkers(ctx, stmt, job); err != nil {
		return nil, nil, err
	} else if !suits {
		return g.divert(ctx, stmt, ddl.Definition{})
	}
	heading, rows, err := g.runAsJob(ctx, stmt, job.Statement())
	// The workers' job goes by all of its source. A diverted statement knows what it has read, and runs again if it loses.
	// None can be SERIALIZABLE.
	if !hasFailed(ctx, err) || !fault.Is(err, fault.Conflict, fault.Unsupported) || job.IsSerializable() || skips.IsRefusal(err) ||
		errors.Is(err, txn.ErrHalved) {
		return heading, rows, err
	}
	return g.divert(ctx, stmt, ddl.Definition{})
}

// suitsWorkers reports whether they would read a statement as the planner does. They get its parameters as constants.
// Wherever the planner tells the two apart, it warns or fails.
func (g *Gateway) suitsWorkers(ctx *sql.Context, stmt Statement, job workersJob) (bool, error) {
	if job == nil || len(stmt.values) == 0 {
		return job != nil, nil
	}
	err := g.planOnly(ctx, stmt)
	return ctx.WarningCount() == 0, err
}

// planOnly fails as a write would before it reads a row.
func (g *Gateway) planOnly(ctx *sql.Context, stmt Statement) error {
	stmt.onlyPlans = true
	_, _, err := g.repeat(ctx, stmt, session.Writes, time.Now().Add(session.RetryWait(ctx)))
	return err
}

// hasFailed reports whether a transaction or a job has surely failed, and its client still waits.
func hasFailed(ctx *sql.Context, err error) bool {
	return err != nil && !errors.Is(err, txn.ErrUnknown) && codeOf(err) != fault.CodeUnknownOutcome && ctx.Err() == nil
}

func (g *Gateway) runAsJob(ctx *sql.Context, stmt Statement, job sqlparser.Statement) (sql.Schema, sql.RowIter, error) {
	return g.try(ctx, Statement{Text: stmt.Text, Parsed: job}, session.Defines, false)
}

func codeOf(err error) int {
	if sent, ok := errors.AsType[*mysql.SQLError](err); ok {
		return sent.Num
	} else if err != nil {
		return fault.From(err).Code
	}
	return 0
}
