package convert

import (
	"slices"
	"strings"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
)

// Transform is the SET and WHERE clauses of an import. Jobs store it. A nil one changes nothing.
type Transform struct {
	// Set is applied from left to right, and each expression sees the earlier results.
	Set   []Assignment `cbor:",omitempty"`
	Where *Expression  `cbor:",omitempty"`
	// List is the statement's column list, if that has an input among its columns.
	List []string `cbor:",omitempty"`
}

// Assignment is one item of SET.
type Assignment struct {
	Column string
	Value  Expression
}

// Expression is SQL in which an input and SOURCE_FILE() stand as quoted names of columns.
// An input is a field of the file, or a column of the source table, and its name begins with InputPrefix.
type Expression struct {
	// Text is empty for DEFAULT.
	Text string
	// Reads names the columns and inputs in it.
	Reads []string `cbor:",omitempty"`
	// IsInput is set if it is nothing but an input.
	IsInput bool `cbor:",omitempty"`
	// Volatile is set if it calls the clock or chance, and so may give another job another value.
	Volatile bool `cbor:",omitempty"`
	// Variables are those of the session that it names, as LOAD DATA may.
	Variables []schema.Variable `cbor:",omitempty" since:"6"`
}

// Takes reports whether the assignment may give its column, of the given kind, an input as if that were the column's own field.
// Through a choice such as NULLIF that matters only to the kinds that read more of a field than its text.
func (a Assignment) Takes(input string, kind schema.Kind) bool {
	if a.Value.IsInput || !hasName(a.Value.Reads, input) {
		return hasName(a.Value.Reads, input)
	} else if !slices.Contains([]schema.Kind{schema.Enum, schema.JSON, schema.Binary, schema.Time}, kind) {
		return false
	}
	tree, err := sqlexpr.Read(a.Value.Text)
	return err == nil && hasName(sqlexpr.Passed(tree), input) // New reports the error
}

const (
	// InputPrefix begins the name of an input.
	InputPrefix = "@"
	// SourceFile is the name that stands for SOURCE_FILE().
	SourceFile = "SOURCE_FILE()"
)

func hasName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(name, other) })
}

func (t *Transform) assignments() []Assignment {
	if t == nil {
		return nil
	}
	return t.Set
}

// Expressions lists those of SET, and then that of WHERE.
func (t *Transform) Expressions() (all []Expression) {
	for _, a := range t.assignments() {
		all = append(all, a.Value)
	}
	if t != nil && t.Where != nil {
		all = append(all, *t.Where)
	}
	return all
}

// Readers returns the expressions that name a column or an input.
func (t *Transform) Readers(name string) []Expression {
	return slices.DeleteFunc(t.Expressions(), func(e Expression) bool { return !hasName(e.Reads, name) })
}

// Assigns reports whether SET gives a column its value.
func (t *Transform) Assigns(column string) bool {
	return slices.ContainsFunc(t.assignments(), func(a Assignment) bool { return strings.EqualFold(a.Column, column) })
}

// Replaces reports whether SET gives a column its value without looking at the one that it had.
func (t *Transform) Replaces(column string) bool {
	for _, a := range t.assignments() {
		if hasName(a.Value.Reads, column) {
			return false
		} else if strings.EqualFold(a.Column, column) {
			return true
		}
	}
	return false
}

// Behind returns the assignments that the final values of the named columns depend on, last first,
// and all the names that are read on the way.
func (t *Transform) Behind(names ...string) (assignments []Assignment, reads []string) {
	reads = slices.Clone(names)
	for _, a := range slices.Backward(t.assignments()) {
		if !hasName(reads, a.Column) {
			continue
		}
		assignments = append(assignments, a)
		for _, name := range a.Value.Reads {
			if !hasName(reads, name) {
				reads = append(reads, name)
			}
		}
	}
	return assignments, reads
}

// Varies reports whether a column may get another value when another job reads the same bytes.
func (t *Transform) Varies(column string) bool {
	assignments, reads := t.Behind(column)
	return hasName(reads, SourceFile) || slices.ContainsFunc(assignments, func(a Assignment) bool { return a.Value.Volatile })
}

// behindFilter names the columns and inputs on whose values, at any step, WHERE depends.
func (t *Transform) behindFilter() (names []string) {
	if t == nil || t.Where == nil {
		return nil
	}
	// A later assignment to a column that was read brings its own reads in.
	for more := t.Where.Reads; len(more) > len(names); {
		names = more
		_, more = t.Behind(names...)
	}
	return names
}
