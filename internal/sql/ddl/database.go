package ddl

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

func (r *Runner) changeDatabase(call *statement.Call, stmt *ast.DBDDL) error {
	privilege := sql.PrivilegeType_Create
	switch stmt.Action {
	case ast.DropStr:
		privilege = sql.PrivilegeType_Drop
	case ast.AlterStr:
		return fault.NotSupported("ALTER DATABASE")
	}
	if err := call.Require(statement.Name{Database: stmt.DBName}, privilege); err != nil {
		return err
	}
	if name := strings.ToLower(stmt.DBName); name == "mysql" || name == "information_schema" {
		return fault.New(fault.Denied, "Access to system schema '%s' is rejected.", name).WithCode(3552)
	}
	if stmt.Action == ast.CreateStr {
		return r.createDatabase(call, stmt)
	}
	err := r.migrate(call, fence.DropDatabase(stmt.DBName), session.LockWait(call.Context))
	if err == nil && strings.EqualFold(call.GetCurrentDatabase(), stmt.DBName) {
		call.SetCurrentDatabase("")
	}
	return noteIfAllowed(call, err, stmt.IfExists, fault.NotFound)
}

func (r *Runner) createDatabase(call *statement.Call, stmt *ast.DBDDL) error {
	if err := schema.CheckName(stmt.DBName); err != nil {
		return err
	}
	// The engine checks a database's privileges by the part of its name before a slash.
	if strings.Contains(stmt.DBName, "/") {
		return fault.New(fault.BadInput, "Incorrect database name '%s'", stmt.DBName).WithCode(1102)
	}
	var charset, collate string
	for _, option := range stmt.CharsetCollate {
		switch strings.ToLower(option.Type) {
		case "character set", "charset":
			charset = option.Value
		case "collate":
			collate = option.Value
		}
	}
	server, _ := call.GetSessionVariable(call.Context, "collation_server") // the engine defines it
	if inheritsCollation(charset, collate) && strings.HasPrefix(fmt.Sprint(server), strings.ToLower(charset)) {
		collate = fmt.Sprint(server)
	}
	collation, err := readCollation(charset, collate, "")
	if err != nil {
		return err
	}
	err = r.Catalog.CreateDatabase(call.UnderLocks(), catalog.Database{Name: stmt.DBName, Collation: collation})
	return noteIfAllowed(call, err, stmt.IfNotExists, fault.Exists)
}
