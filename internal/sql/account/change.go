package account

import (
	"crypto/rand"
	"encoding/json"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

const longestUser, longestHost = 32, 255

// IsChange reports whether a statement is one for Change.
func IsChange(stmt ast.Statement) bool {
	switch stmt := stmt.(type) {
	case *ast.CreateUser, *ast.DropUser, *ast.RenameUser, *ast.CreateRole, *ast.DropRole,
		*ast.GrantPrivilege, *ast.GrantRole, *ast.GrantProxy, *ast.RevokePrivilege, *ast.RevokeRole, *ast.RevokeProxy:
		return true
	case *ast.DDL:
		return stmt.Auth.AuthType == ast.AuthType_ALTER_USER
	default:
		return false
	}
}

// edit is a private copy of the accounts, and the caller as it was before the statement.
type edit struct {
	*Set
	caller   *Caller
	database string
}

// Change returns a stored record as a statement leaves it. That record also decides what the caller may do.
// The database is the session's.
func Change(data []byte, by *Caller, database string, stmt ast.Statement) ([]byte, error) {
	s, err := Load(data)
	if err != nil {
		return nil, err
	}
	if err := (edit{s, s.Caller(by.Name, by.ID), database}).apply(stmt); err != nil {
		return nil, err
	}
	return s.encode()
}

func (e edit) apply(stmt ast.Statement) error {
	if err := e.caller.Error(); err != nil {
		return err
	}
	switch stmt := stmt.(type) {
	case *ast.CreateUser:
		return e.createUsers(stmt)
	case *ast.CreateRole:
		return e.createRoles(stmt)
	case *ast.DDL:
		return e.alterUser(stmt)
	case *ast.DropUser:
		return e.drop("DROP USER", sql.PrivilegeType_CreateUser, stmt.AccountNames, stmt.IfExists)
	case *ast.DropRole:
		return e.drop("DROP ROLE", sql.PrivilegeType_DropRole, stmt.Roles, stmt.IfExists)
	case *ast.GrantPrivilege:
		return e.grant(stmt)
	case *ast.RevokePrivilege:
		return e.revoke(stmt)
	case *ast.GrantRole:
		return e.grantRoles(stmt)
	case *ast.RevokeRole:
		return e.revokeRoles(stmt)
	case *ast.RenameUser:
		return fault.NotSupported("RENAME USER")
	default:
		return fault.NotSupported("PROXY")
	}
}

// manages requires a global privilege, or CREATE USER.
func (e edit) manages(privilege sql.PrivilegeType) error {
	if e.caller.Has(cluster, sql.PrivilegeType_CreateUser) {
		return nil
	}
	return e.caller.Require(cluster, privilege)
}

func failed(operation string, name Name) error {
	return refusal(erCannotUser, "Operation %s failed for %s", operation, name)
}

func (e edit) createUsers(stmt *ast.CreateUser) error {
	if option := unsupportedOption(stmt); option != "" {
		return fault.NotSupported("%s", option)
	}
	if err := e.manages(sql.PrivilegeType_CreateUser); err != nil {
		return err
	}
	for _, given := range stmt.Users {
		user := new(mysql_db.User)
		if stmt.TLSOptions != nil && stmt.TLSOptions.SSL {
			user.SslType = "ANY"
		}
		if err := setPassword(user, given.Auth1); err != nil {
			return err
		}
		if err := e.add("CREATE USER", given.AccountName, user, stmt.Attribute, stmt.IfNotExists); err != nil {
			return err
		}
	}
	return nil
}

func unsupportedOption(stmt *ast.CreateUser) string {
	switch {
	case stmt.Locked:
		return "ACCOUNT LOCK"
	case stmt.TLSOptions != nil && *stmt.TLSOptions != (ast.TLSOptions{SSL: stmt.TLSOptions.SSL}):
		return "REQUIRE other than SSL"
	case stmt.AccountLimits != nil:
		return "a resource limit on an account"
	case stmt.PasswordOptions != nil:
		return "a password policy"
	case len(stmt.DefaultRoles) > 0:
		return "DEFAULT ROLE (a granted role is always active)"
	case slices.ContainsFunc(stmt.Users, func(u ast.AccountWithAuth) bool { return u.Auth2 != nil || u.AuthInitial != nil }):
		return "a second factor"
	}
	return ""
}

// A role is a locked account.
func (e edit) createRoles(stmt *ast.CreateRole) error {
	if err := e.manages(sql.PrivilegeType_CreateRole); err != nil {
		return err
	}
	for _, given := range stmt.Roles {
		role := &mysql_db.User{Locked: true}
		if err := setPassword(role, nil); err != nil {
			return err
		}
		if err := e.add("CREATE ROLE", given, role, "", stmt.IfNotExists); err != nil {
			return err
		}
	}
	return nil
}

func (e edit) add(operation string, given ast.AccountName, user *mysql_db.User, metadata string, ifNotExists bool) error {
	name := e.resolve(given)
	switch {
	case e.users[name] != nil && ifNotExists:
		return nil
	case e.users[name] != nil:
		return failed(operation, name)
	case utf8.RuneCountInString(name.User) > longestUser || len(name.Host) > longestHost:
		return refusal(erNameTooLong, "%s is too long: a user's name may have %d characters, and a host %d", name, longestUser, longestHost)
	}
	encoded, err := json.Marshal(attributes{ID: rand.Text(), Metadata: json.RawMessage(metadata)})
	if err != nil {
		return refusal(erBadAttribute, "The user attribute must be a valid JSON object")
	}
	user.User, user.Host, user.Attributes, user.PrivilegeSet = name.User, name.Host, new(string(encoded)), mysql_db.NewPrivilegeSet()
	e.users[name] = user
	return nil
}

func (e edit) alterUser(stmt *ast.DDL) error {
	if stmt.AccountLimits != nil || stmt.Authentication == nil || *stmt.Authentication == (ast.Authentication{}) {
		return fault.NotSupported("ALTER USER other than to set a password")
	}
	name := e.resolve(stmt.User)
	if name != e.caller.Name || name.User == "" { // anyone may be the anonymous user
		if err := e.manages(sql.PrivilegeType_CreateUser); err != nil {
			return err
		}
	}
	if user := e.users[name]; user != nil {
		return setPassword(user, stmt.Authentication)
	} else if !stmt.IfExists {
		return failed("ALTER USER", name)
	}
	return nil
}

func (e edit) drop(operation string, privilege sql.PrivilegeType, names []ast.AccountName, ifExists bool) error {
	if err := e.manages(privilege); err != nil {
		return err
	}
	for _, given := range names {
		name := e.resolve(given)
		switch user := e.users[name]; {
		case user == nil && !ifExists:
			return failed(operation, name)
		case user != nil && !user.Locked:
			if err := e.manages(sql.PrivilegeType_CreateUser); err != nil {
				return err
			}
		}
		delete(e.users, name)
		delete(e.roles, name)
		for _, roles := range e.roles {
			delete(roles, name)
		}
	}
	return nil
}
