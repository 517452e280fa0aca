package account

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// This file decides who sees the stored values that a job's errors quote. It goes by what the job reads, by the kind
// of its error, and by whether that error is marked as fault.Error.Stored. It never goes by the words of a message.

// summaries stand in for the messages of the kinds that may quote a value.
var summaries = map[fault.Kind]string{
	fault.Duplicate: "the job found a duplicate key",
	fault.BadInput:  "the job refused a row or a definition",
	fault.Internal:  "the job met an internal error",
	fault.Corrupt:   "the job met damaged data",
}

// MayQuoteRows reports whether a statement's error could hold a stored value.
func MayQuoteRows(err *fault.Error) bool { return err.Stored || summaries[err.Kind] != "" }

// Nobody is a caller who has no account, such as a reader of the status page.
func Nobody() *Caller { return &Caller{held: mysql_db.NewPrivilegeSet(), gone: true} }

// RedactJob returns a job whose error quotes no stored value that the caller may not read.
func (c *Caller) RedactJob(job catalog.Job) catalog.Job {
	if job.Error == nil || c.seesError(job) {
		return job
	}
	kind := job.Error.Kind
	job.Error = fault.New(kind, "%s; SHOW IMPORT JOB %d has the details for users with the SELECT privilege on its tables",
		summaries[kind], job.ID).WithCode(job.Error.Code)
	return job
}

func (c *Caller) seesError(job catalog.Job) bool {
	switch {
	case summaries[job.Error.Kind] == "":
		return true
	case !c.readsSource(job):
		return false
	case c.reads(job, job.Name()):
		return true
	case job.Error.Stored || !job.MarksStored || job.Error.Kind == fault.Corrupt: // damage is located by its key
		return false
	case job.Kind == fence.Restore: // its rows are a table's, but it names the backup's files
		return job.Error.Kind == fault.BadInput
	case job.Kind != catalog.Import && job.Kind != catalog.DryRun:
		return false
	case job.Error.Kind == fault.Duplicate: // the owner has sent that key, and an INSERT would tell as much
		return c.Owns(job)
	default:
		return true
	}
}

// RedactRow is RedactJob for one of a job's bad rows.
func (c *Caller) RedactRow(job catalog.Job, row catalog.BadRow) catalog.BadRow {
	const withheld = "the cause needs the SELECT privilege to be shown"
	switch {
	case !c.readsSource(job):
		return catalog.BadRow{File: job.Source, Column: row.Column, Cause: withheld}
	case c.reads(job, job.Name()):
	case job.Kind == fence.Rewrite, job.Kind == fence.RewritePass, !c.Owns(job) && (row.Taken || !job.MarksStored):
		row.Cause = withheld
	default:
		row.Cause = cmp.Or(row.Redacted, row.Cause)
	}
	return row
}

// reads reports whether the caller may read one of a job's tables. A temporary one takes no privilege, and is its owner's.
func (c *Caller) reads(job catalog.Job, table catalog.Name) bool {
	return c.Has(table, sql.PrivilegeType_Select) || schema.IsTemporary(table.Database) && c.Owns(job)
}

// readsSource reports whether the caller may read the table that a job copies, if it copies one.
// The record does not quote that name, so one with several dots must be readable wherever it is split.
func (c *Caller) readsSource(job catalog.Job) bool {
	if job.Source == fence.QuerySource { // its record does not name the tables, which its owner could read
		return c.Owns(job) || c.Has(cluster, sql.PrivilegeType_Select)
	}
	name, copies := strings.CutPrefix(job.Source, "TABLE ")
	if !copies {
		return true
	}
	var tables []catalog.Name
	for i, char := range name {
		if char == '.' {
			tables = append(tables, catalog.Name{Database: name[:i], Table: name[i+1:]})
		}
	}
	return !slices.ContainsFunc(tables, func(table catalog.Name) bool { return !c.reads(job, table) })
}
