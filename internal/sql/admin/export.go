package admin

import (
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/bulk/export"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/sql/statement"
)

// readExport reads EXPORT INTO 'url' FROM TABLE table [WHERE condition] [WITH options].
func (a *Admin) readExport(t *tokens) ast.Statement {
	t.need("INTO")
	url := t.literal("the folder's URL")
	t.need("FROM", "TABLE")
	table := t.table()
	where := t.clause("WHERE", ast.WITH)
	return a.jobStatement("EXPORT", readOptions(t), func(call *statement.Call, options map[string]string) (none catalog.Job, _ error) {
		name, err := scope{table: table}.authorize(call, sql.PrivilegeType_Select)
		if err != nil {
			return none, err
		}
		spec, err := export.ParseOptions(options)
		if err == nil && where != "" {
			spec.Where, err = a.readCondition(call.Context, name, "WHERE", where)
		}
		if err != nil {
			return none, err
		}
		definition, err := call.Table(name)
		if err != nil {
			return none, err
		}
		return a.Bulk.Snapshots.Export(call, definition, url, spec, call.Access())
	})
}
