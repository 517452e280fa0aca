package gateway

import (
	"reflect"
	"slices"
	"time"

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
// It starts again if the query's columns change between the table's definition and its filling.
func (g *Gateway) createAndFill(ctx *sql.Context, stmt Statement, create *ddl.CreateSelect) (sql.Schema, sql.RowIter, error) {
	for deadline := time.Now().Add(session.RetryWait(ctx)); ; {
		heading, rows, err := g.tryCreateAndFill(ctx, stmt, create)
		if codeOf(err) != erDefinitionChanged || time.Now().After(deadline) {
			return heading, rows, err
		}
	}
}

// selectedColumns returns those of the query, and a check that it has the same in a later try. Values are stored by their
// place, so after a swap or a new view they could land in another column, or be rounded to the old type.
func (g *Gateway) selectedColumns(ctx *sql.Context, filling Statement) (_ []schema.Column, check func(*sql.Context) error, _ error) {
	query := filling.Parsed.(*sqlparser.Insert).Rows.(sqlparser.SelectStatement)
	first, err := session.View(ctx)
	if err != nil {
		return nil, nil, err
	}
	columns, err := g.planner.Columns(ctx, query, filling.Bindings)
	return slices.Clone(columns), func(ctx *sql.Context) error {
		if view, err := session.View(ctx); err != nil || view.Defined == first.Defined {
			return err
		}
		later, err := g.planner.Columns(ctx, query, filling.Bindings)
		if err == nil && !reflect.DeepEqual(later, columns) {
			return fault.New(fault.BadInput, "Table definition has changed, please retry transaction").WithCode(erDefinitionChanged)
		}
		return err
	}, err
}

func (g *Gateway) tryCreateAndFill(ctx *sql.Context, stmt Statement, create *ddl.CreateSelect) (sql.Schema, sql.RowIter, error) {
	insert := &sqlparser.Insert{Action: sqlparser.InsertStr, Table: create.Name(), Rows: create.Query()}
	filling := Statement{Text: stmt.Text, Parsed: insert, Bindings: stmt.Bindings}
	if err := filling.correct(); err != nil {
		return nil, nil, err
	}
	var def ddl.Definition
	define := statement.Exec("schema change", func(call *statement.Call) (err error) {
		def, err = create.Define(call, func() (columns []schema.Column, err error) {
			columns, filling.check, err = g.selectedColumns(call.Context, filling)
			for _, column := range columns {
				insert.Columns = append(insert.Columns, sqlparser.NewColIdent(column.Name))
			}
			return columns, err
		})
		if err == nil && def.Table != nil && create.IsTemporary() {
			err = session.CreateTemporary(call.Context, unfilledName(def.Table), def.Table, def.FirstID)
		}
		return err
	})
	kind, _ := kindOf(stmt) // it has one
	heading, rows, err := g.try(ctx, Statement{Text: stmt.Text, Parsed: define}, kind, false)
	if def.Table != nil && create.IsTemporary() {
		defer session.Of(ctx).DropTemporary(unfilledName(def.Table)) // unless it has got its name
	}
	if err != nil || def.Table == nil {
		return heading, rows, err
	}
	if testhook.Wait(ctx, "before-filling"); create.IsTemporary() {
		filling.values, filling.cutsBlobs = stmt.values, stmt.cutsBlobs
		return g.fillTemporary(ctx, filling, def.Table)
	}
	// Only the gateway numbers rows in their order, and from the table's option on.
	_, numbered := def.Table.AutoIncrementColumn()
	readsAlike := !stmt.cutsBlobs && (len(stmt.values) == 0 || ctx.WarningCount() == 0) // as in suitsWorkers, and the query has been planned
	if job, err := g.admin.SelectJob(ctx, insert, stmt.Bindings); err == nil && !numbered && readsAlike {
		if testhook.On("write-as-job") || job.HasRows(ctx, manyRows) {
			job.Creates, job.Check = def.Table, filling.check
			if heading, rows, err = g.runAsJob(ctx, stmt, job.Statement()); !fault.Is(err, fault.Unsupported) {
				return heading, rows, err
			}
		}
	}
	return g.divert(ctx, filling, def)
}

// unfilledName is a temporary table's until it has its rows, since its query may read the table that it is to hide.
// It ends in a space, as no other does.
func unfilledName(t *schema.Table) statement.Name {
	return statement.Name{Database: t.Database, Table: t.Name + " "}
}

// fillTemporary runs the INSERT as any other, so that it is part of the open transaction and sees that one's writes.
func (g *Gateway) fillTemporary(ctx *sql.Context, filling Statement, t *schema.Table) (sql.Schema, sql.RowIter, error) {
	unfilled := unfilledName(t)
	filling.Parsed.(*sqlparser.Insert).Table.Name = sqlparser.NewTableIdent(unfilled.Table)
	heading, rows, err := g.Run(ctx, filling)
	if err == nil {
		session.Of(ctx).RenameTemporary(unfilled, statement.Name{Database: t.Database, Table: t.Name})
	}
	return heading, rows, err
}
