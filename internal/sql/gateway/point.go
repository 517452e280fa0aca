package gateway

import (
	"reflect"
	"slices"
	"weak"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/planner"
	"bulkhead/internal/sql/session"
)

// Most reads fetch one row by its key, and a connection sends few kinds of them. Parsing and planning cost more than
// such a read. So the first of each kind is planned, which also checks its names and grants, and the next ones go
// straight to the row. They pass through the same tries, snapshots and limits as any statement.

const (
	mostPoints   = 32
	longestPoint = 8 << 10
)

// point is a read by key that has been planned.
type point struct {
	// It is known by its prepared statement or, without one, by its template and the session's database.
	prepared *session.Prepared
	template template
	database string

	parsed  sqlparser.Statement
	read    *backend.Point
	heading sql.Schema
	// encoder is made by the first reply.
	encoder *encoder
	// defined and accounts are the versions of the definitions and of the grants that it was planned under.
	defined  int64
	accounts uint64
}

// points are a connection's. They are weak, so that idle connections hold no memory for them.
type points struct{ known weak.Pointer[[]*point] }

func (all *points) list() []*point {
	if known := all.known.Value(); known != nil {
		return *known
	}
	return nil
}

func (all *points) add(p *point) {
	known := all.list()
	all.known = weak.Make(new(append(known[max(len(known)+1-mostPoints, 0):], p)))
}

// forget must follow whatever may change the session's settings, database or roles.
func (all *points) forget() { *all = points{} }

// keepsSettings reports whether the points still hold after a statement.
func (s Statement) keepsSettings() bool {
	return s.is(session.Reads) || s.is(session.Writes) || s.is(session.Ends) || isA[*sqlparser.Begin](s.Parsed)
}

// shortcut ties a statement to its connection's points. The zero value has nothing to do with them.
type shortcut struct {
	points *points
	// text is as the client sent it, unless the statement is prepared.
	text string
	// point is set if the statement is known. Its Parsed then has an earlier one's constants, and key has its own.
	point *point
	key   []sqltypes.Value
}

// parse is Gateway.Parse for a client's text.
func (c *connection) parse(ctx *sql.Context, text string, multi bool) (stmt Statement, rest string, err error) {
	for _, p := range c.points.list() {
		if p.prepared != nil {
			continue
		}
		if key, ok := p.template.match(text); ok && p.database == ctx.GetCurrentDatabase() {
			return Statement{Text: text, Parsed: p.parsed, shortcut: shortcut{&c.points, text, p, key}}, "", nil
		}
	}
	stmt, rest, err = c.gateway.Parse(ctx, text, multi)
	if rest == "" {
		stmt.shortcut = shortcut{points: &c.points, text: text}
	}
	return stmt, rest, err
}

// bind is Gateway.bind for a client's handle.
func (c *connection) bind(ctx *sql.Context, prepared *session.Prepared, values []sqltypes.Value) (Statement, error) {
	for _, p := range c.points.list() {
		if p.prepared == prepared {
			return Statement{Text: prepared.Text, Parsed: p.parsed, prepared: prepared, shortcut: shortcut{points: &c.points, point: p, key: values}}, nil
		}
	}
	stmt, err := c.gateway.bind(ctx, prepared, values)
	stmt.shortcut.points = &c.points
	return stmt, err
}

// startPoint is start for a known statement.
func (g *Gateway) startPoint(ctx *sql.Context, stmt Statement) (sql.Schema, sql.RowIter, error) {
	view, err := session.View(ctx)
	if err != nil {
		return nil, nil, err
	}
	p := stmt.shortcut.point
	if p.defined != view.Defined || p.accounts != g.admin.AccountsVersion() {
		stmt.shortcut.points.forget()
		return g.startAfresh(ctx, stmt)
	}
	ctx.ClearWarnings()
	rows, answered, err := p.read.Read(ctx, stmt.shortcut.key)
	if err == nil && !answered {
		return g.startAfresh(ctx, stmt)
	}
	sql.IncrementStatusVariable(ctx, "Questions", 1)
	sql.IncrementStatusVariable(ctx, "Com_select", 1)
	ctx.GetLastQueryInfo().RowCount.Store(-1)
	ctx.GetLastQueryInfo().FoundRows.Store(int64(len(rows)))
	return p.heading, sql.RowsToRowIter(rows...), err
}

// startAfresh plans a known statement as if it were new.
func (g *Gateway) startAfresh(ctx *sql.Context, known Statement) (_ sql.Schema, _ sql.RowIter, err error) {
	var stmt Statement
	if known.prepared != nil {
		stmt, err = g.bind(ctx, known.prepared, known.shortcut.key)
	} else {
		stmt, _, err = g.Parse(ctx, known.Text, false)
	}
	if err == nil {
		err = stmt.correct()
	}
	if err != nil {
		return nil, nil, err
	}
	return g.start(sqlexpr.WithParameters(ctx, stmt.Parsed, stmt.values), stmt)
}

// notePoint takes any statement that has been planned, with the version that the accounts had before that.
func (g *Gateway) notePoint(ctx *sql.Context, stmt Statement, heading sql.Schema, accounts uint64) {
	all := stmt.shortcut.points
	if all == nil || len(stmt.Text) > longestPoint || stmt.cutsBlobs {
		return
	}
	name, key, ok := shapeOf(stmt.Parsed)
	if !ok {
		return
	}
	p := &point{prepared: stmt.prepared, database: ctx.GetCurrentDatabase(), parsed: stmt.Parsed, heading: heading, accounts: accounts}
	if p.prepared == nil {
		p.template = templateOf(stmt.shortcut.text, sql.LoadSqlMode(ctx).ParserOptions(), key.values)
	}
	isNew := !slices.ContainsFunc(all.list(), func(other *point) bool {
		return other.prepared == p.prepared && slices.Equal(other.template, p.template)
	})
	showsAll, _ := sql.HasDefaultValue(ctx, ctx.Session, "sql_select_limit")
	view, err := session.View(ctx)
	if err != nil || !isNew || !showsAll || p.template == nil && !key.isAllOf(p.prepared) {
		return
	}
	database := name.DbQualifier.String()
	if database == "" {
		database = p.database
	}
	stored, _ := session.Table(ctx, view, catalog.Name{Database: database, Table: name.Name.String()})
	outputs := make([]string, len(heading))
	for i, column := range heading {
		outputs[i] = planner.HeadingOf(column).Column
	}
	if stored == nil {
		if stored = g.beneath(ctx, name, key.columns, outputs); stored == nil {
			return
		}
	}
	if p.read, p.defined = g.provider.NewPoint(ctx, stored, key.columns, outputs), view.Defined; p.read != nil {
		all.add(p)
	}
}

// beneath returns the table of a view that has all its rows, or nil. It changes the view's names for columns to the table's.
func (g *Gateway) beneath(ctx *sql.Context, name sqlparser.TableName, columns ...[]string) *schema.Table {
	v, _ := planner.FindView(ctx, name) // the statement has met any error
	if v == nil {
		return nil
	}
	stored, storedName, err := g.planner.Beneath(ctx, v)
	if stored == nil || err != nil {
		return nil
	}
	for _, names := range columns {
		for i := range names {
			names[i] = storedName(names[i])
		}
	}
	return stored
}

// equalities are the conditions of a read by key, in the order of its text.
type equalities struct {
	columns []string
	values  []*sqlparser.SQLVal
}

// add reports false unless a condition only equates columns with constants or placeholders.
func (e *equalities) add(condition sqlparser.Expr) bool {
	switch c := condition.(type) {
	case *sqlparser.AndExpr:
		return e.add(c.Left) && e.add(c.Right)
	case *sqlparser.ParenExpr:
		return e.add(c.Expr)
	case *sqlparser.ComparisonExpr:
		column, isColumn := c.Left.(*sqlparser.ColName)
		value, isValue := sqlexpr.AsWritten(c.Right).(*sqlparser.SQLVal)
		if c.Operator == sqlparser.EqualStr && isColumn && isValue && !sqltree.IsVariable(column) {
			e.columns, e.values = append(e.columns, column.Name.String()), append(e.values, value)
			return true
		}
	}
	return false
}

// isAllOf reports whether the values are just the placeholders of a prepared statement, which may be nil.
func (e *equalities) isAllOf(p *session.Prepared) bool {
	isConstant := func(value *sqlparser.SQLVal) bool { return value.Type != sqlparser.ValArg }
	return p != nil && !p.Spelled && p.Parameters == len(e.values) && !slices.ContainsFunc(e.values, isConstant)
}

// shapeOf reports whether a statement only shows columns of one table's rows that equal some values.
func shapeOf(stmt sqlparser.Statement) (name sqlparser.TableName, key equalities, ok bool) {
	s, selects := stmt.(*sqlparser.Select)
	if !selects || len(s.From) != 1 || s.Where == nil || !allowsOneRow(s.Limit) || !key.add(s.Where.Expr) {
		return name, key, false
	}
	from, isTable := s.From[0].(*sqlparser.AliasedTableExpr)
	if !isTable || from.AsOf != nil || from.Hints != nil || len(from.Partitions) > 0 || slices.ContainsFunc(s.SelectExprs, isComputed) {
		return name, key, false
	}
	rest := *s
	rest.SelectExprs, rest.From, rest.Where, rest.Limit = nil, nil, nil, nil
	if rest.Lock != nil && rest.Lock.Type == "" {
		rest.Lock = nil
	}
	name, ok = from.Expr.(sqlparser.TableName)
	return name, key, ok && reflect.ValueOf(rest).IsZero()
}

func isComputed(e sqlparser.SelectExpr) bool {
	named, isNamed := e.(*sqlparser.AliasedExpr)
	return !isA[*sqlparser.StarExpr](e) && (!isNamed || !isA[*sqlparser.ColName](named.Expr))
}

// allowsOneRow takes a LIMIT, or nil.
func allowsOneRow(limit *sqlparser.Limit) bool {
	if limit == nil {
		return true
	}
	count, isConstant := limit.Rowcount.(*sqlparser.SQLVal)
	return limit.Offset == nil && isConstant && count.Type == sqlparser.IntVal && count.Val[0] != '0'
}

// encoderOf keeps that of a point.
func encoderOf(ctx *sql.Context, stmt Statement, heading sql.Schema, binary bool) *encoder {
	p := stmt.shortcut.point
	if p == nil || &heading[0] != &p.heading[0] {
		return newEncoder(ctx, stmt, heading, binary)
	} else if p.encoder == nil {
		p.encoder = newEncoder(ctx, stmt, heading, binary)
	}
	return p.encoder
}
