package session

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/order"
)

// A statement's place is that of the moment when it reached its node's machine. Its first timestamp stands for that,
// if it comes on time. Otherwise the meta gives it the one that it would have had, once that matters.
//
// The moment may be in doubt: see network.Arrivals. Or it may lie in the term of an earlier meta. Nobody can then tell
// whether the imports of the meantime were sent after the statement, and it is refused where that decides the outcome.

// longDelay is more than a busy node takes to give a statement its ticket.
const longDelay = time.Second

// arrival has the times between which a client's statement came.
type arrival struct {
	earliest, latest time.Time
	// began is when its turn came on the connection, and is zero between statements.
	began time.Time
	// mayHaveTicket is set for one that commits first, as all jobs do.
	mayHaveTicket bool
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Arrive comes before anything for which a client's statement may wait. It takes the times between which its command came.
func (s *Session) Arrive(earliest, latest time.Time) {
	s.arrival = arrival{earliest: later(earliest, s.arrival.earliest), latest: later(latest, s.arrival.latest), began: time.Now()}
}

// Depart must follow Arrive. A statement that was sent behind this one counts from when this one would have ended,
// had it begun on arrival. But it never comes before this one's ticket, so after a long delay its place is in doubt.
func (s *Session) Depart() {
	a, now := s.arrival, time.Now()
	next := arrival{earliest: a.earliest.Add(now.Sub(a.began)), latest: a.latest.Add(now.Sub(a.began))}
	if a.mayHaveTicket {
		if next.latest = now; now.Sub(next.earliest) <= longDelay {
			next.earliest = now
		}
	}
	s.arrival, s.first = next, firstSnapshot{}
}

func (a arrival) isLate() bool { return !a.began.IsZero() && time.Since(a.earliest) > order.OnTime }

// passableUntil is that of an order.Arrival, for a statement that has just had its timestamp.
func (a arrival) passableUntil() time.Time {
	if a.began.IsZero() || time.Since(a.earliest) > order.BrieflyLate {
		return time.Time{}
	}
	return a.earliest.Add(longDelay)
}

// Backdate gives a statement whose first timestamp came late the line of its arrival, or narrows the doubt about it.
func (s *Session) Backdate(ctx context.Context) error { return s.backdate(ctx, false) }

func (s *Session) backdate(ctx context.Context, unique bool) error {
	a, first := s.arrival, &s.first
	if first.known == 0 || first.asked {
		return nil
	}
	isExact := a.latest.Sub(a.earliest) <= order.OnTime/2
	at, err := s.catalog.Backdate(ctx, a.earliest, metarpc.Arrival{Unique: unique && isExact, Prompt: a.began.Sub(a.earliest) <= order.OnTime})
	if first.asked = err == nil; at == 0 {
		return err
	} else if isExact {
		first.backdated, first.known = min(at, first.at), 0
	} else {
		first.known = order.LineAt(at)
	}
	return nil
}

// DrawLineEarly is for a statement that is about to wait. That spares it a doubt if the meta changes meanwhile.
func (s *Session) DrawLineEarly(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if at, view, err := s.catalog.Now(ctx); err == nil {
		s.setFirst(at, view)
	}
}

// Arrival returns that of a statement that is about to take a ticket. It is the zero value for one that no client has sent.
func Arrival(ctx *sql.Context) (order.Arrival, error) {
	s := Of(ctx)
	if s.arrival.began.IsZero() {
		return order.Arrival{}, nil
	}
	err := s.drawLine(ctx, true)
	return order.Arrival{Number: order.NumberAt(s.first.stamp()), Line: s.SureLine(), At: s.arrival.earliest}, err
}

// ArrivalOfImport is Arrival for an import into some places. If that is in doubt, the import must neither overwrite
// the rows of one that may be later, nor land behind a statement that may have been meant to take its rows.
func ArrivalOfImport(ctx *sql.Context, place fence.Place, overwrites bool) (order.Arrival, error) {
	s := Of(ctx)
	a, err := Arrival(ctx)
	a.PassableUntil, a.Overwrites = s.arrival.passableUntil(), overwrites
	if isSure := s.first.known == 0 && a.Number != 0; err != nil || isSure || !a.IsLate(time.Now()) {
		return a, err
	}
	for _, name := range place.Names() {
		place.Name, place.Arrival = name, a
		if err = s.catalog.CheckNotPassed(ctx, place, a.Line); err == nil && overwrites {
			err = s.checkNoImportSince(ctx, name, a.Line)
		}
		if err != nil && !fault.Is(err, fault.NotFound) { // the statement says best what a missing table means
			return a, err
		}
	}
	return a, nil
}

// WithArrival returns the context in which a TRUNCATE, a DROP or a RENAME asks for its turn. A RENAME keeps all rows,
// so it is not refused for the delays of a busy node: a swap beside a feed would fail on every few tries.
func WithArrival(ctx *sql.Context, keepsRows bool) (context.Context, error) {
	s := Of(ctx)
	a, err := Arrival(ctx)
	if s.first.known == 0 { // batches of the same revision may be earlier too
		a.Line = max(a.Line, a.Number)
	}
	if keepsRows {
		a.PassableUntil = s.arrival.passableUntil()
	}
	return catalog.WithArrival(ctx, a), err
}
