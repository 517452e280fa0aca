package catalog

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/schema"
)

// CreateTemporary is CreateTableFrom for a table in a new schema.TemporaryDatabase. It lasts until DropTemporary, or
// until this node's process is gone. An error leaves none.
func (c *Catalog) CreateTemporary(ctx context.Context, t *schema.Table, firstID uint64) (*schema.Table, error) {
	if m, _ := c.Map(); m.Version < 8 {
		return nil, fault.NotSupported("a temporary table before the upgrade is finished")
	}
	record := tables.Temporary{Database: t.Database}
	if node := c.member.Load(); node != nil {
		record.Lease = topology.Lease{Node: node.ID, Incarnation: node.Incarnation}
	}
	created, err := c.createTable(ctx, t.Database, t, firstID, func(tx *kv.Tx) { tables.PutTemporary(tx, record) })
	if err != nil {
		c.eventually(dropTemporary(t.Database))
	}
	return created, err
}

// DropTemporary takes the table's database.
func (c *Catalog) DropTemporary(database string) { c.soon(dropTemporary(database)) }

func dropTemporary(database string) func(*kv.Tx) error {
	return func(tx *kv.Tx) error {
		fence.DropTemporary(tx, database, time.Now())
		return nil
	}
}
