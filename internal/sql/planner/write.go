package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/gateway/backend"
)

// The engine plans what a write does to its tables: their defaults, checks and privileges. It is given a statement
// that finds no rows of its own, and in its plan the planner's rows then take the place of the tables'.

// enginePlan has the engine plan a statement.
func (b *binder) enginePlan(stmt ast.Statement) sql.Node {
	node, flags, err := b.builder.BindOnly(stmt, b.ctx.Query(), &sql.QueryFlags{})
	fail(err)
	node, _, err = transform.NodeExprs(b.ctx, must(b.Engine.Analyzer.Analyze(b.ctx, node, nil, flags)), reveal)
	fail(err)
	return node
}

// hide makes an expression opaque, but for the digits of a TIME or a FLOAT(M,D). A constant stays in sight, since a column may read a hexadecimal one as a number.
func (b *binder) hide(e sql.Expression) ast.Expr {
	if isLiteral(e) {
		return built(e)
	}
	return built(sqlexpr.WithShownPlaces(sqlexpr.WithScale(opaque{e}, sqlexpr.TimeScale(b.ctx, e)), sqlexpr.ColumnPlaces(b.ctx, e)))
}

func isLiteral(e sql.Expression) bool {
	_, is := e.(*expression.Literal)
	return is
}

// reveal undoes opaque.
func reveal(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if hidden, ok := e.(opaque); ok {
		return hidden.Expression, transform.NewTree, nil
	}
	return e, transform.SameTree, nil
}

// stored lists the relation's tables that are in databases, without the joins between them.
func stored(r *relation) (tables ast.TableExprs) {
	for _, t := range r.tables {
		if t.reference != nil {
			reference := *t.reference
			reference.Auth = ast.AuthInformation{AuthType: ast.AuthType_IGNORE} // authorize checks it
			tables = append(tables, &reference)
		}
	}
	return tables
}

// found closes the query that finds a write's rows. They have the columns that the values read, and then all those of the stored tables.
func (b *binder) found(q *query, s *scope, values []sql.Expression, order ast.OrderBy, limit *ast.Limit) *rowsNode {
	b.scansHere = b.scansHere || limit != nil || slices.ContainsFunc(q.from.tables, func(t *source) bool {
		return t.table != nil && !t.table.KeysTellRows()
	})
	for _, slot := range distinct(executor.Slots(values...)) {
		if c := b.columns[slot]; c.source.reference == nil {
			b.keep(q, c)
		}
	}
	for _, t := range q.from.tables {
		for _, c := range t.columns {
			if t.reference != nil {
				b.keep(q, c)
			}
		}
	}
	outputs := q.outputs
	q.outputs = nil // which ORDER BY cannot name
	b.close(q, s, order, limit)
	if q.outputs = outputs; q.isGrouped() || len(q.windows) > 0 {
		refuse(mysql.ERInvalidGroupFuncUse, "Invalid use of group function")
	}
	q.isResult = true
	return b.rows(b.plan(q), q.slots())
}

// orderOfWrite sorts a diverted write by its target's key. A join then need not remember the rows that it has met,
// and the rows of a batch share their pages.
func (b *binder) orderOfWrite(q *query, target *source, order ast.OrderBy, limit *ast.Limit) ast.OrderBy {
	ordered := len(order) > 0 || limit != nil
	if !backend.Diverts(b.ctx) || len(q.from.tables) == 1 && ordered || target == nil {
		return order
	} else if ordered {
		fail(fault.NotSupported("a job with a join and ORDER BY or LIMIT"))
	}
	for _, c := range target.columns {
		if c.PrimaryKey {
			b.giveSlot(c)
			order = append(order, &ast.Order{Expr: built(c.getField()), Direction: ast.AscScr})
		}
	}
	return order
}

// keep adds a column to a query's result, as it is.
func (b *binder) keep(q *query, c *column) {
	b.giveSlot(c)
	field := c.getField()
	q.outputs = append(q.outputs, &output{raw: field, value: field, field: field, slot: c.slot, carried: true})
}

// standIn has rows take the place of the engine's node.
func (b *binder) standIn(rows *rowsNode, node sql.Node) *rowsNode {
	rows.shown, rows.schema = node, node.Schema(b.ctx)
	return rows
}

// assignments binds the values of a SET clause, but for the DEFAULT of a single table. Among several, the engine would take a namesake's.
func (b *binder) assignments(s *scope, list ast.AssignmentExprs) []sql.Expression {
	values := make([]sql.Expression, len(list))
	for i, assignment := range list {
		if _, isDefault := assignment.Expr.(*ast.Default); !isDefault || namesDefault(assignment.Expr) {
			values[i] = b.assigned(s, assignment.Name, b.expr(s, assignment.Expr))
		} else if len(s.tables) > 1 && s.inserted == nil {
			values[i] = b.assignedDefault(s, assignment.Name)
		}
	}
	return values
}

// assigned fits a value to its column. A date or an ENUM that is set to what it holds may be a zero that strict mode would not store.
func (b *binder) assigned(s *scope, name *ast.ColName, value sql.Expression) sql.Expression {
	targets := s.names
	if s.inserted != nil {
		targets = names{s.tables[:1], s.tables[0].columns}
	}
	switch c := targets.column(name); {
	case c == nil:
		return value
	case c == b.columnOf(value) && (types.IsTime(c.Type) || types.IsEnum(c.Type)):
		return backend.Unchanged(value)
	default:
		return sqlexpr.StoredAs(b.ctx, value, c.Type)
	}
}

// over gives the engine a SET clause whose values read a row that has some slots.
func (b *binder) over(slots []int, list ast.AssignmentExprs, values []sql.Expression) (bound ast.AssignmentExprs) {
	for i, assignment := range list {
		bound = append(bound, &ast.AssignmentExpr{Name: assignment.Name, Expr: assignment.Expr})
		if values[i] != nil {
			bound[i].Expr = b.hide(b.withSlots(values[i], func(slot int) int { return slices.Index(slots, slot) }))
		}
	}
	return bound
}

func (b *binder) update(e *ast.Update) sql.Node {
	b.ignore = e.Ignore != ""
	b.mayChange(e.TableExprs...)
	q, s := b.open(b.with(&scope{}, e.With), e.TableExprs, e.Where)
	values := b.assignments(s, e.Exprs)
	b.checkAssigned(s, e.Exprs, values)
	// A transaction checks a row's new keys at once, so a single table's rows must come in MySQL's order.
	b.scansHere = len(q.from.tables) == 1 && !backend.Diverts(b.ctx)
	var first *source
	if c := s.column(e.Exprs[0].Name); c != nil {
		first = c.source
	}
	rows := b.found(q, s, values, b.orderOfWrite(q, first, e.OrderBy, e.Limit), e.Limit)
	bare := &ast.Update{Ignore: e.Ignore, TableExprs: stored(q.from), Exprs: b.over(rows.slots, e.Exprs, values)}
	var changed []*source
	for _, assignment := range bare.Exprs {
		c := s.column(assignment.Name)
		if c == nil {
			refuse(mysql.ERBadFieldError, "Unknown column '%s' in 'field list'", assignment.Name.Name)
		}
		checkWritable(c.source, q.from)
		changed = append(changed, c.source)
		assignment.Name = &ast.ColName{Qualifier: ast.TableName{Name: ast.NewTableIdent(c.source.name)}, Name: assignment.Name.Name}
	}
	b.authorize(q.from.tables, changed, ast.AuthType_UPDATE)
	b.checkSafe(changed, e.Limit)
	fail(backend.HideLater(b.ctx, tablesOf(b.read), tablesOf(changed)))
	node, _, err := transform.Node(b.ctx, b.enginePlan(bare), func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch n := node.(type) {
		case *plan.UpdateSource:
			changed, err := n.WithChildren(ctx, b.standIn(rows, n.Child))
			return changed, transform.NewTree, err
		case *plan.Update:
			n.IsJoin = len(q.from.tables) > 1
		}
		return node, transform.SameTree, nil
	})
	fail(err)
	return node
}

// tablesOf leaves out the sources that are no stored tables.
func tablesOf(sources []*source) (tables []*backend.Table) {
	for _, t := range sources {
		if t.table != nil {
			tables = append(tables, t.table)
		}
	}
	return tables
}

// ErrWriteToView refuses an INSERT, UPDATE or DELETE of one.
var ErrWriteToView = fault.NotSupported("a write to a view (write to its table)")

func checkWritable(t *source, among *relation) {
	if t.view != "" {
		fail(ErrWriteToView)
	} else if t.reference == nil || t.table == nil && len(among.tables) > 1 || t.table != nil && t.table.IsPast() {
		refuse(mysql.ERNonUpdateableTable, "The target table %s is not updatable", t.name)
	}
}

func (b *binder) delete(e *ast.Delete) sql.Node {
	b.mayChange(e.TableExprs...)
	q, s := b.open(b.with(&scope{}, e.With), e.TableExprs, e.Where)
	// Without a WHERE, the engine tries to make a TRUNCATE of it, and looks for the table in the current database.
	bare := &ast.Delete{TableExprs: stored(q.from), Where: ast.NewWhere(ast.WhereStr, ast.BoolVal(true))}
	var changed []*source
	for _, name := range e.Targets {
		tables := s.table(name)
		if len(tables) == 0 {
			refuse(mysql.ERUnknownTable, "Unknown table '%s' in MULTI DELETE", name.Name)
		}
		checkWritable(tables[0], q.from)
		changed = append(changed, tables...)
		bare.Targets = append(bare.Targets, ast.TableName{Name: ast.NewTableIdent(strings.ToLower(tables[0].name))})
	}
	if len(e.Targets) == 0 && len(q.from.tables) > 1 || len(q.from.tables) == 0 {
		fail(sql.ErrSyntaxError.New("a DELETE must name one table, or those of a join that it deletes from"))
	} else if len(e.Targets) == 0 {
		checkWritable(q.from.tables[0], q.from)
		changed = q.from.tables
	}
	rows := b.found(q, s, nil, b.orderOfWrite(q, changed[0], e.OrderBy, e.Limit), e.Limit)
	b.authorize(q.from.tables, changed, ast.AuthType_DELETE)
	b.checkSafe(changed, e.Limit)
	fail(backend.HideLater(b.ctx, tablesOf(b.read), tablesOf(changed)))
	node := b.enginePlan(bare)
	return must(node.WithChildren(b.ctx, b.standIn(rows, node.Children()[0])))
}

// alone binds an expression that reads no table of its statement, if it needsQuery. The engine can bind any other.
func (b *binder) alone(outside *scope, tree ast.Expr) ast.Expr {
	if !needsQuery(tree) {
		return tree
	}
	_, s := b.open(outside, nil, nil)
	return b.hide(b.expr(s, tree))
}

func (b *binder) set(e *ast.Set) sql.Node {
	bare := &ast.Set{}
	for _, assignment := range e.Exprs {
		bare.Exprs = append(bare.Exprs, &ast.SetVarExpr{Scope: assignment.Scope, Name: assignment.Name, Expr: b.alone(&scope{}, assignment.Expr)})
	}
	return b.enginePlan(bare)
}

func (b *binder) insert(e *ast.Insert) sql.Node {
	b.ignore = e.Ignore != ""
	bare, outside := *e, b.with(&scope{}, e.With)
	if bare.With, bare.Auth = nil, asking(ast.AuthType_INSERT, e.Table); e.Action == ast.ReplaceStr {
		bare.Auth = asking(ast.AuthType_REPLACE, e.Table)
	}
	if listed, ok := e.Rows.(*ast.AliasedValues); ok {
		rows := *listed
		rows.Values = slices.Clone(rows.Values)
		for i, row := range rows.Values {
			rows.Values[i] = slices.Clone(row)
			for n, value := range row {
				rows.Values[i][n] = b.insertedValue(outside, e, i, value)
			}
		}
		bare.Rows, bare.OnDup = &rows, b.onDuplicate(outside, e, nil)
		return b.enginePlan(&bare)
	}
	q := b.query(outside, b.selectedFor(e, e.Rows.(ast.SelectStatement), nil))
	var typed ast.SelectExprs
	for _, o := range q.outputs {
		value := o.field
		if isLiteral(o.value) {
			value = o.value
		}
		typed = append(typed, &ast.AliasedExpr{Expr: b.hide(value)})
	}
	bare.Rows, bare.OnDup = &ast.Select{SelectExprs: typed}, b.onDuplicate(outside, e, q)
	node := b.enginePlan(&bare).(*plan.InsertInto)
	q.isResult = true
	flows := b.flowsOf(q)
	rows := b.standIn(b.rows(b.plan(q), q.slots()), node.Source.Children()[0])
	rows.flows = flows
	return node.WithSource(must(node.Source.WithChildren(b.ctx, rows)))
}

// selectedFor returns an INSERT's query, in which an item of parameters alone has the kind of its column.
// arms are the SELECTs of the set operation that the query is part of, if any.
func (b *binder) selectedFor(e *ast.Insert, query ast.SelectStatement, arms []ast.SelectStatement) ast.SelectStatement {
	switch q := query.(type) {
	case *ast.SetOp:
		if arms == nil {
			arms = operands(q, true)
		}
		typed := *q
		typed.Left, typed.Right = b.selectedFor(e, q.Left, arms), b.selectedFor(e, q.Right, arms)
		return &typed
	case *ast.ParenSelect:
		return &ast.ParenSelect{Select: b.selectedFor(e, q.Select, arms)}
	}
	written, ok := query.(*ast.Select)
	if !ok || !sqltree.Contains(written.SelectExprs, isPlaceholder) {
		return query
	}
	_, s := b.open(&scope{}, targetOf(e), nil)
	targets := s.columns
	if len(e.Columns) > 0 {
		targets = nil
		for _, name := range e.Columns {
			targets = append(targets, s.column(&ast.ColName{Name: name}))
		}
	}
	typed := *written
	typed.SelectExprs = slices.Clone(written.SelectExprs)
	for i, item := range typed.SelectExprs {
		at := i
		if slices.ContainsFunc(written.SelectExprs[:i], isStar) {
			at += len(targets) - len(written.SelectExprs)
		}
		value, ok := item.(*ast.AliasedExpr)
		if ok && at >= 0 && at < len(targets) && targets[at] != nil && sqltree.Contains(item, isPlaceholder) && !needsQuery(item) {
			if types.IsYear(targets[at].Type) && selectsText(arms, i) { // the parameter stays as it was written
				continue
			}
			changed := *value
			changed.Expr = sqlexpr.ParametersFor(value.Expr, targets[at].Type, arms != nil)
			typed.SelectExprs[i] = &changed
		}
	}
	return &typed
}

// selectsText reports whether one of the queries has a text constant at a place in its list.
func selectsText(queries []ast.SelectStatement, place int) bool {
	return slices.ContainsFunc(queries, func(query ast.SelectStatement) bool {
		written, ok := query.(*ast.Select)
		if !ok || place >= len(written.SelectExprs) {
			return false
		}
		item, ok := written.SelectExprs[place].(*ast.AliasedExpr)
		if !ok {
			return false
		}
		value, ok := item.Expr.(*ast.SQLVal)
		return ok && value.Type == ast.StrVal
	})
}

func isPlaceholder(node ast.SQLNode) bool {
	value, ok := node.(*ast.SQLVal)
	return ok && value != nil && value.Type == ast.ValArg
}

func isStar(item ast.SelectExpr) bool {
	_, is := item.(*ast.StarExpr)
	return is
}

func targetOf(e *ast.Insert) ast.TableExprs {
	return ast.TableExprs{&ast.AliasedTableExpr{Auth: asking(ast.AuthType_VISIBLE, e.Table), Expr: e.Table}}
}

// onDuplicate binds ON DUPLICATE KEY UPDATE, over the existing row followed by the new one and that of the SELECT, if there is one.
// It adds the columns that it needs to the SELECT.
func (b *binder) onDuplicate(outside *scope, e *ast.Insert, selected *query) ast.OnDup {
	if len(e.OnDup) == 0 {
		return nil
	}
	target := targetOf(e)
	_, s := b.open(&scope{}, target, nil)
	existing, inserted := s.tables, b.from(s, target).tables[0]
	var slots []int
	for _, c := range slices.Concat(s.columns, inserted.columns) {
		b.giveSlot(c)
		slots = append(slots, c.slot)
	}
	if listed, ok := e.Rows.(*ast.AliasedValues); ok && !listed.As.IsEmpty() {
		s = s.with(s.and(rowAlias(inserted, e.Columns, listed)))
	} else if selected != nil && !selected.isGrouped() {
		s = s.with(s.and(selected.from.names))
	}
	s.common, s.inserted = outside.common, inserted.columns
	values := b.assignments(s, ast.AssignmentExprs(e.OnDup))
	b.authorize(existing, existing, ast.AuthType_UPDATE)
	if selected != nil {
		for _, slot := range distinct(executor.Slots(values...)) {
			if !slices.Contains(slots, slot) {
				b.keep(selected, b.columns[slot])
			}
		}
		slots = append(slots, selected.slots()...)
	}
	return ast.OnDup(b.over(slots, ast.AssignmentExprs(e.OnDup), values))
}

// rowAlias names the new row as VALUES (…) AS name (columns) does.
func rowAlias(inserted *source, listed ast.Columns, alias *ast.AliasedValues) names {
	row := &source{name: alias.As.String()}
	for i, c := range inserted.columns {
		if len(listed) > 0 {
			i = listed.FindColumn(ast.NewColIdent(c.Name))
		}
		if named := *c; i >= 0 && i < len(alias.Columns) {
			named.Name = alias.Columns[i].String()
			row.columns = append(row.columns, &named)
		} else if i >= 0 {
			row.columns = append(row.columns, c)
		}
	}
	if len(alias.Columns) == 0 {
		return names{tables: []*source{row}}
	}
	return names{[]*source{row}, row.columns}
}
