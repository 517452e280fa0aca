package session

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/storage/txn"
)

// Past returns a reader of the table that had a name at a time. Its view has that table, or none.
func Past(ctx *sql.Context, name catalog.Name, then time.Time) (*txn.Txn, error) {
	type key struct {
		name catalog.Name
		then int64
	}
	s := Of(ctx)
	find := func() (*txn.Txn, error) {
		at, view, err := s.catalog.PastView(ctx, name, then)
		if err != nil {
			return nil, err
		}
		return s.txns.InPast(at, view), nil
	}
	return Local(ctx, key{name, then.UnixMicro()}, func() func() (*txn.Txn, error) { return wait.OnceValues(find) })()
}
