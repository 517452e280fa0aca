package admin

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// maxCondition is in bytes. The catalog keeps it in the table's record, and every writer applies it.
const maxCondition = 64 << 10

// conditionOf makes a condition on one table, by the name that the statement knows it, independent of the session.
func conditionOf(ctx *sql.Context, table statement.Name, e ast.Expr, placeholders map[string]ast.Expr) (c schema.Condition, err error) {
	c = schema.Condition{TimeZone: session.TimeZone(ctx), Now: ctx.QueryTime().UnixMicro(), Connection: sqltype.ConnectionOf(ctx)}
	showing, size := false, 0
	spell := func(out *ast.TrackedBuffer, node ast.SQLNode) bool {
		if !showing && out.Len()+size > maxCondition { // each mention of a variable or a parameter copies it
			return true
		}
		switch n := node.(type) {
		case *ast.SQLVal:
			if value := placeholders[strings.TrimPrefix(string(n.Val), ":")]; n.Type == ast.ValArg && value != nil {
				out.Myprintf("%v", value)
				return true
			}
		case *ast.ColName:
			if !sqltree.IsVariable(n) {
				err = cmp.Or(err, spellColumn(out, table, n))
			} else if showing {
				err = cmp.Or(err, showVariable(ctx, out, n))
			} else {
				v, failure := variableOf(ctx, n)
				err, c.Variables, size = cmp.Or(err, failure), append(c.Variables, v), size+len(v.Bytes)
				out.WriteString(v.Name)
			}
			return true
		}
		err = cmp.Or(err, statement.RefuseInJob(node))
		return false
	}
	if c.Expression = sqlexpr.Spell(e, spell); len(c.Expression)+size > maxCondition {
		return c, fault.NotSupported("a job's condition of more than %s", humanize.IBytes(maxCondition))
	}
	if showing = true; err == nil && c.Variables != nil {
		c.Shown = sqlexpr.Spell(e, spell)
	}
	return c, err
}

// spellColumn drops the table's name, which must be the right one.
func spellColumn(out *ast.TrackedBuffer, table statement.Name, n *ast.ColName) error {
	if name := n.Name.String(); strings.HasPrefix(name, "@") { // the parser would print no quotes
		out.WriteString(sqlexpr.QuoteName(name))
	} else {
		out.Myprintf("%v", n.Name)
	}
	is := func(written ast.TableIdent, name string) bool {
		return written.IsEmpty() || strings.EqualFold(written.String(), name)
	}
	if !is(n.Qualifier.Name, table.Table) || !is(n.Qualifier.DbQualifier, table.Database) {
		return fault.New(fault.BadInput, "Unknown column '%s' in 'where clause'", ast.String(n)).WithCode(mysql.ERBadFieldError)
	}
	return nil
}

func variableOf(ctx *sql.Context, n *ast.ColName) (schema.Variable, error) {
	if name := ast.String(n); strings.HasPrefix(name, "@@") || !n.Qualifier.IsEmpty() {
		return schema.Variable{}, fault.NotSupported("%s in a job's condition", name)
	}
	return sqltype.VariableOf(ctx, n.Name.String())
}

func showVariable(ctx *sql.Context, out *ast.TrackedBuffer, n *ast.ColName) error {
	v, err := variableOf(ctx, n)
	if err != nil {
		return err
	}
	encoded, err := sqltype.ToEngine(v.Type).SQL(ctx, nil, sqltype.ValueOf(v))
	if err == nil {
		encoded.EncodeSQL(out)
	}
	return err
}

// readCondition reads the text of a clause such as replace_where.
func (a *Admin) readCondition(ctx *sql.Context, table statement.Name, clause, text string) (*schema.Condition, error) {
	parsed, _, _, err := a.engine.Parser.ParseWithOptions(ctx, "DELETE FROM t WHERE "+text, ';', false, sql.LoadSqlMode(ctx).ParserOptions())
	stmt, ok := parsed.(*ast.Delete)
	if err != nil || !ok || stmt.OrderBy != nil || stmt.Limit != nil || stmt.Returning != nil {
		return nil, statement.SyntaxError("%s takes a condition, such as night = '2027-01-05', not %q", clause, text)
	}
	condition, err := conditionOf(ctx, table, stmt.Where.Expr, nil)
	if err != nil {
		return nil, err
	}
	view, err := session.View(ctx)
	if err != nil {
		return nil, err
	} else if t, exists := view.Table(table.Database, table.Table); exists {
		err = sqltype.CheckEnums(t, condition.Expression, condition.Variables...)
	}
	return &condition, err
}
