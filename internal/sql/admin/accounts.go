package admin

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/statement"
)

// accounts tracks this node's copy of the users and grants. The catalog holds them as one record.
type accounts struct {
	loading sync.Mutex
	version atomic.Uint64
	current atomic.Pointer[account.Set]
}

// Accounts returns this node's copy.
func (a *Admin) Accounts() *account.Set { return a.accounts.current.Load() }

// rootTurn is the mean time between two nodes' tries to create root.
const rootTurn = 20 * time.Millisecond

func (a *Admin) installAccounts(ctx context.Context) error {
	err := patiently(ctx, func(ctx context.Context) error {
		created := a.Catalog.UsersChanged()
		_, version, err := a.Catalog.Users(ctx)
		if err != nil {
			return err
		}
		if version == 0 { // A new cluster's nodes all get here at once, and one is enough.
			layout, _ := a.Catalog.Map()
			select {
			case <-created:
				return nil
			case <-time.After(rand.N(time.Duration(len(layout.Nodes)+1) * rootTurn)):
			}
		}
		// Like any update, this also salts what an earlier release stored, and follows a renewed member key.
		return a.updateAccounts(ctx, a.orFirstAccounts)
	})
	if err != nil {
		return err
	}
	// This reaches the sessions that take no new snapshot, such as those in a long transaction.
	return follow(ctx, "accounts", a.Catalog.UsersChanged, a.Refresh)
}

// orFirstAccounts gives a cluster that has no accounts its root.
func (a *Admin) orFirstAccounts(stored []byte) ([]byte, error) {
	if len(stored) > 0 {
		return stored, nil
	}
	if a.RootPassword == "" {
		return nil, fault.New(fault.BadInput, "the cluster has no users yet, so this node needs a root password")
	}
	return account.First(a.RootPassword)
}

// CatchUp is Refresh, unless this node already has the accounts that view knows of. Then it costs nothing.
func (a *Admin) CatchUp(ctx context.Context, view *catalog.View) error {
	if view.UsersVersion <= a.accounts.version.Load() {
		return nil
	}
	return a.Refresh(ctx)
}

// AccountsVersion rises after the grants that this node goes by have changed.
func (a *Admin) AccountsVersion() uint64 { return a.accounts.version.Load() }

// Refresh reads the accounts from the catalog, so that every change confirmed before the call holds here.
func (a *Admin) Refresh(ctx context.Context) error {
	data, version, err := a.Catalog.Users(ctx)
	if err != nil {
		return err
	}
	a.accounts.loading.Lock()
	defer a.accounts.loading.Unlock()
	if version <= a.accounts.version.Load() {
		return nil
	}
	loaded, err := account.Load(data)
	if err != nil {
		return err
	}
	a.accounts.current.Store(loaded)
	a.accounts.version.Store(version)
	return nil
}

// updateAccounts changes a copy of the stored accounts, and stores that unless they have changed meanwhile.
// So a change that fails halfway changes nothing, and two nodes lose neither's change.
func (a *Admin) updateAccounts(ctx context.Context, change func(stored []byte) ([]byte, error)) error {
	for {
		stored, version, err := a.Catalog.Users(ctx)
		if err != nil {
			return err
		}
		data, err := change(stored)
		if err != nil {
			return err
		}
		data, err = a.Keyring.Seal(data)
		if err != nil || bytes.Equal(data, stored) {
			return err
		}
		if err := a.Catalog.SetUsers(ctx, data, version); !fault.Is(err, fault.Conflict) {
			return err
		}
	}
}

func (a *Admin) changeAccounts(call *statement.Call, stmt ast.Statement) error {
	err := a.updateAccounts(call.UnderLocks(), func(stored []byte) ([]byte, error) {
		return account.Change(stored, call.Caller(), call.GetCurrentDatabase(), stmt)
	})
	if err != nil {
		return err
	}
	if err := a.Refresh(context.WithoutCancel(call)); err != nil {
		return fault.Undecided(err) // the change is made, so no error may deny it
	}
	return nil
}

// RestoreDigests lets an account log in by a challenge again, after the cluster has got new credentials.
func (a *Admin) RestoreDigests(ctx context.Context, user *mysql_db.User, password string) error {
	return a.updateAccounts(ctx, func(stored []byte) ([]byte, error) {
		return account.RestoreDigests(stored, user, password)
	})
}

func (a *Admin) showGrants(stmt *ast.ShowGrants) ast.Statement {
	heading := func(ctx *sql.Context) sql.Schema {
		user, host := ctx.Client().User, ctx.Client().Address
		if stmt.For != nil {
			user, host = stmt.For.Name, cmp.Or(stmt.For.Host, "%")
		}
		return sql.Schema{{Name: "Grants for " + user + "@" + host, Type: types.LongText}}
	}
	return statement.HeadedQuery("SHOW GRANTS", heading, func(call *statement.Call) (rows []sql.Row, err error) {
		lines, err := a.Accounts().Grants(call.Caller(), stmt)
		for _, line := range lines {
			rows = append(rows, sql.Row{line})
		}
		return rows, err
	})
}
