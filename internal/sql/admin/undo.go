package admin

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// readUndo reads UNDO IMPORT JOB id [WITH options].
func (a *Admin) readUndo(t *tokens) ast.Statement {
	t.need("IMPORT", "JOB")
	id := t.number("a job id")
	submit := func(call *statement.Call, options map[string]string) ([]catalog.Job, error) {
		reload, err := takeSwitch(options, "reload")
		if err = cmp.Or(err, refuseOthers(options, "UNDO", "detached and reload")); err != nil {
			return nil, err
		}
		return a.undo(call, id, reload)
	}
	return a.jointStatement("UNDO IMPORT JOB", readOptions(t), submit)
}

func (a *Admin) undo(call *statement.Call, id uint64, reload bool) ([]catalog.Job, error) {
	loads, err := a.Bulk.Changes.FindUndoable(call, id)
	for i := 0; i < len(loads) && err == nil; i++ {
		err = authorizeUndo(call, order.NameOf(loads[i].Table))
	}
	if err != nil {
		return nil, cmp.Or(a.authorizeToKnow(call, id), err)
	}
	return a.Bulk.Changes.Undo(call, loads, reload, call.Access(), session.LockWait(call.Context))
}

// authorizeUndo requires what an import with replace_where does.
func authorizeUndo(call *statement.Call, table statement.Name) error {
	return cmp.Or(call.Require(table, sql.PrivilegeType_Insert, sql.PrivilegeType_Delete),
		call.Require(statement.Name{Database: table.Database}, sql.PrivilegeType_LockTables))
}

// authorizeToKnow guards the reason for which a job cannot be undone, since that tells its table, kind or state.
func (a *Admin) authorizeToKnow(call *statement.Call, id uint64) error {
	job, err := a.Catalog.Job(call, id)
	if err != nil && !fault.Is(err, fault.NotFound) {
		return err
	} else if err == nil && (call.Caller().Owns(job) || job.Joint.ID() == 0 && call.Has(job.Name(), sql.PrivilegeType_Insert)) {
		return nil
	}
	return call.Require(cluster, sql.PrivilegeType_Process)
}
