package account

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/cluster/catalog"
)

// Grants answers SHOW GRANTS. Another account's need SELECT on mysql.
func (s *Set) Grants(by *Caller, stmt *ast.ShowGrants) ([]string, error) {
	name := by.Name
	if stmt.For != nil {
		name = s.resolve(*stmt.For)
	}
	if name != by.Name {
		if err := by.Require(catalog.Name{Database: "mysql"}, sql.PrivilegeType_Select); err != nil {
			return nil, err
		}
	}
	if s.users[name] == nil {
		return nil, refusal(erNoSuchGrant, "There is no such grant defined for user '%s' on host '%s'", name.User, name.Host)
	}
	held, all := s.users[name].PrivilegeSet.Copy(), s.withRoles(name)
	for _, given := range stmt.Using {
		role := s.resolve(given)
		if !slices.Contains(all, role) {
			return nil, refusal(erRoleNotGranted, "%s is not granted to %s", role, name)
		}
		for _, holder := range s.withRoles(role) {
			held.UnionWith(s.users[holder].PrivilegeSet)
		}
	}
	return append(privilegeLines(held, name), s.roleLines(name)...), nil
}

func privilegeLines(held mysql_db.PrivilegeSet, to Name) (lines []string) {
	add := func(on string, privileges []sql.PrivilegeType) {
		var names []string
		option := ""
		for _, privilege := range privileges {
			if isGrantOption(privilege) {
				option = " WITH GRANT OPTION"
			} else {
				names = append(names, privilege.String())
			}
		}
		if len(privileges) > 0 || len(lines) == 0 {
			lines = append(lines, fmt.Sprintf("GRANT %s ON %s TO %s%s", cmp.Or(strings.Join(names, ", "), "USAGE"), on, to.quoted("`"), option))
		}
	}
	quoted := func(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }
	add("*.*", held.ToSlice())
	for _, database := range held.GetDatabases() {
		add(quoted(escaped.Replace(database.Name()))+".*", database.ToSlice())
		for _, table := range database.GetTables() {
			add(quoted(database.Name())+"."+quoted(table.Name()), table.ToSlice())
		}
	}
	return lines
}

func (s *Set) roleLines(to Name) (lines []string) {
	for _, option := range []string{"", " WITH ADMIN OPTION"} {
		var names []string
		for _, role := range slices.SortedFunc(maps.Keys(s.roles[to]), compareNames) {
			if s.roles[to][role] == (option != "") {
				names = append(names, role.quoted("`"))
			}
		}
		if names != nil {
			lines = append(lines, fmt.Sprintf("GRANT %s TO %s%s", strings.Join(names, ", "), to.quoted("`"), option))
		}
	}
	return lines
}
