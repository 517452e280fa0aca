package account

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
)

// What ALL stands for at each level.
var (
	tablePrivileges = []sql.PrivilegeType{
		sql.PrivilegeType_Select, sql.PrivilegeType_Insert, sql.PrivilegeType_Update, sql.PrivilegeType_Delete,
		sql.PrivilegeType_Create, sql.PrivilegeType_Drop, sql.PrivilegeType_Alter, sql.PrivilegeType_Index,
		sql.PrivilegeType_References, sql.PrivilegeType_CreateView, sql.PrivilegeType_ShowView, sql.PrivilegeType_Trigger,
	}
	databasePrivileges = slices.Concat(tablePrivileges, []sql.PrivilegeType{
		sql.PrivilegeType_LockTables, sql.PrivilegeType_CreateTempTable, sql.PrivilegeType_Event,
		sql.PrivilegeType_Execute, sql.PrivilegeType_CreateRoutine, sql.PrivilegeType_AlterRoutine,
	})
	globalPrivileges = slices.DeleteFunc(mysql_db.NewPrivilegeSetWithAllPrivileges().ToSlice(), isGrantOption)
)

func isGrantOption(privilege sql.PrivilegeType) bool {
	return privilege == sql.PrivilegeType_GrantOption
}

func allAt(on catalog.Name) []sql.PrivilegeType {
	switch {
	case on.Table != "":
		return tablePrivileges
	case on.Database != "":
		return databasePrivileges
	default:
		return globalPrivileges
	}
}

// heldAt lists the privileges that were granted at exactly one level.
func heldAt(held mysql_db.PrivilegeSet, on catalog.Name) []sql.PrivilegeType {
	switch {
	case on.Table != "":
		return held.Database(on.Database).Table(on.Table).ToSlice()
	case on.Database != "":
		return held.Database(on.Database).ToSlice()
	default:
		return held.ToSlice()
	}
}

func addAt(held mysql_db.PrivilegeSet, on catalog.Name, privileges []sql.PrivilegeType) {
	switch {
	case on.Table != "":
		held.AddTable(on.Database, on.Table, privileges...)
	case on.Database != "":
		held.AddDatabase(on.Database, privileges...)
	default:
		held.AddGlobalStatic(privileges...)
	}
}

func removeAt(held mysql_db.PrivilegeSet, on catalog.Name, privileges []sql.PrivilegeType) {
	switch {
	case on.Table != "":
		held.RemoveTable(on.Database, on.Table, privileges...)
	case on.Database != "":
		// With a database's last privilege, the engine removes those on its tables.
		database := held.Database(on.Database)
		held.RemoveDatabase(on.Database, privileges...)
		for _, table := range database.GetTables() {
			held.AddTable(database.Name(), table.Name(), table.ToSlice()...)
		}
	default:
		held.RemoveGlobalStatic(privileges...)
	}
}

// level reads what follows ON.
func (e edit) level(kind ast.GrantObjectType, level ast.PrivilegeLevel) (on catalog.Name, err error) {
	if level.TableRoutine != "*" {
		on.Table = level.TableRoutine
	}
	on.Database = cmp.Or(level.Database, e.database)
	switch {
	case kind != ast.GrantObjectType_Any && kind != ast.GrantObjectType_Table:
		return on, fault.NotSupported("a privilege on a routine")
	case level == ast.PrivilegeLevel{Database: "*", TableRoutine: "*"}:
		return cluster, nil
	case on.Database == "":
		return on, sql.ErrNoDatabaseSelected.New()
	case strings.EqualFold(on.Database, sql.InformationSchemaDatabaseName):
		return on, sql.ErrDatabaseAccessDeniedForUser.New(e.caller.Name, on.Database)
	}
	return on, nil
}

// In a grant on a whole database, tools escape the characters that MySQL takes for wildcards.
var (
	unescaped     = strings.NewReplacer(`\_`, "_", `\%`, "%", `\\`, `\`)
	escaped       = strings.NewReplacer(`\`, `\\`)
	withoutEscape = strings.NewReplacer(`\%`, "", `\\`, "")
)

// respelled copies privileges, with other names for the databases that are granted whole. As in MySQL, those are stored with their escapes.
func respelled(held mysql_db.PrivilegeSet, names *strings.Replacer) mysql_db.PrivilegeSet {
	held = held.Copy()
	copied := held.Copy()
	changed := slices.DeleteFunc(held.GetDatabases(), func(d sql.PrivilegeSetDatabase) bool { return d.Count() == 0 || names.Replace(d.Name()) == d.Name() })
	for _, database := range changed {
		removeAt(copied, catalog.Name{Database: database.Name()}, database.ToSlice())
	}
	for _, database := range changed {
		addAt(copied, catalog.Name{Database: names.Replace(database.Name())}, database.ToSlice())
	}
	return copied
}

func literally(on catalog.Name) catalog.Name {
	if on.Table == "" {
		on.Database = unescaped.Replace(on.Database)
	}
	return on
}

func isAll(given []ast.Privilege) bool {
	return len(given) == 1 && given[0].Type == ast.PrivilegeType_All
}

// listed reads a list of privileges for a level.
func listed(given []ast.Privilege, on catalog.Name) (privileges []sql.PrivilegeType, err error) {
	if isAll(given) {
		return slices.Clone(allAt(on)), nil
	}
	for _, one := range given {
		privilege, known := sql.PrivilegeTypeFromString(strings.ToUpper(one.String()))
		switch {
		case len(one.Columns) > 0:
			return nil, fault.NotSupported("a privilege on a column")
		case one.Type == ast.PrivilegeType_Dynamic:
			return nil, fault.NotSupported("the privilege %s", strings.ToUpper(one.DynamicName))
		case one.Type == ast.PrivilegeType_Usage:
		case known && (isGrantOption(privilege) || slices.Contains(allAt(on), privilege)):
			privileges = append(privileges, privilege)
		default:
			return nil, refusal(erIllegalGrant, "Illegal GRANT/REVOKE command: %s cannot be held on %s", strings.ToUpper(one.String()), on)
		}
	}
	return privileges, nil
}

// mayPass requires what it takes to grant or revoke privileges: to hold them, and GRANT OPTION.
func (e edit) mayPass(on catalog.Name, privileges []sql.PrivilegeType) error {
	return cmp.Or(e.caller.Require(on, sql.PrivilegeType_GrantOption), e.caller.Require(on, privileges...))
}

func (e edit) grant(stmt *ast.GrantPrivilege) error {
	on, err := e.level(stmt.ObjectType, stmt.PrivilegeLevel)
	switch {
	case err != nil:
		return err
	case stmt.As != nil:
		return fault.NotSupported("GRANT … AS")
	case on.Table == "" && strings.Contains(withoutEscape.Replace(stmt.PrivilegeLevel.Database), "%"):
		return fault.NotSupported("a grant on a pattern of databases (name each one)")
	}
	on = literally(on)
	privileges, err := listed(stmt.Privileges, on)
	if err := cmp.Or(err, e.mayPass(on, privileges)); err != nil {
		return err
	}
	if stmt.WithGrantOption {
		privileges = append(privileges, sql.PrivilegeType_GrantOption)
	}
	grantees, err := e.existing(stmt.To, false, erGrantCreatesUser)
	for _, to := range grantees {
		addAt(e.users[to].PrivilegeSet, on, privileges)
	}
	return err
}

func (e edit) revoke(stmt *ast.RevokePrivilege) error {
	on, err := e.level(stmt.ObjectType, stmt.PrivilegeLevel)
	if err != nil {
		return err
	}
	if on == cluster && isAll(stmt.Privileges) {
		return e.revokeEverything(stmt)
	}
	on = literally(on)
	privileges, err := listed(stmt.Privileges, on)
	if err := cmp.Or(err, e.mayPass(on, privileges)); err != nil {
		return err
	}
	if isAll(stmt.Privileges) {
		privileges = append(privileges, sql.PrivilegeType_GrantOption)
	}
	grantees, err := e.existing(stmt.From, stmt.IgnoreUnknownUser, erNoSuchGrant)
	for _, from := range grantees {
		held := e.users[from].PrivilegeSet
		found := on == cluster || stmt.IfExists || len(heldAt(held, on)) > 0
		removeAt(held, on, privileges)
		if code := erNoSuchGrant; !found {
			if on.Table != "" {
				code = erNoSuchTableGrant
			}
			return refusal(code, "There is no such grant defined for %s on %s", from, on)
		}
	}
	return err
}

// revokeEverything takes an account's privileges at every level. As in MySQL, it keeps its roles.
func (e edit) revokeEverything(stmt *ast.RevokePrivilege) error {
	if err := e.manages(sql.PrivilegeType_CreateUser); err != nil {
		return err
	}
	grantees, err := e.existing(stmt.From, stmt.IgnoreUnknownUser, erNoSuchGrant)
	for _, from := range grantees {
		e.users[from].PrivilegeSet = mysql_db.NewPrivilegeSet()
	}
	return err
}
