package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/planner"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// viewStatement is a CREATE VIEW or an ALTER VIEW. An option is empty or nil unless it is given.
type viewStatement struct {
	replaces, alters    bool
	algorithm, security string
	definer             *definer
	name                ast.TableName
	columns             []string
	query               string
}

// readViewStatement takes what sqltext.CutViewStatement has returned.
func (a *Admin) readViewStatement(text string, options ast.ParserOptions) ast.Statement {
	t := newTokens(text, ast.ParserOptions{})
	var run func(*statement.Call) error
	if t.take("DROP") {
		run = a.readDropViews(t)
	} else {
		s := readView(t)
		run = func(call *statement.Call) error { return a.defineView(call, s) }
	}
	if t.finish(); t.err != nil {
		return statement.Fail(t.err)
	} else if options.PipesAsConcat && sqltext.HasPipes(text) {
		return statement.Fail(fault.NotSupported("|| in a view under PIPES_AS_CONCAT (use CONCAT)"))
	}
	return statement.As(session.Defines, statement.Exec("schema change", run))
}

func readView(t *tokens) (s viewStatement) {
	if s.alters = t.take("ALTER"); !s.alters {
		t.need("CREATE")
	}
	if s.replaces = s.alters; !s.alters && t.take("OR") {
		t.need("REPLACE")
		s.replaces = true
	}
	if t.take("ALGORITHM") {
		t.need("=")
		s.algorithm = readChoice(t, planner.Undefined, "MERGE", "TEMPTABLE")
	}
	if strings.EqualFold(t.text, "DEFINER") {
		s.definer = new(readDefiner(t))
	}
	if t.take("SQL") {
		t.need("SECURITY")
		s.security = readChoice(t, "DEFINER", "INVOKER")
	}
	t.need("VIEW")
	if s.name = t.table(); t.take("(") {
		s.columns = readColumns(t)
	}
	from := t.position()
	for t.need("AS"); t.err == nil && t.kind != 0; t.next() {
		switch t.kind {
		case ast.LEX_ERROR:
			t.fail("a closing quote")
		case ast.CHECK:
			t.err = fault.NotSupported("WITH CHECK OPTION, since no view can be written,")
		}
	}
	if s.query = strings.TrimSpace(t.source[from:]); s.query == "" {
		t.fail("a query")
	}
	return s
}

func readChoice(t *tokens, words ...string) string {
	if at := slices.IndexFunc(words, t.take); at >= 0 {
		return words[at]
	}
	t.fail(strings.Join(words, " or "))
	return ""
}

// authorizeView requires privileges on a view's name.
func authorizeView(call *statement.Call, named ast.TableName, privileges ...sql.PrivilegeType) (statement.Name, error) {
	name, err := call.Qualify(named)
	if err != nil {
		return name, err
	}
	return name, call.Require(name, privileges...)
}

func (a *Admin) defineView(call *statement.Call, s viewStatement) error {
	needs := []sql.PrivilegeType{sql.PrivilegeType_CreateView}
	if s.replaces {
		needs = append(needs, sql.PrivilegeType_Drop)
	}
	name, err := authorizeView(call, s.name, needs...)
	if err := cmp.Or(err, schema.CheckOwnDatabase(name.Database), schema.CheckName(name.Table)); err != nil {
		return err
	}
	defined, err := call.Latest()
	if err != nil {
		return err
	}
	v, err := a.viewOptions(call, defined, name, s)
	if err != nil {
		return err
	}
	if err := (planner.Planner{Engine: a.engine}).DefineView(call.Context, &v, s.query); err != nil {
		return err
	}
	return a.Catalog.Migrate(call, fence.DefineView(v, s.replaces, s.alters), call.Permit(), session.LockWait(call.Context))
}

// viewOptions returns a view without its query. It refuses a table's name at once, since its turn there may be hours away.
func (a *Admin) viewOptions(call *statement.Call, defined *catalog.View, name statement.Name, s viewStatement) (v schema.View, _ error) {
	database, found := defined.Database(name.Database)
	old, exists := defined.FindView(name)
	switch {
	case !found:
		return v, tables.NoSuchDatabase(name.Database)
	case defined.IsTaken(name) && !s.replaces:
		return v, fault.New(fault.Exists, "table '%s' already exists", name.Table).WithCode(1050)
	case defined.IsTaken(name) && !exists:
		return v, tables.NotView(name)
	}
	caller := schema.Definer(call.Caller().Name)
	characters, _ := call.GetSessionVariable(call.Context, "character_set_client") // the engine defines it
	v = schema.View{
		Database: database.Name, Name: name.Table, Columns: slices.Clone(s.columns), Definer: caller,
		Algorithm: cmp.Or(s.algorithm, planner.Undefined), Invoker: s.security == "INVOKER",
		CharacterSet: fmt.Sprint(characters), Collation: call.GetCollation().Name(),
	}
	if s.alters && exists { // which keeps the options that it does not give
		v.Algorithm, v.Invoker = cmp.Or(s.algorithm, old.Algorithm), v.Invoker || s.security == "" && old.Invoker
		if s.definer == nil {
			v.Definer = old.Definer
		}
	}
	if s.definer != nil && *s.definer != (definer{}) {
		v.Definer = schema.Definer{User: s.definer.user, Host: strings.ToLower(s.definer.host)}
	}
	if v.Definer == caller {
		return v, nil
	} else if err := call.Require(cluster, sql.PrivilegeType_Super); err != nil {
		return v, err
	} else if a.Accounts().Named(account.Name(v.Definer)).Error() != nil {
		return v, note(call, planner.NoSuchDefiner(v.Definer))
	}
	return v, nil
}

// readDropViews reads VIEW [IF EXISTS] names [RESTRICT | CASCADE]. As in MySQL, the last two mean nothing.
func (a *Admin) readDropViews(t *tokens) func(*statement.Call) error {
	t.need("VIEW")
	ifExists := t.take("IF")
	if ifExists {
		t.need("EXISTS")
	}
	var listed []ast.TableName
	for more := true; more; more = t.take(",") {
		listed = append(listed, t.table())
	}
	_ = t.take("RESTRICT") || t.take("CASCADE")
	return func(call *statement.Call) error { return a.dropViews(call, listed, ifExists) }
}

func (a *Admin) dropViews(call *statement.Call, listed []ast.TableName, ifExists bool) error {
	defined, err := call.Latest()
	if err != nil {
		return err
	}
	var names, absent []statement.Name
	for _, named := range listed {
		name, err := authorizeView(call, named, sql.PrivilegeType_Drop)
		if err != nil {
			return err
		} else if name.Overlaps(names...) {
			return sql.ErrDuplicateAliasOrTable.New(name.Table)
		} else if _, isTable := defined.Table(name.Database, name.Table); isTable {
			return tables.NotView(name)
		}
		names = append(names, name)
	}
	err = a.Catalog.Migrate(call, fence.DropViews(names, func(missing []statement.Name) error {
		if absent = missing; len(missing) > 0 && !ifExists {
			return unknownViews(missing...)
		}
		return nil
	}), call.Permit(), session.LockWait(call.Context))
	for i := 0; i < len(absent) && err == nil; i++ {
		err = note(call, unknownViews(absent[i]))
	}
	return err
}

func unknownViews(names ...statement.Name) error {
	var texts []string
	for _, name := range names {
		texts = append(texts, name.String())
	}
	return fault.New(fault.NotFound, "Unknown table '%s'", strings.Join(texts, ",")).WithCode(1051)
}

// ForView returns what is to run for a statement that the engine plans, and that may name a view in a table's place.
func (a *Admin) ForView(ctx *sql.Context, stmt ast.Statement) (ast.Statement, error) {
	var name ast.TableName
	insert, inserts := stmt.(*ast.Insert)
	if show, shows := stmt.(*ast.Show); shows && strings.EqualFold(show.Type, ast.CreateTableStr) {
		name = show.Table
	} else if inserts {
		name = insert.Table
	} else {
		return stmt, nil
	}
	v, err := planner.FindView(ctx, name)
	switch {
	case v == nil:
		return stmt, err
	case inserts:
		return nil, cmp.Or(allow(a.caller(ctx), tables.NameOfView(v), sql.PrivilegeType_Insert), planner.ErrWriteToView)
	}
	return a.showCreateView(name), nil
}
