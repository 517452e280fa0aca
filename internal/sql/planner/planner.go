// Package planner turns queries, and the parts of writes that find rows, into plans for package executor.
//
// It first binds a statement: every name becomes a slot of the frame (scope.go, from.go, select.go, setop.go), and the engine builds
// the scalar expressions around them, which package sqlexpr corrects (expression.go). It then chooses the operators (plan.go, join.go).
// A query that proves large while those run is left to all nodes (distribute.go), as a plan for package parallel (lower.go).
//
// No choice can change a result, because no condition is ever rewritten or dropped. One is checked as soon as its slots are
// filled, and never across an outer join. An index or a hash table only proposes rows, on which the conditions are then checked.
// A Naive planner makes none of these choices, and tests compare the two.
package planner

import (
	"strings"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/parallel"
	"bulkhead/internal/sql/session"
)

// Planner plans the statements of one engine.
type Planner struct {
	Engine *sqle.Engine
	// Naive joins tables as they are written, reads each whole, and leaves nothing to the nodes.
	Naive bool
	// Nodes run the queries that prove large, or with Eager all that they can.
	Nodes    *parallel.Service
	Eager    bool
	Spilling executor.Spilling
	// SafeUpdates is sql_safe_updates.
	SafeUpdates bool
}

// Plans reports whether a statement reads rows. The engine plans all others.
func Plans(stmt ast.Statement) bool {
	switch s := stmt.(type) {
	case ast.SelectStatement, *ast.Update, *ast.Delete:
		return true
	case *ast.Explain:
		return Plans(s.Statement)
	case *ast.Insert:
		_, selects := s.Rows.(ast.SelectStatement)
		return selects || s.With != nil || len(s.OnDup) > 0 || needsQuery(s) || sqltree.Contains(s, func(node ast.SQLNode) bool {
			return namesDefault(node) || namesColumn(node)
		})
	case *ast.Set:
		return needsQuery(s)
	default:
		return false
	}
}

// Plan returns a node for the engine to run once. It leaves stmt as it is, which has been through sqlexpr.CorrectTree.
// The parameters are the values of its placeholders. Without them, only the node's schema is of use.
func (p Planner) Plan(ctx *sql.Context, stmt ast.Statement, parameters map[string]ast.Expr) (node sql.Node, err error) {
	defer recoverFailure(&err)
	return p.newBinder(ctx, stmt, parameters).statement(stmt), nil
}

func (p Planner) newBinder(ctx *sql.Context, stmt ast.Statement, parameters map[string]ast.Expr) *binder {
	b := &binder{Planner: p, ctx: ctx, tree: stmt, width: new(int), unwritten: new(int), builder: planbuilder.New(ctx, p.Engine.Analyzer.Catalog, nil)}
	b.passages = sqlexpr.Passages{}
	if len(parameters) > 0 {
		// The engine asks this for each value, and would panic if the account has been dropped.
		fail(p.Engine.Analyzer.Catalog.AuthHandler.HandleAuth(ctx, nil, ast.AuthInformation{AuthType: ast.AuthType_IGNORE}))
		b.builder.SetBindings(b.noting(parameters))
	}
	return b
}

// recoverFailure is deferred by what calls the binder's methods.
func recoverFailure(err *error) {
	if cause := recover(); cause != nil {
		failed, ok := cause.(failure)
		if !ok {
			panic(cause)
		}
		*err = failed.error
	}
}

// binder is the state of one statement. Its methods report an error by a panic with a failure, which Plan recovers.
type binder struct {
	Planner
	ctx     *sql.Context
	builder *planbuilder.Builder
	tree    ast.Statement
	// columns has the owner of each slot, and width their number.
	columns []*column
	width   *int
	sources int
	// unwritten counts the columns of tables and stars, which the length of the statement's text does not bound.
	unwritten *int
	// read are the sources that are tables of a database.
	read []*source
	// ignore is set for a write with IGNORE.
	ignore bool
	// scansHere is set for an UPDATE or DELETE that needs the gateway's own scans, for their order or their rows' keys.
	scansHere bool
	// changeable are the tables that an UPDATE or DELETE lists.
	changeable []*ast.AliasedTableExpr
	// subqueries has what each was planned from.
	subqueries map[*executor.Query]*query
	// parameters are the constants that the placeholders have become, with their places.
	parameters map[sql.Expression]int
	passages   sqlexpr.Passages
	// reading is the view whose query is being bound, and defining the one that the statement makes. Either may be nil.
	reading  *reading
	defining *defining
	// root is the plan of the statement's own rows.
	root executor.Operator
}

// countColumns comes before so many more are planned. The first few thousand never wait for memory.
func (b *binder) countColumns(more int) {
	const free, columnBytes = 8192, 512
	if *b.unwritten += more; *b.unwritten > free {
		fail(session.Reserve(b.ctx, more*columnBytes))
	}
}

func (b *binder) statement(stmt ast.Statement) sql.Node {
	switch s := stmt.(type) {
	case *ast.Explain:
		return b.explain(s)
	case *ast.Update:
		return b.update(s)
	case *ast.Delete:
		return b.delete(s)
	case *ast.Insert:
		return b.insert(s)
	case *ast.Set:
		return b.set(s)
	default:
		return b.result(s.(ast.SelectStatement))
	}
}

func (b *binder) result(stmt ast.SelectStatement) sql.Node {
	sql.IncrementStatusVariable(b.ctx, "Com_select", 1)
	q := b.query(&scope{}, stmt)
	q.isResult = true
	if into := stmt.GetInto(); into != nil {
		return b.into(q, into)
	}
	if isDefault, most := sql.HasDefaultValue(b.ctx, b.ctx.Session, "sql_select_limit"); !isDefault && q.limit == nil {
		q.limit = &executor.Limit{Count: b.count(expression.NewLiteral(most, types.Uint64))}
	}
	counts := q.limit != nil && (countsRows(stmt) || q.limit.Offset > 0)
	if counts {
		q.limit.Found, q.limit.ReadsAll = b.ctx.GetLastQueryInfo().FoundRows.Store, countsRows(stmt)
	}
	rows := b.rows(b.plan(q), q.slots())
	for _, o := range q.outputs {
		described := &sql.Column{Name: o.name, Type: sqlexpr.ResultType(b.ctx, o.value), Nullable: sqlexpr.MayBeNull(b.ctx, o.value)}
		told := Heading{Declared: b.declarer().Declare(o.value)}
		if q.combined == nil && (q.distinct || len(q.groupBy)+len(q.windows) > 0) && (q.limit == nil || q.limit.Count > 0) {
			told.Declared = told.Regrouped()
		}
		if c := b.columnOf(o.value); c != nil && c.source != nil {
			described.Source, described.DatabaseSource = c.source.name, c.source.database
			described.PrimaryKey, described.AutoIncrement = c.PrimaryKey, c.AutoIncrement
			if c.source.view != "" {
				told.Table, told.Column = c.source.view, c.name()
			} else if table := c.source.table; table != nil {
				told.Table, told.Column = table.Name(), c.Name
			}
		}
		told.attachTo(described)
		rows.schema = append(rows.schema, described)
	}
	if counts {
		// The engine sets FOUND_ROWS() unless it sees such a node.
		rows.shown = plan.NewLimit(expression.NewLiteral(q.limit.Count, types.Int64), plan.NothingImpl).WithCalcFoundRows(true)
	}
	return rows
}

// countsRows reports whether a query's first SELECT has SQL_CALC_FOUND_ROWS.
func countsRows(stmt ast.SelectStatement) bool {
	switch s := stmt.(type) {
	case *ast.SetOp:
		return countsRows(s.Left)
	case *ast.ParenSelect:
		return countsRows(s.Select)
	}
	s, ok := stmt.(*ast.Select)
	return ok && s.QueryOpts.SQLCalcFoundRows
}

func (b *binder) into(q *query, into *ast.Into) sql.Node {
	var variables []sql.Expression
	for _, name := range into.Variables {
		variable, ok := strings.CutPrefix(name.String(), "@")
		if !ok {
			refuse(erUndeclaredVariable, "Undeclared variable: %s", name)
		}
		variables = append(variables, expression.NewUserVar(strings.Trim(variable, "`")))
	}
	values := &executor.Project{Input: b.plan(q)}
	for _, o := range q.outputs {
		values.Values = append(values.Values, b.finish(nil, sqlexpr.AsVariable(b.ctx, o.field)))
		values.Slots = append(values.Slots, b.computed(nil, o.value).slot)
	}
	return plan.NewInto(b.rows(&executor.Limit{Input: values, Count: 2}, values.Slots), variables, "", "")
}

// explain gives a line for each operator. With ANALYZE, which the parser allows only for a SELECT, it first runs them, and tells what each did.
func (b *binder) explain(s *ast.Explain) sql.Node {
	b.statement(s.Statement)
	line := b.computed(nil, expression.NewLiteral("", types.LongText))
	if b.root == nil {
		b.root = executor.OneRow{}
	}
	rows := b.rows(&executor.Explanation{Plan: b.root, Analyze: s.Analyze, Slot: line.slot}, []int{line.slot})
	rows.schema = sql.Schema{{Name: "plan", Type: types.LongText}}
	return rows
}

// rowsNode is a plan as the engine sees it.
type rowsNode struct {
	plan   executor.Operator
	width  *int
	slots  []int
	schema sql.Schema
	// shown, if set, is a child for the engine to look at. It is never run.
	shown sql.Node
	// flows are set for the query of an INSERT.
	flows []backend.Flow
}

var _ sql.ExecSourceRel = (*rowsNode)(nil)

func (b *binder) rows(op executor.Operator, slots []int) *rowsNode {
	b.root = op
	return &rowsNode{plan: op, width: b.width, slots: slots}
}

func (n *rowsNode) Resolved() bool                 { return true }
func (n *rowsNode) IsReadOnly() bool               { return true }
func (n *rowsNode) String() string                 { return strings.Join(executor.Describe(n.plan), "\n") }
func (n *rowsNode) Schema(*sql.Context) sql.Schema { return n.schema }

// Flows tells an INSERT where its rows come from.
func (n *rowsNode) Flows() []backend.Flow { return n.flows }

func (n *rowsNode) Children() []sql.Node {
	if n.shown == nil {
		return nil
	}
	return []sql.Node{n.shown}
}

func (n *rowsNode) WithChildren(*sql.Context, ...sql.Node) (sql.Node, error) { return n, nil }

func (n *rowsNode) RowIter(ctx *sql.Context, _ sql.Row) (sql.RowIter, error) {
	return executor.Rows(ctx, n.plan, *n.width, n.slots), nil
}
