package account

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// existing resolves names. It leaves out one that has no account if it may, and else refuses it with the code.
func (e edit) existing(given []ast.AccountName, mayLack bool, code int) (names []Name, err error) {
	for _, one := range given {
		if name := e.resolve(one); e.users[name] != nil {
			names = append(names, name)
		} else if !mayLack {
			return nil, refusal(code, "There is no account %s", name)
		}
	}
	return names, nil
}

// administered resolves roles that the caller may grant and revoke.
func (e edit) administered(given []ast.AccountName, mayLack bool) ([]Name, error) {
	if slices.ContainsFunc(given, func(role ast.AccountName) bool { return !e.caller.administers[e.resolve(role)] }) {
		if err := e.caller.Require(cluster, sql.PrivilegeType_Super); err != nil {
			return nil, err
		}
	}
	return e.existing(given, mayLack, erUnknownAccount)
}

func (e edit) grantRoles(stmt *ast.GrantRole) error {
	roles, err := e.administered(stmt.Roles, false)
	if err != nil {
		return err
	}
	grantees, err := e.existing(stmt.To, false, erUnknownAccount)
	for _, to := range grantees {
		for _, role := range roles {
			if slices.Contains(e.withRoles(role), to) {
				return refusal(erRoleLoop, "Granting %s to %s would make a loop", role, to)
			}
			e.addRole(role, to, stmt.WithAdminOption)
		}
	}
	return err
}

func (e edit) revokeRoles(stmt *ast.RevokeRole) error {
	roles, err := e.administered(stmt.Roles, stmt.IfExists)
	if err != nil {
		return err
	}
	grantees, err := e.existing(stmt.From, stmt.IgnoreUnknownUser, erUnknownAccount)
	for _, from := range grantees {
		for _, role := range roles {
			if _, granted := e.roles[from][role]; !granted && !stmt.IfExists {
				return refusal(erRoleNotGranted, "%s is not granted to %s", role, from)
			}
			delete(e.roles[from], role)
		}
	}
	return err
}
