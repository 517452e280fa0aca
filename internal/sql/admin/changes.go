package admin

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/bulk/change"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// changePrivileges are what the job of each kind of statement checks again at its turn.
var changePrivileges = map[fence.Kind]sql.PrivilegeType{
	fence.Insert: sql.PrivilegeType_Insert, fence.Update: sql.PrivilegeType_Update, fence.Delete: sql.PrivilegeType_Delete,
}

// ChangesJob returns what applies a statement's file of changes, and then gives that statement's result.
func (a *Admin) ChangesJob(changes change.Changes, result func(*sql.Context) sql.Row) ast.Statement {
	return statement.Query(strings.ToUpper(string(changes.Kind)), types.OkResultSchema, func(call *statement.Call) ([]sql.Row, error) {
		if err := requireToWrite(call, changes.Target, changePrivileges[changes.Kind]); err != nil {
			return nil, err
		}
		changes.Access, changes.Patience = call.Access(), patienceOf(call)
		record, err := a.Bulk.Changes.Apply(call, changes)
		if err == nil {
			_, err = a.awaitWrite(call, record)
		}
		if err != nil {
			return nil, err
		}
		return []sql.Row{result(call.Context)}, nil
	})
}

// requireToWrite also requires CREATE for a table that has no ID yet.
func requireToWrite(call *statement.Call, t *schema.Table, privilege sql.PrivilegeType) error {
	if t.ID == 0 {
		return call.Require(order.NameOf(t), privilege, sql.PrivilegeType_Create)
	}
	return call.Require(order.NameOf(t), privilege)
}

func patienceOf(call *statement.Call) change.Patience {
	return change.Patience{
		ForTable: session.LockWait(call.Context), OnceClaimed: session.LockWaitTimeout(call.Context), Lender: PlaceOf(call).offer(),
	}
}

// awaitWrite waits for the job of a statement, which only KILL cancels.
func (a *Admin) awaitWrite(call *statement.Call, record catalog.Job) (catalog.Job, error) {
	ended, err := statement.Await(call, a.Catalog, record.ID, func() bool { return call.Killed() && !a.Bulk.Stopping() })
	PlaceOf(call).noteJob(ended)
	session.Of(call.Context).NoteJob(ended)
	session.Of(call.Context).Effect = session.Effect{Job: &ended}
	return ended, err
}
