package statement

import (
	"bytes"
	"context"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/session"
)

// Caller is the session's account, as this node last read it.
func (c *Call) Caller() *account.Caller { return c.accounts.NewQueryState(c.Context).(*account.Caller) }

// Has reports whether the caller holds a privilege on a table, a database or the cluster.
func (c *Call) Has(on Name, privilege sql.PrivilegeType) bool { return c.Caller().Has(on, privilege) }

// Require refuses a caller who lacks any of the privileges, and adds them to the statement's Access.
func (c *Call) Require(on Name, privileges ...sql.PrivilegeType) error {
	if session.Of(c.Context).OwnsTemporary(on.Database) {
		return c.Caller().Error()
	} else if err := c.Caller().Require(on, privileges...); err != nil {
		return err
	}
	for _, privilege := range privileges {
		c.required = append(c.required, catalog.Privilege{On: on, Type: int(privilege)})
	}
	return nil
}

// Access is the caller, its named locks, and all that the statement has required of it so far.
func (c *Call) Access() catalog.Access {
	caller, s := c.Caller(), session.Of(c.Context)
	return catalog.Access{User: caller.User, Address: caller.Host, AccountID: caller.ID, Privileges: c.required, Locks: s.HeldLocks(), Task: s.Task.Task}
}

// Permit has the fence check the statement's Access again when its turn comes.
func (c *Call) Permit() access.Permit {
	needs := c.Access()
	return access.Granted(func(users catalog.Users) error { return Recheck(needs, users) }).Under(needs.Locks)
}

// UnderLocks is the context for a write to the catalog that passes no fence, and so has no Access.
func (c *Call) UnderLocks() context.Context {
	return catalog.Holding(c, session.Of(c.Context).HeldLocks())
}

// Recheck requires a statement's privileges again, of the accounts as the catalog stores them.
// The fence calls it when the statement's turn comes, on any node. It does no I/O.
func Recheck(access catalog.Access, users catalog.Users) error {
	accounts, err := loadAccounts(users.Data)
	if err != nil {
		return err
	}
	caller := accounts.Caller(account.Name{User: access.User, Host: access.Address}, access.AccountID)
	for _, privilege := range access.Privileges {
		if err := caller.Require(privilege.On, sql.PrivilegeType(privilege.Type)); err != nil {
			return err
		}
	}
	return nil
}

type loadedAccounts struct {
	record []byte
	set    *account.Set
}

// lastAccounts spares a tick the decoding of all accounts for each of its batches.
var lastAccounts atomic.Pointer[loadedAccounts]

func loadAccounts(record []byte) (*account.Set, error) {
	if last := lastAccounts.Load(); last != nil && bytes.Equal(last.record, record) {
		return last.set, nil
	}
	set, err := account.Load(record)
	if err == nil {
		lastAccounts.Store(&loadedAccounts{record, set})
	}
	return set, err
}
