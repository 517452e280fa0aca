package ddl

import (
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// authorizeCreate asks for the only privilege that a temporary table ever needs.
func authorizeCreate(call *statement.Call, stmt *ast.DDL) (statement.Name, error) {
	name, err := call.Qualify(stmt.Table)
	if err != nil {
		return name, err
	} else if !stmt.Temporary {
		return name, call.Require(name, sql.PrivilegeType_Create)
	} else if err := session.CheckWritable(call.Context); err != nil {
		return name, err
	}
	return name, call.Require(statement.Name{Database: name.Database}, sql.PrivilegeType_CreateTempTable)
}

func createTemporary(call *statement.Call, name statement.Name, def Definition) error {
	if _, taken := session.Temporary(call.Context, name); taken {
		return errTableExists(name)
	}
	return session.CreateTemporary(call.Context, name, def.Table, def.FirstID)
}

func errTableExists(name statement.Name) error {
	return fault.New(fault.Exists, "table '%s' already exists", name.Table).WithCode(1050)
}

// splitTemporary returns the names of the session's temporary tables, and the others.
func splitTemporary(call *statement.Call, tables ast.TableNames) (temporary, others []statement.Name, _ error) {
	for _, table := range tables {
		name, err := call.Qualify(table)
		if err != nil {
			return nil, nil, err
		}
		if _, found := session.Temporary(call.Context, name); found {
			temporary = append(temporary, name)
		} else {
			others = append(others, name)
		}
	}
	return temporary, others, nil
}
