package admin

import (
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// readUndrop reads UNDROP TABLE name [AS name].
func (a *Admin) readUndrop(t *tokens) ast.Statement {
	t.need("TABLE")
	from := t.table()
	to := from
	if t.take("AS") {
		to = t.table()
	}
	return statement.As(session.Defines, statement.Exec("UNDROP TABLE", func(call *statement.Call) error {
		return a.undrop(call, from, to)
	}))
}

// undrop needs SELECT on the old name, since the caller may be able to read the new one.
func (a *Admin) undrop(call *statement.Call, fromTable, toTable ast.TableName) error {
	from, err := call.Authorize(fromTable, sql.PrivilegeType_Select, sql.PrivilegeType_Drop)
	if err != nil {
		return err
	}
	to, err := call.Authorize(toTable, sql.PrivilegeType_Create, sql.PrivilegeType_Insert)
	if err != nil {
		return err
	}
	if err := schema.CheckName(to.Table); err != nil {
		return err
	}
	err = a.Catalog.Migrate(call, fence.Undrop(from, to), call.Permit(), session.LockWait(call.Context))
	switch {
	case fault.Is(err, fault.Exists):
		return fault.New(fault.Exists, "%v: UNDROP it AS another name", err).WithCode(fault.From(err).Code)
	case fault.Is(err, fault.TooOld):
		return fault.New(fault.BadInput, "table '%s' cannot be undropped: %v", from, err)
	}
	return err
}
