// Package ddl runs the statements that create, change and drop databases and tables.
//
// It works from the parsed statement, not the engine's plan, which would split
// one ALTER into several calls. Each statement is one atomic step at the fence.
package ddl

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/gateway/session"
	"bulkhead/internal/sql/statement"
)

// Config is what schema changes act on.
type Config struct {
	Catalog *catalog.Catalog
	Bulk    *bulk.Service
}

// Runner runs schema changes.
type Runner struct{ Config }

// New returns a Runner.
func New(config Config) *Runner { return &Runner{config} }

// Parser wraps inner, so that the engine hands every schema change to r.
func (r *Runner) Parser(inner sql.Parser) sql.Parser {
	return statement.Parser{Inner: inner, Read: r.readHinted, Replace: r.replace}
}

func (r *Runner) replace(stmt ast.Statement) ast.Statement {
	switch stmt := stmt.(type) {
	case *ast.DBDDL:
		return exec(stmt, r.changeDatabase)
	case *ast.AlterTable:
		return exec(stmt, r.alterTable)
	case *ast.DDL:
		if stmt.User.IsEmpty() { // the parser counts ALTER USER as DDL
			return exec(stmt, r.changeTables)
		}
	}
	return stmt
}

func exec[S ast.Statement](stmt S, run func(*statement.Call, S) error) ast.Statement {
	return statement.Exec("schema change", func(call *statement.Call) error { return run(call, stmt) })
}

func (r *Runner) changeTables(call *statement.Call, stmt *ast.DDL) error {
	switch object := otherObject(stmt); {
	case object != "" && stmt.Action == ast.DropStr && stmt.IfExists:
		return nil // there is none, and dumps ask anyway
	case object != "":
		return statement.Unsupported("%s %s", strings.ToUpper(stmt.Action), object)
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
		return statement.Unsupported("%s", ast.String(stmt))
	}
}

func otherObject(stmt *ast.DDL) string {
	switch {
	case stmt.ViewSpec != nil || len(stmt.FromViews) > 0:
		return "VIEW"
	case stmt.TriggerSpec != nil:
		return "TRIGGER"
	case stmt.ProcedureSpec != nil:
		return "PROCEDURE"
	case stmt.EventSpec != nil:
		return "EVENT"
	case stmt.Temporary:
		return "TEMPORARY TABLE"
	default:
		return ""
	}
}

func (r *Runner) changeDatabase(call *statement.Call, stmt *ast.DBDDL) error {
	privilege := sql.PrivilegeType_Create
	switch stmt.Action {
	case ast.DropStr:
		privilege = sql.PrivilegeType_Drop
	case ast.AlterStr:
		return statement.Unsupported("ALTER DATABASE")
	}
	if err := call.Require(statement.Name{Database: stmt.DBName}, privilege); err != nil {
		return err
	}
	if name := strings.ToLower(stmt.DBName); name == "mysql" || name == "information_schema" {
		return fault.New(fault.Denied, "Access to system schema '%s' is rejected.", name).WithCode(3552)
	}
	if err := session.Commit(call.Context); err != nil {
		return err
	}
	if stmt.Action == ast.CreateStr {
		return r.createDatabase(call, stmt)
	}
	err := r.Catalog.DropDatabase(call, stmt.DBName, session.LockWait(call.Context))
	if err == nil && strings.EqualFold(call.GetCurrentDatabase(), stmt.DBName) {
		call.SetCurrentDatabase("")
	}
	return excuse(call, err, stmt.IfExists, fault.NotFound)
}

func (r *Runner) createDatabase(call *statement.Call, stmt *ast.DBDDL) error {
	if err := schema.CheckName(stmt.DBName); err != nil {
		return err
	}
	// The engine checks a database's privileges by the part of its name before a slash.
	if strings.Contains(stmt.DBName, "/") {
		return fault.New(fault.BadInput, "Incorrect database name '%s'", stmt.DBName).WithCode(1102)
	}
	var charset, collate string
	for _, option := range stmt.CharsetCollate {
		switch strings.ToLower(option.Type) {
		case "character set", "charset":
			charset = option.Value
		case "collate":
			collate = option.Value
		}
	}
	collation, err := readCollation(charset, collate, "")
	if err != nil {
		return err
	}
	err = r.Catalog.CreateDatabase(call, catalog.Database{Name: stmt.DBName, Collation: collation})
	return excuse(call, err, stmt.IfNotExists, fault.Exists)
}

// excuse turns the error that IF EXISTS or IF NOT EXISTS allows into a note.
func excuse(call *statement.Call, err error, allowed bool, kind fault.Kind) error {
	if !allowed || !fault.Is(err, kind) {
		return err
	}
	call.Session.Warn(&sql.Warning{Level: "Note", Code: fault.From(err).Code, Message: err.Error()})
	return nil
}
