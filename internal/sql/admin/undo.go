package admin

import (
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// readUndo reads UNDO IMPORT JOB id [WITH options].
func (a *Admin) readUndo(t *tokens) ast.Statement {
	t.need("IMPORT", "JOB")
	id := t.number("a job id")
	return a.jobStatement("UNDO IMPORT JOB", readOptions(t), func(call *statement.Call, options map[string]string) (catalog.Job, error) {
		if err := refuseOthers(options, "UNDO", "detached"); err != nil {
			return catalog.Job{}, err
		}
		return a.undo(call, id)
	})
}

// undo needs what an import with replace_where does.
func (a *Admin) undo(call *statement.Call, id uint64) (none catalog.Job, _ error) {
	load, table, err := a.Bulk.FindUndoable(call, id)
	if err != nil {
		return none, err
	}
	if err := call.Require(fence.NameOf(table), sql.PrivilegeType_Insert, sql.PrivilegeType_Delete); err != nil {
		return none, err
	}
	if err := call.Require(statement.Name{Database: table.Database}, sql.PrivilegeType_LockTables); err != nil {
		return none, err
	}
	return a.Bulk.Undo(call, load, table, call.Access(), session.LockWait(call.Context))
}
