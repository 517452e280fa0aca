package admin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/planner"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// cluster is what a global privilege is held on.
var cluster statement.Name

// caller is the session's account, as this node last read it. While a view's tables are looked up, it may be the view's.
func (a *Admin) caller(ctx *sql.Context) *account.Caller {
	if actor, acts := session.ActorOf(ctx); actor.Describes {
		return account.Unchecked
	} else if acts {
		return a.Accounts().Named(account.Name(actor.Definer))
	}
	client := ctx.Client()
	return a.Accounts().Caller(account.Name{User: client.User, Host: client.Address}, session.Of(ctx).AccountID)
}

// callerInView is caller, under grants no older than the statement's snapshot.
func (a *Admin) callerInView(ctx *sql.Context) (*account.Caller, error) {
	view, err := session.View(ctx)
	if err == nil {
		err = a.CatchUp(ctx, view)
	}
	caller := a.caller(ctx)
	return caller, cmp.Or(err, caller.Error())
}

// authorizer answers the engine's questions about privileges. The engine's own answers match hosts as a login does.
type authorizer struct{ *Admin }

// asked has the privileges behind each of the parser's requests. Any other needs SUPER.
var asked = map[string][]sql.PrivilegeType{
	ast.AuthType_SHOW:               nil,
	ast.AuthType_VISIBLE:            nil,
	ast.AuthType_SELECT:             {sql.PrivilegeType_Select},
	planner.ShowView:                {sql.PrivilegeType_ShowView},
	ast.AuthType_INSERT:             {sql.PrivilegeType_Insert},
	ast.AuthType_UPDATE:             {sql.PrivilegeType_Update},
	ast.AuthType_DELETE:             {sql.PrivilegeType_Delete},
	ast.AuthType_REPLACE:            {sql.PrivilegeType_Insert, sql.PrivilegeType_Delete},
	ast.AuthType_LOCK:               {sql.PrivilegeType_Select, sql.PrivilegeType_LockTables},
	ast.AuthType_CALL:               nil, // there are no procedures
	ast.AuthType_PROCESS:            {sql.PrivilegeType_Process},
	ast.AuthType_RELOAD:             {sql.PrivilegeType_Reload},
	ast.AuthType_REPLICATION_CLIENT: {sql.PrivilegeType_ReplicationClient},
}

func (h authorizer) NewQueryState(ctx *sql.Context) sql.AuthorizationQueryState {
	caller := h.caller(ctx)
	if _, acts := session.ActorOf(ctx); !acts {
		ctx.SetPrivilegeSet(caller.Privileges(), 1) // for information_schema
	}
	return caller
}

func (h authorizer) HandleAuth(ctx *sql.Context, _ sql.AuthorizationQueryState, auth ast.AuthInformation) error {
	privileges, listed := asked[auth.AuthType]
	switch {
	case auth.AuthType == ast.AuthType_IGNORE:
		return h.caller(ctx).Error()
	case !listed:
		return h.AllowSuper(ctx)
	case auth.TargetType == ast.AuthTargetType_Global:
		return allow(h.caller(ctx), cluster, privileges...)
	}
	for _, on := range targets(auth) {
		on.Database = cmp.Or(on.Database, ctx.GetCurrentDatabase())
		if err := h.allowOn(ctx, on, privileges); err != nil {
			return err
		}
	}
	return h.caller(ctx).Error()
}

func targets(auth ast.AuthInformation) (all []statement.Name) {
	switch names := auth.TargetNames; auth.TargetType {
	case ast.AuthTargetType_DatabaseIdentifiers:
		for _, name := range names {
			all = append(all, statement.Name{Database: name})
		}
	case ast.AuthTargetType_SingleTableIdentifier, ast.AuthTargetType_MultipleTableIdentifiers, ast.AuthTargetType_TableColumn:
		for ; len(names) >= 2; names = names[2:] {
			all = append(all, statement.Name{Database: names[0], Table: names[1]})
		}
	}
	return all
}

// AllowSuper refuses a caller without SUPER. It reads the accounts first, since KILL takes no snapshot.
func (a *Admin) AllowSuper(ctx *sql.Context) error {
	if err := a.Refresh(ctx); err != nil {
		return err
	}
	return allow(a.caller(ctx), cluster, sql.PrivilegeType_Super)
}

func (h authorizer) allowOn(ctx *sql.Context, on statement.Name, privileges []sql.PrivilegeType) error {
	if on.Database == "" { // the lookup will say that none is selected
		return nil
	}
	caller, err := h.callerInView(ctx)
	switch {
	case err != nil:
		return err
	case isSchema(on.Database) && strings.EqualFold(on.Table, "processlist"):
		// It shows every session's statement, which may hold a password.
		return allow(caller, cluster, sql.PrivilegeType_Process)
	case isSchema(on.Database), isTemporary(ctx, on):
		return nil
	}
	// To name the missing privilege tells nothing of whether the table exists.
	database := statement.Name{Database: on.Database}
	if err := cmp.Or(reveal(caller, database), allow(caller, on, privileges...), reveal(caller, on)); err != nil {
		return err
	}
	if isMySQL(on.Database) && slices.ContainsFunc(privileges, isWrite) {
		return fault.New(fault.Denied, "Access denied: the tables of mysql are read-only; use ALTER USER, GRANT and the like").WithCode(1044)
	} else if slices.Contains(privileges, sql.PrivilegeType_Select) {
		return h.requireInSnapshot(ctx, caller, on)
	}
	return nil
}

// isTemporary reports whether a name is that of one of the session's temporary tables, which need no privileges.
func isTemporary(ctx *sql.Context, name statement.Name) bool {
	_, found := session.Temporary(ctx, name)
	return found
}

func isSchema(database string) bool {
	return strings.EqualFold(database, sql.InformationSchemaDatabaseName)
}
func isMySQL(database string) bool { return strings.EqualFold(database, "mysql") }

func isWrite(privilege sql.PrivilegeType) bool {
	return privilege == sql.PrivilegeType_Insert || privilege == sql.PrivilegeType_Update || privilege == sql.PrivilegeType_Delete
}

// allow is Require with the one number that the engine's statements give, 1142.
func allow(caller *account.Caller, on statement.Name, privileges ...sql.PrivilegeType) error {
	if err := caller.Require(on, privileges...); err != nil {
		return cmp.Or[error](caller.Error(), fault.New(fault.Denied, "%v", err).WithCode(1142))
	}
	return nil
}

// reveal refuses a caller who may not know of a database or a table.
func reveal(caller *account.Caller, on statement.Name) error {
	switch {
	case isSchema(on.Database):
	case !caller.Sees(statement.Name{Database: on.Database}):
		return sql.ErrDatabaseAccessDeniedForUser.New(caller.Name, on.Database)
	case !caller.Sees(on):
		return sql.ErrTableAccessDeniedForUser.New(caller.Name, on.Table)
	}
	return nil
}

func (h authorizer) HandleAuthNode(ctx *sql.Context, _ sql.AuthorizationQueryState, _ sql.AuthorizationCheckerNode) error {
	return h.AllowSuper(ctx)
}

func (h authorizer) CheckDatabase(ctx *sql.Context, _ sql.AuthorizationQueryState, database string) error {
	return h.CheckTable(ctx, nil, database, "", "")
}

func (h authorizer) CheckSchema(ctx *sql.Context, _ sql.AuthorizationQueryState, database, _ string) error {
	return h.CheckTable(ctx, nil, database, "", "")
}

func (h authorizer) CheckTable(ctx *sql.Context, _ sql.AuthorizationQueryState, database, _, table string) error {
	name := statement.Name{Database: cmp.Or(database, ctx.GetCurrentDatabase()), Table: table}
	if isTemporary(ctx, name) {
		return nil
	}
	return reveal(h.caller(ctx), name)
}

// visible gives the engine the databases and tables that the caller sees, and mysql.
type visible struct {
	*backend.Provider
	authorizer authorizer
}

func (v visible) Database(ctx *sql.Context, name string) (sql.Database, error) {
	caller, err := v.authorizer.callerInView(ctx)
	if err != nil {
		return nil, err
	} else if isMySQL(name) {
		return v.authorizer.Accounts().Tables(), nil
	} else if err := reveal(caller, statement.Name{Database: name}); err != nil {
		return nil, err
	}
	database, err := v.Provider.Database(ctx, name)
	if err != nil {
		return nil, err
	}
	return mysql_db.NewPrivilegedDatabase(nil, database, v.authorizer), nil
}

func (v visible) HasDatabase(ctx *sql.Context, name string) bool {
	_, err := v.Database(ctx, name)
	return err == nil
}

func (v visible) AllDatabases(ctx *sql.Context) (all []sql.Database) {
	for _, database := range v.Provider.AllDatabases(ctx) {
		if v.authorizer.CheckDatabase(ctx, nil, database.Name()) == nil {
			all = append(all, mysql_db.NewPrivilegedDatabase(nil, database, v.authorizer))
		}
	}
	return all
}
