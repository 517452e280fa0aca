package admin

import (
	"cmp"
	"reflect"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/sql/planner"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// readBeneath takes an INSERT whose source is a view, and has it read that view's table. A job shows its user the table and
// the condition, so one who may not read the table is left with a diverted statement, which is slower.
func (j *SelectJob) readBeneath(ctx *sql.Context) error {
	refusal := tables.NotTable(j.source)
	if j.insert == nil || j.isUnfolded {
		return refusal
	}
	var query *ast.Select
	err := session.Peek(ctx, func() (err error) {
		query, j.views, err = planner.Planner{Engine: j.admin.engine}.Unfold(ctx, j.insert.Rows.(*ast.Select), j.placeholders)
		return err
	})
	if err != nil { // the statement meets any error again
		return refusal
	}
	testhook.Wait(ctx, "after-unfolding")
	insert := *j.insert
	insert.Rows = query
	j.insert, j.isUnfolded = &insert, true
	return cmp.Or(j.read(ctx, query.From, query.Where), j.admin.caller(ctx).Require(j.source, sql.PrivilegeType_Select))
}

// requireViews refuses a job whose views have changed since its statement began.
func (j *SelectJob) requireViews(call *statement.Call) error {
	if len(j.views) == 0 {
		return nil
	}
	defined, err := call.Latest()
	if err != nil {
		return err
	}
	for _, v := range j.views {
		if now, _ := defined.FindView(tables.NameOfView(v)); !reflect.DeepEqual(now, v) {
			return tables.NotTable(tables.NameOfView(v))
		}
	}
	return nil
}
