package admin

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/sql/statement"
)

// importError is a row of information_schema.import_errors.
type importError struct {
	*fence.Rejects
	catalog.BadRow
}

func importErrorsTable() listedTable {
	return schemaTable("import_errors", result[importError]{
		{"job_id", types.Uint64, func(e importError) any { return e.ID }},
		{"pipeline_name", nameText, func(e importError) any { return orNull(e.Pipeline) }},
		{"url", types.LongText, func(e importError) any { return e.File }},
		{"line", types.Int64, func(e importError) any { return e.Line }},
		{"error", types.LongText, func(e importError) any { return e.Cause }},
		{"row_text", types.LongText, func(e importError) any { return orNull(e.Text) }},
		{"column_name", nameText, func(e importError) any { return orNull(e.Column) }},
		{"database_name", nameText, func(e importError) any { return e.Database }},
		{"table_name", nameText, func(e importError) any { return e.Table }},
		{"job_state", types.Text, func(e importError) any { return string(e.State) }},
	}, (*Admin).listImportErrors)
}

func (a *Admin) listImportErrors(call *statement.Call, equal map[string]string, yield func(importError) bool) error {
	const jobsAtOnce = 8
	job, _ := strconv.ParseUint(equal["job_id"], 10, 64) // 0 stands for all
	all, err := a.Catalog.Rejects(call, job)
	if err != nil {
		return err
	}
	caller := call.Caller()
	pipeline, byPipeline := equal["pipeline_name"]
	all = slices.DeleteFunc(all, func(r fence.Rejects) bool {
		return byPipeline && !strings.EqualFold(pipeline, r.Pipeline) || !caller.Owns(r.Job()) && !caller.Has(cluster, sql.PrivilegeType_Process)
	})
	for some := range slices.Chunk(all, jobsAtOnce) {
		// They are unpacked one at a time, since each job may have 100,000.
		unpack := make([]func() ([]catalog.BadRow, error), len(some))
		var reads goroutines.Group
		for i := range some {
			reads.Go(func() (err error) {
				unpack[i], err = a.Catalog.ReadRejects(call, &some[i])
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		for i := range some {
			rows, err := unpack[i]()
			if fault.Is(err, fault.NotFound) {
				call.Warn(mysql.ERUnknownError, "%v", err)
			} else if err != nil {
				return err
			}
			job := some[i].Job()
			for _, row := range rows {
				if !yield(importError{&some[i], caller.RedactRow(job, row)}) {
					return nil
				}
			}
		}
	}
	return nil
}
