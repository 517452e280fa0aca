package catalog

import (
	"context"

	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
)

// Settings is this node's copy of the cluster's settings. It is cheap to call.
func (c *Catalog) Settings() Settings { return c.mirror.state.Load().Settings }

// SettingsChanged is closed when the settings next change.
func (c *Catalog) SettingsChanged() <-chan struct{} { return c.mirror.settings.Receive() }

// Set edits the cluster's settings. Edit may be called more than once.
func (c *Catalog) Set(ctx context.Context, edit func(*Settings)) error {
	return c.change(ctx, onceHeld(ctx, func(tx *kv.Tx) error {
		access.ChangeSettings(tx, edit)
		return nil
	}))
}

// Users reads the accounts and grants. View.UsersVersion tells, at no cost, when they have changed.
func (c *Catalog) Users(ctx context.Context) (data []byte, version uint64, err error) {
	users, err := result(ctx, c, func(tx *kv.Tx) (Users, error) { return access.ReadUsers(tx), nil })
	return users.Data, users.Version, err
}

// UsersChanged is closed when the accounts next change.
func (c *Catalog) UsersChanged() <-chan struct{} { return c.mirror.users.Receive() }

// SetUsers stores the accounts as version+1. It is fault.Conflict unless they are at version.
func (c *Catalog) SetUsers(ctx context.Context, data []byte, version uint64) error {
	return c.change(ctx, onceHeld(ctx, func(tx *kv.Tx) error { return access.SaveUsers(tx, Users{Data: data, Version: version}) }))
}
