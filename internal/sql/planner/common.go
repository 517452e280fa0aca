package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/executor"
)

// commonTable is one of a WITH clause, and leads to those that were defined before it.
type commonTable struct {
	*ast.CommonTableExpr
	outside   *scope
	recursive bool
	// uses counts the references to it. Each is planned by itself, and also run so unless they share kept.
	uses int
	kept executor.Kept
	// previous is set inside its own recursive part. It is the one row that the name stands for there.
	previous *recursion
}

type recursion struct {
	columns []*column
	uses    int
}

func (b *binder) with(outside *scope, clause *ast.With) *scope {
	if clause == nil {
		return outside
	}
	for _, tree := range clause.Ctes {
		outside = &scope{parent: outside.parent, common: &commonTable{CommonTableExpr: tree, outside: outside, recursive: clause.Recursive}}
	}
	return outside
}

func (t *commonTable) find(name string) *commonTable {
	if t == nil || strings.EqualFold(t.As.String(), name) {
		return t
	}
	return t.outside.common.find(name)
}

// commonQuery binds one use of a common table.
func (b *binder) commonQuery(t *commonTable) *query {
	if t.previous != nil {
		t.previous.uses++
		q := &query{block: &block{from: &relation{}}}
		for _, c := range t.previous.columns {
			b.addOutput(q.block, c.Name, b.field(c))
		}
		q.outer = b.foreign(q.block)
		return q
	}
	q := b.definition(t)
	if t.uses++; t.uses > 1 && q.volatile {
		fail(fault.NotSupported("a second use of '%s', which calls a function such as RAND or UUID,", t.As))
	} else if (q.arbitrary || b.picksSpelling(q)) && len(q.outer) == 0 && t.namesIn(b.whole()) > 1 {
		q.kept = &t.kept
	}
	return q
}

func (b *binder) definition(t *commonTable) *query {
	tree := t.Expr.(*ast.Subquery).Select
	if !t.recursive || !t.isNamedIn(tree) {
		return b.query(t.outside, tree)
	}
	union, ok := tree.(*ast.SetOp)
	if !ok {
		fail(sql.ErrRecursiveCTEMissingUnion.New(t.As))
	}
	return b.recursive(t, union)
}

func (t *commonTable) isNamedIn(tree ast.SelectStatement) bool { return t.namesIn(tree) > 0 }

func (t *commonTable) namesIn(tree ast.SQLNode) (count int) {
	_ = sqltree.Walk(func(node ast.SQLNode) (bool, error) { // the visitor returns no error
		if reference, ok := node.(*ast.AliasedTableExpr); ok {
			if name, ok := reference.Expr.(ast.TableName); ok && name.DbQualifier.IsEmpty() && strings.EqualFold(name.Name.String(), t.As.String()) {
				count++
			}
		}
		return true, nil
	}, tree)
	return count
}

func (b *binder) recursive(t *commonTable, union *ast.SetOp) *query {
	outside := b.with(t.outside, union.With)
	var steps []ast.SelectStatement
	var seed ast.SelectStatement = union
	for rest, ok := union, true; ok && t.isNamedIn(rest.Right); rest, ok = seed.(*ast.SetOp) {
		if !strings.HasPrefix(rest.Type, ast.UnionStr) {
			fail(sql.ErrRecursiveCTENotUnion.New())
		}
		seed, steps = rest.Left, slices.Insert(steps, 0, rest.Right)
	}
	if t.isNamedIn(seed) {
		refuse(erRecursiveShape, "Recursive Common Table Expression '%s' should have one or more non-recursive query blocks followed by recursive ones", t.As)
	}
	first := b.query(outside, seed)
	c := b.combine([]*query{first}) // the first rows alone decide the types
	op := &executor.Recursion{Seed: c.plan(first), Slots: c.slots()}
	self := &commonTable{CommonTableExpr: t.CommonTableExpr, outside: outside, previous: &recursion{}}
	for _, o := range c.outputs {
		previous := b.computed(c.block, o.field)
		self.previous.columns, op.Previous = append(self.previous.columns, previous), append(op.Previous, previous.slot)
	}
	var all executor.Append
	for n, tree := range steps {
		step := b.query(&scope{parent: outside.parent, common: self}, tree)
		if self.previous.uses > n+1 || step.isGrouped() || len(step.windows) > 0 || step.limit != nil || !readsDirectly(step.from, op.Previous) {
			refuse(erRecursiveShape, "The recursive part of '%s' must read it once, in an inner join, and have no aggregate, window or LIMIT", t.As)
		}
		c.adopt(step, first)
		b.makeRoom(c.query, step)
		all = append(all, c.plan(step))
	}
	if op.Step, c.combined = all, op; !keepsDuplicates(union.Type) {
		op.Distinct = c.keys()
	}
	b.close(c.query, &scope{parent: outside.parent, block: c.block}, union.OrderBy, union.Limit)
	return c.query
}

// readsDirectly reports whether one of a relation's own tables is the row in some slots.
func readsDirectly(r *relation, slots []int) bool {
	return slices.ContainsFunc(r.members, func(m member) bool {
		return m.source != nil && slices.Equal(m.source.outer, slots) && m.source.query != nil && m.source.query.isOneRow()
	})
}
