package schema

import (
	"reflect"
	"slices"

	"bulkhead/internal/base/fault"
)

// Every writer stores a generated column's value, whether it is STORED or VIRTUAL. A row that is older than the column
// lacks it, and whoever reads the row works it out. So adding one rewrites nothing, and an index on an expression
// is an ordinary index on a hidden generated column.

// Generated says how a column's value follows from the rest of its row. It is never modified.
type Generated struct {
	// Expression is SQL. It gives one answer for one row, in any session.
	Expression string `json:"expression"`
	// Names are the columns that it reads, as it spells them. Columns has their positions, once a Change has found them.
	Names   []string `json:"names,omitempty"`
	Columns []int    `json:"columns,omitempty"`
	// Stored is only what the column was declared as.
	Stored bool `json:"stored,omitempty"`
	// Hidden marks a part of an index. The column lasts as long as that index.
	Hidden bool `json:"hidden,omitempty"`
	// Revised is set unless it was made before 0.9.0, and means what it did then: see sqlexpr.Unrevised.
	Revised bool `json:"revised,omitempty" since:"8"`
}

// IsKeyExpression reports whether the column stands for an expression in an index.
func (c Column) IsKeyExpression() bool { return c.Generated != nil && c.Generated.Hidden }

// GeneratedColumns lists the positions of those that writers must work out. Each reads only those of them before it.
func (t *Table) GeneratedColumns() (positions []int) {
	for position := range t.Columns {
		if column := &t.Columns[position]; column.Generated != nil && !column.Dropped {
			positions = append(positions, position)
		}
	}
	return positions
}

// PendingGenerated lists those of them that a running migration is adding.
func (t *Table) PendingGenerated() []int {
	return slices.DeleteFunc(t.GeneratedColumns(), func(position int) bool { return !t.Pending(position) })
}

// Writable is Visible without the generated columns.
func (t *Table) Writable() []int {
	return slices.DeleteFunc(slices.Clone(t.Visible), func(position int) bool { return t.Columns[position].Generated != nil })
}

// ScopeOf returns a table that shows just the columns which a generated one reads, under the names that it has for them.
func (t *Table) ScopeOf(g *Generated) *Table {
	scope := &Table{Name: t.Name, Columns: slices.Clone(t.Columns), Visible: g.Columns}
	for i, position := range g.Columns {
		// What an expression gives must not depend on a constraint that may come or go.
		scope.Columns[position].Name, scope.Columns[position].Nullable = g.Names[i], true
	}
	return scope
}

// NotWritable is MySQL's error for a value that is given to a generated column.
func (t *Table) NotWritable(position int) error {
	return fault.New(fault.BadInput, "The value specified for generated column '%s' in table '%s' is not allowed.",
		t.Columns[position].Name, t.Name).WithCode(3105)
}

// isIndexed reports whether a readable index has the column.
func (t *Table) isIndexed(position int) bool {
	return slices.ContainsFunc(t.Indexes, func(i Index) bool { return !i.WriteOnly && slices.Contains(i.Columns, position) })
}

// keyParts returns the columns of a new index, and adds the hidden ones for its expressions.
func (t *Table) keyParts(c Clause) ([]int, error) {
	var names []string
	for i, name := range c.Columns {
		if c.Expressions[i] == nil {
			names = append(names, name)
		}
	}
	parts, err := t.keyColumns(names)
	for i := 0; i < len(c.Columns) && err == nil; i++ {
		if hidden := c.Expressions[i]; hidden != nil {
			parts = slices.Insert(parts, i, len(t.Columns))
			t.Columns = append(t.Columns, *hidden)
		}
	}
	return parts, err
}

// Redefinition returns the clause that would add an index like one of t's.
func (t *Table) Redefinition(index Index) Clause {
	clause := Clause{Op: AddIndex, Name: index.Name, Unique: index.Unique, Text: index.Comment}
	for _, position := range index.Columns {
		if column := t.Columns[position]; column.IsKeyExpression() {
			clause.AddExpression(column)
		} else {
			clause.Columns = append(clause.Columns, column.Name)
		}
	}
	return clause
}

// AddExpression makes a hidden column the next part of a new index.
func (c *Clause) AddExpression(hidden Column) {
	if c.Expressions == nil {
		c.Expressions = map[int]*Column{}
	}
	c.Expressions[len(c.Columns)] = &hidden
	c.Columns = append(c.Columns, hidden.Name)
}

// settleGenerated drops the hidden columns of dropped indexes, and checks what the other generated columns read.
func (a alteration) settleGenerated() error {
	for _, position := range a.GeneratedColumns() {
		column := &a.Columns[position]
		if column.IsKeyExpression() && !a.isIndexed(position) {
			column.Dropped = true
			continue
		}
		if !column.Generated.Stored && slices.Contains(a.Indexes[0].Columns, position) {
			return fault.New(fault.BadInput,
				"'Defining a virtual generated column as primary key' is not supported for generated columns.").WithCode(3106)
		}
		found := *column.Generated
		found.Columns = nil
		for i, name := range found.Names {
			source, ok := a.Column(name)
			if known := column.Generated.Columns; known != nil && (!ok || source != known[i]) {
				return column.dependsOn(name)
			} else if !ok {
				return fault.New(fault.NotFound, "Unknown column '%s' in 'generated column function'", name).WithCode(1054)
			}
			if err := a.checkSource(position, source); err != nil {
				return err
			}
			found.Columns = append(found.Columns, source)
		}
		column.Generated = &found
	}
	return nil
}

func (c Column) dependsOn(name string) error {
	if c.IsKeyExpression() {
		return fault.New(fault.BadInput, "Column '%s' has a functional index dependency and cannot be dropped or renamed.", name).
			WithCode(3837)
	}
	return fault.New(fault.BadInput, "Column '%s' has a generated column dependency.", name).WithCode(3108)
}

func (a alteration) checkSource(position, source int) error {
	column, read := a.Columns[position], a.Columns[source]
	isLater := source >= position || slices.Index(a.Visible, source) > slices.Index(a.Visible, position)
	switch hidden := column.IsKeyExpression(); {
	case read.AutoIncrement && hidden:
		return fault.New(fault.BadInput, "Functional index cannot refer to an auto-increment column.").WithCode(3754)
	case read.AutoIncrement:
		return fault.New(fault.BadInput, "Generated column '%s' cannot refer to auto-increment column.", column.Name).WithCode(3109)
	case read.Generated != nil && isLater && !hidden:
		return fault.New(fault.BadInput, "Generated column can refer only to generated columns defined prior to it.").WithCode(3107)
	}
	return nil
}

// ComputesLike reports whether every expression gives the same for a value of old once that is one of t.
// A larger number does not, since the type of an expression follows from the widths of its operands.
func (t Type) ComputesLike(old Type) bool {
	isNumber := t.Kind == Int || t.Kind == Decimal || t.Kind == Float
	return t.Widens(old) && t.Scale == old.Scale && t.Unsigned == old.Unsigned && t.Weights() == old.Weights() &&
		(!isNumber || t.Bits == old.Bits && t.Precision == old.Precision)
}

// regenerates reports whether final's generated columns may have other values than old's rows store or would be read with.
func regenerates(old, final *Table) bool {
	for position, was := range old.Columns {
		is := final.Columns[position]
		same := reflect.DeepEqual(is.Generated, was.Generated) && (is.Generated == nil || is.Type.String() == was.Type.String())
		if !is.Dropped && !same {
			return true
		}
	}
	return slices.ContainsFunc(final.GeneratedColumns(), func(position int) bool { return SourcesChange(old, final, position) })
}

// SourcesChange reports whether a generated column of final reads one that no longer computes as it did in old.
func SourcesChange(old, final *Table, position int) bool {
	return slices.ContainsFunc(final.Columns[position].Generated.Columns, func(source int) bool {
		return source < len(old.Columns) && !final.Columns[source].Type.ComputesLike(old.Columns[source].Type)
	})
}
