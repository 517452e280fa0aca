package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/planner"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// shownView is a view with what the caller is shown of its text.
type shownView struct {
	*schema.View
	text string
}

func (v shownView) security() string {
	if v.Invoker {
		return "INVOKER"
	}
	return "DEFINER"
}

var viewDefinition = result[shownView]{
	{"View", nameText, func(v shownView) any { return v.Name }},
	{"Create View", types.LongText, func(v shownView) any { return v.text }},
	{"character_set_client", nameText, func(v shownView) any { return v.CharacterSet }},
	{"collation_connection", nameText, func(v shownView) any { return v.Collation }},
}

func (a *Admin) showCreateView(named ast.TableName) ast.Statement {
	return statement.As(session.Reads, viewDefinition.query("SHOW CREATE VIEW", func(call *statement.Call) ([]shownView, error) {
		name, err := authorizeView(call, named, sql.PrivilegeType_Select, sql.PrivilegeType_ShowView)
		if err != nil {
			return nil, err
		}
		defined, err := session.Definitions(call.Context)
		if err != nil {
			return nil, err
		} else if v, found := defined.FindView(name); found {
			return []shownView{{v, spellView(planner.ForDump(v, defined), call.GetCurrentDatabase())}}, nil
		} else if defined.IsTaken(name) {
			return nil, tables.NotView(name)
		}
		return nil, tables.NoSuchTable(name)
	}))
}

// spellView gives the statement that makes a view again, in a session that uses a database.
func spellView(v *schema.View, database string) string {
	name := quoteName(v.Name)
	if !strings.EqualFold(database, v.Database) {
		name = quoteName(v.Database) + "." + name
	}
	if v.Listed {
		var columns []string
		for _, column := range v.Columns {
			columns = append(columns, quoteName(column))
		}
		name += " (" + strings.Join(columns, ",") + ")"
	}
	return fmt.Sprintf("CREATE ALGORITHM=%s DEFINER=%s@%s SQL SECURITY %s VIEW %s AS %s",
		v.Algorithm, quoteName(v.Definer.User), quoteName(v.Definer.Host), shownView{View: v}.security(), name, v.TextIn(database))
}

func viewsTable() listedTable {
	columns := result[shownView]{
		{"TABLE_CATALOG", nameText, func(shownView) any { return "def" }},
		{"TABLE_SCHEMA", nameText, func(v shownView) any { return v.Database }},
		{"TABLE_NAME", nameText, func(v shownView) any { return v.Name }},
		{"VIEW_DEFINITION", types.LongText, func(v shownView) any { return v.text }},
		{"CHECK_OPTION", nameText, func(shownView) any { return "NONE" }},
		{"IS_UPDATABLE", nameText, func(shownView) any { return "NO" }},
		{"DEFINER", types.Text, func(v shownView) any { return v.Definer.User + "@" + v.Definer.Host }},
		{"SECURITY_TYPE", nameText, func(v shownView) any { return v.security() }},
		{"CHARACTER_SET_CLIENT", nameText, func(v shownView) any { return v.CharacterSet }},
		{"COLLATION_CONNECTION", nameText, func(v shownView) any { return v.Collation }},
	}
	return schemaTable("views", columns, (*Admin).listViews)
}

// showsQuery is true for a view's definer, and for those who could ask SHOW CREATE VIEW.
func showsQuery(caller *account.Caller, v *schema.View) bool {
	return v.Definer == schema.Definer(caller.Name) || caller.Require(tables.NameOfView(v), sql.PrivilegeType_Select, sql.PrivilegeType_ShowView) == nil
}

func (a *Admin) listViews(call *statement.Call, _ map[string]string, yield func(shownView) bool) error {
	defined, err := session.Definitions(call.Context)
	if err != nil {
		return err
	}
	caller := call.Caller()
	for _, v := range defined.Views("") {
		name, shown := tables.NameOfView(v), shownView{View: v}
		if showsQuery(caller, v) {
			shown.text = v.Text()
		}
		if caller.Sees(name) && !yield(shown) {
			break
		}
	}
	return nil
}

// viewUse is one of the tables that a view reads.
type viewUse struct {
	view   *schema.View
	source schema.ViewSource
}

func viewUsageTable() listedTable {
	columns := result[viewUse]{
		{"VIEW_CATALOG", nameText, func(viewUse) any { return "def" }},
		{"VIEW_SCHEMA", nameText, func(u viewUse) any { return u.view.Database }},
		{"VIEW_NAME", nameText, func(u viewUse) any { return u.view.Name }},
		{"TABLE_CATALOG", nameText, func(viewUse) any { return "def" }},
		{"TABLE_SCHEMA", nameText, func(u viewUse) any { return cmp.Or(u.source.Database, u.view.Database) }},
		{"TABLE_NAME", nameText, func(u viewUse) any { return u.source.Name }},
	}
	return schemaTable("view_table_usage", columns, func(a *Admin, call *statement.Call, equal map[string]string, yield func(viewUse) bool) error {
		return a.listViews(call, equal, func(v shownView) bool {
			return v.text == "" || !slices.ContainsFunc(v.Sources, func(s schema.ViewSource) bool { return !yield(viewUse{v.View, s}) })
		})
	})
}

// checkView tells whether a view still fits its tables.
func (a *Admin) checkView(call *statement.Call, v *schema.View) []checkMessage {
	name := tables.NameOfView(v)
	if _, err := (planner.Planner{Engine: a.engine}).ViewColumns(call.Context, v); err != nil {
		return []checkMessage{{name, "Error", err.Error()}, {name, "error", "Corrupt"}}
	}
	return []checkMessage{{name, "status", "OK"}}
}
