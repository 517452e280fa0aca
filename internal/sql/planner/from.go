package planner

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/gateway/backend"
)

const (
	// mostJoined is MySQL's limit on the tables of one FROM clause.
	mostJoined = 61
	// mostSources bounds those of a statement, since each use of a common table expression is planned anew.
	mostSources = 10_000
)

// source is a table in a FROM clause. One of table, query, json and node is set.
type source struct {
	name, database string
	columns        []*column
	// outer are the slots that it reads, which other tables fill.
	outer []int

	table *backend.Table
	query *query
	json  *sqlexpr.JSONTable
	node  sql.Node
	// reference is set if the statement itself names it as a table of a database, and home is that of any such table.
	reference *ast.AliasedTableExpr
	home      string
	// view is the name of the one that it stands for, if any. If that is merged, its rows are those that meet the conditions.
	view       string
	conditions []sql.Expression
	// shown, unless nil, are the only columns that can be named.
	shown []*column
	// isMerged is set for a derived table whose expressions MySQL puts in its columns' places.
	isMerged bool
	// selectsQueries is set if a result has a subquery and depends on a row. MySQL then prefers a temporary table.
	selectsQueries bool
	// isRead is set once an expression reads one of its columns.
	isRead bool
	// mayNarrow is set once an index is found that spares some of its rows.
	mayNarrow bool
	// plan gives all its rows, unless it is a stored table.
	plan executor.Operator
}

// slots has one for each column, or -1 if nothing reads it.
func (s *source) slots() []int {
	slots := make([]int, len(s.columns))
	for i, c := range s.columns {
		if slots[i] = c.slot; c.dormant {
			slots[i] = -1
		}
	}
	return slots
}

func (s *source) named() []*column {
	if s.shown != nil {
		return s.shown
	}
	return s.columns
}

// relation is the product of some members, as far as it meets some conditions.
type relation struct {
	names
	members    []member
	conditions []sql.Expression
	// first is the table that its plan begins with, or nil. scanned is a guess at the share of its rows that
	// the plan goes through, or 0 if an index finds them.
	first   *source
	scanned float64
}

// member is a table, or the inner side of an outer join, whose conditions include those of its ON.
type member struct {
	source   *source
	optional *relation
}

func (m member) tables() []*source {
	if m.optional != nil {
		return m.optional.tables
	}
	return []*source{m.source}
}

// reads lists the slots that a member needs, those of its own tables too.
func (m member) reads() []int {
	if m.optional == nil {
		return m.source.outer
	}
	slots := executor.Slots(m.optional.conditions...)
	for _, inner := range m.optional.members {
		slots = append(slots, inner.reads()...)
	}
	return slots
}

func (b *binder) where(r *relation, condition sql.Expression) {
	r.conditions = append(r.conditions, expression.SplitConjunction(b.ctx, condition)...)
}

func product(left, right *relation) *relation {
	for _, t := range right.tables {
		if slices.ContainsFunc(left.tables, func(other *source) bool {
			return strings.EqualFold(t.name, other.name) && strings.EqualFold(t.database, other.database)
		}) {
			fail(sql.ErrDuplicateAliasOrTable.New(t.name))
		}
	}
	if len(left.tables)+len(right.tables) > mostJoined {
		refuse(mysql.ERTooManyTables, "Too many tables; MySQL can only use %d tables in a join", mostJoined)
	}
	return &relation{
		names: left.and(right.names), members: slices.Concat(left.members, right.members), conditions: slices.Concat(left.conditions, right.conditions),
	}
}

// from binds a list of tables. The scope's names are those before it, which only a lateral table sees.
func (b *binder) from(s *scope, list ast.TableExprs) *relation {
	all := &relation{}
	for _, tree := range list {
		all = product(all, b.tableExpr(s.with(s.and(all.names)), tree))
	}
	return all
}

func (b *binder) tableExpr(s *scope, tree ast.TableExpr) *relation {
	var t *source
	switch e := tree.(type) {
	case *ast.ParenTableExpr:
		return b.from(s, e.Exprs)
	case *ast.JoinTableExpr:
		return b.join(s, e)
	case *ast.JSONTableExpr:
		t = b.jsonTable(s, e)
	case *ast.AliasedTableExpr:
		t = b.aliased(s, e)
	case *ast.TableFuncExpr:
		fail(sql.ErrTableFunctionNotFound.New(e.Name))
	default:
		fail(fault.NotSupported("%s", ast.String(tree)))
	}
	if t == nil {
		return &relation{}
	}
	if b.sources++; b.sources > mostSources {
		fail(fault.NotSupported("a statement that reads more than %d tables", mostSources))
	}
	for _, c := range t.columns {
		c.source, c.block, c.Source = t, s.block, b.path()+t.name
	}
	s.block.reads = append(s.block.reads, t.outer...)
	s.block.volatile = s.block.volatile || t.query != nil && t.query.volatile
	s.block.arbitrary = s.block.arbitrary || t.query != nil && t.query.arbitrary
	return &relation{names: names{[]*source{t}, t.named()}, members: []member{{source: t}}, conditions: t.conditions}
}

func (b *binder) join(s *scope, e *ast.JoinTableExpr) *relation {
	kind := strings.ToLower(e.Join)
	if strings.Contains(kind, "full") {
		fail(fault.NotSupported("FULL OUTER JOIN"))
	}
	var left, right *relation
	inner := s.with(s.names)
	inner.optional = s.optional || strings.Contains(kind, "left") || strings.Contains(kind, "right")
	if strings.Contains(kind, "right") {
		left = b.tableExpr(s, e.RightExpr)
		right = b.tableExpr(inner, e.LeftExpr)
	} else {
		left = b.tableExpr(s, e.LeftExpr)
		right = b.tableExpr(inner.with(s.and(left.names)), e.RightExpr)
	}
	joined := product(left, right)
	var conditions []sql.Expression
	if using := b.using(left, right, e); using != nil {
		conditions, joined.columns = b.coalesce(s, left, right, using)
	} else if strings.Contains(kind, "right") {
		joined.columns = slices.Concat(right.columns, left.columns)
	}
	if e.Condition.On != nil {
		conditions = append(conditions, b.condition(s.with(joined.names), e.Condition.On))
	}
	filtered := joined
	if strings.Contains(kind, "left") || strings.Contains(kind, "right") {
		joined.members, joined.conditions, filtered = append(left.members, member{optional: right}), left.conditions, right
		for _, t := range right.tables {
			for _, c := range t.columns {
				c.Nullable = true
			}
		}
	}
	for _, condition := range conditions {
		b.where(filtered, condition)
	}
	return joined
}

// using lists the names of a USING clause, or those that a NATURAL JOIN implies.
func (b *binder) using(left, right *relation, e *ast.JoinTableExpr) (shared ast.Columns) {
	if !strings.HasPrefix(strings.ToLower(e.Join), "natural") {
		return e.Condition.Using
	}
	shared = ast.Columns{}
	for _, c := range left.columns {
		if name := ast.NewColIdent(c.name()); right.column(&ast.ColName{Name: name}) != nil {
			shared = append(shared, name)
		}
	}
	return shared
}

// coalesce equates the shared columns. It returns them once, as the left side has them, and then the others.
func (b *binder) coalesce(s *scope, left, right *relation, shared ast.Columns) (conditions []sql.Expression, columns []*column) {
	var paired []*column
	for _, name := range shared {
		l, r := left.column(&ast.ColName{Name: name}), right.column(&ast.ColName{Name: name})
		if l == nil || r == nil {
			refuse(mysql.ERBadFieldError, "Unknown column '%s' in 'from clause'", name)
		}
		paired = append(paired, l, r)
		conditions = append(conditions, b.expr(s, &ast.ComparisonExpr{Operator: ast.EqualStr, Left: built(b.field(l)), Right: built(b.field(r))}))
	}
	isPaired := func(c *column) bool { return slices.Contains(paired, c) }
	first := slices.DeleteFunc(slices.Clone(left.columns), func(c *column) bool { return !isPaired(c) })
	return conditions, append(first, slices.DeleteFunc(slices.Concat(left.columns, right.columns), isPaired)...)
}

// aliased returns nil for DUAL.
func (b *binder) aliased(s *scope, e *ast.AliasedTableExpr) *source {
	alias, outside := e.As.String(), &scope{parent: s.parent, common: s.common}
	if _, derived := e.Expr.(*ast.Subquery); derived && alias == "" {
		refuse(erDerivedAlias, "Every derived table must have its own alias")
	}
	switch table := e.Expr.(type) {
	case *ast.Subquery:
		if e.Lateral {
			outside.parent = s
		}
		return b.derived(alias, b.query(outside, table.Select), table.Columns)
	case *ast.ValuesStatement:
		return b.derived(alias, b.values(outside, table.Rows), table.Columns)
	case ast.TableName:
		name := table.Name.String()
		if common := s.common.find(name); common != nil && table.DbQualifier.IsEmpty() {
			refusePast(e)
			return b.derived(cmp.Or(alias, name), b.commonQuery(common), common.Columns)
		}
		if strings.EqualFold(name, "dual") && table.DbQualifier.IsEmpty() {
			return nil
		}
		return b.named(s, e, table)
	}
	fail(fault.NotSupported("%s", ast.String(e)))
	return nil
}

func (b *binder) derived(name string, q *query, renamed ast.Columns) *source {
	if len(renamed) > 0 && len(renamed) != len(q.outputs) {
		fail(sql.ErrColumnCountMismatch.New())
	}
	isCopied := q.isCopied || q.limit != nil || q.isGrouped() || len(q.windows) > 0 // by MySQL, to a temporary table
	b.pad(q, func(*output) bool { return isCopied })
	isMerged := !isCopied && q.combined == nil && !q.distinct && len(q.having) == 0 && len(q.from.tables) > 0
	t := &source{name: name, query: q, outer: q.outer, isMerged: isMerged}
	for i, o := range q.outputs {
		c := b.like(o.name, o.value)
		t.selectsQueries = t.selectsQueries || hasQuery(o.value) && len(executor.Slots(o.value)) > 0
		c.isHex = isMerged && sqlexpr.IsHex(o.value)
		if len(renamed) > 0 {
			c.Name = renamed[i].String()
		}
		if slices.ContainsFunc(t.columns, func(other *column) bool { return strings.EqualFold(other.Name, c.Name) }) {
			refuse(mysql.ERDupFieldName, "Duplicate column name '%s'", c.Name)
		}
		t.columns = append(t.columns, c)
	}
	return t
}

// table has the engine find a table, and check the user's privileges on it.
func (b *binder) table(e *ast.AliasedTableExpr, name ast.TableName) *source {
	timed, database := b.withTime(e), cmp.Or(name.DbQualifier.String(), b.ctx.GetCurrentDatabase())
	defer b.beginListing(database, name.Name.String())()
	t := b.engineSource(cmp.Or(e.As.String(), name.Name.String()), &ast.AliasedTableExpr{Auth: b.toOpen(e, name), Expr: name, AsOf: timed.AsOf})
	t.reference, t.database, t.home = timed, database, database
	b.read = append(b.read, t)
	if resolved, ok := t.node.(*plan.ResolvedTable); ok {
		t.table, _ = resolved.UnderlyingTable().(*backend.Table)
	}
	if t.table == nil {
		refusePast(e)
	}
	for ordinal, c := range t.columns {
		if t.table != nil && types.IsTimespan(c.Type) {
			c.scale = t.table.Scale(ordinal)
		}
		if t.table != nil {
			c.digits, c.places = t.table.Places(ordinal)
		}
		c.oldWeights = t.table != nil && t.table.HasOldWeights(ordinal)
	}
	return t
}

func (b *binder) jsonTable(s *scope, e *ast.JSONTableExpr) *source {
	document := b.expr(s, e.Data)
	t := b.engineSource(e.Alias.String(), &ast.JSONTableExpr{Data: built(document), Spec: e.Spec, Alias: e.Alias})
	t.json, t.outer = must(sqlexpr.NewJSONTable(b.ctx, t.node.(*plan.JSONTable), e.Spec)), executor.Slots(document)
	for place, c := range t.columns {
		c.Nullable, c.scale = true, t.json.Scale(place)
	}
	return t
}

func (b *binder) engineSource(name string, tree ast.TableExpr) *source {
	node, _, err := b.builder.BindOnly(&ast.Select{SelectExprs: arguments(&ast.NullVal{}), From: ast.TableExprs{tree}}, "", nil)
	fail(err)
	t := &source{name: name, node: node.Children()[0]}
	described := t.node.Schema(b.ctx)
	b.countColumns(len(described))
	for _, c := range described {
		t.columns = append(t.columns, &column{Column: *c, slot: -1})
	}
	return t
}
