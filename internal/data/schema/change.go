package schema

import (
	"fmt"
	"slices"
	"strings"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
)

// Change is one migration statement. It names columns and indexes as the user
// did, so it can be applied to whichever generation it meets at the fence.
type Change struct {
	Clauses []Clause `json:"clauses"`
	// TimeZone and Connection are the session's, under which the stored rows must meet a new CHECK.
	TimeZone   string      `json:"time_zone,omitempty"`
	Connection *Connection `json:"connection,omitempty"`
}

// Op is what a clause does.
type Op string

const (
	AddIndex     Op = "add index"     // Name (may be empty), Columns, Expressions, Unique, Text (comment)
	DropIndex    Op = "drop index"    // Name
	RenameIndex  Op = "rename index"  // Name, NewName
	AddColumn    Op = "add column"    // Column, Varies, First or After
	DropColumn   Op = "drop column"   // Name
	RenameColumn Op = "rename column" // Name, NewName
	ModifyColumn Op = "modify column" // Name, Column, First or After
	SetDefault   Op = "set default"   // Name, Text (empty for NULL) or NoDefault
	AddCheck     Op = "add check"     // Name (may be empty), Text, Columns (those that Text names)
	DropCheck    Op = "drop check"    // Name
	SetComment   Op = "set comment"   // Text

	AddPrimaryKey Op = "add primary key" // Columns
	SetCollation  Op = "set collation"   // Text
	ConvertText   Op = "convert text"    // Text (the collation)
	Force         Op = "force"
)

var knownOps = []Op{
	AddIndex, DropIndex, RenameIndex, AddColumn, DropColumn, RenameColumn, ModifyColumn, SetDefault, AddCheck, DropCheck, SetComment,
	AddPrimaryKey, SetCollation, ConvertText, Force,
}

// Clause is one part of a Change. Each Op lists the fields that it reads.
type Clause struct {
	Op      Op       `json:"op"`
	Name    string   `json:"name,omitempty"`
	NewName string   `json:"new_name,omitempty"`
	Text    string   `json:"text,omitempty"`
	Columns []string `json:"columns,omitempty"`
	// Expressions has the hidden column of each of an index's Columns that is an expression, by its place among them.
	Expressions map[int]*Column `json:"expressions,omitempty"`
	Unique      bool            `json:"unique,omitempty"`
	Column      *Column         `json:"column,omitempty"`
	First       bool            `json:"first,omitempty"`
	After       string          `json:"after,omitempty"`
	// Optional is IF EXISTS or IF NOT EXISTS on an index.
	Optional  bool `json:"optional,omitempty"`
	NoDefault bool `json:"no_default,omitempty"`
	// Varies says that each stored row gets a value of its own in a new column, which so has no Backfill.
	Varies bool `json:"varies,omitempty"`
}

// Apply returns t with every clause applied, or the first error. It leaves
// Generation alone. New indexes are empty until built, and new constraints unproven: see Building and Rewrites.
//
// As in MySQL, the clauses act at once. Each names an existing column or index as it was before
// the statement, and only AFTER and the columns of a new index or CHECK go by the new names.
func (c Change) Apply(t *Table) (*Table, error) {
	a := alteration{Table: t.Clone(), old: t, changed: map[int]bool{}}
	for _, stage := range []struct {
		ops   []Op
		apply func(Clause) error
	}{
		{[]Op{DropIndex}, a.changeIndex},
		{[]Op{RenameIndex}, a.changeIndex},
		{[]Op{DropCheck, SetComment}, a.changeTable},
		{[]Op{DropColumn}, a.changeColumn},
		{[]Op{ModifyColumn, RenameColumn, SetDefault}, a.changeColumn},
		{[]Op{AddColumn, ModifyColumn}, a.placeColumn},
		{[]Op{SetCollation, ConvertText}, a.setCollation},
		{[]Op{Force}, a.reviseWeights},
		{[]Op{AddCheck}, a.addCheck},
	} {
		if err := c.each(stage.apply, stage.ops...); err != nil {
			return nil, err
		}
	}
	a.replaceDroppedKeyColumns()
	if err := c.each(a.addPrimaryKey, AddPrimaryKey); err != nil {
		return nil, err
	}
	a.setPrimaryKey(a.Indexes[0].Columns)
	if err := c.each(a.addIndex, AddIndex); err != nil {
		return nil, err
	}
	if err := a.settleGenerated(); err != nil {
		return nil, err
	}
	if err := a.validateChecks(); err != nil {
		return nil, err
	}
	if err := a.validate(); err != nil {
		return nil, err
	}
	return a.Table, nil
}

func (c Change) each(apply func(Clause) error, ops ...Op) error {
	for _, clause := range c.Clauses {
		if !slices.Contains(knownOps, clause.Op) {
			return fault.New(fault.Unsupported, "this version does not know the migration %q", clause.Op)
		}
		if slices.Contains(ops, clause.Op) {
			if err := apply(clause); err != nil {
				return err
			}
		}
	}
	return nil
}

// OnlyIndexes reports whether a change means the same on any table. A column takes its table's collation.
func (c Change) OnlyIndexes() bool {
	return !slices.ContainsFunc(c.Clauses, func(c Clause) bool { return c.Op != AddIndex && c.Op != DropIndex }) &&
		!c.HasExpressions()
}

// HasExpressions reports whether a change adds an index on an expression, whose type follows from the table's columns.
func (c Change) HasExpressions() bool {
	return slices.ContainsFunc(c.Clauses, func(c Clause) bool { return len(c.Expressions) > 0 })
}

// AdmitsLoads reports whether loads can go on while a job makes the change to t: its columns keep their names and types.
func (c Change) AdmitsLoads(t *Table) bool {
	return !slices.ContainsFunc(c.Clauses, func(c Clause) bool {
		if position, ok := t.Column(c.Name); ok && c.Op == ModifyColumn {
			was, is := t.Columns[position], *c.Column
			return is.Name != was.Name || !is.Type.Widens(was.Type) || !was.Type.Widens(is.Type) || c.First || c.After != ""
		}
		if c.Op == AddColumn {
			return c.Column.Generated == nil
		}
		return !slices.Contains([]Op{AddIndex, DropIndex, AddCheck, DropCheck}, c.Op)
	})
}

// String names the clauses, for job lists.
func (c Change) String() string {
	parts := make([]string, len(c.Clauses))
	for i, clause := range c.Clauses {
		name := clause.Name
		if clause.Column != nil {
			name = clause.Column.Name
		}
		verb := strings.ToUpper(string(clause.Op))
		if clause.Unique {
			verb = "ADD UNIQUE INDEX"
		}
		parts[i] = strings.TrimSpace(verb + " " + name)
		if len(clause.Columns) > 0 {
			parts[i] += " (" + strings.Join(clause.Columns, ", ") + ")"
		}
	}
	return strings.Join(parts, ", ")
}

// alteration is a table on its way from old to what a Change makes of it.
type alteration struct {
	*Table
	old *Table
	// changed holds the columns that a clause has named. No other may name them again.
	changed map[int]bool
}

func (t *Table) changeTable(c Clause) error {
	if c.Op == SetComment {
		t.Comment = c.Text
		return nil
	}
	i := t.checkNamed(c.Name)
	if i < 0 {
		return fault.New(fault.NotFound, "Check constraint '%s' is not found in the table.", c.Name).WithCode(3821)
	}
	t.Checks = slices.Delete(t.Checks, i, i+1)
	return nil
}

func (a alteration) placeColumn(c Clause) error {
	if c.Op == ModifyColumn {
		position, _ := a.old.Column(c.Name)
		return a.place(position, c)
	}
	a.Columns = append(a.Columns, *c.Column)
	a.Visible = append(a.Visible, len(a.Columns)-1)
	return a.place(len(a.Columns)-1, c)
}

func (t *Table) addIndex(c Clause) error {
	if _, taken := t.IndexNamed(c.Name); taken && c.Optional {
		return nil
	}
	columns, err := t.keyParts(c)
	if err != nil {
		return err
	}
	name := c.Name
	if name == "" && c.Expressions[0] != nil {
		name = t.freeIndexName("functional_index")
	} else if name == "" {
		name = t.freeIndexName(t.Columns[columns[0]].Name)
	}
	t.Indexes = append(t.Indexes, Index{
		ID: t.takeIndexID(), Name: name, Columns: columns, Unique: c.Unique, Comment: c.Text, Sound: c.Unique && compat.Active() >= 8,
	})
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

func (a alteration) changeIndex(c Clause) error {
	t := a.Table
	i, ok := a.old.IndexNamed(c.Name)
	if ok {
		was := a.old.Indexes[i]
		i, ok = t.Index(was.ID)
		ok = ok && t.Indexes[i].Name == was.Name
	}
	switch {
	case !ok && c.Optional:
	case !ok && c.Op == RenameIndex:
		return fault.New(fault.NotFound, "Key '%s' doesn't exist in table '%s'", c.Name, t.Name).WithCode(1176)
	case !ok:
		return cannotDrop(c.Name)
	case i == 0 && c.Op == RenameIndex:
		return fault.NotSupported("renaming the PRIMARY KEY")
	case i == 0:
		return a.dropPrimaryKey()
	case c.Op == RenameIndex:
		t.Indexes[i].Name = c.NewName
	default:
		t.Indexes = slices.Delete(t.Indexes, i, i+1)
	}
	return nil
}

func (a alteration) changeColumn(c Clause) error {
	t := a.Table
	position, ok := a.old.Column(c.Name)
	ok, a.changed[position] = ok && !a.changed[position], true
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
		t.Columns[position].Default, t.Columns[position].NoDefault = c.Text, c.NoDefault
		return nil
	}
}

func (t *Table) dropColumn(position int) error {
	t.Checks = slices.DeleteFunc(t.Checks, func(check Check) bool { return slices.Equal(check.Columns, []int{position}) })
	if err := t.requireUnchecked(position); err != nil {
		return err
	}
	t.Columns[position].Dropped = true
	t.Visible = without(t.Visible, position)
	return nil
}

// replaceDroppedKeyColumns takes dropped columns out of their indexes. One that the statement adds under
// the same name takes its place. Such an index gets a new id, since its entries must be built again.
func (a alteration) replaceDroppedKeyColumns() {
	for i := range a.Indexes {
		index := &a.Indexes[i]
		var columns []int
		for _, position := range index.Columns {
			if !a.Columns[position].Dropped {
				columns = append(columns, position)
			} else if added, ok := a.Column(a.Columns[position].Name); ok && added >= len(a.old.Columns) {
				columns = append(columns, added)
			}
		}
		if i > 0 && !slices.Equal(columns, index.Columns) {
			index.ID = a.takeIndexID()
		}
		index.Columns = columns
	}
	a.Indexes = slices.DeleteFunc(a.Indexes, func(index Index) bool {
		return len(index.Columns) == 0 && index.ID != PrimaryID
	})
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

func (t *Table) modifyColumn(position int, c Clause) error {
	old, next := t.Columns[position], *c.Column
	if next.Type.Widens(old.Type) { // the stored values stay as they are
		next.Backfill, next.Type.Revised = old.Backfill, old.Type.Revised
	}
	next.Nullable = next.Nullable && !slices.Contains(t.Indexes[0].Columns, position)
	if err := t.renameColumn(position, next.Name); err != nil {
		return err
	}
	t.Columns[position] = next
	return nil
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
