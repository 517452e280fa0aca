package txn

import (
	"context"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// ChangedSince reports whether a commit or a load that the snapshot does not see may have changed a table's rows.
// That is so of a dropped table that is no longer kept, since nobody can tell.
func (c *Client) ChangedSince(ctx context.Context, id schema.TableID, snapshot mvcc.Snapshot) (bool, error) {
	now, view, err := c.catalog.Now(ctx)
	if err != nil {
		return false, err
	}
	table, found := view.TableByID(id)
	if !found {
		dropped, err := c.catalog.Dropped(ctx, []schema.TableID{id})
		if err != nil || len(dropped) == 0 {
			return true, err
		}
		table = dropped[0]
	}
	if table.Lineage.LastChange > snapshot.LastLoad {
		return true, nil
	}
	stat, err := c.shards.Stat(ctx, remote.StatRequest{Table: id, Snapshot: table.Snapshot(now)})
	return stat.LastCommit > snapshot.At, err
}

// WrittenSince returns the shards on which a transaction has changed a table's rows after a timestamp.
// It misses no commit that the snapshot sees.
func (c *Client) WrittenSince(
	ctx context.Context, id schema.TableID, snapshot mvcc.Snapshot, since mvcc.Timestamp,
) (placement.ShardSet, error) {
	stat, err := c.shards.Stat(ctx, remote.StatRequest{Table: id, Snapshot: snapshot, Since: since})
	return stat.Written, err
}

// CountRows counts a table's rows in a snapshot that the safe point has not passed.
func (c *Client) CountRows(ctx context.Context, id schema.TableID, snapshot mvcc.Snapshot) (int64, error) {
	stat, err := c.shards.Stat(ctx, remote.StatRequest{Table: id, Snapshot: snapshot, Count: true})
	return stat.Rows, err
}

// Size is about how large a table is, in one replica.
type Size = shard.Size

// EstimateSize leaves out the transaction's own writes.
func (t *Txn) EstimateSize(ctx context.Context, table *schema.Table) (Size, error) {
	if err := t.view.Losses.Check(table); err != nil {
		return Size{}, err
	}
	return t.client.shards.EstimateSize(ctx, table, t.Snapshot(table))
}
