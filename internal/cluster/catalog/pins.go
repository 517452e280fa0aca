package catalog

import (
	"context"
	"crypto/rand"
	"sync"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// SafePoints says how far old data may be collected.
type SafePoints = past.SafePoints

// SafePoints returns this node's copy of them.
func (c *Catalog) SafePoints() SafePoints { return c.mirror.state.Load().SafePoints }

// Oldest returns the latest safe points, with what the shards may collect at them. It reuses what known has.
func (c *Catalog) Oldest(ctx context.Context, known past.Oldest) (past.Oldest, error) {
	return past.ReadOldest(ctx, c.metas, known)
}

// ViewAt returns the tables as of a timestamp that the Floor has not passed.
func (c *Catalog) ViewAt(ctx context.Context, at mvcc.Timestamp) (*View, error) {
	return tables.ReadView(ctx, c.metas, at.Revision(), new(View))
}

// TableAt is past.TableAt. It reaches back to the table's safe point.
func (c *Catalog) TableAt(ctx context.Context, id schema.TableID, at mvcc.Timestamp) (*schema.Table, error) {
	return result(ctx, c, func(tx *kv.Tx) (*schema.Table, error) { return past.TableAt(tx, id, at) })
}

// Pin keeps a snapshot of some tables, or of all if none is named, until release is called or this node is away.
// It is fault.TooOld if part of the snapshot may be gone. Release does not block.
func (c *Catalog) Pin(ctx context.Context, at mvcc.Timestamp, tables ...schema.TableID) (release func(), err error) {
	pin, release := c.newPin("", at)
	pin.Tables = tables
	if err := c.addPin(ctx, pin); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func (c *Catalog) addPin(ctx context.Context, pin past.Pin) error {
	return c.update(ctx, func(tx *kv.Tx) error { return past.AddPin(tx, pin) })
}

func (c *Catalog) newPin(kind string, at mvcc.Timestamp) (pin past.Pin, release func()) {
	pin = past.Pin{ID: kind + rand.Text(), At: at, Lease: c.lease()}
	return pin, sync.OnceFunc(func() { c.eventually(removePin(pin.ID)) })
}

func removePin(id string) func(*kv.Tx) error {
	return func(tx *kv.Tx) error {
		past.RemovePin(tx, id)
		return nil
	}
}

// TransactionPin returns a pin that holds nothing yet. Each call of hold names all the tables that it should hold
// by then, or none for every table: see past.PutTransactionPin.
func (c *Catalog) TransactionPin(at mvcc.Timestamp) (hold func(context.Context, []schema.TableID) error, release func()) {
	pin, release := c.newPin(past.TransactionPin, at)
	return func(ctx context.Context, tables []schema.TableID) error {
		wider := pin
		wider.Tables = tables
		return c.update(ctx, func(tx *kv.Tx) error { return past.PutTransactionPin(tx, wider) })
	}, release
}

// PinSource tells the catalog which table a copy reads at its version, so that the copy stops holding the others.
func (c *Catalog) PinSource(ctx context.Context, job uint64, version mvcc.Timestamp, source schema.TableID) error {
	return c.addPin(ctx, past.SourcePin(job, version, source))
}

// PinDurably keeps a snapshot of some tables and their definitions until Unpin, through any restart. It is
// fault.TooOld if part of the snapshot may be gone. It is safe to repeat. An id must not be used again after Unpin.
func (c *Catalog) PinDurably(ctx context.Context, id string, at mvcc.Timestamp, tables []schema.TableID) error {
	if len(tables) == 0 {
		return nil
	}
	return c.addPin(ctx, past.Pin{ID: id, At: at, Tables: tables, Durable: true})
}

// Unpin ends a durable pin. It is safe to repeat.
func (c *Catalog) Unpin(ctx context.Context, id string) error { return c.update(ctx, removePin(id)) }
