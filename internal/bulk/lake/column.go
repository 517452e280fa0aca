package lake

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/format/spell"
	"bulkhead/internal/data/schema"
)

// Column is one of a table's, or a member of one, as it is now. A file that lacks it has NULL there, unless its partition has a value.
type Column struct {
	Name string
	// A file's column is found by its ID, unless it has none or ByName is set, and else by the Stored names.
	ID     int32    `cbor:",omitempty"`
	Stored []string `cbor:",omitempty"`
	ByName bool     `cbor:",omitempty"`
	// Typed values are numbers or times.
	Typed bool `cbor:",omitempty"`
	// Refusal says why it cannot be read, if it can't.
	Refusal string `cbor:",omitempty"`
	Type    Type   `cbor:",omitzero" since:"6"`
}

// Type is what a table's schema says of a column's values. It counts for more than what an older file says.
type Type struct {
	// Name is Iceberg's, with no parameters, wherever Delta has another that matters.
	Name     string
	Required bool `cbor:",omitempty"`
	// Lasting is set in a table that can neither drop nor rename a column.
	Lasting bool `cbor:",omitempty"`
	// InLog is the stored name of a column whose values only the log has a say in, though a file may repeat them.
	InLog string `cbor:",omitempty"`
	// Members are a struct's, a list's element, or a map's key and value.
	Members []Column `cbor:",omitempty"`
}

// mostNesting bounds the depth of a type, since a plan must hold it.
const mostNesting = 32

// mostCopied bounds the copies of a type's text, of which each level above it holds one.
const mostCopied = 4 << 20

// decodeNested reads a schema's struct, list or map, which lies within so many others.
func decodeNested(spelt json.RawMessage, into any, depth int) error {
	if depth >= mostNesting {
		return fmt.Errorf("it nests types more than %d deep", mostNesting)
	} else if depth*len(spelt) > mostCopied {
		return errors.New("a nested type is too long")
	}
	return json.Unmarshal(spelt, into)
}

// columnRoom bounds a schema, of which each node gets a copy in the plan. It has room for thrice the widest table.
type columnRoom int

const roomForColumns columnRoom = 4 << 20

// take counts a column, but not its members.
func (room *columnRoom) take(c *Column) error {
	const columnBytes = 200
	*room -= columnRoom(columnBytes + len(c.Name) + len(c.Type.Name))
	for _, name := range c.Stored {
		*room -= columnRoom(len(name) + 1)
	}
	if *room < 0 {
		return errors.New("it has too many columns")
	}
	return nil
}

// Find returns the position among a file's fields of each column, or -1. It judges only the wanted ones.
func Find(columns []Column, fields []parquet.Field, wanted func(column int) bool) ([]int, error) {
	hasIDs := slices.ContainsFunc(fields, func(f parquet.Field) bool { return f.ID() != 0 })
	hasNames := slices.ContainsFunc(columns, func(c Column) bool { return c.Stored != nil })
	if !hasIDs && !hasNames {
		return nil, &parquet.Error{Cause: "the file's columns have no ids, and its table has no name mapping"}
	}
	matches, claims := make([][]int, len(columns)), make([]int, len(fields))
	for i, column := range columns {
		matches[i] = column.matches(fields, hasIDs)
		for _, position := range matches[i] {
			claims[position]++
		}
	}
	var strays, unnumbered []string
	for position, field := range fields {
		if claims[position] == 0 {
			strays = append(strays, field.Name())
		}
		if claims[position] == 0 && hasIDs && field.ID() == 0 && !strings.HasPrefix(field.Name(), "_") {
			unnumbered = append(unnumbered, field.Name())
		}
	}
	if byName := !hasIDs || !slices.ContainsFunc(columns, func(c Column) bool { return !c.ByName }); byName && len(strays) == len(fields) { // only an id could show that they were all dropped
		return nil, &parquet.Error{Cause: "the file has none of the columns that its table's log names"}
	}
	strays = slices.DeleteFunc(strays, func(name string) bool { // a writer's own, such as _change_type, and partitions
		return strings.HasPrefix(name, "_") || slices.ContainsFunc(columns, func(c Column) bool { return strings.EqualFold(c.Type.InLog, name) })
	})
	positions := slices.Repeat([]int{-1}, len(columns))
	for i, column := range columns {
		switch found := matches[i]; {
		case !wanted(i):
		case len(found) > 1 || len(found) == 1 && claims[found[0]] > 1:
			return nil, column.refuse("its table's log does not say for certain whether this is the file's column %q", fields[found[0]].Name())
		case len(found) == 1:
			positions[i] = found[0]
		case column.Type.Lasting && column.Stored != nil && len(strays) > 0:
			return nil, column.refuse("the file lacks it, and has a column %q that its table's log does not explain", strays[0])
		case !column.ByName && len(unnumbered) > 0:
			return nil, column.refuse("the file has no column with its id, but has a column %q with no id, and no name mapping says what that is", unnumbered[0])
		}
	}
	return positions, nil
}

func (c *Column) refuse(format string, args ...any) error {
	return &parquet.Error{Column: c.Name, Cause: fmt.Sprintf(format, args...)}
}

// matches lists the fields that may be the column. Iceberg's names are exact, and Delta's may differ in case.
func (c *Column) matches(fields []parquet.Field, hasIDs bool) (positions []int) {
	for position, field := range fields {
		isNamed := func(own string) bool { return own == field.Name() || c.ByName && strings.EqualFold(own, field.Name()) }
		matches := slices.ContainsFunc(c.Stored, isNamed)
		switch {
		case c.ByName:
		case field.ID() != 0:
			matches = field.ID() == c.ID
		case c.ID == 0 && hasIDs: // which a file cannot tell from none
			matches = matches || field.Name() == c.Name
		}
		if matches {
			positions = append(positions, position)
		}
	}
	return positions
}

// Project has a file's field read as the column is now.
func (c *Column) Project(field parquet.Field) error {
	switch c.Type.Name {
	case "double":
		field.AsDouble()
	case "timestamp", "timestamp_ns", "timestamptz", "timestamptz_ns":
		field.AsInstant(strings.HasPrefix(c.Type.Name, "timestamptz"))
	case parquet.Struct, parquet.List, parquet.Map:
		if err := c.Type.projectMembers(field); err != nil {
			return c.refuse("%v", err)
		}
	}
	return nil
}

func (t *Type) projectMembers(field parquet.Field) (err error) {
	kind, inner := field.Members()
	if kind != t.Name {
		return fmt.Errorf("the table has a %s where the file has none", t.Name)
	}
	positions := []int{0, 1}
	if kind == parquet.Struct {
		if positions, err = Find(t.Members, inner, func(int) bool { return true }); err != nil {
			return err
		}
		field.Arrange(Names(t.Members), positions)
	}
	for i, member := range t.Members {
		if positions[i] < 0 {
			_, err = member.Lacking(nil, schema.Type{})
		} else {
			err = member.Project(inner[positions[i]])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Names lists the columns' present ones.
func Names(columns []Column) []string {
	names := make([]string, len(columns))
	for i, column := range columns {
		names[i] = column.Name
	}
	return names
}

// Lacking returns the column's value in a file that lacks it, given its partition's. Nil is NULL.
// It is spelt for a SQL column as the file's own would be.
func (c *Column) Lacking(partition []byte, to schema.Type) ([]byte, error) {
	switch kind := c.Type.Name; {
	case partition == nil && c.Type.Required:
		return nil, c.refuse("the file lacks %q, which its table requires", c.Name)
	case partition == nil:
	case kind == "boolean":
		return spell.Bool(nil, string(partition) == "1", to), nil
	case kind == "uuid":
		if id, err := uuid.ParseBytes(partition); err == nil { // a manifest may have the bare bytes
			partition = id[:]
		}
		if len(partition) == len(uuid.Nil) && spell.UUIDAsText(to) {
			return spell.UUID(nil, partition), nil
		}
	case kind == "float" || kind == "double":
		bits := map[string]int{"float": 32, "double": 64}[kind]
		if value, err := strconv.ParseFloat(string(partition), bits); err == nil {
			return spell.Float(nil, value, bits, spell.Exactly(to)), nil
		}
	}
	return partition, nil
}
