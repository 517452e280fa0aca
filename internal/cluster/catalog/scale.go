package catalog

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// growthTime is how long a statement waits for the shards that it has asked for.
const growthTime = 4 * patience

// Rescale sets the number of replicas and raises that of shards, leaving alone one that is 0.
// It returns once new tables get the shards. The replicas are copied in the background.
func (c *Catalog) Rescale(ctx context.Context, copies, shards int) error {
	err := c.change(ctx, onceHeld(ctx, func(tx *kv.Tx) error {
		if copies != 0 {
			if err := topology.SetCopies(tx, copies); err != nil {
				return err
			}
		}
		if shards == 0 {
			return nil
		}
		return topology.WantShards(tx, shards)
	}))
	if err != nil {
		return err
	}
	late := fault.New(fault.Unavailable, "the new shards will be used once they are ready: see bulkhead status")
	ctx, cancel := context.WithTimeoutCause(ctx, growthTime, late)
	defer cancel()
	for m, changed := c.Map(); m.OpenShards() < shards; m, changed = c.Map() {
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// TellDisk keeps the elected meta informed of this node's disk until ctx ends. Its polls must not wait for one
// that hangs.
func (c *Catalog) TellDisk(ctx context.Context, look func() (placement.Disk, error)) {
	for ticks := time.Tick(time.Second); ; {
		if disk, err := look(); err == nil {
			c.disk.Store(&disk)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// coverShards makes the map show all the shards of a view's tables, which a node that was paused may learn of first.
func (c *Catalog) coverShards(view *View) error {
	m, _ := c.Map()
	for _, table := range view.AllTables() {
		if table.Shards > len(m.Shards) {
			return c.refresh(c.life)
		}
	}
	return nil
}
