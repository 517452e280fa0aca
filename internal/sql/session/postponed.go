package session

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/rowqueue"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/txn"
)

// A hot row passes one transaction at a time, and each holds it while its client sends the rest. So a write that
// meets a crowded queue postpones its wait, and answers from its snapshot. So do the plain writes after it. The
// transaction takes its turn before anything else, usually COMMIT, and then repeats those statements on a new
// snapshot. If each answers as before, the client cannot tell that from having waited. Otherwise it gets 1213.

// A transaction keeps at most so many statements for that, of so many bytes in all.
const mostPostponed, MostPostponedBytes = 8, 2 << 10

// ErrNeedsTurn asks for a statement, which has been undone, to be run again after TakeTurn.
var ErrNeedsTurn = errors.New("the statement cannot be repeated later")

// ErrOtherAnswer ends a transaction whose repeated statement has not answered as before.
var ErrOtherAnswer = fault.New(fault.Conflict, "another transaction has changed the result of an earlier statement")

// postponed are a transaction's latest statements, which have not waited for their rows.
type postponed struct {
	start  txn.Savepoint
	readAt mvcc.Timestamp
	// rows keep the order of the statements, by which a program avoids deadlocks.
	rows []rowqueue.Row
	// contested is a key of the first of them.
	contested []byte
	repeats   []func(*sql.Context) error
	bytes     int
}

// HasRoomToPostpone reports whether the transaction could keep a statement of a size.
func (s *Session) HasRoomToPostpone(size int) bool {
	if p := s.postponed; p != nil {
		return len(p.repeats) < mostPostponed && p.bytes+size <= MostPostponedBytes
	}
	return size <= MostPostponedBytes
}

// AllowPostponing follows NewStatement. If the statement succeeds and HasPostponed, KeepPostponed must follow.
func (s *Session) AllowPostponing() { s.origin.mayPostpone = true }

// HasPostponed reports whether the transaction has yet to take its turn.
func (s *Session) HasPostponed() bool { return s.postponed != nil }

// KeepPostponed takes the way to repeat a statement, which must fail unless the answer is the same.
func KeepPostponed(ctx *sql.Context, size int, repeat func(*sql.Context) error) {
	s := Of(ctx)
	p, origin, database := s.postponed, s.origin, ctx.GetCurrentDatabase()
	origin.mayPostpone = false
	p.bytes += size
	p.repeats = append(p.repeats, func(ctx *sql.Context) error {
		defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
		ctx.SetCurrentDatabase(database)
		s.origin = origin
		return repeat(ctx)
	})
}

// onlyCounts reports whether a statement has left the client nothing but its count of rows.
func (s *Session) onlyCounts(ended *statement) bool {
	return ended.insertID == 0 && !ended.setInsertID && !ended.usedNamedLock && s.WarningCount() == 0
}

// postponeToo takes the place of queue, once a transaction has postponed a statement.
func (s *Session) postponeToo(ctx *sql.Context, err error) error {
	p := s.postponed
	switch {
	case Conflicts(err), err != nil && ctx.Err() != nil:
		return err
	case err != nil || !s.plainAnswer || len(p.rows)+len(s.noted) > mostQueuedAtOnce:
		return ErrNeedsTurn
	}
	p.rows = append(p.rows, s.notedRows()...)
	return nil
}

// TakeTurn waits for the rows of the postponed statements, if any, and repeats those if another has written the rows.
// It comes between two tries. After an error the transaction has been rolled back.
// commits says that Commit comes next, so that the client can learn nothing more in between.
func TakeTurn(ctx *sql.Context, commits bool) error {
	s := Of(ctx)
	p, origin := s.postponed, s.origin
	if p == nil {
		return nil
	}
	s.postponed = nil
	info := s.GetLastQueryInfo()
	rowCount, insertID := info.RowCount.Load(), info.LastInsertId.Load()
	err := s.takeTurn(ctx, p, commits)
	s.origin = origin
	s.origin.mayPostpone = false
	info.RowCount.Store(rowCount)
	info.LastInsertId.Store(insertID)
	s.AgeWarnings()
	if err == nil {
		return nil
	}
	s.Rollback()
	s.releaseUnused()
	if !Conflicts(err) {
		err = fault.New(fault.Conflict, "the transaction could not take its turn at a row, and was rolled back: %v", err)
	}
	return err
}

func (s *Session) takeTurn(ctx *sql.Context, p *postponed, commits bool) error {
	t := s.txn
	s.firstNoted = p.contested
	outcome, keys := s.take(ctx, p.rows, false), t.FetchedKeys()
	switch {
	case outcome.Deadlock:
		return errDeadlock
	case ctx.Err() != nil:
		return ctx.Err()
	case outcome.LastCommit <= p.readAt:
		return nil
	case t.CatchUp(ctx, outcome.LastCommit) != nil:
		s.giveUpWaiting()
		return nil
	}
	tip := outcome.Tip
	tipped := commits && tip != nil && tip.Row == rowOf(p.contested) && t.WroteKey(p.contested)
	t.RollbackTo(p.start)
	t.Prefetch(ctx, slices.DeleteFunc(keys, func(key string) bool { return tipped && key == string(p.contested) }))
	if tipped { // a read would wait for the last holder's decision
		t.Presume(p.contested, tip.Commit, txn.Item{Value: tip.Value, Found: tip.Found})
	}
	for _, repeat := range p.repeats {
		s.caughtUp = true
		if err := repeat(ctx); err != nil && !tipped { // otherwise its text could show the tip
			return err
		} else if err != nil || !s.plainAnswer {
			return ErrOtherAnswer
		}
	}
	return nil
}

// tipFrom returns what a transaction is about to commit to its contested row, or nil.
func (p *places) tipFrom(t *txn.Txn) *rowqueue.Tip {
	const longest = 2 << 10
	if p.contested == nil {
		return nil
	}
	item, ok := t.Written(p.contested)
	if !ok || len(item.Value) > longest {
		return nil
	}
	return &rowqueue.Tip{Row: rowOf(p.contested), Value: item.Value, Found: item.Found}
}
