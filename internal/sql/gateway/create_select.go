package gateway

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/ddl"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// createAndFill runs a CREATE TABLE ... SELECT as the job of an INSERT, whose table appears together with its rows.
func (g *Gateway) createAndFill(ctx *sql.Context, stmt Statement, create *ddl.CreateSelect) (sql.Schema, sql.RowIter, error) {
	insert := &sqlparser.Insert{Action: sqlparser.InsertStr, Table: create.Name(), Rows: create.Query()}
	filling := Statement{Text: stmt.Text, Parsed: insert, Bindings: stmt.Bindings}
	if err := filling.correct(); err != nil {
		return nil, nil, err
	}
	var def ddl.Definition
	define := statement.Exec("schema change", func(call *statement.Call) (err error) {
		def, err = create.Define(call, func() ([]schema.Column, error) {
			columns, err := g.planner.Columns(call.Context, create.Query(), stmt.Bindings)
			for _, column := range columns {
				insert.Columns = append(insert.Columns, sqlparser.NewColIdent(column.Name))
			}
			return columns, err
		})
		return err
	})
	heading, rows, err := g.try(ctx, Statement{Text: stmt.Text, Parsed: define}, session.Defines, false)
	if err != nil || def.Table == nil {
		return heading, rows, err
	}
	// Only the gateway numbers rows in their order, and from the table's option on.
	_, numbered := def.Table.AutoIncrementColumn()
	if job, err := g.admin.SelectJob(ctx, insert, stmt.Bindings); err == nil && !numbered && !stmt.cutsBlobs {
		if testhook.On("write-as-job") || job.HasRows(ctx, manyRows) {
			job.Creates = def.Table
			if heading, rows, err = g.runAsJob(ctx, stmt, job.Statement()); !fault.Is(err, fault.Unsupported) {
				return heading, rows, err
			}
		}
	}
	return g.divert(ctx, filling, def)
}
