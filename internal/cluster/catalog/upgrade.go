package catalog

import (
	"context"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

// Permit is compat.Permit for what another node has sent, which may have heard of a later version.
func (c *Catalog) Permit(ctx context.Context, value any) error {
	if compat.Permit(value) == nil {
		return nil
	}
	if err := c.refresh(ctx); err != nil {
		return err
	}
	compat.Reach(c.mirror.state.Load().Map.Version)
	return compat.Permit(value)
}

// FollowVersion calls raised with the active version, and with each later one, until ctx ends.
// It is fault.Unsupported for one that this binary does not know.
func (c *Catalog) FollowVersion(ctx context.Context, raised func(compat.Version) error) error {
	for seen := compat.Version(0); ; {
		m, changed := c.Map()
		if m.Version > seen {
			if err := raised(m.Version); err != nil {
				return err
			}
			seen = m.Version
		}
		select {
		case <-changed:
		case <-c.current.Done():
			return context.Cause(c.current)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// FinishUpgrade raises the cluster version to the newest that all members know. It is
// fault.Conflict if some know a later one than others, and does nothing if none knows a later one.
func (c *Catalog) FinishUpgrade(ctx context.Context) error {
	statuses, err := c.Metas(ctx)
	if err != nil {
		return err
	}
	return c.change(ctx, func(tx *kv.Tx) error { return topology.FinishUpgrade(tx, metarpc.NewestVersions(statuses)) })
}
