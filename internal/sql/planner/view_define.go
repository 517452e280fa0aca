package planner

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/data/sqltree"
)

const (
	// Undefined is the ALGORITHM of a view that names none.
	Undefined, temporaryTable = "UNDEFINED", "TEMPTABLE"
	// longestView keeps a view's record far below what one write to the catalog takes.
	longestView = 1 << 20
)

// defining is what the binder finds out about the query of a new view.
type defining struct {
	*schema.View
	// spelled has the text that takes the place of each table's name and each star.
	spelled map[ast.SQLNode]string
}

func (d *defining) noteSource(e *ast.AliasedTableExpr, name catalog.Name, t *source) {
	d.spelled[e] = sqlexpr.QuoteName(name.Database) + "." + sqlexpr.QuoteName(name.Table)
	noted := schema.ViewSource{Name: name.Table}
	if !strings.EqualFold(name.Database, d.Database) {
		noted.Database, d.Local = name.Database, false
	}
	for _, c := range t.named() {
		noted.Columns = append(noted.Columns, c.name())
	}
	if !slices.ContainsFunc(d.Sources, func(s schema.ViewSource) bool { return s.Database == noted.Database && s.Name == noted.Name }) {
		d.Sources = append(d.Sources, noted)
	}
}

func (d *defining) noteStar(star *ast.StarExpr, s *scope, columns []*column) {
	var names []string
	for _, c := range columns {
		name := sqlexpr.QuoteName(c.source.name) + "." + sqlexpr.QuoteName(c.name())
		if len(s.table(ast.TableName{Name: ast.NewTableIdent(c.source.name)})) > 1 {
			name = sqlexpr.QuoteName(c.source.database) + "." + name
		}
		names = append(names, name)
	}
	d.spelled[star] = " " + strings.Join(names, ", ") + " "
}

// DefineView gives a view the query that sqltext.CutViewStatement has left, which the session must be able to run.
// The view has its name, its options, and its Columns if they are listed.
func (p Planner) DefineView(ctx *sql.Context, v *schema.View, text string) (err error) {
	defer recoverFailure(&err)
	query := must(parseView(ctx, text))
	checkViewQuery(query)
	written := referencesIn(query)
	b := p.newBinder(ctx, query, nil)
	b.defining, v.Local = &defining{View: v, spelled: map[ast.SQLNode]string{}}, true
	q := b.query(&scope{}, correctView(query, v))
	b.nameColumns(v, q)
	if v.Algorithm == "MERGE" && (q.limit != nil || q.isGrouped() || q.distinct || q.combined != nil || len(q.windows)+len(q.having) > 0 || len(q.from.tables) == 0) {
		v.Algorithm = Undefined
		ctx.Warn(erViewMerge, "View merge algorithm can't be used here for now (assumed undefined algorithm)")
	}
	if text = b.defining.respell(ctx, text, written); len(text) > longestView {
		fail(fault.NotSupported("a view whose query is longer than %d bytes", longestView))
	}
	v.Query = cutAtDatabase(sqltext.ReplaceReal(text, sqlexpr.TypeName(ctx, "real")), v.Database)
	if _, err = p.ViewColumns(ctx, v); isMissing(err) { // such an expression is named by its text, which has changed
		return fault.NotSupported("this view's query (give each expression in its derived tables an alias)")
	}
	return err
}

// ErrVariableInView is MySQL's error 1351.
var ErrVariableInView = fault.New(fault.BadInput, "View's SELECT contains a variable or parameter").WithCode(erViewVariable)

func checkViewQuery(query ast.SelectStatement) {
	if query.GetInto() != nil {
		refuse(erViewClause, "View's SELECT contains a 'INTO' clause")
	}
	fail(sqltree.Walk(func(node ast.SQLNode) (bool, error) {
		var lock *ast.Lock
		switch n := node.(type) {
		case *ast.Select:
			lock = n.Lock
		case *ast.SetOp:
			lock = n.Lock
		}
		if name, isName := node.(*ast.ColName); isPlaceholder(node) || isName && sqltree.IsVariable(name) {
			fail(ErrVariableInView)
		} else if lock != nil && lock.Type != "" {
			return false, fault.NotSupported("a locking read in a view")
		}
		return true, nil
	}, query))
}

// nameColumns makes up a name, as MySQL does, for an expression whose text cannot be one.
func (b *binder) nameColumns(v *schema.View, q *query) {
	if v.Listed = len(v.Columns) > 0; v.Listed && len(v.Columns) != len(q.outputs) {
		refuse(erViewColumnCount, "In definition of view, derived table or common table expression, SELECT list and column names list have different column counts")
	}
	given, first := v.Listed, q
	for len(first.operands) > 0 {
		first = first.operands[0]
	}
	var names []string
	isTaken := func(name string) bool {
		return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
	}
	for i, o := range first.outputs[:len(q.outputs)] {
		name, isText := o.name, !given && !o.aliased && !o.isColumn
		if given {
			name = v.Columns[i]
		} else if isText && schema.CheckName(name) != nil {
			name = fmt.Sprint("Name_exp_", i+1)
		}
		for n := 0; isText && isTaken(name); n++ {
			if name = fmt.Sprint("Name_exp_", n, "_", o.name); n == 0 {
				name = "Name_exp_" + o.name
			}
		}
		if schema.CheckName(name) != nil {
			refuse(mysql.ERWrongColumnName, "Incorrect column name '%.100s'", name)
		} else if isTaken(name) {
			refuse(mysql.ERDupFieldName, "Duplicate column name '%s'", name)
		}
		names, v.Listed = append(names, name), v.Listed || isText
	}
	v.Columns = names
}

// referencesIn lists the tables' names and the select lists' stars of a query.
func referencesIn(query ast.SelectStatement) (found []ast.SQLNode) {
	_ = sqltree.Walk(func(node ast.SQLNode) (bool, error) { // the visitor returns no error
		switch n := node.(type) {
		case *ast.AliasedTableExpr:
			if _, named := n.Expr.(ast.TableName); named {
				found = append(found, n)
			}
		case *ast.Select:
			for _, item := range n.SelectExprs {
				if isStar(item) {
					found = append(found, item)
				}
			}
		}
		return true, nil
	}, query)
	return found
}

// respell gives each table its database, and spells each star out. To learn where those of the tree are in the text,
// it parses that again with a number for each, which gives a tree of the same shape.
func (d *defining) respell(ctx *sql.Context, text string, written []ast.SQLNode) string {
	places := sqltext.References(text)
	numbered, err := parseView(ctx, sqltext.Replace(text, places, func(n int, own string) string {
		switch r := places[n]; {
		case r.Kind == sqltext.StarReference:
			return fmt.Sprintf(" `#%d`.* ", n)
		case r.Kind == sqltext.TableReference && !strings.EqualFold(own, "dual"):
			return fmt.Sprintf("`#%d`", n)
		}
		return own
	}))
	var marks []ast.SQLNode
	if err == nil {
		marks = referencesIn(numbered)
	}
	errUnread := fault.NotSupported("this form of query in a view")
	if err != nil || len(marks) != len(written) {
		fail(errUnread)
	}
	spelled := map[int]string{}
	for i, mark := range marks {
		if d.spelled[written[i]] == "" { // a common table, or a part of one that nothing uses
			continue
		}
		var name ast.TableName
		if star, is := mark.(*ast.StarExpr); is {
			name = star.TableName
		} else {
			name = mark.(*ast.AliasedTableExpr).Expr.(ast.TableName)
		}
		number, isMark := strings.CutPrefix(name.Name.String(), "#")
		n, err := strconv.Atoi(number)
		if !isMark || err != nil {
			fail(errUnread)
		}
		spelled[n] = d.spelled[written[i]]
	}
	return sqltext.Replace(text, places, func(n int, own string) string {
		replaced, is := spelled[n]
		if !is {
			return own
		} else if r := places[n]; r.Kind == sqltext.StarReference && text[r.At-1] <= ' ' && (text[r.End] <= ' ' || text[r.End] == ',') {
			return strings.TrimSpace(replaced)
		}
		return replaced
	})
}

// cutAtDatabase gives a schema.View's Query.
func cutAtDatabase(text, database string) (pieces []string) {
	from := 0
	for _, r := range sqltext.References(text) {
		if (len(r.Names) == 3 || len(r.Names) == 2 && r.Kind == sqltext.TableReference) && strings.EqualFold(r.Names[0], database) {
			piece := text[from:r.At]
			if text[r.Rest] != '`' && text[r.At-1] > ' ' { // or it would run into the name, once the database is left out
				piece += " "
			}
			pieces, from = append(pieces, piece), r.Rest
		}
	}
	return append(pieces, text[from:])
}
