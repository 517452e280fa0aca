// Package session holds what one SQL connection remembers between statements,
// above all its transaction.
//
// The engine's own transaction handling is not used: it commits the leftovers of
// failed statements, and commits after DDL where MySQL commits before. A Session
// is therefore no sql.TransactionSession, and the gateway brackets each statement
// with StartStatement and FinishStatement.
package session

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/storage/txn"
)

// Session is the state of one connection.
type Session struct {
	*sql.BaseSession
	status statusCounts
	// AccountID tells the account that logged in from a later one of its name.
	AccountID string
	// Task is the Access of the standing task that the session works for, if it does.
	Task catalog.Access
	// InsertFailed spares a run of duplicates its blind tries, each of which would waste two rounds of the log.
	InsertFailed bool
	Prepared     PreparedSet
	// Released is set by COMMIT RELEASE and ROLLBACK RELEASE, after which the connection is to close.
	Released bool
	// Restored is the table that a restore has made last, and whose rows follow.
	Restored schema.TableID
	// Effect is that of the latest write.
	Effect Effect

	txns    *txn.Client
	catalog *catalog.Catalog
	account *memory.Account
	// reserved is what the running statement has of the account, and written what the transaction has.
	reserved atomic.Int64
	written  int64
	values   values
	// variables has the bytes that each holds of the account.
	variables   map[variableKey]int
	locks       map[string]*namedLock
	temporaries temporaries
	// taken names the lock of each GET_LOCK that has succeeded in the running statement.
	taken         []string
	surplus       surplus
	staleWarnings bool

	mu wait.Mutex // the engine evaluates GROUP BY on two goroutines
	transaction
	statement statement
	origin    origin
	arrival   arrival
	first     firstSnapshot
	undone    bool
	// failedJobs are those of the running write.
	failedJobs []uint64
	// overwritten has what the user variables held before the latest try assigned them.
	overwritten map[string]assignment
	// noted has the keys that NoteRow was given in the latest try.
	noted  [][]byte
	places places
	// caughtUp says that the latest try has left a snapshot that is new enough for the next.
	caughtUp bool
	// next is what SET TRANSACTION chose for the transaction to come.
	next Characteristics
	// usedIDs are as in UsedIDs, and of one table.
	usedIDs   []IDSpan
	usedIDsOf schema.TableID
	reserving wait.Mutex
	// ids are what a blind try of the running statement reserved, and the next has yet to use.
	ids      []reservation
	zoneName string
	zone     *time.Location
}

var _ sql.LifecycleAwareSession = (*Session)(nil)

// New adds transactions to the engine's session.
func New(base *sql.BaseSession, txns *txn.Client, c *catalog.Catalog, budget *memory.Budget) *Session {
	return &Session{
		BaseSession: base, txns: txns, catalog: c, account: budget.NewAccount(), locks: map[string]*namedLock{},
		values: values{byMaker: map[any]int{}}, variables: map[variableKey]int{},
	}
}

// Of returns the session of a statement that the gateway runs.
func Of(ctx *sql.Context) *Session { return ctx.Session.(*Session) }

// CommandBegin implements sql.LifecycleAwareSession.
func (s *Session) CommandBegin() error { return nil }

// CommandEnd implements sql.LifecycleAwareSession.
func (s *Session) CommandEnd() {}

// SessionEnd rolls back what a closed connection left open, frees its named locks, and drops its temporary tables.
func (s *Session) SessionEnd() {
	s.Rollback()
	s.releaseUnused()
	s.releaseVariables()
	s.releaseLocks()
	s.releaseTemporaries()
}

// View returns the databases and tables as of the statement's snapshot.
func View(ctx *sql.Context) (*catalog.View, error) {
	if s := Of(ctx); s.statement.kind.CommitsFirst() {
		if s.statement.view != nil {
			return s.statement.view, nil
		}
		return Latest(ctx)
	}
	t, err := open(ctx, false)
	if err != nil {
		return nil, err
	}
	return t.View(), nil
}

// Snapshot returns the time of View. It reports false for a statement that commits first, or has not asked for that.
func (s *Session) Snapshot() (mvcc.Timestamp, bool) {
	if s.txn == nil {
		return 0, false
	}
	return s.txn.ReadAt(), true
}

// Latest returns them as they are now, for a statement that commits first.
func Latest(ctx *sql.Context) (*catalog.View, error) {
	s := Of(ctx)
	at, view, err := s.catalog.Now(ctx)
	if err == nil && s.first.at == 0 {
		s.setFirst(at, view)
	}
	s.statement.view, s.statement.failure, s.arrival.mayHaveTicket = view, err, true
	return view, err
}

// LockWait is how long a schema change or an import may wait for its table.
func LockWait(ctx *sql.Context) time.Duration {
	if limit, ok := ctx.Value(lockWaitKey{}).(time.Duration); ok {
		return limit
	}
	return LockWaitTimeout(ctx)
}

// LockWaitTimeout is the session's own LockWait.
func LockWaitTimeout(ctx *sql.Context) time.Duration {
	return time.Duration(variable[int64](ctx, "lock_wait_timeout")) * time.Second
}

type lockWaitKey struct{}

// WaitingFor returns a context with a LockWait of its own.
func WaitingFor(ctx *sql.Context, limit time.Duration) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, lockWaitKey{}, limit))
}

// RetryWait is how long an autocommit statement is tried again after conflicts.
func RetryWait(ctx *sql.Context) time.Duration {
	return time.Duration(variable[int64](ctx, "innodb_lock_wait_timeout")) * time.Second
}

// MaxExecutionTime is how long a SELECT may run, or 0.
func MaxExecutionTime(ctx *sql.Context) time.Duration {
	return time.Duration(min(variable[int64](ctx, "max_execution_time"), math.MaxUint32)) * time.Millisecond
}

// LongQueryTime is how long a statement may take before it is logged as slow.
func LongQueryTime(ctx *sql.Context) time.Duration {
	return time.Duration(min(variable[float64](ctx, "long_query_time"), math.MaxInt32) * float64(time.Second))
}

// SafeUpdates reports whether an UPDATE or a DELETE must use a key or have a LIMIT.
func SafeUpdates(ctx *sql.Context) bool { return variable[int8](ctx, "sql_safe_updates") != 0 }

// WaitTimeout is how long the connection may stay silent.
func WaitTimeout(ctx *sql.Context) time.Duration {
	return time.Duration(variable[int64](ctx, "wait_timeout")) * time.Second
}

// TimeZone is the session's time_zone.
func TimeZone(ctx *sql.Context) string { return variable[string](ctx, "time_zone") }

// Zone is TimeZone, resolved.
func Zone(ctx *sql.Context) (zone *time.Location, err error) {
	s, name := Of(ctx), TimeZone(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.zone == nil || s.zoneName != name { // loading a zone reads its rules
		s.zoneName = name
		s.zone, err = sqltype.Zone(name)
	}
	return s.zone, err
}

// CountRows adds rows that a statement has fetched from the shards to SHOW STATUS.
func CountRows(ctx *sql.Context, rows int) {
	s := Of(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	sql.IncrementStatusVariable(ctx, "Handler_read_next", rows)
}

// variable reads a system variable that the engine defines, which cannot fail.
func variable[T any](ctx *sql.Context, name string) T {
	value, err := ctx.GetSessionVariable(ctx, name)
	if err != nil {
		panic(err)
	}
	return value.(T)
}
