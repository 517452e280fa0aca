package txn

import (
	"context"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store/remote"
)

// ChangedSince reports whether a commit or a load that the snapshot does not see has changed a table's rows.
// The snapshot may be of any age. A table that no longer exists has not changed.
func (c *Client) ChangedSince(ctx context.Context, id schema.TableID, snapshot mvcc.Snapshot) (bool, error) {
	now, view, err := c.catalog.Now(ctx)
	if err != nil {
		return false, err
	}
	table, found := view.TableByID(id)
	if !found || table.Lineage.LastChange > snapshot.LastLoad {
		return found, nil
	}
	stat, err := c.shards.Stat(ctx, remote.StatRequest{Table: id, Snapshot: table.Snapshot(now)})
	return stat.LastCommit > snapshot.At, err
}

// CountRows counts a table's rows in a snapshot that the safe point has not passed.
func (c *Client) CountRows(ctx context.Context, id schema.TableID, snapshot mvcc.Snapshot) (int64, error) {
	stat, err := c.shards.Stat(ctx, remote.StatRequest{Table: id, Snapshot: snapshot, Count: true})
	return stat.Rows, err
}
