package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime/debug"
	"strconv"
	"strings"
	"weak"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/ddl"
	"bulkhead/internal/sql/gateway/protocol"
	"bulkhead/internal/sql/planner"
	"bulkhead/internal/sql/session"
)

const (
	erUnknownPrepared     = 1243
	erCannotPrepare       = 1295
	erTooManyPlaceholders = 1390
	longestName           = 64
)

func errUnknownPrepared(key any) error {
	return fault.New(fault.NotFound, "Unknown prepared statement handler (%.64s)", fmt.Sprint(key)).WithCode(erUnknownPrepared)
}

// prepare checks a statement, and returns the fields of its rows if they are known before it runs.
func (g *Gateway) prepare(ctx *sql.Context, text string) (_ *session.Prepared, fields []*query.Field, err error) {
	p := &session.Prepared{Text: text, Database: ctx.GetCurrentDatabase()}
	if p.Mode, err = ctx.GetSessionVariable(ctx, "sql_mode"); err != nil {
		return nil, nil, err
	}
	stmt, _, err := g.Parse(ctx, text, false)
	if errors.Is(err, sqltext.ErrTooDeep) {
		return nil, nil, err
	}
	if _, loads := stmt.Parsed.(*admin.LoadData); loads {
		return nil, nil, errNotPreparable
	}
	withZeros, count := fill(text, func(int) string { return "0" })
	if _, end := sqltext.CutViewStatement(text, sql.LoadSqlMode(ctx).ParserOptions()); end > 0 && count > 0 {
		return nil, nil, planner.ErrVariableInView
	}
	if p.Spelled = err != nil || !takesParameters(stmt.Parsed, count); !p.Spelled {
		if count, err = countPlaceholders(stmt.Text); err != nil { // in its respelled text, 1--? is no comment
			return nil, nil, err
		}
	}
	if p.Parameters = count; count > math.MaxUint16 {
		return nil, nil, fault.New(fault.BadInput, "Prepared statement contains too many placeholders").WithCode(erTooManyPlaceholders)
	}
	if err != nil {
		_, _, err = g.Parse(ctx, withZeros, false)
		return p, nil, err
	}
	err = session.Peek(ctx, func() (err error) {
		fields, err = g.describe(ctx, stmt)
		return err
	})
	g.logDenial(ctx, text, err)
	return p, fields, err
}

// takesParameters reports whether a statement's tree can be given values for all of its placeholders.
func takesParameters(stmt sqlparser.Statement, placeholders int) bool {
	var bound []sqlparser.SQLNode
	switch s := stmt.(type) {
	case *sqlparser.Insert:
		return true
	case *ddl.CreateSelect:
		bound = append(bound, s.Query())
	case *sqlparser.Set:
		for _, e := range s.Exprs {
			if e.Scope == sqlparser.SetScope_User {
				bound = append(bound, e.Expr)
			}
		}
	}
	names := map[string]bool{}
	for _, part := range bound {
		_ = sqltree.Walk(func(node sqlparser.SQLNode) (bool, error) { // the visitor returns no error
			if value, ok := node.(*sqlparser.SQLVal); ok && value != nil && value.Type == sqlparser.ValArg {
				names[string(value.Val)] = true
			}
			return true, nil
		}, part)
	}
	return placeholders > 0 && len(names) == placeholders || planner.Plans(stmt)
}

// variableName is the name of a user variable that is spelled with its @, and maybe in quotes.
func variableName(spelled string) string {
	return strings.Trim(strings.TrimPrefix(spelled, "@"), "`'\"")
}

// describe plans a statement that has no values yet.
func (g *Gateway) describe(ctx *sql.Context, stmt Statement) (_ []*query.Field, err error) {
	var node sql.Node
	switch stmt.Parsed.(type) {
	case *sqlparser.Prepare, *sqlparser.Execute, *sqlparser.Deallocate:
		return nil, fault.New(fault.Unsupported, "This command is not supported in the prepared statement protocol yet").WithCode(erCannotPrepare)
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Explain, *sqlparser.Show:
		node, err = g.planUnbound(ctx, stmt)
	}
	if err != nil || node == nil || stmt.is(session.Writes) || types.IsOkResultSchema(node.Schema(ctx)) {
		return nil, err
	}
	return fieldsOf(ctx, node.Schema(ctx)), nil
}

// planUnbound plans under grants no older than the snapshot. A panic of the engine's fails the prepare, and not the connection.
func (g *Gateway) planUnbound(ctx *sql.Context, stmt Statement) (node sql.Node, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("prepare panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("internal error: %v", cause)
		}
	}()
	view, err := session.View(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(g.admin.CatchUp(ctx, view), sqlexpr.CorrectTree(stmt.Parsed)); err != nil {
		return nil, err
	} else if stmt.Parsed, err = g.admin.ForView(ctx, stmt.Parsed); err != nil {
		return nil, err
	} else if planner.Plans(stmt.Parsed) || insertsSums(stmt.Parsed) {
		return g.planner.Plan(ctx, stmt.Parsed, nil)
	}
	node, _, err = planbuilder.New(ctx, g.engine.Analyzer.Catalog, nil).BindOnly(stmt.Parsed, stmt.Text, nil)
	return node, err
}

// insertsSums reports whether an INSERT has arithmetic, whose placeholders only the planner describes.
func insertsSums(stmt sqlparser.Statement) bool {
	return isA[*sqlparser.Insert](stmt) && sqltree.Contains(stmt, func(node sqlparser.SQLNode) bool { return isA[*sqlparser.BinaryExpr](node) })
}

// countPlaceholders refuses those that the parser would misnumber: it starts again from 1 in each /*! comment.
func countPlaceholders(text string) (count int, err error) {
	tokens := sqlparser.NewStringTokenizer(text)
	for kind, name := tokens.Scan(); kind != 0; kind, name = tokens.Scan() {
		if kind != sqlparser.VALUE_ARG {
			continue
		}
		if count++; string(name) != fmt.Sprint(":v", count) {
			return 0, fault.NotSupported("a named placeholder, or placeholders both inside and outside a /*! comment")
		}
	}
	return count, nil
}

// fill replaces each ? in a statement with the text that value gives for its number, from 1. It returns how many there were.
func fill(text string, value func(n int) string) (_ string, count int) {
	var filled strings.Builder
	tokens, copied := sqlparser.NewStringTokenizer(text), 0
	tokens.SkipSpecialComments = true // a value could end one
	for kind, _ := tokens.Scan(); kind != 0; kind, _ = tokens.Scan() {
		// The tokenizer reads one byte ahead. It also finds :name.
		if at := tokens.Position - 2; kind == sqlparser.VALUE_ARG && text[at] == '?' {
			count++
			filled.WriteString(text[copied:at] + " " + value(count) + " ")
			copied = at + 1
		}
	}
	return filled.String() + text[copied:], count
}

// bind gives a prepared statement its values.
func (g *Gateway) bind(ctx *sql.Context, p *session.Prepared, values []sqltypes.Value) (stmt Statement, err error) {
	if sqlexpr.NeedsTypeBlobs(p.Text, values) {
		if stmt, err = g.typeBlobs(ctx, p, values); err != nil {
			return stmt, err
		}
	}
	if p.Spelled {
		text, _ := fill(p.Text, func(n int) string { return spell(values[n-1]) })
		stmt, err = g.parsePrepared(ctx, p, text)
		values = nil
	} else if !stmt.cutsBlobs {
		stmt, err = g.treeOf(ctx, p)
	}
	stmt.prepared, stmt.values, stmt.Bindings = p, values, make(map[string]sqlparser.Expr, len(values))
	for i, value := range values {
		stmt.Bindings["v"+strconv.Itoa(i+1)] = sqlexpr.Untyped(sqlexpr.Parameter(value))
	}
	return stmt, err
}

// typeBlobs leaves them text in a statement that can be read only once its values are spelled.
func (g *Gateway) typeBlobs(ctx *sql.Context, p *session.Prepared, values []sqltypes.Value) (Statement, error) {
	stmt, err := g.parsePrepared(ctx, p, p.Text)
	if err != nil {
		return Statement{}, nil //nolint:nilerr // it is parsed again
	}
	var tree sqlparser.SQLNode = stmt.Parsed
	if create, ok := tree.(*ddl.CreateSelect); ok {
		tree = create.Query()
	}
	stmt.cutsBlobs, err = sqlexpr.TypeBlobs(tree, values)
	return stmt, err
}

// treeOf reuses the tree of a statement's last run, unless the engine plans it, which changes the tree.
func (g *Gateway) treeOf(ctx *sql.Context, p *session.Prepared) (Statement, error) {
	reusable := !session.Restores(ctx)
	if tree := p.Tree.Value(); tree != nil && reusable {
		return Statement{Text: tree.Text, Parsed: tree.Parsed, kept: tree}, checkEncoding(ctx, p.Text)
	}
	stmt, err := g.parsePrepared(ctx, p, p.Text)
	if err == nil && reusable && planner.Plans(stmt.Parsed) {
		stmt.kept = &session.Tree{Text: stmt.Text, Parsed: stmt.Parsed}
	}
	return stmt, err
}

// correct readies a statement's tree for planning, once. A prepared statement then keeps it.
func (s Statement) correct() error {
	if s.shortcut.point != nil || s.kept != nil && s.kept == s.prepared.Tree.Value() {
		return nil
	}
	err := errors.Join(annotate(s.Parsed), sqlexpr.CorrectTree(s.Parsed))
	if s.kept != nil && err == nil {
		s.prepared.Tree = weak.Make(s.kept)
	}
	return err
}

// parsePrepared reads a statement's text under the sql_mode that it was prepared in.
func (g *Gateway) parsePrepared(ctx *sql.Context, p *session.Prepared, text string) (stmt Statement, err error) {
	if mode, _ := ctx.GetSessionVariable(ctx, "sql_mode"); mode != p.Mode { // the engine defines it
		if err := ctx.SetSessionVariable(ctx, "sql_mode", p.Mode); err != nil {
			return stmt, err
		}
		defer func() { err = errors.Join(err, ctx.SetSessionVariable(ctx, "sql_mode", mode)) }()
	}
	stmt, _, err = g.Parse(ctx, text, false)
	return stmt, err
}

// spell writes a whole DOUBLE as an integer, as the place of a job's id or a setting asks. JavaScript's drivers send no other numbers.
func spell(value sqltypes.Value) string {
	if n, err := strconv.ParseFloat(value.ToString(), 64); value.IsFloat() && err == nil && n == math.Trunc(n) && math.Abs(n) < 1e15 {
		value = sqltypes.NewInt64(int64(n))
	}
	return sqlparser.String(sqlexpr.Parameter(value))
}

// Resolve returns what Run is to run for a statement. It carries out PREPARE and DEALLOCATE, which leave an empty one, and looks up EXECUTE's.
func (g *Gateway) Resolve(ctx *sql.Context, stmt Statement) (Statement, error) {
	if err := g.checkVariables(ctx, stmt); err != nil {
		return Statement{}, err
	}
	kept := &session.Of(ctx).Prepared
	switch s := stmt.Parsed.(type) {
	case *sqlparser.Prepare:
		kept.Drop(strings.ToLower(s.Name)) // even if this one fails
		return Statement{}, g.prepareNamed(ctx, s)
	case *sqlparser.Deallocate:
		if !kept.Drop(strings.ToLower(s.Name)) {
			return Statement{}, errUnknownPrepared(s.Name)
		}
		return Statement{}, nil
	case *sqlparser.Execute:
		p := kept.Find(strings.ToLower(s.Name))
		if p == nil {
			return Statement{}, errUnknownPrepared(s.Name)
		} else if len(s.VarList) != p.Parameters {
			return Statement{}, protocol.ErrWrongArguments
		}
		var values []sqltypes.Value
		for _, name := range s.VarList {
			value, err := sqlexpr.VariableValue(ctx, variableName(name))
			if err != nil {
				return Statement{}, err
			}
			values = append(values, value)
		}
		bound, err := g.bind(ctx, p, values)
		if err != nil {
			return bound, err
		}
		return bound, g.checkVariables(ctx, bound)
	}
	return stmt, nil
}

func (g *Gateway) prepareNamed(ctx *sql.Context, stmt *sqlparser.Prepare) error {
	if len(stmt.Name) > 4*longestName {
		return fault.New(fault.BadInput, "Identifier name '%.64s' is too long", stmt.Name).WithCode(mysql.ERTooLongIdent)
	}
	text := stmt.Expr
	if strings.HasPrefix(text, "@") {
		_, value, err := ctx.GetUserVariable(ctx, variableName(text))
		if err == nil {
			value, _, err = types.LongText.Convert(ctx, value)
		}
		if text, _ = value.(string); err != nil {
			return err
		} else if value == nil {
			text = "NULL"
		}
	}
	done, err := g.makeRoom(ctx, text, 0)
	if err != nil {
		return err
	}
	defer done()
	p, _, err := g.prepare(ctx, text)
	if err != nil {
		return err
	}
	return session.Of(ctx).Prepared.Keep(strings.ToLower(stmt.Name), p, g.config.MaxStatement)
}

// inDatabase calls run with a prepared statement's own database as the session's, whatever USE has chosen since.
func (s Statement) inDatabase(ctx *sql.Context, run func() error) error {
	if _, uses := s.Parsed.(*sqlparser.Use); s.prepared != nil && !uses && s.prepared.Database != ctx.GetCurrentDatabase() {
		defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
		ctx.SetCurrentDatabase(s.prepared.Database)
	}
	return run()
}
