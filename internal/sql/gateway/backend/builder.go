package backend

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/sql/session"
)

// Builder executes the plan nodes for which the engine's own way is wrong or slow.
type Builder struct {
	Provider *Provider
	// Engine builds all other nodes, and asks this Builder first.
	Engine sql.NodeExecBuilder
}

// Build returns nil for a node that it leaves to the engine.
func (b Builder) Build(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	switch node.(type) {
	case *plan.CreateSavepoint, *plan.RollbackSavepoint, *plan.ReleaseSavepoint, *plan.Use:
		session.Of(ctx).Settle() // a failure would not undo these
	}
	switch n := node.(type) {
	case *plan.InsertInto:
		return b.insert(ctx, n, row)
	case *plan.Update:
		return b.update(ctx, n, row)
	case *plan.DeleteFrom:
		return b.delete(ctx, n, row)
	case *plan.Values:
		if len(row) == 0 {
			return &listedRows{n.ExpressionTuples}, nil
		}

	case *plan.ShowTables, *plan.ShowTableStatus, *plan.ShowCharset, *plan.ShowColumns:
		return b.show(session.WithoutTemporary(ctx), n, row)
	case *plan.ShowCreateTable:
		return showCreate(ctx, n)

	case *plan.CreateSavepoint:
		return sql.RowsToRowIter(), session.SetSavepoint(ctx, n.Name)
	case *plan.RollbackSavepoint:
		return sql.RowsToRowIter(), session.Of(ctx).RollbackTo(n.Name)
	case *plan.ReleaseSavepoint:
		return sql.RowsToRowIter(), session.Of(ctx).Release(n.Name)

	case *plan.AnalyzeTable:
		return analyzed(n), nil
	case *plan.UpdateHistogram, *plan.DropHistogram:
		return nil, fault.NotSupported("a histogram")

	case *plan.Into:
		if n.Outfile != "" || n.Dumpfile != "" {
			return nil, fault.NotSupported("INTO OUTFILE or DUMPFILE")
		}
	}
	return nil, nil
}

// analyzed has no work to do, since the planner keeps no statistics. The engine would read each table whole, into a map that has no lock.
func analyzed(n *plan.AnalyzeTable) sql.RowIter {
	var rows []sql.Row
	for _, t := range n.Tables {
		status := "OK"
		if v, isView := sql.GetUnderlyingTable(t).(*View); isView {
			refusal := tables.NotTable(tables.NameOfView(v.stored))
			rows, status = append(rows, sql.Row{t.Name(), "analyze", "Error", refusal.Error()}), "Operation failed"
		}
		rows = append(rows, sql.Row{t.Name(), "analyze", "status", status})
	}
	return sql.RowsToRowIter(rows...)
}
