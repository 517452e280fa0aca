package session

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

var errInTransaction = fault.New(fault.BadInput,
	"You are not allowed to execute this command in a transaction: send COMMIT or ROLLBACK first").WithCode(1179)

// statement is the state of one try of one statement.
type statement struct {
	kind Kind
	// alone is set if the statement is a transaction of its own. That is decided when it starts.
	alone  bool
	blind  bool
	start  txn.Savepoint
	began  bool // the transaction's snapshot was taken by this statement
	fresh  bool // the snapshot is as new as the statement needs
	locked bool
	// queuesFor has the tables that QueueForReads was given.
	queuesFor []schema.TableID
	// irrevocable is set once the statement has sent rows or freed a named lock, so that it cannot run again.
	irrevocable bool
	// fixed is set once the statement has used the snapshot for more than the names in it.
	fixed bool
	// committed is set once the statement has committed the transaction that was open before it.
	committed bool
	// settled marks a statement that commits by itself, which a failure afterwards would not undo.
	settled bool
	// failure is why no snapshot could be taken. Some of the engine's lookups
	// cannot return an error, and would report a database as missing instead.
	failure error
	locals  map[any]any
	// insertID is the first AUTO_INCREMENT value that the statement made up and stored, or 0.
	insertID uint64
	// setInsertID is set by LAST_INSERT_ID(value).
	setInsertID bool
	// view stands for the snapshot of a statement that commits first, and may then wait for hours.
	view *catalog.View
	// assignments are a SET's, and forNext names those that are for the next transaction alone.
	assignments []assignment
	forNext     []string
}

// origin is what every try of a statement starts from.
type origin struct {
	next                          Characteristics
	rowCount, foundRows, insertID int64
	warnings                      uint16
}

// NewStatement comes before a statement's first try.
func (s *Session) NewStatement() {
	info := s.GetLastQueryInfo()
	s.origin = origin{
		next: s.next, rowCount: info.RowCount.Load(), foundRows: info.FoundRows.Load(),
		insertID: info.LastInsertId.Load(), warnings: s.listedWarnings(),
	}
	s.ids, s.usedIDs, s.taken, s.overwritten, s.caughtUp = nil, nil, nil, nil, false
}

// StartStatement begins a try, which sees no trace of an earlier one. FinishStatement must follow, even after an error.
func StartStatement(ctx *sql.Context, kind Kind) error {
	s, info := Of(ctx), ctx.GetLastQueryInfo()
	s.next, s.noted, s.undone = s.origin.next, s.noted[:0], false
	info.RowCount.Store(s.origin.rowCount)
	info.FoundRows.Store(s.origin.foundRows)
	info.LastInsertId.Store(s.origin.insertID)
	if !kind.CommitsFirst() { // a job may commit the work of the try before it
		s.giveBackLocks()
		s.restoreVariables(ctx)
	}
	s.mark(ctx, kind)
	s.statement.fresh, s.caughtUp = s.caughtUp, false

	if err := s.checkLocks(ctx); err != nil {
		return err
	}
	if kind == Apart && (s.explicit || s.locked || s.HasWritten()) {
		return errInTransaction
	}
	if kind.CommitsFirst() {
		if err := commitImplicitly(ctx); err != nil {
			return err
		}
		s.next, s.statement.alone = Characteristics{}, true
	}
	if kind.ChangesData() {
		return CheckWritable(ctx)
	}
	return nil
}

// mark notes the point that a failure of the statement goes back to.
func (s *Session) mark(ctx *sql.Context, kind Kind) {
	s.statement = statement{kind: kind, alone: Autocommit(ctx)}
	if s.txn != nil {
		s.statement.start = s.txn.Savepoint()
	}
	if s.txn != nil {
		s.txn.NextStatement()
	}
}

// GoBlind has the statement begin its transaction with txn.Client.BeginBlind.
func (s *Session) GoBlind() { s.statement.blind = true }

// Settle makes the statement's own result final, so that a KILL that comes after its work does not fail it.
func (s *Session) Settle() { s.statement.settled = true }

// Writes reports whether the running statement is an INSERT, UPDATE or DELETE.
func (s *Session) Writes() bool { return s.statement.kind == Writes }

// Reader returns the transaction as it was when the statement began. A statement
// reads through it, so that it never meets the rows that it writes.
func Reader(ctx *sql.Context) (*txn.Txn, error) {
	t, err := Txn(ctx)
	if err != nil || !Of(ctx).Writes() {
		return t, err
	}
	return t.At(Of(ctx).statement.start), nil
}

// Definitions is View for a statement that lists what is defined, as information_schema does.
func Definitions(ctx *sql.Context) (*catalog.View, error) {
	view, err := View(ctx)
	if t := Of(ctx).txn; t != nil {
		t.NoteDefinitions()
	}
	return view, err
}

// FinishStatement takes the statement's result and returns its outcome. Success commits
// in autocommit mode. Failure undoes the statement, and a conflict the whole transaction.
func FinishStatement(ctx *sql.Context, err error) error {
	s := Of(ctx)
	defer s.releaseUnused()
	defer s.releaseDropped()
	ended := s.statement
	s.statement = statement{}
	if ended.failure != nil {
		err = ended.failure
	} else if err == nil && !ended.settled {
		err = ctx.Err() // the engine may report a killed statement as complete
	}
	if s.txn != nil && (ended.kind == Reads || ended.kind == Joins) {
		s.txn.NoteQuery()
	}
	if err == nil {
		err = s.queue(ctx, &ended)
	}
	err, s.locked = sql.UnwrapError(err), s.locked || ended.locked && !errors.Is(err, ErrOvertaken)

	// Under READ COMMITTED, the row of a rival that has beaten this transaction shows as a duplicate.
	if fault.Is(err, fault.Duplicate) && s.txn != nil && s.txn.Moving {
		if lost := s.txn.CheckStanding(ctx); Conflicts(lost) {
			err = lost
		}
	}
	// A conflict would have the client run that transaction a second time.
	if ended.committed && Conflicts(err) {
		err = fault.New(fault.Unavailable, "the open transaction was committed, and then this statement failed: %v", err)
	}
	s.conclude(&ended, err)
	switch {
	case err != nil:
	case ended.alone && s.txn != nil:
		err = Commit(ctx)
	case ended.turnsAutocommitOn(ctx):
		err = commitImplicitly(ctx)
	}
	if err != nil {
		if ctx.Err() != nil {
			s.giveBackLocks()
		}
		if ctx.Err() != nil || Conflicts(err) || errors.Is(err, ErrOvertaken) { // what it read may never have been its to read
			s.restoreVariables(ctx)
		}
		return err
	}
	if ended.insertID != 0 {
		ctx.GetLastQueryInfo().LastInsertId.Store(int64(ended.insertID))
	}
	return s.assign(ctx, &ended)
}

// conclude undoes what a statement's result calls for.
func (s *Session) conclude(ended *statement, err error) {
	if ended.began && !ended.fixed && s.txn != nil { // so that what follows GET_LOCK sees its last holder's writes
		s.dropSnapshot()
	}
	switch {
	case ended.kind == Ends:
		s.Rollback()
		s.next = Characteristics{}
	case err == nil:
	case ended.alone:
		s.Rollback()
	case Conflicts(err):
		s.Rollback()
		s.undone = true
	case s.txn != nil:
		s.txn.RollbackTo(ended.start)
	}
}

// Conflicts reports whether an error is one of those that roll the whole transaction back. No other does, but for a COMMIT's.
func Conflicts(err error) bool {
	return fault.Is(err, fault.Conflict, fault.SchemaChanged, fault.TooOld)
}

// Undone reports whether the last statement's failure took earlier statements with it. The client must then get that very error.
func (s *Session) Undone() bool { return s.undone }

func (s *Session) dropSnapshot() {
	s.txn.Rollback()
	if s.txn = nil; !s.InTransaction() {
		s.chosen = Characteristics{}
	}
}

// Local returns the value that the running statement keeps under key, making it on first use.
func Local[T any](ctx *sql.Context, key any, create func() T) T {
	s := Of(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if value, ok := s.statement.locals[key]; ok {
		return value.(T)
	}
	if s.statement.locals == nil {
		s.statement.locals = map[any]any{}
	}
	value := create()
	s.statement.locals[key] = value
	return value
}

// Peek runs a look at the catalog, such as a prepare. That neither fixes the snapshot of a later transaction, nor moves
// or ends the open one: drivers pass over its errors, and their programs would go on in half a transaction.
func Peek(ctx *sql.Context, look func() error) error {
	s := Of(ctx)
	defer s.releaseUnused()
	open, next := s.transaction, s.next
	if s.txn != nil && s.snapshotPerStatement() {
		s.txn = nil
	}
	s.mark(ctx, Reads)
	err := look()
	if s.statement.failure != nil {
		err = s.statement.failure
	}
	if s.statement.began {
		s.txn.Rollback()
	}
	s.statement, s.transaction, s.next = statement{}, open, next
	if Conflicts(sql.UnwrapError(err)) { // which would say that all was rolled back
		return fault.New(fault.Unavailable, "the statement cannot be looked at now: %v", err)
	}
	return err
}
