package loader

import (
	"context"
	"sync/atomic"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

var errStale = fault.New(fault.SchemaChanged, "the table has changed since the batch was read")

// codecs keeps those of the tables that have had ticks lately.
type codecs [16]atomic.Pointer[codec.Table]

// of returns a table as the catalog has it under a claim, so that no request's word counts for its indexes.
// A generation's definition never changes, so any view that has the claim's will do.
func (c *codecs) of(ctx context.Context, from *catalog.Catalog, id schema.TableID, generation uint64) (*codec.Table, error) {
	if known := c.known(id, generation); known != nil {
		return known, nil
	}
	_, view, err := from.Now(ctx)
	if err != nil {
		return nil, err
	}
	table, found := view.TableByID(id)
	if !found || table.Generation != generation {
		return nil, errStale
	}
	return c.at(table), nil
}

// at is for a table that the caller has from the catalog.
func (c *codecs) at(table *schema.Table) *codec.Table {
	made := c.known(table.ID, table.Generation)
	if made == nil {
		made = codec.New(table)
		c[int(table.ID)%len(c)].Store(made)
	}
	return made
}

func (c *codecs) known(id schema.TableID, generation uint64) *codec.Table {
	if known := c[int(id)%len(c)].Load(); known != nil && known.Schema.ID == id && known.Schema.Generation == generation {
		return known
	}
	return nil
}
