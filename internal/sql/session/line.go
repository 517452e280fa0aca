package session

import (
	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/txn"
)

// A write's line is its place among the imports: the rows of those with higher tickets are later, and it leaves them
// alone. The line comes from the write's first snapshot, and lasts through all its tries, waits and jobs.

// firstSnapshot is the zero value until the running write has one.
type firstSnapshot struct {
	at   mvcc.Timestamp
	view *catalog.View
}

// noteSnapshot passes over that of a blind try, which may be from before the statement was sent.
func (s *Session) noteSnapshot() {
	if s.first.at == 0 && s.Writes() && !s.statement.blind {
		s.first = firstSnapshot{s.txn.ReadAt(), s.txn.View()}
	}
}

// EndStatement follows a statement's last try.
func (s *Session) EndStatement() { s.first = firstSnapshot{} }

// Line returns that of the running write, or 0 if it has had no snapshot.
func (s *Session) Line() mvcc.Timestamp {
	if s.first.at == 0 {
		return 0
	}
	return order.LineAt(s.first.at)
}

// DrawLine is Line for the job of a write, which may have had no try as a transaction.
func DrawLine(ctx *sql.Context) (_ mvcc.Timestamp, err error) {
	s := Of(ctx)
	if s.first.at == 0 {
		s.first.at, s.first.view, err = s.catalog.Now(ctx)
	}
	testhook.Wait(ctx, "after-line")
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
