package session

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/txn"
)

// A write's line is its place among the imports: the rows of those with higher tickets are later, and it leaves them
// alone. The line comes from the write's first snapshot, and lasts through all its tries, waits and jobs.
//
// That snapshot stands for the write's arrival. So one that must wait for its turn takes it first. If it still comes
// late, nobody can tell whether the imports of the meantime were sent after the write, and it may not take their rows.

// lateAfter is how long after its arrival a statement may get its line.
const lateAfter = 500 * time.Millisecond

var errLateLine = fault.New(fault.Unavailable,
	"the statement got its place late, and an import of its table may have been sent after it: it has changed nothing, so try again")

// arrival is the zero value for a statement that no client has sent.
type arrival struct {
	at time.Time
	// known is the line of the newest catalog that the node had heard of by then.
	known mvcc.Timestamp
}

// firstSnapshot is the zero value until the running write has one.
type firstSnapshot struct {
	at     mvcc.Timestamp
	view   *catalog.View
	isLate bool
}

// Arrive comes before anything for which a statement may wait.
func (s *Session) Arrive() {
	s.arrival, s.first = arrival{time.Now(), s.catalog.KnownLine()}, firstSnapshot{}
}

// DrawLineEarly is for a statement that is about to wait. If it fails, the line will be late.
func (s *Session) DrawLineEarly(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, s.arrival.at.Add(lateAfter))
	defer cancel()
	if at, view, err := s.catalog.Now(ctx); err == nil {
		s.setFirst(at, view)
	}
}

// DrawnEarly returns the timestamp of an import that has had DrawLineEarly, or 0.
func (s *Session) DrawnEarly() mvcc.Timestamp { return s.first.at }

func (s *Session) setFirst(at mvcc.Timestamp, view *catalog.View) {
	s.first = firstSnapshot{at, view, !s.arrival.at.IsZero() && time.Since(s.arrival.at) > lateAfter}
}

// noteSnapshot passes over that of a blind try, which may be from before the statement was sent.
// An open transaction's may be older than one that was drawn early.
func (s *Session) noteSnapshot() {
	if (s.first.at == 0 || s.txn.ReadAt() < s.first.at) && s.Writes() && !s.statement.blind {
		s.setFirst(s.txn.ReadAt(), s.txn.View())
	}
}

// EndStatement follows a statement's last try.
func (s *Session) EndStatement() { s.arrival, s.first = arrival{}, firstSnapshot{} }

// Line returns that of the running write, or 0 if it has had no snapshot.
func (s *Session) Line() mvcc.Timestamp {
	if s.first.at == 0 {
		return 0
	}
	return order.LineAt(s.first.at)
}

// SureLine is the line up to which imports are known to be earlier. It is Line, unless that came late.
func (s *Session) SureLine() mvcc.Timestamp {
	if s.first.isLate {
		return min(s.arrival.known, s.Line())
	}
	return s.Line()
}

// DrawLine is Line for the job of a write to a table, which may have had no try as a transaction.
func DrawLine(ctx *sql.Context, table catalog.Name) (mvcc.Timestamp, error) {
	s := Of(ctx)
	if s.first.at == 0 {
		at, view, err := s.catalog.Now(ctx)
		if err != nil {
			return 0, err
		}
		s.setFirst(at, view)
	}
	testhook.Wait(ctx, "after-line")
	if s.SureLine() == s.Line() {
		return s.Line(), nil
	}
	isPassed, err := s.catalog.MayHaveImportSince(ctx, table, s.SureLine())
	if err == nil && isPassed {
		err = errLateLine
	}
	return s.Line(), err
}

// AtLine returns a reader of the running write's first snapshot.
func (s *Session) AtLine() *txn.Txn { return s.txns.InPast(s.first.at, s.first.view) }

// HidesLater reports whether the running try may meet later rows, and is to go on as if they were not there.
// It cannot if its transaction must be like one that ran whole at one snapshot, since that has those rows.
func HidesLater(ctx *sql.Context) bool {
	s := Of(ctx)
	if s.txn == nil || s.Line() == 0 || s.txn.ReadAt() <= s.Line() {
		return false
	}
	return s.chosen.Isolation != Serializable && (!s.lasting || s.snapshotPerStatement())
}
