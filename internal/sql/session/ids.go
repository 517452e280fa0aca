package session

import (
	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/cluster/catalog"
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
func ReserveIDs(ctx *sql.Context, request IDRequest, from *catalog.Catalog) (uint64, error) {
	s := Of(ctx)
	if !s.statement.blind && len(s.ids) > 0 && s.ids[0].IDRequest == request {
		first := s.ids[0].first
		s.ids = s.ids[1:]
		return first, nil
	}
	t, err := Txn(ctx)
	if err == nil {
		err = t.ConfirmView(ctx)
	}
	if err != nil {
		return 0, err
	}
	first, err := from.ReserveAutoIncrement(ctx, request.Table, request.Count, request.Above)
	if err == nil && s.statement.blind {
		s.ids = append(s.ids, reservation{request, first})
	}
	return first, err
}
