package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
)

// Change is one migration statement. It names columns and indexes as the user
// did, so it can be applied to whichever generation it meets at the fence.
type Change struct {
	Clauses []Clause `json:"clauses"`
}

// Op is what a clause does.
type Op string

const (
	AddIndex     Op = "add index"     // Name (may be empty), Columns, Unique, Text (comment)
	DropIndex    Op = "drop index"    // Name
	RenameIndex  Op = "rename index"  // Name, NewName
	AddColumn    Op = "add column"    // Column, First or After
	DropColumn   Op = "drop column"   // Name
	RenameColumn Op = "rename column" // Name, NewName
	ModifyColumn Op = "modify column" // Name, Column, First or After
	SetDefault   Op = "set default"   // Name, Text (empty to drop it)
	DropCheck    Op = "drop check"    // Name
	SetComment   Op = "set comment"   // Text
)

// Clause is one part of a Change. Each Op lists the fields that it reads.
type Clause struct {
	Op      Op       `json:"op"`
	Name    string   `json:"name,omitempty"`
	NewName string   `json:"new_name,omitempty"`
	Text    string   `json:"text,omitempty"`
	Columns []string `json:"columns,omitempty"`
	Unique  bool     `json:"unique,omitempty"`
	Column  *Column  `json:"column,omitempty"`
	First   bool     `json:"first,omitempty"`
	After   string   `json:"after,omitempty"`
	// Optional is IF EXISTS or IF NOT EXISTS on an index.
	Optional bool `json:"optional,omitempty"`
}

// Apply returns t with every clause applied, or the first error. It leaves
// Generation alone. New indexes are empty until built: see Building.
func (c Change) Apply(t *Table) (*Table, error) {
	final := t.Clone()
	clauses := slices.Clone(c.Clauses)
	slices.SortStableFunc(clauses, func(a, b Clause) int { return cmp.Compare(a.Op.stage(), b.Op.stage()) })
	for _, clause := range clauses {
		if err := final.apply(clause); err != nil {
			return nil, err
		}
	}
	if err := final.validate(); err != nil {
		return nil, err
	}
	return final, nil
}

// String names the clauses, for job lists.
func (c Change) String() string {
	parts := make([]string, len(c.Clauses))
	for i, clause := range c.Clauses {
		name := clause.Name
		if clause.Column != nil {
			name = clause.Column.Name
		}
		parts[i] = strings.TrimSpace(strings.ToUpper(string(clause.Op)) + " " + name)
		if len(clause.Columns) > 0 {
			parts[i] += " (" + strings.Join(clause.Columns, ", ") + ")"
		}
	}
	return strings.Join(parts, ", ")
}

// stage orders clauses as MySQL does, whatever their order in the statement.
func (op Op) stage() int {
	switch op {
	case DropIndex, DropCheck:
		return 0
	case AddIndex:
		return 2
	default:
		return 1
	}
}

func (t *Table) apply(c Clause) error {
	switch c.Op {
	case AddIndex:
		return t.addIndex(c)
	case DropIndex, RenameIndex:
		return t.changeIndex(c)
	case AddColumn:
		t.Columns = append(t.Columns, *c.Column)
		t.Visible = append(t.Visible, len(t.Columns)-1)
		return t.place(len(t.Columns)-1, c)
	case DropColumn, RenameColumn, ModifyColumn, SetDefault:
		return t.changeColumn(c)
	case DropCheck:
		i := slices.IndexFunc(t.Checks, func(check Check) bool { return strings.EqualFold(check.Name, c.Name) })
		if i < 0 {
			return fault.New(fault.NotFound, "Check constraint '%s' is not found in the table.", c.Name).WithCode(3821)
		}
		t.Checks = slices.Delete(t.Checks, i, i+1)
		return nil
	case SetComment:
		t.Comment = c.Text
		return nil
	default:
		return fault.New(fault.Unsupported, "this version does not know the migration %q", c.Op)
	}
}

func (t *Table) addIndex(c Clause) error {
	if _, taken := t.IndexNamed(c.Name); taken && c.Optional {
		return nil
	}
	columns, err := t.keyColumns(c.Columns)
	if err != nil {
		return err
	}
	name := c.Name
	if name == "" {
		name = t.freeIndexName(t.Columns[columns[0]].Name)
	}
	t.Indexes = append(t.Indexes, Index{ID: t.takeIndexID(), Name: name, Columns: columns, Unique: c.Unique, Comment: c.Text})
	return nil
}

func (t *Table) takeIndexID() IndexID {
	t.NextIndexID++
	return t.NextIndexID - 1
}

func (t *Table) freeIndexName(base string) string {
	name := base
	for n := 2; ; n++ {
		if _, taken := t.IndexNamed(name); !taken {
			return name
		}
		name = fmt.Sprintf("%s_%d", base, n)
	}
}

func (t *Table) keyColumns(names []string) ([]int, error) {
	var columns []int
	for _, name := range names {
		position, ok := t.Column(name)
		if !ok {
			return nil, fault.New(fault.NotFound, "Key column '%s' doesn't exist in table", name).WithCode(1072)
		}
		if slices.Contains(columns, position) {
			return nil, duplicateColumn(name)
		}
		columns = append(columns, position)
	}
	return columns, nil
}

func (t *Table) changeIndex(c Clause) error {
	i, ok := t.IndexNamed(c.Name)
	switch {
	case !ok && c.Optional:
	case !ok && c.Op == RenameIndex:
		return fault.New(fault.NotFound, "Key '%s' doesn't exist in table '%s'", c.Name, t.Name).WithCode(1176)
	case !ok:
		return cannotDrop(c.Name)
	case i == 0:
		return fault.NotSupported("dropping or renaming the PRIMARY KEY")
	case c.Op == RenameIndex:
		t.Indexes[i].Name = c.NewName
	default:
		t.Indexes = slices.Delete(t.Indexes, i, i+1)
	}
	return nil
}

func (t *Table) changeColumn(c Clause) error {
	position, ok := t.Column(c.Name)
	switch {
	case !ok && c.Op == DropColumn:
		return cannotDrop(c.Name)
	case !ok:
		return t.unknownColumn(c.Name)
	case c.Op == DropColumn:
		return t.dropColumn(position)
	case c.Op == RenameColumn:
		return t.renameColumn(position, c.NewName)
	case c.Op == ModifyColumn:
		return t.modifyColumn(position, c)
	default:
		t.Columns[position].Default = c.Text
		return nil
	}
}

// dropColumn also takes the column out of its indexes. One that has other
// columns left gets a new id, since its entries must be built again.
func (t *Table) dropColumn(position int) error {
	if slices.Contains(t.Indexes[0].Columns, position) {
		return fault.NotSupported("DROP COLUMN of primary key column '%s'", t.Columns[position].Name)
	}
	if err := t.requireUnchecked(position); err != nil {
		return err
	}
	t.Columns[position].Dropped = true
	t.Visible = without(t.Visible, position)
	for i := range t.Indexes {
		if index := &t.Indexes[i]; slices.Contains(index.Columns, position) {
			index.ID, index.Columns = t.takeIndexID(), without(index.Columns, position)
		}
	}
	t.Indexes = slices.DeleteFunc(t.Indexes, func(index Index) bool { return len(index.Columns) == 0 })
	return nil
}

func (t *Table) renameColumn(position int, name string) error {
	if !strings.EqualFold(t.Columns[position].Name, name) {
		if err := t.requireUnchecked(position); err != nil {
			return err
		}
	}
	t.Columns[position].Name = name
	return nil
}

// modifyColumn allows what leaves every stored value valid and its bytes the same.
func (t *Table) modifyColumn(position int, c Clause) error {
	old, next := t.Columns[position], *c.Column
	next.Backfill = old.Backfill
	next.Nullable = next.Nullable && !slices.Contains(t.Indexes[0].Columns, position)
	switch {
	case !next.Type.Widens(old.Type):
		return fault.New(fault.Unsupported, "changing column '%s' from %s to %s is not supported: a column can only be widened", old.Name, old.Type, next.Type)
	case old.Nullable && !next.Nullable:
		return fault.NotSupported("adding NOT NULL to column '%s'", old.Name)
	case next.AutoIncrement && !old.AutoIncrement:
		return fault.NotSupported("adding AUTO_INCREMENT to column '%s'", old.Name)
	}
	if err := t.renameColumn(position, next.Name); err != nil {
		return err
	}
	t.Columns[position] = next
	return t.place(position, c)
}

func (t *Table) requireUnchecked(position int) error {
	for _, check := range t.Checks {
		if slices.Contains(check.Columns, position) {
			return fault.New(fault.BadInput, "Check constraint '%s' uses column '%s', hence column cannot be dropped or renamed.",
				check.Name, t.Columns[position].Name).WithCode(3959)
		}
	}
	return nil
}

// place moves a visible column as FIRST or AFTER asks.
func (t *Table) place(position int, c Clause) error {
	if !c.First && c.After == "" {
		return nil
	}
	t.Visible = without(t.Visible, position)
	at := 0
	if !c.First {
		previous, ok := t.Column(c.After)
		if !ok {
			return t.unknownColumn(c.After)
		}
		at = slices.Index(t.Visible, previous) + 1
	}
	t.Visible = slices.Insert(t.Visible, at, position)
	return nil
}

func without(positions []int, position int) []int {
	return slices.DeleteFunc(slices.Clone(positions), func(p int) bool { return p == position })
}

func (t *Table) unknownColumn(name string) error {
	return fault.New(fault.NotFound, "Unknown column '%s' in '%s'", name, t.Name).WithCode(1054)
}

func duplicateColumn(name string) error {
	return fault.New(fault.Exists, "Duplicate column name '%s'", name).WithCode(1060)
}

func cannotDrop(name string) error {
	return fault.New(fault.NotFound, "Can't DROP '%s'; check that column/key exists", name).WithCode(1091)
}
