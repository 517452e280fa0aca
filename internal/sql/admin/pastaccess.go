package admin

import (
	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// AuthorizePast keeps a grant on a name from opening another table that once had it. AS OF needs SELECT on that
// table's present name or, if it is gone, what UNDROP needs.
func (a *Admin) AuthorizePast(ctx *sql.Context, then *schema.Table) error {
	return a.requirePast(ctx, then, a.caller(ctx).Require)
}

func (a *Admin) requirePast(ctx *sql.Context, then *schema.Table, require func(statement.Name, ...sql.PrivilegeType) error) error {
	name, dropped, err := a.Catalog.LastName(ctx, then)
	switch {
	case err != nil:
		return err
	case dropped:
		return require(name, sql.PrivilegeType_Select, sql.PrivilegeType_Drop)
	}
	return require(name, sql.PrivilegeType_Select)
}

// requireInSnapshot does the same for an open transaction, which finds names in its snapshot but goes by later grants.
// If a name has since passed to another table or view, the caller must have had SELECT on it at the snapshot too.
func (a *Admin) requireInSnapshot(ctx *sql.Context, caller *account.Caller, name statement.Name) error {
	then, err := session.View(ctx)
	at, isOpen := session.Of(ctx).Snapshot()
	granted := a.AccountsVersion()
	if err != nil || !isOpen || granted <= then.UsersVersion || !then.IsTaken(name) {
		return err
	}
	now := a.Catalog.LastView()
	if now.UsersVersion < granted {
		_, now, err = a.Catalog.Now(ctx)
	}
	if err != nil || then.NamesAlike(now, name) || caller.Has(cluster, sql.PrivilegeType_Super) {
		return err
	}
	stored, err := a.Catalog.UsersAt(ctx, at)
	if err != nil {
		return err
	}
	earlier, err := account.Load(stored)
	if err == nil && !earlier.Caller(caller.Name, caller.ID).Has(name, sql.PrivilegeType_Select) {
		return fault.New(fault.Conflict, "a table or view has been replaced since this transaction began, and the privilege to read it is newer still")
	}
	return err
}
