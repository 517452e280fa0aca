package session

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// A write's line is its place among the imports: the rows of those with higher tickets are later, and it leaves them
// alone. The line comes from the write's first snapshot, and lasts through all its tries, waits and jobs.
// If that snapshot comes late, the line is an earlier one: see arrival.go.

// firstSnapshot is the zero value until the running statement has one.
type firstSnapshot struct {
	at   mvcc.Timestamp
	view *catalog.View
	// known is set if it came late. Imports up to that line are earlier, and those above it are in doubt.
	known mvcc.Timestamp
	// asked is set once the meta has been asked about that. backdated, unless 0, has ended the doubt.
	asked     bool
	backdated mvcc.Timestamp
}

// stamp is the timestamp that stands for the statement's arrival.
func (f firstSnapshot) stamp() mvcc.Timestamp { return cmp.Or(f.backdated, f.at) }

// checkNoImportSince passes the line 0.
func (s *Session) checkNoImportSince(ctx context.Context, table catalog.Name, known mvcc.Timestamp) error {
	if known == 0 {
		return nil
	}
	isPassed, err := s.catalog.MayHaveImportSince(ctx, table, known)
	if isPassed {
		return fence.ErrLatePlace
	}
	return err
}

func (s *Session) setFirst(at mvcc.Timestamp, view *catalog.View) {
	if s.first = (firstSnapshot{at: at, view: view}); s.arrival.isLate() {
		s.first.known = s.catalog.LineKnownAt(s.arrival.earliest)
	}
}

// noteSnapshot passes over that of a blind try, which may be from before the statement was sent.
// An open transaction's may be older than one that was drawn early.
func (s *Session) noteSnapshot() {
	if (s.first.at == 0 || s.txn.ReadAt() < s.first.at) && s.Writes() && !s.statement.blind {
		s.setFirst(s.txn.ReadAt(), s.txn.View())
	}
}

// EndStatement follows a statement's last try.
func (s *Session) EndStatement() { s.first = firstSnapshot{} }

// Line returns that of the running write, or 0 if it has had no snapshot.
func (s *Session) Line() mvcc.Timestamp {
	if s.first.at == 0 {
		return 0
	}
	return order.LineAt(s.first.stamp())
}

// SureLine is the line up to which imports are known to be earlier. It is Line, unless that is in doubt.
func (s *Session) SureLine() mvcc.Timestamp {
	if s.first.known != 0 {
		return min(s.first.known, s.Line())
	}
	return s.Line()
}

// DrawLine is Line for the job of a write to a table, which may have had no try as a transaction.
func DrawLine(ctx *sql.Context, table catalog.Name) (mvcc.Timestamp, error) {
	s := Of(ctx)
	if err := s.drawLine(ctx, false); err != nil {
		return 0, err
	}
	testhook.Wait(ctx, "after-line")
	if t, err := s.first.view.Find(table); err == nil {
		if schema.IsLater(t.LastOfName, s.SureLine()) {
			return 0, order.ErrLaterRow
		} else if err := s.CheckUnfollowed(ctx, t.ID); err != nil {
			return 0, err
		}
	}
	return s.Line(), s.checkNoImportSince(ctx, table, s.first.known)
}

// CheckUnfollowed is for a job. While it was held up, a transaction may have changed a later row without knowing of it.
func (s *Session) CheckUnfollowed(ctx context.Context, table schema.TableID) error {
	if !s.IsBackdated() {
		return nil
	}
	return s.txns.CheckUnfollowed(ctx, table, s.Line())
}

// DrawLineOfJob comes before a write becomes a job, which cannot learn its line once it runs.
func DrawLineOfJob(ctx *sql.Context) error { return Of(ctx).drawLine(ctx, false) }

func (s *Session) drawLine(ctx context.Context, unique bool) error {
	if s.first.at == 0 {
		at, view, err := s.catalog.Now(ctx)
		if err != nil {
			return err
		}
		s.setFirst(at, view)
	}
	return s.backdate(ctx, unique)
}

// MeetLater is for a write that is about to change a row above its SureLine. It gives ErrOvertaken if its line has
// moved below that row's ticket, since another try may leave the row alone.
func MeetLater(ctx *sql.Context, ticket mvcc.Timestamp) error {
	s := Of(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	was := s.Line()
	if err := s.Backdate(ctx); err != nil || ticket > was || ticket <= s.Line() || s.statement.irrevocable {
		return err
	}
	return ErrOvertaken
}

// IsBackdated reports whether AtLine may have rows that are later.
func (s *Session) IsBackdated() bool { return s.Line() < order.LineAt(s.first.at) }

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

// FreshSince is that of the catalog, for the running write's line.
func (s *Session) FreshSince(ctx context.Context, table *schema.Table) (order.Fresh, error) {
	return s.catalog.FreshSince(ctx, table, s.Line())
}
