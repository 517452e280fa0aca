package ddl

import (
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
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
	if err := schema.CheckOwnDatabase(stmt.DBName); err != nil {
		return err
	}
	if stmt.Action == ast.CreateStr {
		return r.createDatabase(call, stmt)
	}
	err := r.drop(call, fence.DropDatabase(stmt.DBName, time.Now()))
	if err == nil && strings.EqualFold(call.GetCurrentDatabase(), stmt.DBName) {
		call.SetCurrentDatabase("")
	}
	return noteIfAllowed(call, err, stmt.IfExists, fault.NotFound)
}

func (r *Runner) createDatabase(call *statement.Call, stmt *ast.DBDDL) error {
	if err := schema.CheckDatabaseName(stmt.DBName); err != nil {
		return err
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
