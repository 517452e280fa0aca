package planner

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
)

// combination is a query whose rows come from others.
type combination struct {
	*query
	binder *binder
	// convert gives a value of one of the others the type of its column.
	convert []func(sql.Expression) sql.Expression
}

// combine makes the columns that hold the values of all the parts. The first names them.
func (b *binder) combine(parts []*query) combination {
	c := combination{query: &query{block: &block{from: &relation{}}}, binder: b}
	for _, part := range parts {
		c.adopt(part, parts[0])
	}
	for i, first := range parts[0].outputs {
		var values []sql.Expression
		for _, part := range parts {
			values = append(values, part.outputs[i].value)
		}
		convert := sqlexpr.Merger(b.ctx, values)
		merged := b.like(first.name, convert(first.field))
		merged.block, merged.Nullable, merged.oldWeights = c.block, true, sqlexpr.HasOldWeights(b.ctx, values...)
		merged.choices = values
		if types.IsTimespan(merged.Type) { // a scale would make a TIME of any other type
			for _, value := range values {
				merged.scale = max(merged.scale, sqlexpr.TimeScale(b.ctx, value))
			}
		}
		field := b.field(merged)
		c.outputs = append(c.outputs, &output{name: first.name, raw: field, value: field, field: field, slot: merged.slot})
		c.convert = append(c.convert, convert)
	}
	return c
}

// adopt notes what a part needs, which must be as wide as another.
func (c combination) adopt(part, other *query) {
	if len(part.outputs) != len(other.outputs) {
		refuse(erWrongColumnCount, "The used SELECT statements have a different number of columns")
	}
	c.reads, c.volatile = append(c.reads, part.outer...), c.volatile || part.volatile
	c.arbitrary = c.arbitrary || part.arbitrary
}

// plan gives a part's rows in the combination's slots.
func (c combination) plan(part *query) *executor.Project {
	project := &executor.Project{Input: c.binder.plan(part), Slots: c.slots()}
	for i, o := range part.outputs {
		project.Values = append(project.Values, c.convert[i](o.field))
	}
	return project
}

func (c combination) keys() []sql.Expression {
	var fields []sql.Expression
	for _, o := range c.outputs {
		fields = append(fields, o.field)
	}
	return c.binder.keys(fields)
}

// operands lists the SELECTs of a tree of set operations, which all give their types to its columns.
func operands(tree ast.SelectStatement, root bool) []ast.SelectStatement {
	if enclosed, ok := tree.(*ast.ParenSelect); ok {
		return operands(enclosed.Select, false)
	}
	if e, ok := tree.(*ast.SetOp); ok && (root || e.Limit == nil && e.With == nil) {
		return append(operands(e.Left, false), operands(e.Right, false)...)
	}
	return []ast.SelectStatement{tree}
}

// union is a tree of UNIONs. A leaf has a part, with what gives its rows in the slots of the whole.
type union struct {
	slots []int
	sides []*union
	// keys is set unless it keeps duplicates.
	keys    []sql.Expression
	part    *query
	project *executor.Project
}

func (b *binder) setOp(outside *scope, e *ast.SetOp) *query {
	trees := operands(e, true)
	parts := make([]*query, len(trees))
	for i, tree := range trees {
		parts[i] = b.query(outside, tree)
	}
	c := b.combine(parts)
	c.operands = parts
	var plan func(ast.SelectStatement) (executor.Operator, *union)
	plan = func(tree ast.SelectStatement) (executor.Operator, *union) {
		if at := slices.Index(trees, tree); at >= 0 {
			project := c.plan(parts[at])
			return project, &union{slots: c.slots(), part: parts[at], project: project}
		} else if enclosed, ok := tree.(*ast.ParenSelect); ok {
			return plan(enclosed.Select)
		}
		e := tree.(*ast.SetOp)
		left, leftUnion := plan(e.Left)
		right, rightUnion := plan(e.Right)
		op := c.operator(e.Type, left, right)
		if leftUnion == nil || rightUnion == nil || !strings.HasPrefix(e.Type, ast.UnionStr) {
			return op, nil
		}
		both := &union{slots: c.slots(), sides: []*union{leftUnion, rightUnion}}
		if group, ok := op.(*executor.Group); ok {
			both.keys = group.Keys
		}
		return op, both
	}
	c.combined, c.union = plan(e)
	b.close(c.query, &scope{parent: outside.parent, common: outside.common, block: c.block}, e.OrderBy, e.Limit)
	return c.query
}

func keepsDuplicates(kind string) bool { return strings.HasSuffix(kind, " all") }

func (c combination) operator(kind string, left, right executor.Operator) executor.Operator {
	once := func(op executor.Operator) executor.Operator {
		if keepsDuplicates(kind) {
			return op
		}
		group := &executor.Group{Input: op, Keys: c.keys()}
		c.binder.letSpill(group, c.slots())
		return group
	}
	if strings.HasPrefix(kind, ast.UnionStr) {
		return once(executor.Append{left, right})
	}
	return &executor.Intersect{Left: once(left), Right: right, Keys: c.keys(), Except: strings.HasPrefix(kind, ast.ExceptStr)}
}

// values binds VALUES ROW(…), ROW(…).
func (b *binder) values(outside *scope, rows ast.Values) *query {
	parts := make([]*query, len(rows))
	for i, row := range rows {
		items := arguments(row...)
		for n, item := range items {
			item.(*ast.AliasedExpr).As = ast.NewColIdent(fmt.Sprint("column_", n))
		}
		if len(row) != len(rows[0]) {
			fail(sql.ErrColValCountMismatch.New(i + 1))
		}
		parts[i] = b.selection(outside, &ast.Select{SelectExprs: items})
	}
	c := b.combine(parts)
	var all executor.Append
	for _, part := range parts {
		all = append(all, c.plan(part))
	}
	c.combined, c.outer = all, b.foreign(c.block)
	return c.query
}
