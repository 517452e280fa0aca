package admin

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/sql/statement"
)

// accounts tracks this node's copy of the users and grants. The catalog holds
// them as one record, in the engine's encoding.
type accounts struct {
	loading sync.Mutex
	version atomic.Uint64
}

// rootTurn is the mean time between two nodes' tries to create root.
const rootTurn = 20 * time.Millisecond

func (a *Admin) installAccounts(ctx context.Context) error {
	err := patiently(ctx, func(ctx context.Context) error {
		created := a.Catalog.UsersChanged()
		if _, version, err := a.Catalog.Users(ctx); err != nil || version != 0 {
			return err
		}
		// A new cluster's nodes all get here at once, and one is enough.
		layout, _ := a.Catalog.Map()
		select {
		case <-created:
			return nil
		case <-time.After(rand.N(time.Duration(len(layout.Nodes)+1) * rootTurn)):
			return a.createRoot(ctx)
		}
	})
	if err != nil {
		return err
	}
	a.engine.Analyzer.Catalog.MySQLDb.SetEnabled(true)
	a.engine.Analyzer.Catalog.MySQLDb.SetPersister(&mysql_db.NoopPersister{})
	// This reaches the sessions that take no new snapshot, such as those in a long transaction.
	return follow(ctx, "accounts", a.Catalog.UsersChanged, a.Refresh)
}

func (a *Admin) createRoot(ctx context.Context) error {
	if a.RootPassword == "" {
		return fault.New(fault.BadInput, "the cluster has no users yet, so this node needs a root password")
	}
	draft := mysql_db.CreateEmptyMySQLDb()
	draft.SetPersister(saver{a.Catalog, 0})
	editor := draft.Editor()
	defer editor.Close()
	draft.AddSuperUser(editor, "root", "%", "")
	root, _ := editor.GetUser(mysql_db.UserPrimaryKey{User: "root", Host: "%"})
	root.Plugin, root.AuthString = string(mysql.CachingSha2Password), string(newCredential(a.RootPassword))
	if err := draft.Persist(sql.NewContext(ctx), editor); !fault.Is(err, fault.Conflict) {
		return err
	}
	return nil // another node was first
}

// CatchUp is Refresh, unless this node already has the accounts that view knows of. Then it costs nothing.
func (a *Admin) CatchUp(ctx context.Context, view *catalog.View) error {
	if view.UsersVersion <= a.accounts.version.Load() {
		return nil
	}
	return a.Refresh(ctx)
}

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
	if err := statement.LoadAccounts(a.engine.Analyzer.Catalog.MySQLDb, data); err != nil {
		return err
	}
	a.accounts.version.Store(version)
	return nil
}

// saver stores edited accounts, unless they have changed since they were read.
type saver struct {
	catalog *catalog.Catalog
	read    uint64
}

func (s saver) Persist(ctx *sql.Context, data []byte) error {
	return s.catalog.SetUsers(ctx, data, s.read)
}

func changesAccounts(stmt ast.Statement) bool {
	switch stmt := stmt.(type) {
	case *ast.CreateUser, *ast.DropUser, *ast.RenameUser, *ast.CreateRole, *ast.DropRole,
		*ast.GrantPrivilege, *ast.GrantRole, *ast.GrantProxy, *ast.RevokePrivilege, *ast.RevokeRole, *ast.RevokeProxy:
		return true
	case *ast.DDL:
		return !stmt.User.IsEmpty()
	default:
		return false
	}
}

// changeAccounts has the engine run stmt on a copy of the accounts. So a
// statement that fails halfway changes nothing, and two nodes lose neither's change.
func (a *Admin) changeAccounts(call *statement.Call, stmt ast.Statement) error {
	if option := ignoredOption(stmt); option != "" {
		return fault.NotSupported("%s", option)
	}
	if alter, ok := stmt.(*ast.DDL); ok && !a.isCaller(call, alter.User) {
		// The engine would let a user alter the accounts of the same name at other hosts.
		if err := call.Require(cluster, sql.PrivilegeType_CreateUser); err != nil {
			return err
		}
	}
	useDefaultCredential(stmt)
	if onWholeCluster(stmt) {
		// The engine would take the grants on the session's database for global ones.
		defer call.SetCurrentDatabase(call.GetCurrentDatabase())
		call.SetCurrentDatabase("")
	}
	for {
		err := a.editAccounts(call.Context, stmt)
		if err == nil {
			if err := a.Refresh(context.WithoutCancel(call)); err != nil {
				return fault.Undecided(err) // the change is made, so no error may deny it
			}
			return nil
		}
		if !fault.Is(err, fault.Conflict) {
			return err
		}
	}
}

func (a *Admin) isCaller(call *statement.Call, name ast.AccountName) bool {
	db := a.engine.Analyzer.Catalog.MySQLDb
	reader := db.Reader()
	defer reader.Close()
	caller := db.GetUser(reader, call.User(), call.Client().Address, false)
	return caller != nil && caller.User == name.Name && caller.Host == cmp.Or(name.Host, "%")
}

// ignoredOption names what the engine would accept and then skip, or get wrong.
func ignoredOption(stmt ast.Statement) string {
	switch stmt := stmt.(type) {
	case *ast.CreateUser:
		switch {
		case stmt.Locked:
			return "ACCOUNT LOCK"
		case stmt.TLSOptions != nil && *stmt.TLSOptions != (ast.TLSOptions{SSL: stmt.TLSOptions.SSL}):
			return "REQUIRE other than SSL" // the account could never log in
		case stmt.AccountLimits != nil:
			return "a resource limit on an account"
		case stmt.PasswordOptions != nil:
			return "a password policy"
		case len(stmt.DefaultRoles) > 0:
			return "DEFAULT ROLE (a granted role is always active)"
		}
	case *ast.DDL:
		if stmt.AccountLimits != nil || stmt.Authentication == nil || *stmt.Authentication == (ast.Authentication{}) {
			return "ALTER USER other than to set a password"
		}
	case *ast.RenameUser:
		return "RENAME USER"
	case *ast.GrantProxy, *ast.RevokeProxy:
		return "PROXY"
	}
	return ""
}

func (a *Admin) editAccounts(ctx *sql.Context, stmt ast.Statement) error {
	data, version, err := a.Catalog.Users(ctx)
	if err != nil {
		return err
	}
	draft := analyzer.NewDefault(a.engine.Analyzer.Catalog.DbProvider)
	draft.Catalog.MySQLDb.SetPersister(saver{a.Catalog, version})
	if err := statement.LoadAccounts(draft.Catalog.MySQLDb, data); err != nil {
		return err
	}
	// A session caches its privileges under a counter that each copy starts afresh.
	ctx.SetPrivilegeSet(nil, 0)
	defer ctx.SetPrivilegeSet(nil, 0)
	return delegate(ctx, draft, stmt)
}

func onWholeCluster(stmt ast.Statement) bool {
	switch stmt := stmt.(type) {
	case *ast.GrantPrivilege:
		return stmt.PrivilegeLevel.Database == "*"
	case *ast.RevokePrivilege:
		return stmt.PrivilegeLevel.Database == "*"
	default:
		return true
	}
}
