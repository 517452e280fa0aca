package admin

import (
	"maps"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

func (a *Admin) importInto(request importRequest) ast.Statement {
	return statement.Query("IMPORT INTO", jobs.schema(), func(call *statement.Call) ([]sql.Row, error) {
		submitted, err := a.runImport(call, request)
		return jobs.rows(submitted), err
	})
}

func (a *Admin) runImport(call *statement.Call, request importRequest) (submitted catalog.Job, err error) {
	// INSERT alone is not enough: an import holds its table, and reads with the nodes' credentials.
	name, err := call.Authorize(request.table, sql.PrivilegeType_Insert)
	if err != nil {
		return submitted, err
	}
	if err := call.Require(statement.Name{Database: name.Database}, sql.PrivilegeType_LockTables); err != nil {
		return submitted, err
	}
	source, err := authorizeSource(call, request.from)
	if err != nil {
		return submitted, err
	}
	options, detached := maps.Clone(request.options), false
	if text, ok := options["detached"]; ok {
		if detached, err = strconv.ParseBool(text); err != nil {
			return submitted, fault.New(fault.BadInput, "the option detached is true or false, not %q", text)
		}
		delete(options, "detached")
	}
	text, removing := options["replace_where"]
	if removing || strings.EqualFold(options["on_duplicate"], string(plan.Replace)) {
		if err := call.Require(name, sql.PrivilegeType_Delete); err != nil {
			return submitted, err
		}
	}
	var removes *schema.Condition
	if removing {
		if removes, err = a.readCondition(call.Context, name, "the option replace_where", text); err != nil {
			return submitted, err
		}
		options["replace_where"] = removes.Text() // a label stands for the values of its variables
	}
	t, from, err := findTables(call, name, source)
	if err != nil {
		return submitted, err
	}
	transform, err := a.readTransform(call.Context, t, request)
	if err != nil {
		return submitted, err
	}
	access := call.Access()
	access.Detached = detached
	submitted, err = a.Bulk.Import(call, job.Import{
		Table: t, Columns: request.columns, URLs: request.urls, From: from, Options: options, Removes: removes, Transform: transform,
		Access: access, TimeZone: session.TimeZone(call.Context), LockWait: session.LockWait(call.Context),
		KeepZeroID: sql.LoadSqlMode(call.Context).ModeEnabled(sql.NoAutoValueOnZero), Connection: sqltype.ConnectionOf(call.Context),
	})
	if err == nil && submitted.Attached && submitted.Ended() {
		err = a.checkNotLost(call, submitted)
	}
	if err != nil || detached {
		return submitted, err
	}
	ended, err := statement.Await(call, a.Catalog, submitted.ID, func() bool { return false })
	ended.Attached = submitted.Attached
	return ended, err
}

// authorizeSource returns the name after FROM TABLE, or nil for files.
func authorizeSource(call *statement.Call, table ast.TableName) (*statement.Name, error) {
	if table.IsEmpty() {
		return nil, call.Require(cluster, sql.PrivilegeType_File)
	}
	name, err := call.Authorize(table, sql.PrivilegeType_Select)
	return &name, err
}

// findTables reads both in one view, since a swap between two would make them one table.
func findTables(call *statement.Call, name statement.Name, source *statement.Name) (target, from *schema.Table, err error) {
	view, err := call.Latest()
	if err == nil && source != nil {
		from, err = view.Find(*source)
	}
	if err == nil {
		target, err = view.Find(name)
	}
	return target, from, err
}
