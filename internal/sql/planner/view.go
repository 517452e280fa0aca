package planner

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
)

// A view's query is bound in its name's place, at the statement's snapshot. So all that follows from reading a table,
// such as a write's order among imports, follows from reading it through a view. One that only picks rows and columns
// of one table is merged: that table joins the statement under the view's names. Any other is a derived table.

const (
	// ShowView asks for that privilege, which the parser has no name for.
	ShowView = "SHOW VIEW"
	// deepestViews is MySQL's limit on nested queries.
	deepestViews = 63
)

// reading is a view whose query is being bound.
type reading struct {
	*schema.View
	query ast.SelectStatement
	outer *reading // or nil
	depth int
	// isForeign is set if its collation, or an outer one's, is not that of the query around it.
	isForeign bool
	// copies bounds how often merging repeats an expression that it reads from another view.
	copies int
	// path has the names that it and the outer ones have in the statement. It keeps their tables' columns apart in EXPLAIN,
	// and wherever expressions are compared by their text.
	path string
}

// FindView returns the view that a name stands for, or nil.
func FindView(ctx *sql.Context, name ast.TableName) (*schema.View, error) {
	full := fullName(ctx, name)
	if _, hidden := session.Temporary(ctx, full); hidden {
		return nil, nil
	}
	defined, err := session.View(ctx)
	if err != nil {
		return nil, err
	}
	v, _ := defined.FindView(full)
	return v, nil
}

func fullName(ctx *sql.Context, name ast.TableName) catalog.Name {
	return catalog.Name{Database: cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase()), Table: name.Name.String()}
}

// named binds a table or a view.
func (b *binder) named(s *scope, e *ast.AliasedTableExpr, name ast.TableName) (t *source) {
	full := fullName(b.ctx, name)
	if (b.reading != nil || b.defining != nil) && schema.CheckOwnDatabase(full.Database) != nil { // their rows depend on the statement and its user
		fail(fault.NotSupported("a view of a table of %s", full.Database))
	} else if v := must(FindView(b.ctx, name)); v != nil {
		t = b.view(s, e, v)
	} else {
		t = b.table(e, name)
	}
	if b.reading != nil {
		t.shown = knownColumns(t, b.reading.ColumnsOf(full.Database, full.Table))
	} else if b.defining != nil {
		if _, isTemporary := session.Temporary(b.ctx, full); isTemporary {
			refuse(erViewTemporary, "View's SELECT refers to a temporary table '%s'", full.Table)
		}
		b.defining.noteSource(e, full, t)
		b.defining.Local = b.defining.Local && s.common.find(full.Table) == nil // which only its database tells from that common table
	}
	return t
}

// knownColumns returns the columns that a view's table had when the view was made. One that is gone keeps its name, which
// would otherwise stand for another table's column.
func knownColumns(t *source, names []string) (columns []*column) {
	columns = []*column{}
	for _, name := range names {
		c := &column{Column: sql.Column{Name: name}, source: t, slot: -1, isGone: true}
		if at := slices.IndexFunc(t.named(), func(c *column) bool { return strings.EqualFold(c.name(), name) }); at >= 0 {
			c = t.named()[at]
		}
		columns = append(columns, c)
	}
	return columns
}

func (b *binder) view(s *scope, e *ast.AliasedTableExpr, v *schema.View) (t *source) {
	name := e.Expr.(ast.TableName)
	fail(b.ask(ast.AuthType_SELECT, name))
	if refusePast(e); e.Hints != nil && len(e.Hints.Indexes) > 0 {
		refuse(mysql.ERKeyDoesNotExist, "Key '%s' doesn't exist in table '%s'", e.Hints.Indexes[0], v.Name)
	} else if e.AsOf != nil {
		fail(fault.NotSupported("a locking read or an index hint on a view"))
	} else if b.explains() && b.ask(ShowView, name) != nil {
		fail(errCannotExplain)
	} else if b.defining != nil && tables.NameOfView(v).Overlaps(tables.NameOfView(b.defining.View)) {
		fail(tables.NoSuchTable(tables.NameOfView(v)))
	}
	alias, copies := cmp.Or(e.As.String(), name.Name.String()), 1
	if b.reading != nil {
		copies = b.reading.copies
	}
	b.within(v, alias, func(query ast.SelectStatement) {
		if plain, ok := query.(*ast.Select); ok && v.Algorithm != temporaryTable && merges(plain, s.optional || copies > mostCopies) {
			b.reading.copies *= min(copies, mostCopies+1)
			t = b.merge(s, plain, v.Columns)
		} else {
			t = b.derivedView(v, query)
		}
	})
	t.name, t.database, t.view, t.reference = alias, v.Database, v.Name, nil
	return t
}

func (b *binder) ask(privilege string, name ast.TableName) error {
	return b.Engine.Analyzer.Catalog.AuthHandler.HandleAuth(b.ctx, nil, asking(privilege, name))
}

// explains is true of a statement that shows a view's tables and conditions. As in MySQL, its user must be able to read those.
func (b *binder) explains() bool {
	_, is := b.tree.(*ast.Explain)
	return is
}

var errCannotExplain = fault.New(fault.Denied, "EXPLAIN/SHOW can not be issued; lacking privileges for underlying table").WithCode(erViewNoExplain)

// within has bind bind a view's query, under the view's privileges and collation.
func (b *binder) within(v *schema.View, alias string, bind func(ast.SelectStatement)) {
	r := &reading{View: v, outer: b.reading, path: b.path() + alias + "."}
	for outer := r.outer; outer != nil; outer = outer.outer {
		if r.depth++; outer.View == v {
			refuse(erViewRecursive, "`%s`.`%s` contains view recursion", v.Database, v.Name)
		} else if r.depth == deepestViews {
			refuse(erTooDeeplyNested, "Too high level of nesting for select")
		}
	}
	text := v.Text()
	b.countColumns(len(text) / 4) // for its tree, which the statement's own text does not account for
	ctx, builder := b.ctx, b.builder
	defer func() { b.ctx, b.builder, b.reading = ctx, builder, r.outer }()
	b.ctx = session.WithoutTemporary(ctx) // or its reader could choose the rows that its conditions look at
	if actor, _ := session.ActorOf(ctx); !v.Invoker && !actor.Describes && !b.explains() {
		b.actAs(v.Definer)
	}
	r.isForeign = v.Collation != b.ctx.GetCollation().Name() || r.outer != nil && r.outer.isForeign
	defer b.useCollation(v.Collation)()
	b.builder, b.reading = planbuilder.New(b.ctx, b.Engine.Analyzer.Catalog, nil), r
	err := func() (err error) {
		defer recoverFailure(&err)
		r.query = correctView(must(parseView(b.ctx, text)), v)
		r.copies = mostMentions(r.query)
		bind(r.query)
		return nil
	}()
	switch {
	case isDenial(err) && b.explains():
		fail(errCannotExplain)
	case isDenial(err) || isMissing(err): // their texts would tell what the view hides
		refuse(erViewInvalid, "View '%s' references invalid table(s) or column(s) or function(s) or definer/invoker of view lack rights to use them",
			tables.NameOfView(v))
	}
	fail(err)
}

// whole is the tree that has the part which is being bound.
func (b *binder) whole() ast.Statement {
	if b.reading == nil {
		return b.tree
	}
	return b.reading.query
}

func (b *binder) path() string {
	if b.reading == nil {
		return ""
	}
	return b.reading.path
}

func (b *binder) actAs(definer schema.Definer) {
	acting, auth := session.ActingAs(b.ctx, session.Actor{Definer: definer}), b.Engine.Analyzer.Catalog.AuthHandler
	if auth.HandleAuth(acting, nil, ast.AuthInformation{AuthType: ast.AuthType_IGNORE}) != nil {
		if auth.HandleAuth(b.ctx, nil, ast.AuthInformation{AuthType: ast.AuthType_SUPER}) != nil {
			refuse(mysql.ERAccessDeniedError, "Access denied for user '%s': the view's definer does not exist", b.ctx.Client().User)
		}
		fail(NoSuchDefiner(definer))
	}
	b.ctx = acting
}

// NoSuchDefiner is MySQL's error 1449.
func NoSuchDefiner(definer schema.Definer) error {
	return fault.New(fault.BadInput, "The user specified as a definer ('%s'@'%s') does not exist", definer.User, definer.Host).WithCode(erNoSuchUser)
}

// useCollation gives constants a collation, until what it returns is called.
func (b *binder) useCollation(name string) (restore func()) {
	const variable = "collation_connection"
	own, settings := b.ctx.GetCollation().Name(), session.Of(b.ctx).BaseSession
	if own == name {
		return func() {}
	}
	fail(settings.SetSessionVariable(b.ctx, variable, name))
	return func() { _ = settings.SetSessionVariable(b.ctx, variable, own) } // it has had that value
}

// currentUser returns nil unless CURRENT_USER() stands for a view's definer.
func (b *binder) currentUser() ast.Expr {
	for r := b.reading; r != nil; r = r.outer {
		if !r.Invoker {
			return ast.NewStrVal([]byte(r.Definer.User + "@" + r.Definer.Host))
		}
	}
	return nil
}

func isDenial(err error) bool {
	return fault.Is(err, fault.Denied) || sql.ErrDatabaseAccessDeniedForUser.Is(err) || sql.ErrTableAccessDeniedForUser.Is(err)
}

func isMissing(err error) bool {
	codes := []int{mysql.ERBadFieldError, mysql.ERNonUniq, mysql.ERKeyDoesNotExist, erViewInvalid}
	return sql.ErrTableNotFound.Is(err) || sql.ErrDatabaseNotFound.Is(err) || err != nil && slices.Contains(codes, fault.From(err).Code)
}

func parseView(ctx *sql.Context, text string) (ast.SelectStatement, error) {
	stmt, _, _, err := sqlexpr.Parser{Parser: sql.DefaultMySQLParser}.ParseWithOptions(ctx, text, ';', false, ast.ParserOptions{})
	if query, selects := stmt.(ast.SelectStatement); err == nil && selects {
		return query, nil
	} else if fault.Is(err, fault.Unsupported, fault.BadInput) {
		return nil, err
	} else if err != nil {
		return nil, sql.ErrSyntaxError.New(err.Error())
	}
	return nil, fault.NotSupported("a view of anything but a SELECT")
}

// correctView readies a query as the gateway does a derived table's.
func correctView(query ast.SelectStatement, v *schema.View) ast.SelectStatement {
	fail(sqltree.Walk(func(node ast.SQLNode) (bool, error) {
		if reference, ok := node.(*ast.AliasedTableExpr); ok {
			return true, backend.Annotate(reference, "")
		}
		return true, nil
	}, query))
	fail(sqlexpr.CorrectDerived(query, v.Algorithm == temporaryTable))
	return query
}

func (b *binder) derivedView(v *schema.View, query ast.SelectStatement) *source {
	var names ast.Columns
	for _, name := range v.Columns {
		names = append(names, ast.NewColIdent(name))
	}
	q := b.query(&scope{}, query)
	q.isCopied = v.Algorithm == temporaryTable
	return b.derived(v.Name, q, names)
}

// ViewColumns returns those that a view has now, whoever asks.
func (p Planner) ViewColumns(ctx *sql.Context, v *schema.View) (columns []schema.Column, err error) {
	defer recoverFailure(&err)
	b := p.newBinder(session.ActingAs(ctx, session.Actor{Describes: true}), &ast.Select{}, nil)
	b.within(v, v.Name, func(query ast.SelectStatement) { columns = b.storedColumns(b.query(&scope{}, query)) })
	for i := range columns {
		columns[i].Name = v.Columns[i]
	}
	return columns, nil
}

func selectAll(v *schema.View) *ast.Select {
	name := ast.TableName{DbQualifier: ast.NewTableIdent(v.Database), Name: ast.NewTableIdent(v.Name)}
	return &ast.Select{SelectExprs: ast.SelectExprs{&ast.StarExpr{}}, From: ast.TableExprs{&ast.AliasedTableExpr{Expr: name}}}
}

// Beneath returns the table of a view that shows all its rows as they are now, and otherwise nil.
// stored gives the table's name for a column of the view, or "" for one that is computed.
func (p Planner) Beneath(ctx *sql.Context, v *schema.View) (table *schema.Table, stored func(string) string, err error) {
	defer recoverFailure(&err)
	b := p.newBinder(ctx, &ast.Select{}, nil)
	q, _ := b.open(&scope{}, selectAll(v).From, nil)
	t := q.from.tables[0]
	if t.table == nil || t.table.IsPast() || len(q.from.conditions) > 0 {
		return nil, nil, nil
	}
	return t.table.Stored(), func(name string) string {
		if at := slices.IndexFunc(t.shown, func(c *column) bool { return c.stands == nil && strings.EqualFold(c.name(), name) }); at >= 0 {
			return t.shown[at].Name
		}
		return ""
	}, nil
}
