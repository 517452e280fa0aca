package admin

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/change"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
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
		return call.Require(fence.NameOf(t), privilege, sql.PrivilegeType_Create)
	}
	return call.Require(fence.NameOf(t), privilege)
}

type turnKey struct{}

// WithTurn returns the context of a write whose jobs take its turn over, once it has one.
func WithTurn(ctx context.Context, turn *fence.Turn) context.Context {
	return context.WithValue(ctx, turnKey{}, turn)
}

func patienceOf(call *statement.Call) change.Patience {
	patience := change.Patience{ForTable: session.LockWait(call.Context), OnceClaimed: session.LockWaitTimeout(call.Context)}
	if turn, ok := call.Value(turnKey{}).(*fence.Turn); ok && patience.ForTable != job.TriedWait {
		patience.Turn = *turn
	}
	return patience
}

// OvertakenError is that of a DELETE or an UPDATE whose job held its table beside loads. Those come after the statement,
// so it may run again only in a way that leaves alone the rows loaded Since.
type OvertakenError struct {
	Cause error
	Since mvcc.Timestamp
}

func (e OvertakenError) Error() string { return e.Cause.Error() }
func (e OvertakenError) Unwrap() error { return e.Cause }

// awaitWrite waits for the job of a statement, which only KILL cancels.
func (a *Admin) awaitWrite(call *statement.Call, record catalog.Job) (catalog.Job, error) {
	record, err := statement.Await(call, a.Catalog, record.ID, func() bool { return call.Killed() && !a.Bulk.Stopping() })
	changesRows := record.Kind == fence.Delete || record.Kind == fence.Update
	if err == nil || !changesRows || record.FirstVersion() == 0 {
		return record, err
	}
	// One that has used up its wait must not begin another.
	if fault.Is(err, fault.LockWait) || a.mayBeOvertaken(call, record) {
		err = OvertakenError{err, record.FirstVersion()}
	}
	return record, err
}

// mayBeOvertaken is false if no load has been published in a job's table since it claimed that, and none is under way.
func (a *Admin) mayBeOvertaken(call *statement.Call, ended catalog.Job) bool {
	jobs, _ := a.Catalog.Unsettled() // before the table, so that a load which ends in between is not missed
	if slices.ContainsFunc(jobs, func(other *catalog.Job) bool {
		return other.Table == ended.Table && other.ID != ended.ID && !other.Ended() && !other.AdmitsLoads
	}) {
		return true
	}
	_, view, err := a.Catalog.Now(call)
	if err != nil {
		return true
	}
	t, found := view.TableByID(ended.Table)
	return !found || t.LastLoad > ended.FirstVersion()
}
