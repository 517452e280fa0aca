package admin

import (
	"cmp"
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/change"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// DeleteJob is a DELETE in the form that it takes if it is too large for a transaction.
type DeleteJob struct {
	admin *Admin
	table statement.Name
	where schema.Condition
	// needs has DELETE, and SELECT if the condition reads a column.
	needs        []sql.PrivilegeType
	serializable bool
}

// DeleteJob says why, if the statement cannot be a job. It does no I/O.
func (a *Admin) DeleteJob(ctx *sql.Context, stmt *ast.Delete, placeholders map[string]ast.Expr) (_ *DeleteJob, err error) {
	from, _ := stmt.TableExprs[0].(*ast.AliasedTableExpr)
	if from == nil || len(stmt.TableExprs) > 1 || stmt.With != nil {
		return nil, fault.NotSupported("a job that reads more than one table")
	}
	name, isTable := from.Expr.(ast.TableName)
	if !isTable || stmt.Limit != nil {
		return nil, fault.NotSupported("a job with a LIMIT")
	}
	if backend.ReadsPast(from) {
		return nil, fault.NotSupported("a job with AS OF")
	}
	var where ast.Expr = ast.BoolVal(true)
	if stmt.Where != nil {
		where = stmt.Where.Expr
	}
	deletion := &DeleteJob{admin: a, table: statement.Name{Database: cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase()), Table: name.Name.String()}}
	deletion.serializable = session.IsSerializable(ctx)
	known := deletion.table
	if deletion.table, err = session.Resolve(ctx, known); err != nil {
		return nil, err
	}
	if !from.As.IsEmpty() {
		known.Table = from.As.String()
	}
	deletion.where, err = conditionOf(ctx, known, where, placeholders)
	deletion.needs = []sql.PrivilegeType{sql.PrivilegeType_Delete}
	if sqltree.Contains(where, isColumn) {
		deletion.needs = append(deletion.needs, sql.PrivilegeType_Select)
	}
	return deletion, err
}

func isColumn(node ast.SQLNode) bool {
	name, is := node.(*ast.ColName)
	return is && name != nil && !sqltree.IsVariable(name)
}

// Condition picks the statement's rows, given its line.
func (j *DeleteJob) Condition(line mvcc.Timestamp) *schema.Condition {
	where := j.where
	where.Line = line
	return &where
}

// IsQuicker reports whether a sample shows so many rows that a job is the better way. It uses no session.
func (j *DeleteJob) IsQuicker(ctx context.Context) bool {
	needed, err := j.admin.Bulk.Changes.SuitsJob(ctx, j.table, j.where)
	return needed && err == nil // a failure is left for the transaction to meet
}

// HasRows is as that of a SelectJob.
func (j *DeleteJob) HasRows(ctx context.Context, rows int) bool {
	has, err := j.admin.Bulk.Changes.HasRows(ctx, j.table, j.where, rows)
	return has && err == nil
}

// EndsStarving is true for a DELETE of any size.
func (j *DeleteJob) EndsStarving(context.Context) bool { return true }

// IsSerializable reports whether the statement has that level.
func (j *DeleteJob) IsSerializable() bool { return j.serializable }

// SampleAfter is short, since a job is quicker from a few thousand rows on.
func (j *DeleteJob) SampleAfter() time.Duration { return 30 * time.Millisecond }

// Statement runs the job, and gives its count.
func (j *DeleteJob) Statement() ast.Statement {
	return statement.Query("DELETE", types.OkResultSchema, func(call *statement.Call) ([]sql.Row, error) {
		if err := call.Require(j.table, j.needs...); err != nil {
			return nil, err
		}
		t, err := call.Table(j.table)
		if err != nil {
			return nil, err
		}
		line, err := session.DrawLine(call.Context, j.table)
		if err != nil {
			return nil, err
		}
		record, err := j.admin.Bulk.Changes.Delete(call, change.Deletion{
			Table: t, Where: *j.Condition(line), Access: call.Access(), Patience: patienceOf(call), Serializable: j.serializable,
		})
		if err == nil {
			record, err = j.admin.awaitWrite(call, record)
		}
		return []sql.Row{{types.OkResult{RowsAffected: uint64(record.Progress.DeletedRows)}}}, err
	})
}
