package admin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/statement"
)

// clockFunctions read the statement's time.
var clockFunctions = append(strings.Fields("curdate current_date curtime current_time utc_date utc_time utc_timestamp"), sqlexpr.CurrentTime...)

// clause returns the text after a keyword, if that is next, up to a word that stands outside parentheses.
func (t *tokens) clause(keyword string, until ...int) string {
	from := t.position()
	if !t.take(keyword) {
		return ""
	}
	to := from
	for depth := 0; t.kind != 0 && t.kind != ';' && t.kind != ast.LEX_ERROR && (!slices.Contains(until, t.kind) || depth > 0); t.next() {
		if depth == 0 && t.atAlsoInto() {
			break
		}
		switch t.kind {
		case '(':
			depth++
		case ')':
			depth--
		}
		to = t.position()
	}
	if t.kind == ast.LEX_ERROR {
		t.fail("a closing quote, or backticks around a name as in @`größe`,")
	} else if to == from {
		t.fail("an expression after " + keyword)
	}
	return t.source[from:to]
}

// atAlsoInto looks ahead, since a column may be called "also".
func (t *tokens) atAlsoInto() bool {
	return t.kind == ast.ID && strings.EqualFold(t.text, "ALSO") &&
		newTokens(t.source[t.position():], t.options).take("INTO")
}

// readTransform reads an import's SET and WHERE, and the inputs of its column list. It returns nil if there are none of the three.
func (a *Admin) readTransform(ctx *sql.Context, table *schema.Table, r importRequest) (_ *convert.Transform, err error) {
	var transform convert.Transform
	if slices.ContainsFunc(r.columns, func(name string) bool { return isInput(table, name) }) {
		if transform.List, err = inputList(table, r.columns); err != nil {
			return nil, err
		}
	} else if r.set == "" && r.where == "" {
		return nil, nil
	}
	update, err := a.parseClauses(ctx, r)
	if err != nil {
		return nil, err
	}
	s := speller{table: table, fromFiles: r.from.IsEmpty(), asConstants: r.asConstants}
	if r.hasVariables {
		s.session, s.listed = ctx, transform.List
	}
	for _, item := range update.Exprs {
		if sqltree.IsVariable(item.Name) {
			return nil, statement.SyntaxError("SET assigns to columns, and %s is a field of the input", item.Name.Name)
		}
		s.spell(item.Name) // which checks its table's name
		transform.Set = append(transform.Set, convert.Assignment{Column: item.Name.Name.String(), Value: s.spell(item.Expr)})
	}
	if update.Where != nil {
		transform.Where = new(s.spell(update.Where.Expr))
		transform.Where.IsInput = false // it is evaluated all the same
	}
	return &transform, s.err
}

// isInput tells a field of the column list from a column, whose name may begin alike.
func isInput(table *schema.Table, name string) bool {
	_, isColumn := table.Column(name)
	return strings.HasPrefix(name, convert.InputPrefix) && !isColumn
}

func inputName(spelt string) string {
	return convert.InputPrefix + strings.Trim(strings.TrimPrefix(spelt, "@"), "`")
}

func inputList(table *schema.Table, listed []string) (list []string, err error) {
	for _, name := range listed {
		if isInput(table, name) {
			name = inputName(name)
		} else if strings.HasPrefix(name, convert.InputPrefix) {
			return nil, errColumnLikeInput(name)
		}
		list = append(list, name)
	}
	return list, nil
}

func errColumnLikeInput(name string) error {
	return fault.NotSupported("a column named %s beside the fields of an import", name)
}

var errLongClauses = fault.NotSupported("an import's SET and WHERE of more than %s", humanize.IBytes(maxCondition))

// parseClauses has the parser read SET and WHERE as those of an UPDATE.
func (a *Admin) parseClauses(ctx *sql.Context, r importRequest) (*ast.Update, error) {
	if len(r.set)+len(r.where) > maxCondition {
		return nil, errLongClauses
	}
	text := "UPDATE t SET " + cmp.Or(r.set, "c = 0")
	if r.where != "" {
		text += "\nWHERE " + r.where
	}
	parsed, _, _, err := a.engine.Parser.ParseWithOptions(ctx, text, ';', false, sql.LoadSqlMode(ctx).ParserOptions())
	if err != nil && fault.From(err).Kind != fault.Internal {
		return nil, err
	} else if err != nil {
		return nil, statement.SyntaxError("in SET or WHERE: %v", err)
	}
	update, ok := parsed.(*ast.Update)
	if !ok || update.OrderBy != nil || update.Limit != nil || update.Returning != nil || r.where == "" && update.Where != nil {
		return nil, statement.SyntaxError("expected IMPORT INTO table [SET column = expression, ...] FROM source [WHERE condition] [WITH options]")
	}
	if r.set == "" {
		update.Exprs = nil
	}
	return update, nil
}

// speller makes the expressions that a job stores. It keeps the first error.
type speller struct {
	table     *schema.Table
	fromFiles bool
	// session, if set, has a variable for each @name that is not listed.
	session *sql.Context
	listed  []string
	// asConstants is as in importRequest.
	asConstants bool
	// variableBytes counts each mention, since each copies the value.
	variableBytes int
	err           error
}

func (s *speller) isSessionVariable(n *ast.ColName) bool {
	return s.session != nil && sqltree.IsVariable(n) &&
		!slices.ContainsFunc(s.listed, func(name string) bool { return strings.EqualFold(name, inputName(n.Name.String())) })
}

func (s *speller) spell(tree ast.Expr) (e convert.Expression) {
	switch node := sqlexpr.Written(tree).(type) {
	case *ast.Default:
		if node.ColName == "" {
			return e
		}
	case *ast.ColName:
		e.IsInput = sqltree.IsVariable(node) && !s.isSessionVariable(node)
	}
	e.Text = sqlexpr.Spell(tree, func(out *ast.TrackedBuffer, node ast.SQLNode) bool {
		spelt, err := s.spellNode(&e, out, node)
		s.err = cmp.Or(s.err, err)
		return spelt
	})
	return e
}

// spellNode notes in e what a node reads, and prints the node if it is a name or SOURCE_FILE().
func (s *speller) spellNode(e *convert.Expression, out *ast.TrackedBuffer, node ast.SQLNode) (spelt bool, err error) {
	switch n := node.(type) {
	case *ast.ColName:
		if s.isSessionVariable(n) {
			return true, s.spellVariable(e, out, n)
		}
		name, err := s.spellName(out, n)
		e.Reads = append(e.Reads, name)
		return true, err
	case *ast.SQLVal:
		if n.Type == ast.ValArg {
			return false, fault.NotSupported("a parameter in IMPORT INTO")
		}
	case *ast.FuncExpr:
		switch name := n.Name.Lowered(); {
		case name == "source_file" && (len(n.Exprs) > 0 || !s.fromFiles):
			return false, fault.New(fault.BadInput, "SOURCE_FILE() takes no argument, and is only for imports of files").WithCode(mysql.ERWrongArguments)
		case name == "source_file":
			e.Reads = append(e.Reads, convert.SourceFile)
			out.WriteString(sqlexpr.QuoteName(convert.SourceFile))
			return true, nil
		case name == "uuid" || slices.Contains(clockFunctions, name) || len(n.Exprs) == 0 && (name == "rand" || name == "unix_timestamp"):
			e.Volatile = true
			return false, nil
		}
	}
	return false, statement.RefuseInJob(node)
}

func (s *speller) spellVariable(e *convert.Expression, out *ast.TrackedBuffer, n *ast.ColName) error {
	if s.err != nil {
		return nil
	}
	before := out.Len()
	out.WriteByte('(')
	v, err := variableOf(s.session, n)
	// A constant says all of an integer or NULL, and is what the labels of 0.6.0 stand for.
	if isPlain := v.Type.Kind == "" || v.Type.Kind == schema.Int && !v.Type.Unsigned; !isPlain && !s.asConstants {
		out.WriteString(v.Name)
		e.Variables, s.variableBytes = append(e.Variables, v), s.variableBytes+len(v.Bytes)
	} else {
		err = showVariable(s.session, out, n)
	}
	out.WriteByte(')')
	if s.variableBytes += out.Len() - before; s.variableBytes > maxCondition {
		return errLongClauses
	}
	return err
}

func (s *speller) spellName(out *ast.TrackedBuffer, n *ast.ColName) (string, error) {
	name := n.Name.String()
	switch {
	case !sqltree.IsVariable(n) && !strings.HasPrefix(name, convert.InputPrefix):
		return name, spellColumn(out, statement.Name{Database: s.table.ShownDatabase(), Table: s.table.Name}, n)
	case strings.HasPrefix(ast.String(n), "@@"):
		return name, fault.NotSupported("%s in an import's SET or WHERE", ast.String(n))
	case sqltree.IsVariable(n) && !n.Qualifier.IsEmpty():
		return name, statement.SyntaxError("%s has a dot, so write it as @`%s`", ast.String(n), strings.TrimPrefix(ast.String(n), "@"))
	case !sqltree.IsVariable(n) || !isInput(s.table, inputName(name)):
		return name, errColumnLikeInput(ast.String(n))
	}
	out.WriteString(sqlexpr.QuoteName(inputName(name)))
	return inputName(name), nil
}
