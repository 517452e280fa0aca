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
	submit := func(call *statement.Call, options map[string]string) ([]catalog.Job, error) {
		if err := refuseOthers(options, "UNDO", "detached"); err != nil {
			return nil, err
		}
		return a.undo(call, id)
	}
	return a.jointStatement("UNDO IMPORT JOB", readOptions(t), submit)
}

// undo needs what an import with replace_where does.
func (a *Admin) undo(call *statement.Call, id uint64) ([]catalog.Job, error) {
	loads, err := a.Bulk.FindUndoable(call, id)
	if err != nil {
		return nil, err
	}
	for _, u := range loads {
		if err := call.Require(fence.NameOf(u.Table), sql.PrivilegeType_Insert, sql.PrivilegeType_Delete); err != nil {
			return nil, err
		}
		if err := call.Require(statement.Name{Database: u.Table.Database}, sql.PrivilegeType_LockTables); err != nil {
			return nil, err
		}
	}
	return a.Bulk.Undo(call, loads, call.Access(), session.LockWait(call.Context))
}
