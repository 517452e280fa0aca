package store

import (
	"context"

	"bulkhead/internal/storage/shard"
)

// Lineage is shard.Machine.Lineage.
func (s *Store) Lineage(ctx context.Context, id int) (lineage shard.Lineage, err error) {
	err = s.use(ctx, func(context.Context) error {
		lineage, err = s.machine.Lineage(id)
		return err
	})
	return lineage, err
}

// Confirm is shard.Machine.Confirm.
func (s *Store) Confirm(ctx context.Context, id int, compared shard.Lineage) error {
	return s.use(ctx, func(context.Context) error { return s.machine.Confirm(id, compared) })
}
