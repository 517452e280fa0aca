package session

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

// IDRequest asks for Count AUTO_INCREMENT values, all greater than Above.
type IDRequest struct {
	Table        *schema.Table
	Count, Above uint64
}

type reservation struct {
	IDRequest
	first uint64
}

// ReserveIDs returns the first of the values. The try that follows a blind one gets
// the same again, so an INSERT that meets a duplicate uses up no more than in MySQL.
func ReserveIDs(ctx *sql.Context, request IDRequest) (uint64, error) {
	s := Of(ctx)
	if !s.statement.blind && len(s.ids) > 0 && s.ids[0].IDRequest == request {
		first := s.ids[0].first
		s.ids = s.ids[1:]
		return first, nil
	}
	if s.statement.blind && request.Above > 0 {
		return 0, fault.New(fault.Conflict, "a blind try cannot tell whether the row with the id %d is a duplicate", request.Above)
	}
	t, err := open(ctx, request.Count > 0 || request.Above > 0) // a look at the counter reads no row
	if err != nil {
		return 0, err
	}
	s.reserving.Lock()
	defer s.reserving.Unlock()
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	first, err := s.catalog.ReserveAutoIncrementIn(ctx, t.UnconfirmedView(), request.Table, request.Count, request.Above)
	if err == nil && s.statement.blind {
		s.ids = append(s.ids, reservation{request, first})
	}
	return first, err
}

// BetweenReservations calls end while no ids are on their way. A try that ended then would lose them, and the
// next try's could be the very ones that its later rows give. Any goroutine may call it.
func (s *Session) BetweenReservations(end func()) {
	s.reserving.Lock()
	defer s.reserving.Unlock()
	end()
}

// RaiseIDs has a table's later AUTO_INCREMENT values pass that of a row which the statement has accepted.
// A blind try knows that only when it commits. No snapshot may see the row sooner, or a REPLACE could be given its id.
func RaiseIDs(ctx *sql.Context, table *schema.Table, id uint64) error {
	s := Of(ctx)
	if id == 0 || s.catalog.HasPassedID(table, id) {
		return nil
	}
	t, view := s.txn, s.txn.UnconfirmedView() // the grant may be gone
	raise := func(ctx context.Context) error {
		_, err := s.catalog.ReserveAutoIncrementIn(ctx, view, table, 0, id)
		if view != 0 && fault.Is(err, fault.Conflict) && t.ConfirmDefinitions(ctx) == nil {
			_, err = s.catalog.ReserveAutoIncrement(ctx, table, 0, id)
		}
		return err
	}
	if !s.statement.blind {
		return raise(ctx)
	}
	s.txn.BeforeStamp(raise)
	return nil
}
