package admin

import (
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/planner"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// readExport reads EXPORT INTO 'url' FROM TABLE table [AS OF TIMESTAMP time] [WHERE condition] [WITH options].
func (a *Admin) readExport(t *tokens) ast.Statement {
	t.need("INTO")
	url := t.literal("the folder's URL")
	t.need("FROM", "TABLE")
	table := t.table()
	var then string
	if t.take("AS") {
		if then = t.clause("OF", ast.WITH, ast.WHERE); then == "" { // sqltext.Respell has taken out the word TIMESTAMP
			t.fail("OF TIMESTAMP")
		}
	}
	where := t.clause("WHERE", ast.WITH)
	return a.jobStatement("EXPORT", readOptions(t), func(call *statement.Call, options map[string]string) (none catalog.Job, _ error) {
		name, err := scope{table: table}.authorize(call, sql.PrivilegeType_Select)
		if err != nil {
			return none, err
		}
		profile, err := a.takeProfile(options, url)
		if err != nil {
			return none, err
		}
		spec, err := export.ParseOptions(options)
		if spec.Profile = profile; err == nil && where != "" {
			spec.Where, err = a.readCondition(call.Context, name, "WHERE", where)
		}
		if err != nil {
			return none, err
		}
		var definition *schema.Table
		if then == "" {
			definition, err = call.Table(name)
		} else {
			definition, spec.Past, err = a.tableAsOf(call, name, then)
		}
		if err != nil {
			return none, err
		}
		return a.Bulk.Snapshots.Export(call, definition, url, spec, call.Access())
	})
}

// tableAsOf returns the table that had a name at the time which an expression gives, if the caller may read it.
func (a *Admin) tableAsOf(call *statement.Call, name statement.Name, text string) (*schema.Table, *export.Past, error) {
	parsed, _, _, err := a.engine.Parser.ParseWithOptions(call.Context, "DELETE FROM t WHERE "+text, ';', false, sql.LoadSqlMode(call.Context).ParserOptions())
	stmt, ok := parsed.(*ast.Delete)
	if err != nil || !ok || stmt.OrderBy != nil || stmt.Limit != nil || stmt.Returning != nil || sqlexpr.CorrectTree(stmt) != nil {
		return nil, nil, statement.SyntaxError("AS OF TIMESTAMP takes a time, such as '2027-01-05 01:00:00', not %q", text)
	}
	then, err := planner.Planner{Engine: a.engine}.Instant(call.Context, stmt.Where.Expr)
	if err != nil {
		return nil, nil, err
	} else if then.IsZero() {
		return nil, nil, fault.NotSupported("a placeholder in EXPORT")
	}
	zone, err := session.Zone(call.Context)
	if err != nil {
		return nil, nil, err
	}
	at, view, err := a.Catalog.PastView(call, name, then.In(zone))
	if err != nil {
		return nil, nil, err
	}
	table, err := view.Find(name)
	if err != nil {
		return nil, nil, err
	}
	return table, &export.Past{Table: table.ID, At: at}, a.requirePast(call.Context, table, call.Require)
}
