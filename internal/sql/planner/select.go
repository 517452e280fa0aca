package planner

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/executor"
)

// query is a bound SELECT, or a set operation on several.
type query struct {
	*block
	// combined, if set, takes the place of the block's FROM clause.
	combined executor.Operator
	// operands are the queries that it combines, unless it is recursive.
	operands []*query
	// union is what combined does, unless that is more than UNION of SELECTs.
	union *union
	order []executor.SortKey
	limit *executor.Limit // or nil
	// ignoresDuplicates says that its reader only asks whether it has a row.
	ignoresDuplicates bool
	// outer are the slots that it reads from the queries around it.
	outer []int
	// kept, if set, has the rows that it gives on every run, and in every use of a common table.
	kept *executor.Kept
	// settled is set for an arbitrary subquery that a plan might evaluate in several places, and must not.
	settled bool
	// read are the tables of a database that it and the queries inside it name.
	read []*source
	// isCopied says that MySQL has been told to keep its rows in a temporary table.
	isCopied bool
	// isResult says that the statement takes all its rows.
	isResult bool
}

// block is the clauses of one SELECT, in the order in which they apply.
type block struct {
	from    *relation
	groupBy []sql.Expression
	// drawn works out the keys that may vary, once for each row, and windowKeys does that for its windows.
	drawn      executor.Project
	windowKeys executor.Project
	aggregates []aggregate
	having     []sql.Expression
	windows    []window
	outputs    []*output
	distinct   bool

	namedWindows ast.Window
	// reads are the slots of all its expressions, and volatile is set if any of them is.
	reads    []int
	volatile bool
	// arbitrary is set if it, or a query inside it, depends on the order in which its rows come. See ties.go.
	arbitrary bool
}

func (k *block) isGrouped() bool { return len(k.groupBy)+len(k.aggregates) > 0 }

// output is a column of a query's result.
type output struct {
	name    string
	aliased bool
	// isColumn is set if it is written as the name of one.
	isColumn bool
	// carried is set if it was added for a write. DISTINCT passes over it.
	carried bool
	// value is raw once corrected, and field reads it from its slot.
	raw, value, field sql.Expression
	slot              int
}

func (k *block) slots() []int {
	slots := make([]int, len(k.outputs))
	for i, o := range k.outputs {
		slots[i] = o.slot
	}
	return slots
}

// query binds a query. The scope has only what is outside it.
func (b *binder) query(outside *scope, tree ast.SelectStatement) *query {
	switch e := tree.(type) {
	case *ast.ParenSelect:
		return b.query(outside, e.Select)
	case *ast.SetOp:
		return b.setOp(b.with(outside, e.With), e)
	case *ast.Select:
		return b.selection(b.with(outside, e.With), e)
	}
	fail(fault.NotSupported("%s", ast.String(tree)))
	return nil
}

// open starts a query, and returns the scope of its WHERE clause.
func (b *binder) open(outside *scope, from ast.TableExprs, where *ast.Where) (*query, *scope) {
	q := &query{block: &block{}}
	s := &scope{parent: outside.parent, common: outside.common, block: q.block}
	q.from = b.from(s, from)
	if s = s.with(q.from.names); where != nil {
		b.where(q.from, b.condition(s, where.Expr))
	}
	return q, s
}

// close ends a query with its ORDER BY and LIMIT.
func (b *binder) close(q *query, s *scope, order ast.OrderBy, limit *ast.Limit) {
	q.order = b.sortKeys(order, func(tree ast.Expr) sql.Expression {
		if o := b.referenced(q.outputs, tree, true); o != nil {
			return o.field
		} else if o := b.tieBreaker(q.outputs, order, tree); o != nil {
			return o.field
		}
		return b.expr(s.in(inOrderBy), tree)
	})
	if limit != nil {
		q.limit = &executor.Limit{Count: b.count(b.expr(&scope{}, limit.Rowcount))}
		if limit.Offset != nil {
			q.limit.Offset = b.count(b.expr(&scope{}, limit.Offset))
		}
	}
	q.outer, q.arbitrary = b.foreign(q.block), q.arbitrary || b.isArbitrary(q)
}

// foreign lists the slots that a block reads and does not fill.
func (b *binder) foreign(k *block) []int {
	return slices.DeleteFunc(distinct(k.reads), func(slot int) bool { return b.columns[slot].block == k })
}

func (b *binder) selection(outside *scope, e *ast.Select) *query {
	before := len(b.read)
	q, s := b.open(outside, e.From, e.Where)
	b.authorizeLock(q.from.tables, e.Lock)
	refuseLockOptions(e.Lock)
	q.distinct, q.namedWindows = e.QueryOpts.Distinct, e.Window
	for _, item := range e.SelectExprs {
		b.selectItem(s.in(inSelect), item)
	}
	for _, tree := range e.GroupBy {
		b.groupKey(s.in(inGroupBy), tree)
	}
	if e.Having != nil {
		q.having = []sql.Expression{b.condition(s.in(inHaving), e.Having.Expr)}
		if b.readsWindow(q.block, q.having...) {
			refuse(erWindowAlias, "You cannot use the alias of an expression containing a window function in this context.")
		}
	}
	b.close(q, s, e.OrderBy, e.Limit)
	q.read = b.read[before:]
	b.sortByDrawn(q.block, q.order)
	for _, w := range q.windows {
		if w.Start.Value == nil && w.End.Value == nil { // a distance is worked out from the key as it was bound
			b.sortByDrawn(q.block, w.By)
		}
	}
	if q.isOneRow() {
		q.order = nil
	}
	if q.isGrouped() {
		b.checkGrouping(q)
	}
	if q.distinct || len(q.groupBy)+len(q.windows) > 0 {
		b.pad(q, func(o *output) bool {
			return q.distinct || len(q.windows) > 0 || slices.ContainsFunc(q.groupBy, func(key sql.Expression) bool { return key.String() == o.value.String() })
		})
	}
	return q
}

// pad is for the outputs that MySQL keeps in a temporary table.
func (b *binder) pad(q *query, kept func(*output) bool) {
	for _, o := range q.outputs {
		if padded := sqlexpr.Padded(b.ctx, o.value); !sqlexpr.Same(padded, o.value) && kept(o) {
			o.value = padded
		}
	}
}

func (b *binder) selectItem(s *scope, item ast.SelectExpr) {
	if e, ok := item.(*ast.AliasedExpr); ok {
		raw := b.raw(s, e.Expr)
		o := b.addOutput(s.block, cmp.Or(b.declaredName(e, raw), outputName(e, raw)), raw)
		o.aliased, o.isColumn = !e.As.IsEmpty(), namesColumn(bare(e.Expr))
		return
	}
	star, ok := item.(*ast.StarExpr)
	if !ok {
		fail(fault.NotSupported("%s", ast.String(item)))
	}
	columns := s.columns
	if !star.TableName.IsEmpty() {
		tables := s.table(star.TableName)
		if len(tables) == 0 {
			refuse(mysql.ERBadTable, "Unknown table '%s'", star.TableName.Name)
		}
		columns = tables[0].named()
	} else if len(columns) == 0 {
		fail(sql.ErrNoTablesUsed.New())
	}
	b.countColumns(len(columns))
	if b.defining != nil {
		b.defining.noteStar(star, s, columns)
	}
	for _, c := range columns {
		b.addOutput(s.block, c.name(), b.field(c)).isColumn = true
	}
}

func outputName(e *ast.AliasedExpr, raw sql.Expression) string {
	if name, ok := bare(e.Expr).(*ast.ColName); ok && e.As.IsEmpty() && !sqltree.IsVariable(name) {
		return name.Name.String()
	}
	if named, ok := raw.(*expression.Alias); ok && e.As.IsEmpty() { // NAME_CONST
		return named.Name()
	}
	if text, ok := e.Expr.(*ast.SQLVal); ok && e.As.IsEmpty() && text.Type == ast.StrVal {
		return string(text.Val)
	}
	if name := cmp.Or(e.As.String(), e.InputExpression); name != "" {
		return name
	}
	return ast.String(e.Expr)
}

// addOutput gives the value a slot, unless it is in one of the block's already.
func (b *binder) addOutput(k *block, name string, raw sql.Expression) *output {
	o := &output{name: name, raw: raw, value: b.finish(k, raw)}
	c := b.columnOf(o.value)
	if c == nil || c.block != k {
		c = b.like(name, o.value)
		c.block = k
	}
	o.field = b.field(c)
	o.slot, k.outputs = c.slot, append(k.outputs, o)
	return o
}

// referenced returns the item of the select list that a key of GROUP BY or ORDER BY gives the number of, or with byName the name of.
func (b *binder) referenced(outputs []*output, tree ast.Expr, byName bool) *output {
	switch e := bare(tree).(type) {
	case *ast.ColName:
		if byName {
			return b.selected(outputs, e)
		}
	case *ast.SQLVal:
		if e.Type == ast.IntVal && e.Val[0] != '-' { // a parameter is a constant
			n := b.count(b.scalar(e))
			if n < 1 || n > int64(len(outputs)) {
				refuse(mysql.ERBadFieldError, "Unknown column '%d'", n)
			}
			return outputs[n-1]
		}
	}
	return nil
}

// tieBreaker returns the item whose position a parameter gives as the last sort key. MySQL 8.4 takes it for a constant
// and leaves ties in any order, so this one is right too, and is the one that programs for earlier versions expect.
func (b *binder) tieBreaker(outputs []*output, order ast.OrderBy, tree ast.Expr) *output {
	e, isValue := tree.(*ast.SQLVal)
	if !isValue || e.Type != ast.ValArg || tree != order[len(order)-1].Expr {
		return nil
	}
	value, isLiteral := b.scalar(e).(*expression.Literal)
	if !isLiteral || !types.IsInteger(value.Type(b.ctx)) {
		return nil
	}
	if n, err := strconv.Atoi(fmt.Sprint(value.Value())); err == nil && n >= 1 && n <= len(outputs) {
		return outputs[n-1]
	}
	return nil
}

func (b *binder) groupKey(s *scope, tree ast.Expr) {
	k := s.block
	name, isName := bare(tree).(*ast.ColName)
	// A table's column goes before an alias, unless it is ambiguous.
	isColumn := isName && len(slices.DeleteFunc(slices.Clone(s.columns), func(c *column) bool { return !strings.EqualFold(c.name(), name.Name.String()) })) == 1
	var key sql.Expression
	o := b.referenced(k.outputs, tree, !isColumn)
	if o != nil {
		key = o.value
	} else {
		key = b.expr(s, tree)
		if at := slices.IndexFunc(k.outputs, func(o *output) bool { return b.mayVary(key) && o.value.String() == key.String() }); at >= 0 {
			o = k.outputs[at]
		}
	}
	if slices.ContainsFunc(executor.Slots(key), func(slot int) bool { return b.columns[slot].block == k && b.columns[slot].role != plain }) {
		refuse(mysql.ERWrongGroupField, "Can't group on '%s'", ast.String(tree))
	}
	if o != nil && b.mayVary(key) {
		k.drawn.Values, k.drawn.Slots = append(k.drawn.Values, key), append(k.drawn.Slots, o.slot)
		key, o.raw, o.value = o.field, o.field, o.field
	}
	k.groupBy = append(k.groupBy, key)
}

// sortByDrawn has the sort keys that repeat a volatile key of GROUP BY take the value that the group drew.
func (b *binder) sortByDrawn(k *block, keys []executor.SortKey) {
	for n, drawn := range k.drawn.Values {
		for i := range keys {
			if keys[i].Value.String() == sqlexpr.SortKey(b.ctx, drawn).String() {
				keys[i].Value = sqlexpr.SortKey(b.ctx, b.field(b.columns[k.drawn.Slots[n]]))
			}
		}
	}
}

func (b *binder) sortKeys(order ast.OrderBy, bind func(ast.Expr) sql.Expression) (keys []executor.SortKey) {
	for _, o := range order {
		keys = append(keys, executor.SortKey{Value: sqlexpr.SortKey(b.ctx, bind(o.Expr)), Descending: isDescending(o)})
	}
	return keys
}

// keys gives expressions whose values are equal where those of the given ones are equal to SQL.
func (b *binder) keys(values []sql.Expression) []sql.Expression {
	keys := make([]sql.Expression, len(values))
	for i, value := range values {
		keys[i] = sqlexpr.Key(b.ctx, value)
	}
	return keys
}

func valuesOf(keys []executor.SortKey) []sql.Expression {
	values := make([]sql.Expression, len(keys))
	for i, key := range keys {
		values[i] = key.Value
	}
	return values
}
