package loaded

import (
	"context"

	"bulkhead/internal/data/mvcc"
)

// Rekeyed reports whether rows may have got other keys between the table's last load and a timestamp that the Floor
// has not passed. Between two loads, nothing else changes what Export gives.
func (h History) Rekeyed(ctx context.Context, at mvcc.Timestamp) (rekeyed bool, _ error) {
	err := persist(ctx, func() error {
		tx, err := h.Txns.BeginAt(ctx, at)
		if err != nil {
			return err
		}
		defer tx.Rollback()
		r, err := h.reader(tx)
		if err == nil {
			_, rekeyed, err = r.notesSince(ctx, r.table.LastLoad)
		}
		return err
	})
	return rekeyed, err
}
