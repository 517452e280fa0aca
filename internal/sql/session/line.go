package session

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/txn"
)

// A write's line is its place among the imports: the rows of those with higher tickets are later, and it leaves them
// alone. The line comes from the write's first snapshot, and lasts through all its tries, waits and jobs.
//
// That snapshot stands for the write's arrival. So one that must wait for its turn takes it first. If it still comes
// late, nobody can tell whether the imports of the meantime were sent after the write, and it may not take their rows.

// lateAfter is how long after its arrival a statement may get its place.
const lateAfter = time.Second

var errLatePlace = fault.New(fault.Unavailable,
	"the statement got its place late, and an import of its table may have been sent after it: it has changed nothing, so try again")

// arrival is that of a client's statement.
type arrival struct {
	// read is when the node read it, and is zero between statements. It may have lain in the socket of a node that stood still.
	read    time.Time
	silence func() time.Duration
	// departed is when the client's last statement ended. One that was sent ahead of that counts from then.
	departed time.Time
}

// firstSnapshot is the zero value until the running write has one.
type firstSnapshot struct {
	at   mvcc.Timestamp
	view *catalog.View
	// known is what knownIfLate gave then.
	known mvcc.Timestamp
}

// Arrive comes before anything for which a client's statement may wait. It takes the network.Silence of the connection.
func (s *Session) Arrive(silence func() time.Duration) {
	s.arrival.read, s.arrival.silence = time.Now(), silence
}

// Depart must follow Arrive. What was sent together with a statement that lay in the socket has lain there too.
func (s *Session) Depart() {
	departed := s.arrival.departed
	if !s.arrival.layInSocket() {
		departed = time.Now()
	}
	s.arrival, s.first = arrival{departed: departed}, firstSnapshot{}
}

// layInSocket reports whether the node was late to read a statement, although the connection had no other running.
func (a arrival) layInSocket() bool {
	return !a.read.IsZero() && a.read.Sub(a.departed) > lateAfter && a.silence()-time.Since(a.read) > lateAfter
}

// knownIfLate is 0 unless the statement arrived too long ago. It is then the line that the node knew of at that time.
func (s *Session) knownIfLate() mvcc.Timestamp {
	a := s.arrival
	if a.read.IsZero() || time.Since(a.departed) <= lateAfter {
		return 0
	}
	age := min(max(time.Since(a.read), a.silence()), time.Since(a.departed))
	if age <= lateAfter {
		return 0
	}
	return s.catalog.LineKnownAt(time.Now().Add(-age))
}

// DrawLineEarly is for a statement that is about to wait. If it fails, the line will be late.
func (s *Session) DrawLineEarly(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lateAfter)
	defer cancel()
	if at, view, err := s.catalog.Now(ctx); err == nil && s.knownIfLate() == 0 {
		s.first = firstSnapshot{at: at, view: view}
	}
}

// DrawnEarly returns the timestamp of an import that has had DrawLineEarly, or 0.
func (s *Session) DrawnEarly() mvcc.Timestamp { return s.first.at }

// CheckOnTime is for a statement that overwrites rows of some tables or takes them away, and is about to take its place.
func CheckOnTime(ctx *sql.Context, tables ...catalog.Name) error {
	known := Of(ctx).knownIfLate()
	for _, table := range tables {
		// The statement says best what a missing table means.
		if err := Of(ctx).checkNoImportSince(ctx, table, known); err != nil && !fault.Is(err, fault.NotFound) {
			return err
		}
	}
	return nil
}

// CheckNoImportSinceDrawn is CheckOnTime for a statement that has had DrawLineEarly, but must take a new place.
func CheckNoImportSinceDrawn(ctx *sql.Context, table catalog.Name) error {
	return Of(ctx).checkNoImportSince(ctx, table, Of(ctx).Line())
}

// CheckNotPassed is for an import that overwrites nothing. If it has lain in the socket, it must not land behind a
// statement that was to take its rows.
func CheckNotPassed(ctx *sql.Context, place fence.Place) error {
	known := Of(ctx).knownIfLate()
	if known == 0 || !Of(ctx).arrival.layInSocket() {
		return nil
	}
	return Of(ctx).catalog.CheckNotPassed(ctx, place, known)
}

// checkNoImportSince passes the line 0.
func (s *Session) checkNoImportSince(ctx context.Context, table catalog.Name, known mvcc.Timestamp) error {
	if known == 0 {
		return nil
	}
	isPassed, err := s.catalog.MayHaveImportSince(ctx, table, known)
	if isPassed {
		return errLatePlace
	}
	return err
}

func (s *Session) setFirst(at mvcc.Timestamp, view *catalog.View) {
	s.first = firstSnapshot{at, view, s.knownIfLate()}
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
	return order.LineAt(s.first.at)
}

// SureLine is the line up to which imports are known to be earlier. It is Line, unless that came late.
func (s *Session) SureLine() mvcc.Timestamp {
	if s.first.known != 0 {
		return min(s.first.known, s.Line())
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
	return s.Line(), s.checkNoImportSince(ctx, table, s.first.known)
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
