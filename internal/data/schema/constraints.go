package schema

import (
	"fmt"
	"slices"
	"strings"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
)

// Unproven holds the constraints that a running migration adds. Writers and loads keep to them, so that one scan can
// prove them of all rows. Nothing may rely on them until then.
type Unproven struct {
	Constraints []Constraint `json:"constraints"`
	// Columns and Visible are as the migration leaves them, since the constraints go by the new names and types.
	Columns []Column `json:"columns"`
	Visible []int    `json:"visible"`
}

// Constraint is a CHECK, or a column's NOT NULL.
type Constraint struct {
	// Name is the CHECK's or the column's.
	Name    string `json:"name"`
	NotNull bool   `json:"not_null,omitempty"`
	// Check is the expression of a CHECK, and Revised is as in that.
	Check   string `json:"check,omitempty"`
	Revised bool   `json:"revised,omitempty" since:"8"`
	// BrokenBy picks the rows that break it.
	BrokenBy Condition `json:"broken_by"`
}

func (c Constraint) String() string {
	if c.NotNull {
		return "NOT NULL on column " + c.Name
	}
	return "CHECK " + c.Name
}

// Violation is MySQL's error for a migration that meets a row which breaks the constraint.
func (c Constraint) Violation(row string) *fault.Error {
	if c.NotNull {
		return fault.New(fault.BadInput, "Invalid use of NULL value: %s has NULL in column '%s'", row, c.Name).WithCode(1138)
	}
	return fault.New(fault.BadInput, "Check constraint '%s' is violated by %s", c.Name, row).WithCode(3819)
}

// AsConstrained returns the definition under which t's unproven constraints read its rows.
func (t *Table) AsConstrained() *Table {
	constrained := t.Clone()
	constrained.Columns, constrained.Visible = t.Unproven.Columns, t.Unproven.Visible
	return constrained
}

// HasCheck reports whether t has a constraint of that name, meaning and columns.
func (t *Table) HasCheck(c Check) bool {
	return slices.ContainsFunc(t.Checks, func(own Check) bool {
		return own.Name == c.Name && own.Expression == c.Expression && own.Revised == c.Revised && slices.Equal(own.Columns, c.Columns)
	})
}

// Unconstrained returns t without the constraints that stored rows could break.
func (t *Table) Unconstrained() *Table {
	free := t.Clone()
	free.Checks = nil
	for _, position := range t.Visible {
		free.Columns[position].Nullable = !slices.Contains(t.Indexes[0].Columns, position)
	}
	return free
}

// Constraints returns those. Their conditions are for the Unconstrained table, in UTC.
func (t *Table) Constraints() []Constraint {
	if all := unproven(t.Unconstrained(), t, Condition{TimeZone: "UTC"}); all != nil {
		return all.Constraints
	}
	return nil
}

// unproven returns what final demands of the rows and old does not, or nil. Its conditions have the given settings.
func unproven(old, final *Table, settings Condition) *Unproven {
	u := Unproven{Columns: slices.Clone(final.Columns), Visible: final.Visible}
	add := func(c Constraint, brokenBy string) {
		c.BrokenBy = settings
		c.BrokenBy.Expression = brokenBy
		u.Constraints = append(u.Constraints, c)
	}
	for position, was := range old.Columns {
		if is := final.Columns[position]; was.Nullable && !is.Nullable && !is.Dropped {
			u.Columns[position].Nullable = true // or the test for NULL could be folded away
			add(Constraint{Name: is.Name, NotNull: true}, "`"+strings.ReplaceAll(is.Name, "`", "``")+"` IS NULL")
		}
	}
	for _, check := range final.Checks {
		if !old.HasCheck(check) {
			add(Constraint{Name: check.Name, Check: check.Expression, Revised: check.Revised}, "NOT ("+check.Expression+")")
		}
	}
	if u.Constraints == nil {
		return nil
	}
	return &u
}

func (t *Table) addCheck(c Clause) error {
	check := Check{Name: c.Name, Expression: c.Text, Revised: compat.Active() >= 8}
	if check.Name == "" {
		check.Name = t.freeCheckName()
	}
	if t.checkNamed(check.Name) >= 0 {
		return fault.New(fault.Exists, "Duplicate check constraint name '%s'.", check.Name).WithCode(3822)
	}
	for _, name := range c.Columns {
		position, ok := t.Column(name)
		switch {
		case !ok:
			return fault.New(fault.BadInput, "Check constraint '%s' refers to non-existing column '%s'.", check.Name, name).WithCode(3820)
		case !slices.Contains(check.Columns, position):
			check.Columns = append(check.Columns, position)
		}
	}
	t.Checks = append(t.Checks, check)
	return nil
}

// validateChecks refuses a CHECK of an AUTO_INCREMENT column, whichever of the two the change brings.
func (a alteration) validateChecks() error {
	position, counts := a.AutoIncrementColumn()
	was, counted := a.old.AutoIncrementColumn()
	for _, check := range a.Checks {
		isKept := counted && was == position && a.old.HasCheck(check)
		if counts && slices.Contains(check.Columns, position) && !isKept {
			return fault.New(fault.BadInput, "Check constraint '%s' cannot refer to an auto-increment column.", check.Name).WithCode(3818)
		}
	}
	return nil
}

// Rename gives t another name. As in MySQL, the CHECKs that are named after it follow.
func (t *Table) Rename(database, name string) {
	t.Checks = slices.Clone(t.Checks)
	for i, check := range t.Checks {
		if number, follows := strings.CutPrefix(check.Name, t.Name+checkInfix); follows && t.checkNamed(name+checkInfix+number) < 0 {
			t.Checks[i].Name = name + checkInfix + number
		}
	}
	t.Database, t.Name = database, name
}

const checkInfix = "_chk_"

// checkNamed returns the position of a CHECK, or -1.
func (t *Table) checkNamed(name string) int {
	return slices.IndexFunc(t.Checks, func(check Check) bool { return strings.EqualFold(check.Name, name) })
}

// freeCheckName numbers the constraints that have no name, as MySQL does.
func (t *Table) freeCheckName() string {
	prefix, n := t.Name+checkInfix, 1
	for _, check := range t.Checks {
		if strings.HasPrefix(check.Name, prefix) {
			n++
		}
	}
	for t.checkNamed(fmt.Sprint(prefix, n)) >= 0 {
		n++
	}
	return fmt.Sprint(prefix, n)
}
