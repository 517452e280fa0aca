package session

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/rowqueue"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A statement queues for up to mostQueuedAtOnce rows, and a transaction for up to mostQueued. One that changes
// more is a batch, which would hold up all the writers of those rows, and may lose at COMMIT instead.
const mostQueuedAtOnce, mostQueued = 64, 1024

// ErrOvertaken asks for a statement to be run again. It has been undone, and its transaction has a newer snapshot.
var ErrOvertaken = errors.New("another transaction changed the statement's rows")

var errDeadlock = fault.New(fault.Conflict, "Deadlock found when trying to get lock; try restarting transaction")

// places are a transaction's in the row queues. The zero value has none.
type places struct {
	owner rowqueue.Owner
	rows  []rowqueue.Row
	// givenUp is set once waiting can no longer help the transaction.
	givenUp bool
	// acrossTries is set for an autocommit statement, which keeps its place when a try is rolled back.
	acrossTries bool
	// committed is the transaction's commit timestamp, once it has one.
	committed mvcc.Timestamp
	// contested is the key of the statement that waited longest, and waited is how long.
	contested []byte
	waited    time.Duration
}

// NoteRow records the key of a stored row that the statement changes or locks.
func (s *Session) NoteRow(key []byte) {
	if len(s.noted) <= mostQueuedAtOnce {
		s.noted = append(s.noted, bytes.Clone(key))
	}
}

func rowOf(key []byte) rowqueue.Row { return rowqueue.Row(xxh3.Hash(key)) }

// QueueForReads has the statement queue for the keys that it looks up in a table, as FOR UPDATE asks.
func (s *Session) QueueForReads(table schema.TableID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.statement.queuesFor, table) {
		s.statement.queuesFor = append(s.statement.queuesFor, table)
	}
}

// MayQueue reports whether the running query may have to wait for its rows, and then run again.
func (s *Session) MayQueue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.statement.queuesFor != nil
}

// NoteSending records that the client is getting the statement's rows, so that it cannot run again.
func (s *Session) NoteSending() {
	s.account.SentRows()
	s.statement.irrevocable = true
}

// queue follows a statement of a lasting transaction. It waits for the earlier writers of the statement's rows,
// and gives ErrOvertaken if one of them has committed since the snapshot.
func (s *Session) queue(ctx *sql.Context, ended *statement) error {
	t := s.txn
	if t == nil || !s.lasting || s.places.givenUp || !t.MayCatchUp() {
		return nil
	}
	if ended.queuesFor != nil {
		for _, key := range t.FetchedKeys() {
			if slices.Contains(ended.queuesFor, codec.TableOf([]byte(key))) {
				s.NoteRow([]byte(key))
			}
		}
	}
	if len(s.noted) == 0 { // a KILL must not fail a statement that has settled, such as RELEASE SAVEPOINT
		return nil
	}
	outcome := s.take(ctx)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case outcome.Deadlock:
		return errDeadlock
	case outcome.LastCommit <= t.ReadAt():
		return nil
	case outcome.SureCommit <= t.ReadAt() && !t.HasChanged(ctx, s.noted, outcome.LastCommit):
		return ctx.Err()
	case !ended.irrevocable && t.CatchUp(ctx, outcome.LastCommit) == nil:
		s.caughtUp = true
		return ErrOvertaken
	}
	s.giveUpWaiting()
	return ctx.Err()
}

// giveUpWaiting is for a transaction that will probably lose at COMMIT, and must not hold up those that would win.
func (s *Session) giveUpWaiting() {
	s.LeaveQueues()
	s.places.givenUp = true
}

// AwaitRows is for an autocommit statement whose try has lost. It waits for that try's rows, and keeps them until LeaveQueues.
func AwaitRows(ctx *sql.Context) {
	s := Of(ctx)
	if !s.places.acrossTries {
		s.places.acrossTries = true
		if s.take(ctx).Deadlock {
			s.LeaveQueues()
		}
	}
}

// take waits for the noted rows that the transaction lacks.
func (s *Session) take(ctx *sql.Context) rowqueue.Outcome {
	if len(s.noted) > mostQueuedAtOnce || len(s.places.rows)+len(s.noted) > mostQueued {
		return rowqueue.Outcome{}
	}
	var rows []rowqueue.Row
	for _, key := range s.noted {
		if row := rowOf(key); !slices.Contains(rows, row) && !slices.Contains(s.places.rows, row) {
			rows = append(rows, row)
		}
	}
	if len(rows) == 0 {
		return rowqueue.Outcome{}
	}
	slices.Sort(rows) // so that two statements never deadlock
	if s.places.rows == nil {
		s.places.owner = rowqueue.Owner(rand.Uint64())
	}
	s.places.rows = append(s.places.rows, rows...)
	limited, cancel := context.WithTimeout(ctx, RetryWait(ctx))
	defer cancel()
	s.account.SetIdle(true)
	defer s.account.SetIdle(false)
	began := time.Now()
	request := rowqueue.Request{Owner: s.places.owner, Rows: rows}
	outcome := s.catalog.TakeRows(limited, request)
	if waited := time.Since(began); waited > s.places.waited {
		s.places.contested, s.places.waited = s.noted[0], waited
	}
	return outcome
}

// LeaveQueues passes the session's rows to their next writers.
func (s *Session) LeaveQueues() {
	if p := s.places; p.rows != nil {
		s.catalog.LeaveRows(rowqueue.Departure{Owner: p.owner, Rows: p.rows, Commit: p.committed})
	}
	s.places = places{}
}

// leaveWithTransaction is LeaveQueues at a transaction's end.
func (s *Session) leaveWithTransaction() {
	if !s.places.acrossTries {
		s.LeaveQueues()
	}
}
