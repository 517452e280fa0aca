package catalog

import (
	"context"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/tables"
)

// Permit is compat.Permit for what another node has sent, which may have heard of a later version.
func (c *Catalog) Permit(ctx context.Context, value any) error {
	if compat.Permit(value) == nil {
		return nil
	}
	if err := c.hearOfVersion(ctx); err != nil {
		return err
	}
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
// If it is interrupted, the next call goes on.
func (c *Catalog) FinishUpgrade(ctx context.Context) error {
	statuses, err := c.Metas(ctx)
	if err != nil {
		return err
	}
	err = c.repeat(ctx, func(tx *kv.Tx) (bool, error) {
		return fence.RaiseVersion(tx, metarpc.NewestVersions(statuses), time.Now())
	})
	if err != nil {
		return err
	}
	compat.Reach(c.mirror.state.Load().Map.Version)
	testhook.Wait(ctx, "before-converting-tables")
	return c.repeat(ctx, func(tx *kv.Tx) (bool, error) { return tables.Convert(tx), nil })
}

// Converting is tables.Converting.
func (c *Catalog) Converting(ctx context.Context) (bool, error) {
	return result(ctx, c, func(tx *kv.Tx) (bool, error) { return tables.Converting(tx), nil })
}

// repeat makes a change for as long as it finds more to do.
func (c *Catalog) repeat(ctx context.Context, step func(*kv.Tx) (more bool, _ error)) (err error) {
	for more := true; more && err == nil; {
		err = c.change(ctx, func(tx *kv.Tx) (err error) {
			more, err = step(tx)
			return err
		})
	}
	return err
}

// CheckUpgraded refuses work for jobs while a node of an earlier release may be their coordinator.
func (c *Catalog) CheckUpgraded(ctx context.Context) error {
	if compat.Active() >= fence.JobsFrom {
		return nil
	}
	if err := c.hearOfVersion(ctx); err != nil || compat.Active() >= fence.JobsFrom {
		return err
	}
	return fence.ErrUpgrading
}

func (c *Catalog) hearOfVersion(ctx context.Context) error {
	err := c.refresh(ctx)
	compat.Reach(c.mirror.state.Load().Map.Version)
	return err
}
