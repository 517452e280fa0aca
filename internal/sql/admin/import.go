package admin

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

func (a *Admin) importInto(requests []importRequest) ast.Statement {
	return a.jobQuery("IMPORT INTO", func(call *statement.Call) ([]catalog.Job, error) {
		return a.importOnce(call, requests)
	})
}

func (a *Admin) runImport(call *statement.Call, requests []importRequest) (_ []catalog.Job, err error) {
	parts := make([]imports.Import, len(requests))
	for i, request := range requests {
		if parts[i], err = a.prepareImport(call, request); err != nil {
			return nil, err
		}
	}
	var sent []source.Object // one file may fill several tables
	for i, part := range parts {
		if !source.AreLocal(part.URLs) {
			continue
		}
		sent = append(sent, clientOf(call).take(part.URLs)...)
		for _, url := range part.URLs {
			isNamed := func(file source.Object) bool { return file.URL == url }
			if at := slices.IndexFunc(sent, isNamed); at >= 0 && !slices.Contains(parts[i].Sent, sent[at]) {
				parts[i].Sent = append(parts[i].Sent, sent[at])
			}
		}
	}
	defer func() { a.release(sent...) }()
	var jobs []catalog.Job
	if err = clientOf(call).lend(parts); err == nil {
		jobs, err = a.submitImport(call, parts)
	}
	// Without its files, a repeat of a refused statement would attach to the job that has the label.
	if fault.Is(err, fault.BadInput) && parts[0].Options["label"] != "" && (len(jobs) == 0 || jobs[0].ID == 0) {
		for _, file := range sent {
			clientOf(call).sent[file.URL] = file
		}
		sent = nil
		return jobs, err
	}
	if clientOf(call).leaveFor(parts, err); err != nil {
		return jobs, err
	}
	return a.awaitImport(call, parts[0], jobs, func() bool { return false })
}

// arrivalOf returns the place that an import had when it came, should it be held up. An upload has its own already.
func arrivalOf(call *statement.Call, parts []imports.Import) (arrival order.Arrival, err error) {
	if isDry, _ := strconv.ParseBool(parts[0].Options["dry_run"]); isDry || parts[0].Lender.Turn != "" {
		return arrival, nil
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		place, overwrites := placeFor(parts[i])
		someOverwrites := arrival.Overwrites || overwrites
		arrival, err = session.ArrivalOfImport(call.Context, place, overwrites)
		arrival.Overwrites = someOverwrites
	}
	return arrival, err
}

// prepareImport checks the privileges, and reads the statement in its session.
func (a *Admin) prepareImport(call *statement.Call, request importRequest) (none imports.Import, _ error) {
	name, err := authorizeImport(call, request.table)
	if err != nil {
		return none, err
	}
	copied, err := authorizeSource(call, request)
	if err != nil {
		return none, err
	}
	options, detached := maps.Clone(request.options), false
	if text, ok := options["detached"]; ok {
		if detached, err = strconv.ParseBool(text); err != nil {
			return none, fault.New(fault.BadInput, "the option detached is true or false, not %q", text)
		}
		delete(options, "detached")
	}
	if err := a.Bulk.Sources.CheckProfile(options["profile"], request.urls...); err != nil {
		return none, err
	}
	text, removing := options["replace_where"]
	if removing || strings.EqualFold(options["on_duplicate"], string(plan.Replace)) {
		if err := call.Require(name, sql.PrivilegeType_Delete); err != nil {
			return none, err
		}
	}
	if strings.EqualFold(options["on_duplicate"], string(plan.Update)) {
		if err := call.Require(name, sql.PrivilegeType_Update); err != nil {
			return none, err
		}
	}
	var removes *schema.Condition
	if removing {
		if removes, err = a.readCondition(call.Context, name, "the option replace_where", text); err != nil {
			return none, err
		}
		options["replace_where"] = removes.Text() // a label stands for the values of its variables
	}
	t, from, err := findTables(call, name, copied)
	if err != nil {
		return none, err
	}
	transform, err := a.readTransform(call.Context, t, request)
	if err != nil {
		return none, err
	}
	access := call.Access()
	access.Detached = detached && access.Task.ID == 0 // an event's run lasts as long as its job
	return imports.Import{
		Table: t, Columns: request.columns, URLs: request.urls, From: from, Options: options, Removes: removes, Transform: transform,
		Session: call.ID(), Access: access, TimeZone: session.TimeZone(call.Context), LockWait: session.LockWait(call.Context),
		KeepZeroID: sql.LoadSqlMode(call.Context).ModeEnabled(sql.NoAutoValueOnZero), Connection: sqltype.ConnectionOf(call.Context),
	}, nil
}

func (a *Admin) submitImport(call *statement.Call, parts []imports.Import) ([]catalog.Job, error) {
	arrival, err := arrivalOf(call, parts)
	if err != nil {
		return nil, err
	} else if inLine := clientOf(call).inLine; len(inLine) == 1 {
		parts[0].InLine = inLine[0]
	}
	submitted, err := a.Bulk.Imports.ImportAll(catalog.WithArrival(call, arrival), parts)
	clientOf(call).LeaveLine()
	for _, earlier := range submitted {
		if err == nil && earlier.Attached && earlier.Ended() {
			err = a.checkNotLost(call, earlier)
		}
	}
	return submitted, err
}

// awaitImport waits for the jobs unless they are detached. See statement.Await for cancels.
func (a *Admin) awaitImport(call *statement.Call, first imports.Import, submitted []catalog.Job, cancels func() bool) ([]catalog.Job, error) {
	if first.Removes != nil || strings.EqualFold(first.Options["on_duplicate"], string(plan.Update)) {
		admission.StepAside(call) // it may wait for imports that are in this node's line
	}
	if first.Access.Detached {
		go a.keepTurn(admission.Pass(a.Bulk.Life, call), submitted[0].ID, admission.Prolong(call))
		return submitted, nil
	}
	return a.awaitAll(call, submitted, cancels)
}

// keepTurn has a detached job count as the statement that waited for it would. By the time limit its turn has lapsed.
func (a *Admin) keepTurn(ctx context.Context, job uint64, done func()) {
	defer done()
	ctx, cancel := context.WithTimeout(ctx, deadline.Call)
	defer cancel()
	_, err := goroutines.Try("watching a detached job", func() (any, error) {
		if err := a.Catalog.WhileRunning(ctx, job); err != nil {
			return nil, err
		}
		return nil, a.awaitEnd(ctx, job)
	})
	if err != nil {
		admission.StepAside(ctx)
	}
}

// awaitEnd covers a job that this node's copy of the catalog does not have yet.
func (a *Admin) awaitEnd(ctx context.Context, job uint64) error {
	_, err := a.Catalog.Await(ctx, job)
	return err
}

// awaitAll is statement.Await for the jobs of one statement. Partners have one outcome, but dry runs each their own.
func (a *Admin) awaitAll(
	call *statement.Call, submitted []catalog.Job, cancels func() bool,
) (all []catalog.Job, failure error) {
	for _, job := range submitted {
		if job.State == catalog.Succeeded && (job.Attached || job.Group != 0) { // its submission or its loader has confirmed it
			all = append(all, job)
			continue
		}
		cancels := func() bool { return !job.Attached && cancels() } // an earlier statement's job is not this one's to end
		ended, err := statement.Await(call, a.Catalog, job.ID, cancels)
		ended.Attached = job.Attached
		all = append(all, ended)
		if ended.Joint.EndedBy != 0 {
			_, err = statement.Await(call, a.Catalog, ended.Joint.EndedBy, cancels)
		}
		switch {
		case err == nil:
		case job.Kind != catalog.DryRun:
			return all, err
		case failure == nil:
			failure = err
		default:
			first := fault.From(failure)
			failure = fault.New(first.Kind, "%v; %v", failure, err).WithCode(first.Code)
		}
	}
	return all, failure
}

// authorizeImport asks for more than INSERT, since an import holds its table.
func authorizeImport(call *statement.Call, table ast.TableName) (statement.Name, error) {
	name, err := call.AuthorizeAny(table, sql.PrivilegeType_Insert)
	if err != nil {
		return name, err
	}
	return name, call.Require(statement.Name{Database: name.Database}, sql.PrivilegeType_LockTables)
}

// authorizeSource returns the name after FROM TABLE, or nil for files.
func authorizeSource(call *statement.Call, request importRequest) (*statement.Name, error) {
	if source.AreLocal(request.urls) { // the nodes read nothing of their own
		return nil, nil
	} else if request.from.IsEmpty() {
		return nil, call.Require(cluster, sql.PrivilegeType_File)
	}
	name, err := call.AuthorizeAny(request.from, sql.PrivilegeType_Select)
	return &name, err
}

// findTables reads both in one view, since a swap between two would make them one table.
func findTables(call *statement.Call, name statement.Name, copied *statement.Name) (target, from *schema.Table, err error) {
	view, err := call.Latest()
	if err == nil && copied != nil {
		from, err = view.Find(*copied)
	}
	if err == nil {
		target, err = view.Find(name)
	}
	return target, from, err
}
