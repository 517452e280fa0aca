package txn

import (
	"context"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store/remote"
)

// CheckStanding fails with fault.Conflict if a Moving transaction can already not commit: its present snapshot has a change
// to a locking read of its own, or to one of the rows that it wrote. Of very many written rows it looks at only some.
func (t *Txn) CheckStanding(ctx context.Context) error {
	tables := TablesOf(t.view)
	v, err := t.Validation(t.readAt, tables)
	if err != nil {
		return err
	}
	t.mu.Lock()
	mutations, readAt := t.writes.all()
	t.mu.Unlock()
	room := mostRemembered
	for i, m := range mutations {
		if codec.IndexOf(m.Key) != schema.PrimaryID || readAt[i] == t.readAt {
			continue
		}
		if room -= len(m.Key) + readOverhead; room < 0 {
			break
		}
		table := tables(codec.TableOf(m.Key))
		v.Reads = append(v.Reads, remote.Reread{Range: keyRange(m.Key), Was: table.Snapshot(readAt[i]), Now: t.Snapshot(table)})
	}
	return t.client.shards.Validate(ctx, v)
}
