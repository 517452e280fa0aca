package planner

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/executor"
)

// column is a value that can have a slot: a table's, or one that a query computes.
type column struct {
	sql.Column
	block  *block  // the SELECT that fills it
	source *source // nil if it is computed
	// origin, if set, is the expression whose values it holds.
	origin sql.Expression
	// choices, if set, are the expressions from which a UNION or a window function takes those values.
	choices []sql.Expression
	// declared is its type for clients, once that has been asked for.
	declared *sqlexpr.Declared
	// depth counts the operators behind it, through all the queries that hand it on. It is 0 until it is read.
	depth int
	// isGone is set for one that a view's table no longer has.
	isGone bool
	// isHex is set if origin is a hexadecimal constant that MySQL puts in the column's place, where it may count as a number.
	isHex bool
	// scale is the digits of a second in a TIME, which its type does not tell.
	scale int
	// digits and places are M and D of a stored FLOAT(M,D), which its type does not tell.
	digits, places int
	// oldWeights is set if its text has them, which its type does not tell either.
	oldWeights bool
	// slot is -1 until something reads the column.
	slot int
	role role
	// alias is its name in the view that has been merged. If that computes it, it stands for a raw expression, and gets no slot.
	alias  string
	stands sql.Expression
	// dormant is set while only such expressions read it, and nothing reads those.
	dormant bool
}

// name is what the statement calls it.
func (c *column) name() string { return cmp.Or(c.alias, c.Name) }

func (c *column) isFilled() bool { return c.slot >= 0 && !c.dormant }

// role is how a computed column comes about.
type role int

const (
	plain role = iota
	aggregated
	windowed
)

func (b *binder) giveSlot(c *column) {
	if c.dormant = false; c.slot < 0 {
		c.slot, b.columns = len(b.columns), append(b.columns, c)
		*b.width = len(b.columns)
	}
}

// field returns the expression that reads a column, and gives the column a slot.
func (b *binder) field(c *column) sql.Expression {
	if c.isGone {
		refuse(mysql.ERBadFieldError, "Unknown column '%s'", c.Name)
	} else if c.depth == 0 {
		if c.depth = 1 + b.depthOf(append(slices.Clip(c.choices), c.origin)...); c.depth > deepestColumn {
			fail(sqltext.ErrTooDeep)
		}
	}
	if c.stands != nil {
		b.countColumns(nodesOf(c.stands)) // for another copy, which no text accounts for
		for _, slot := range executor.Slots(c.stands) {
			b.giveSlot(b.columns[slot])
		}
		return c.stands
	}
	b.giveSlot(c)
	if c.source != nil {
		c.source.isRead = true
	}
	if c.isHex && c.Nullable { // by an outer join
		return must(sqlexpr.Case(b.ctx, []sql.Expression{expression.NewIsNull(c.getField()), expression.NewLiteral(nil, types.Null), c.origin}))
	} else if c.isHex {
		return c.origin
	}
	if c.origin != nil && (types.IsText(c.Type) || types.IsFloat(c.Type)) {
		return sqlexpr.Like(b.ctx, c.getField(), c.origin)
	}
	return sqlexpr.WithShownPlaces(sqlexpr.WithScale(c.getField(), c.scale), c.places)
}

// deepestColumn bounds every walk that follows a column to its origins. It leaves room for the conversions that the
// deepest expression gets.
const deepestColumn = 4 * sqltext.DeepestTree

func (b *binder) depthOf(expressions ...sql.Expression) (deepest int) {
	for _, e := range expressions {
		switch e := e.(type) {
		case nil:
		case *expression.GetField:
			deepest = max(deepest, b.columns[e.Index()].depth)
		case *executor.Subquery:
			if e.Result != nil {
				deepest = max(deepest, 1+b.depthOf(b.subqueries[e.Query].outputs[e.Column].value))
			}
		default:
			deepest = max(deepest, 1+b.depthOf(e.Children()...))
		}
	}
	return deepest
}

func (c *column) getField() sql.Expression {
	field := expression.NewGetFieldWithTable(c.slot, 0, c.Type, c.DatabaseSource, c.Source, c.Name, c.Nullable)
	if c.oldWeights {
		return sqlexpr.WithOldWeights(field)
	}
	return field
}

// like returns a column that can hold an expression's values.
func (b *binder) like(name string, e sql.Expression) *column {
	described := sql.Column{Name: name, Type: sqlexpr.ColumnType(b.ctx, e), Nullable: sqlexpr.MayBeNull(b.ctx, e)}
	return &column{Column: described, origin: e, scale: sqlexpr.TimeScale(b.ctx, e), oldWeights: sqlexpr.HasOldWeights(b.ctx, e), slot: -1}
}

// computed makes a slot for an expression's values.
func (b *binder) computed(owner *block, e sql.Expression) *column {
	c := b.like(e.String(), e)
	c.block = owner
	b.field(c)
	return c
}

// columnOf returns the column that e is, or nil.
func (b *binder) columnOf(e sql.Expression) *column {
	if field, ok := sqlexpr.Unmarked(e).(*expression.GetField); ok {
		return b.columns[field.Index()]
	}
	return nil
}

// clause is the part of a SELECT that an expression stands in.
type clause int

const (
	inWhere clause = iota // or ON, or anywhere else that sees only columns
	inGroupBy
	inSelect
	inHaving
	inOrderBy
)

// names are the tables and columns of a FROM clause, or of a part of it.
type names struct {
	tables []*source
	// columns are those that * stands for, and that need no table's name.
	columns []*column
}

func (n names) and(other names) names {
	return names{slices.Concat(n.tables, other.tables), slices.Concat(n.columns, other.columns)}
}

// scope is what an expression can name. It is not changed once made.
type scope struct {
	names
	parent *scope
	block  *block
	clause clause
	common *commonTable
	// optional is set while the inner side of an outer join is bound.
	optional bool
	// inAggregate is set for the arguments of one.
	inAggregate bool
	// inserted has the columns that VALUES() reads in ON DUPLICATE KEY UPDATE.
	inserted []*column
}

func (s *scope) in(c clause) *scope {
	changed := *s
	changed.clause = c
	return &changed
}

func (s *scope) with(n names) *scope {
	changed := *s
	changed.names = n
	return &changed
}

// table finds the tables that a qualifier names.
func (n names) table(name ast.TableName) (found []*source) {
	for _, t := range n.tables {
		if strings.EqualFold(t.name, name.Name.String()) && (name.DbQualifier.IsEmpty() || strings.EqualFold(t.database, name.DbQualifier.String())) {
			found = append(found, t)
		}
	}
	return found
}

// column returns nil if there is none of that name.
func (n names) column(name *ast.ColName) (found *column) {
	candidates := n.columns
	if !name.Qualifier.IsEmpty() {
		candidates = nil
		for _, t := range n.table(name.Qualifier) {
			candidates = append(candidates, t.named()...)
		}
	}
	for _, c := range candidates {
		if !strings.EqualFold(c.name(), name.Name.String()) {
			continue
		} else if found != nil {
			refuse(mysql.ERNonUniq, "Column '%s' is ambiguous", name.Name)
		}
		found = c
	}
	return found
}

// selected finds an item of the select list by its name, or returns nil.
func (b *binder) selected(outputs []*output, name *ast.ColName) (found *output) {
	for _, o := range outputs {
		switch {
		case !name.Qualifier.IsEmpty() || !strings.EqualFold(o.name, name.Name.String()):
		case found == nil || o.aliased && b.columnOf(o.value) == nil && b.columnOf(found.value) != nil:
			found = o
		case b.columnOf(found.value) != nil && b.columnOf(found.value) != b.columnOf(o.value):
			refuse(mysql.ERNonUniq, "Column '%s' is ambiguous", name.Name)
		}
	}
	return found
}

// resolve finds what a name stands for, from the innermost query outwards.
func (b *binder) resolve(from *scope, name *ast.ColName) sql.Expression {
	isHaving := func(s *scope) bool { return s.clause == inHaving && !s.inAggregate }
	var unselected *column // which HAVING takes only if no outer query has the name
	for s := from; s != nil && s.block != nil; s = s.parent {
		if isHaving(s) && (isHaving(from) || s.block.isGrouped()) {
			// HAVING looks at GROUP BY first, and then at the select list.
			for _, key := range s.block.groupBy {
				if c := b.columnOf(key); c != nil && name.Qualifier.IsEmpty() && strings.EqualFold(c.name(), name.Name.String()) {
					return key
				}
			}
			if o := b.selected(s.block.outputs, name); o != nil {
				return o.raw
			}
		}
		if c := s.column(name); c != nil && s == from && isHaving(s) && !b.isSelected(s.block, c) {
			unselected = c
		} else if c != nil {
			return b.field(c)
		}
		if s.clause != inWhere && (s.clause != inSelect || s != from) {
			if o := b.selected(s.block.outputs, name); o != nil {
				return o.raw
			}
		}
	}
	if unselected == nil {
		refuse(mysql.ERBadFieldError, "Unknown column '%s'", strings.ReplaceAll(ast.String(name), "`", ""))
	}
	return b.field(unselected)
}

// isSelected reports whether a column is an item of the select list or of GROUP BY.
func (b *binder) isSelected(k *block, c *column) bool {
	return slices.ContainsFunc(k.outputs, func(o *output) bool { return b.columnOf(o.value) == c }) ||
		slices.ContainsFunc(k.groupBy, func(key sql.Expression) bool { return b.columnOf(key) == c })
}
