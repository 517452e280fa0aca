package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/sql/statement"
)

var jobs = result[catalog.Job]{
	{"job_id", types.Uint64, func(j catalog.Job) any { return j.ID }},
	{"table_name", types.Text, func(j catalog.Job) any { return j.TableName }},
	{"state", types.Text, func(j catalog.Job) any { return j.Status() }},
	{"phase", types.Text, func(j catalog.Job) any { return j.Progress.Phase }},
	{"schema_generation", types.Uint64, func(j catalog.Job) any { return j.Generation }},
	{"replans", types.Int64, func(j catalog.Job) any { return int64(j.Replans) }},
	{"files", types.Int64, func(j catalog.Job) any { return j.Progress.Files }},
	{"bytes", types.Int64, func(j catalog.Job) any { return j.Progress.Bytes }},
	{"rows", types.Int64, func(j catalog.Job) any { return j.Progress.Rows }},
	{"skipped_rows", types.Int64, func(j catalog.Job) any { return j.Progress.SkippedRows }},
	{"skipped_lines", types.Int64, func(j catalog.Job) any { return j.Progress.SkippedLines }},
	{"progress", types.Float64, func(j catalog.Job) any { return j.Progress.Fraction }},
	{"label", types.Text, func(j catalog.Job) any { return orNull(j.Label) }},
	{"error", types.LongText, func(j catalog.Job) any { return orNull(failure(j).Message) }},
	{"error_kind", types.Text, func(j catalog.Job) any { return orNull(string(failure(j).Kind)) }},
	{"error_code", types.Int64, func(j catalog.Job) any { return orNull(int64(failure(j).Code)) }},
	{"kind", types.Text, func(j catalog.Job) any { return string(j.Kind) }},
	{"database_name", types.Text, func(j catalog.Job) any { return j.Database }},
	{"source", types.LongText, func(j catalog.Job) any { return j.Source }},
	{"user", types.Text, func(j catalog.Job) any { return j.User }},
	{"waiting_for", types.Uint64, func(j catalog.Job) any { return orNull(j.WaitingFor) }},
	{"bytes_done", types.Int64, func(j catalog.Job) any { return j.Progress.BytesDone }},
	{"output_files", types.Int64, func(j catalog.Job) any { return int64(j.Progress.OutputFiles) }},
	{"file_bound", types.Int64, func(j catalog.Job) any { return int64(j.Progress.FileBound) }},
	{"created", types.DatetimeMaxPrecision, func(j catalog.Job) any { return instant(j.Created) }},
	{"finished", types.DatetimeMaxPrecision, func(j catalog.Job) any { return instant(j.Finished) }},
	{"timeline", types.JSON, timeline},
	{"skipped_files", types.Int64, func(j catalog.Job) any { return j.Progress.SkippedFiles }},
	{"ignored_files", types.Int64, func(j catalog.Job) any { return j.Progress.IgnoredFiles }},
	{"attached", types.Boolean, func(j catalog.Job) any { return j.Attached }},
	{"replaced_rows", types.Int64, func(j catalog.Job) any { return j.Progress.ReplacedRows }},
	{"duplicate_rows", types.Int64, func(j catalog.Job) any { return j.Progress.DuplicateRows }},
	{"deleted_rows", types.Int64, func(j catalog.Job) any { return j.Progress.DeletedRows }},
	{"filtered_rows", types.Int64, func(j catalog.Job) any { return j.Progress.FilteredRows }},
	{"slowed_by", types.Text, func(j catalog.Job) any { return orNull(j.SlowedBy(time.Now())) }},
	{"joint_id", types.Uint64, func(j catalog.Job) any { return orNull(j.Joint.ID()) }},
	{"warning", types.LongText, func(j catalog.Job) any { return orNull(j.Progress.Doubt) }},
}

// jobQuery is a statement whose result is some jobs.
func (a *Admin) jobQuery(name string, run func(*statement.Call) ([]catalog.Job, error)) ast.Statement {
	return jobs.query(name, func(call *statement.Call) ([]catalog.Job, error) {
		shown, err := run(call)
		if err == nil {
			a.Catalog.TimeEnds(call, shown)
			for _, job := range shown {
				if job.Progress.Doubt != "" {
					call.Warn(mysql.ERUnknownError, "%s", job.Progress.Doubt)
				}
			}
		}
		return shown, err
	})
}

func failure(job catalog.Job) fault.Error {
	if job.Error == nil {
		return fault.Error{}
	}
	return *job.Error
}

func timeline(job catalog.Job) any {
	end := job.Finished
	if !job.Ended() {
		end = time.Now()
	}
	phases := make([]any, len(job.Timeline))
	for i, start := range slices.Backward(job.Timeline) {
		phases[i] = map[string]any{"phase": start.Phase, "seconds": max(0, end.Sub(start.At)).Round(time.Millisecond).Seconds()}
		end = start.At
	}
	return types.JSONDocument{Val: phases}
}

// job reads a job for its owner, or for a caller with the privilege over others' jobs.
// A part of a larger job comes with that job's owner and table, since it has no owner and fills a hidden table.
func (a *Admin) job(call *statement.Call, id uint64, overOthers sql.PrivilegeType) (catalog.Job, error) {
	job, err := a.Catalog.Job(call, id)
	a.Catalog.KeepSuccesses(call, job)
	if err == nil && job.Parent != 0 {
		job, err = a.asItsParents(call, job)
	}
	if err == nil && !call.Caller().Owns(job) {
		err = call.Require(cluster, overOthers)
	}
	return call.Caller().RedactJob(job), err
}

func (a *Admin) asItsParents(ctx context.Context, part catalog.Job) (catalog.Job, error) {
	parent, err := a.Catalog.Job(ctx, part.Parent)
	if fault.Is(err, fault.NotFound) {
		return part, nil
	}
	part.User, part.Host, part.AccountID = parent.User, parent.Host, parent.AccountID
	if parent.TableName != "" {
		part.Database, part.TableName = parent.Database, parent.TableName
	}
	return part, err
}

func (a *Admin) showJobs(wanted filter) ast.Statement {
	return statement.Query("SHOW IMPORT JOBS", jobs.schema(), func(call *statement.Call) ([]sql.Row, error) {
		all, err := a.Catalog.Jobs(call)
		if err != nil {
			return nil, err
		}
		if !call.Has(cluster, sql.PrivilegeType_Process) {
			all = slices.DeleteFunc(all, func(job catalog.Job) bool { return !call.Caller().Owns(job) })
		}
		a.Catalog.KeepSuccesses(call, all...)
		a.Catalog.TimeEnds(call, all)
		caller := call.Caller()
		for i, job := range all { // before the filter, which could otherwise probe the message
			all[i] = caller.RedactJob(job)
		}
		return wanted.apply(call.Context, a.engine.Analyzer.Catalog, jobs.schema(), jobs.rows(all...))
	})
}

func (a *Admin) showJob(id uint64) ast.Statement {
	return a.jobQuery("SHOW IMPORT JOB", func(call *statement.Call) ([]catalog.Job, error) {
		job, err := a.job(call, id, sql.PrivilegeType_Process)
		return []catalog.Job{job}, err
	})
}

func (a *Admin) controlJob(verb string, id uint64, control func(context.Context, uint64) error) ast.Statement {
	return statement.Exec(verb+" IMPORT JOB", func(call *statement.Call) error {
		if _, err := a.job(call, id, sql.PrivilegeType_Super); err != nil {
			return err
		}
		return control(call.UnderLocks(), id)
	})
}

var badRows = result[catalog.BadRow]{
	{"file", types.LongText, func(r catalog.BadRow) any { return r.File }},
	{"line", types.Int64, func(r catalog.BadRow) any { return r.Line }},
	{"column", types.Text, func(r catalog.BadRow) any { return orNull(r.Column) }},
	{"cause", types.LongText, func(r catalog.BadRow) any { return r.Cause }},
}

func (a *Admin) showErrors(id uint64) ast.Statement {
	return badRows.query("SHOW IMPORT ERRORS", func(call *statement.Call) ([]catalog.BadRow, error) {
		job, err := a.job(call, id, sql.PrivilegeType_Process)
		if err != nil {
			return nil, err
		}
		rows, err := a.Catalog.BadRows(call, id)
		caller := call.Caller()
		for i, row := range rows {
			rows[i] = caller.RedactRow(job, row)
		}
		return rows, err
	})
}

// place is a waiter's place in its table's queue, from 1. An upload that they wait for has 0.
type place struct {
	fence  catalog.Fence
	number int
}

func (p place) waiter() catalog.Waiter {
	if p.number == 0 {
		return catalog.Waiter{What: "upload"}
	}
	return p.fence.Waiters[p.number-1]
}

func (p place) waitingFor() uint64 {
	if p.number == 0 {
		return 0
	}
	return cmp.Or(p.waiter().For, p.fence.Holder)
}

var queue = result[place]{
	{"database_name", types.Text, func(p place) any { return p.fence.Database }},
	{"table_name", types.Text, func(p place) any { return p.fence.TableName }},
	{"place", types.Int64, func(p place) any { return int64(p.number) }},
	{"statement", types.LongText, func(p place) any { return p.waiter().What }},
	{"job_id", types.Uint64, func(p place) any { return orNull(p.waiter().Job) }},
	{"waiting_for", types.Uint64, func(p place) any { return orNull(p.waitingFor()) }},
	{"since", types.DatetimeMaxPrecision, func(p place) any { return instant(p.waiter().Since) }},
}

// showQueue lists the waiters for the tables that the caller could wait for too.
func (a *Admin) showQueue() ast.Statement {
	seeing := []sql.PrivilegeType{
		sql.PrivilegeType_Process, sql.PrivilegeType_Alter, sql.PrivilegeType_Index, sql.PrivilegeType_Drop, sql.PrivilegeType_Insert,
	}
	return queue.query("SHOW IMPORT QUEUE", func(call *statement.Call) (places []place, err error) {
		fences, err := a.Catalog.Fences(call)
		for _, fence := range fences {
			table := statement.Name{Database: fence.Database, Table: fence.TableName}
			if slices.ContainsFunc(seeing, func(privilege sql.PrivilegeType) bool { return call.Has(table, privilege) }) {
				if fence.Upload {
					places = append(places, place{fence, 0})
				}
				for i := range fence.Waiters {
					places = append(places, place{fence, i + 1})
				}
			}
		}
		return places, err
	})
}
