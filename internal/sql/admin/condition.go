package admin

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// maxCondition is in bytes. The catalog keeps it in the table's record, and every writer applies it.
const maxCondition = 64 << 10

// conditionOf spells a condition on one table so that it needs no session: placeholders and variables become their values.
func conditionOf(ctx *sql.Context, e ast.Expr, placeholders map[string]ast.Expr) (_ schema.Condition, err error) {
	spell := func(out *ast.TrackedBuffer, node ast.SQLNode) {
		switch n := node.(type) {
		case ast.InjectedExpr: // a correction, which is made again when the text is read
			if len(n.Children) == 1 {
				out.Myprintf("%v", n.Children[0])
				return
			}
		case *ast.SQLVal:
			if value := placeholders[strings.TrimPrefix(string(n.Val), ":")]; n.Type == ast.ValArg && value != nil {
				out.Myprintf("%v", value)
				return
			}
		case *ast.ColName:
			if name := n.Name.String(); !strings.HasPrefix(name, "@") {
				out.Myprintf("%v", n.Name)
			} else if !sqlexpr.IsVariable(n) { // the parser would print no quotes
				out.Myprintf("`%s`", strings.ReplaceAll(name, "`", "``"))
			} else if failure := spellVariable(ctx, out, name[1:]); failure != nil {
				err = failure
			}
			return
		}
		if refusal := statement.RefuseInJob(node); refusal != nil {
			err = refusal
		}
		node.Format(out)
	}
	out := ast.NewTrackedBuffer(spell)
	if out.Myprintf("%v", e); out.Len() > maxCondition {
		err = fault.NotSupported("a job's condition of more than %s", humanize.IBytes(maxCondition))
	}
	return schema.Condition{Expression: out.String(), TimeZone: session.TimeZone(ctx), Now: ctx.QueryTime().UnixMicro()}, err
}

func spellVariable(ctx *sql.Context, out *ast.TrackedBuffer, name string) error {
	if strings.HasPrefix(name, "@") {
		return fault.NotSupported("@%s in a job's condition", name)
	}
	typ, value, err := ctx.GetUserVariable(ctx, name)
	if err != nil || value == nil {
		out.Myprintf("null")
		return err
	}
	encoded, err := typ.SQL(ctx, nil, value)
	if err == nil {
		encoded.EncodeSQL(out)
	}
	return err
}

// readCondition reads the text of replace_where.
func (a *Admin) readCondition(ctx *sql.Context, text string) (*schema.Condition, error) {
	parsed, _, _, err := a.engine.Parser.ParseWithOptions(ctx, "DELETE FROM t WHERE "+text, ';', false, sql.LoadSqlMode(ctx).ParserOptions())
	stmt, ok := parsed.(*ast.Delete)
	if err != nil || !ok || stmt.OrderBy != nil || stmt.Limit != nil || stmt.Returning != nil {
		return nil, statement.SyntaxError("the option replace_where takes a condition, such as 'night = ''2027-01-05''', not %q", text)
	}
	condition, err := conditionOf(ctx, stmt.Where.Expr, nil)
	return &condition, err
}
