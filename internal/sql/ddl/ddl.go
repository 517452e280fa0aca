// Package ddl runs the statements that create, change and drop databases and tables.
//
// It works from the parsed statement, not the engine's plan, which would split
// one ALTER into several calls. Each statement is one atomic step at the fence.
package ddl

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// Runner runs schema changes.
type Runner struct {
	Catalog *catalog.Catalog
	Bulk    *bulk.Service
}

// Parser wraps inner, so that the engine hands every schema change to r.
func (r *Runner) Parser(inner sql.Parser) sql.Parser {
	return statement.Parser{Inner: inner, Read: r.readHinted, Replace: r.replace}
}

func (r *Runner) replace(stmt ast.Statement) ast.Statement {
	switch stmt := stmt.(type) {
	case *ast.DBDDL:
		return exec(stmt, r.changeDatabase)
	case *ast.AlterTable:
		return r.alter(alterStatement{AlterTable: stmt})
	case *ast.DDL:
		if stmt.OptSelect != nil {
			return &CreateSelect{tree: stmt}
		} else if stmt.Temporary { // which commits nothing in MySQL
			return statement.As(session.Joins, exec(stmt, r.changeTables))
		} else if stmt.User.IsEmpty() { // the parser counts ALTER USER as DDL
			return exec(stmt, r.changeTables)
		}
	}
	return stmt
}

// alterStatement is an ALTER TABLE, CREATE INDEX or DROP INDEX.
type alterStatement struct {
	*ast.AlterTable
	sqltext.AlterWords
}

func (r *Runner) alter(stmt alterStatement) ast.Statement {
	return statement.As(session.Defines, statement.Query("schema change", types.OkResultSchema,
		func(call *statement.Call) ([]sql.Row, error) {
			// As after MySQL's online changes, the reply says that no row was copied.
			return []sql.Row{{types.OkResult{Info: session.RecordsInfo{}}}}, r.alterTable(call, stmt)
		}))
}

func exec[S ast.Statement](stmt S, run func(*statement.Call, S) error) ast.Statement {
	return statement.As(session.Defines, statement.Exec("schema change", func(call *statement.Call) error { return run(call, stmt) }))
}

func (r *Runner) changeTables(call *statement.Call, stmt *ast.DDL) error {
	switch object := otherObject(stmt); {
	case object != "" && stmt.Action == ast.DropStr && stmt.IfExists:
		return nil // there is none, and dumps ask anyway
	case object != "":
		return fault.NotSupported("%s %s", strings.ToUpper(stmt.Action), object)
	}
	switch stmt.Action {
	case ast.CreateStr:
		return r.createTable(call, stmt)
	case ast.DropStr:
		return r.dropTables(call, stmt)
	case ast.TruncateStr:
		return r.truncate(call, stmt.Table)
	case ast.RenameStr:
		return r.rename(call, stmt)
	default:
		return fault.NotSupported("%s", ast.String(stmt))
	}
}

func otherObject(stmt *ast.DDL) string {
	switch {
	case stmt.TriggerSpec != nil:
		return "TRIGGER"
	case stmt.ProcedureSpec != nil:
		return "PROCEDURE"
	case stmt.EventSpec != nil: // package admin reads all that MySQL would
		return "EVENT"
	default:
		return ""
	}
}

// noteIfAllowed turns the error that IF EXISTS or IF NOT EXISTS allows into a note.
func noteIfAllowed(call *statement.Call, err error, allowed bool, kind fault.Kind) error {
	if !allowed || !fault.Is(err, kind) {
		return err
	}
	call.Session.Warn(&sql.Warning{Level: "Note", Code: fault.From(err).Code, Message: err.Error()})
	return nil
}
