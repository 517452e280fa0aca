package schema

import (
	"slices"
	"strings"
	"unicode/utf8"

	"bulkhead/internal/base/fault"
)

// Limits on a table's definition. They are MySQL's.
const (
	MaxColumns    = 4096
	MaxIndexes    = 64
	MaxKeyColumns = 16
	// MaxKeyLength bounds the declared bytes of a key's text and binary columns.
	MaxKeyLength  = 3072
	MaxNameLength = 64
)

// PrimaryName is the name of a declared primary key.
const PrimaryName = "PRIMARY"

const rowIDName = "_rowid"

// New describes a table with no secondary index and no id yet. With no
// primary key it gets a hidden RowID column, after the declared ones.
func New(database, name string, columns []Column, primaryKey []string) (*Table, error) {
	t := &Table{Database: database, Name: name, Columns: slices.Clone(columns), NextIndexID: PrimaryID + 1}
	for position := range columns {
		t.Visible = append(t.Visible, position)
	}
	key, err := t.keyColumns(primaryKey)
	if err != nil {
		return nil, err
	}
	t.Indexes = []Index{{ID: PrimaryID, Name: PrimaryName, Unique: true}}
	t.setPrimaryKey(key)
	return t, nil
}

// CheckName refuses what MySQL refuses as the name of a database, table, column or index.
func CheckName(name string) error {
	if utf8.RuneCountInString(name) > MaxNameLength {
		return fault.New(fault.BadInput, "Identifier name '%.100s' is too long", name).WithCode(1059)
	}
	if name == "" || strings.HasSuffix(name, " ") || strings.ContainsRune(name, 0) || !utf8.ValidString(name) {
		return fault.New(fault.BadInput, "Incorrect name %q", name).WithCode(1103)
	}
	return nil
}

// CheckOwnDatabase refuses the databases that are the system's.
func CheckOwnDatabase(name string) error {
	if name := strings.ToLower(name); name == "mysql" || name == "information_schema" {
		return fault.New(fault.Denied, "Access to system schema '%s' is rejected.", name).WithCode(3552)
	}
	return nil
}

// CheckDatabaseName refuses a name that no new database may have.
func CheckDatabaseName(name string) error {
	// The engine checks a database's privileges by the part of its name before a slash.
	if strings.Contains(name, "/") {
		return fault.New(fault.BadInput, "Incorrect database name '%s'", name).WithCode(1102)
	}
	if err := CheckName(name); err != nil {
		return err
	}
	return CheckOwnDatabase(name)
}

func (t *Table) validate() error {
	switch {
	case len(t.Visible) == 0:
		return fault.New(fault.BadInput, "A table must have at least 1 column").WithCode(1090)
	case t.ownColumns() > MaxColumns:
		return fault.New(fault.BadInput, "Too many columns: the limit is %d, dropped ones included", MaxColumns).WithCode(1117)
	case len(t.Indexes) > MaxIndexes+1:
		return fault.New(fault.BadInput, "Too many keys specified; max %d keys allowed", MaxIndexes).WithCode(1069)
	}
	if err := t.validateColumns(); err != nil {
		return err
	}
	for i, index := range t.Indexes {
		if first, _ := t.IndexNamed(index.Name); first != i && !index.WriteOnly {
			return fault.New(fault.Exists, "Duplicate key name '%s'", index.Name).WithCode(1061)
		}
		if err := t.validateIndex(index); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) validateColumns() error {
	seen, counters := map[string]bool{}, 0
	for _, position := range t.Visible {
		column := t.Columns[position]
		if err := CheckName(column.Name); err != nil {
			return err
		}
		name := strings.ToLower(column.Name)
		if seen[name] {
			return duplicateColumn(column.Name)
		}
		seen[name] = true
		if Twin(column.Type.Collation) != column.Type.Collation {
			if err := column.checkCharacters(); err != nil {
				return err
			}
		}
		if !column.AutoIncrement {
			continue
		}
		counters++
		keyed := slices.ContainsFunc(t.Indexes, func(index Index) bool { return slices.Contains(index.Columns, position) })
		if counters > 1 || !keyed || column.Type.Kind != Int || column.Type.Bit {
			return fault.New(fault.BadInput,
				"Incorrect table definition; there can be only one auto column and it must be an integer defined as a key").WithCode(1075)
		}
	}
	return nil
}

func (t *Table) validateIndex(index Index) error {
	if len(index.Columns) > MaxKeyColumns {
		return fault.New(fault.BadInput, "Too many key parts specified; max %d parts allowed", MaxKeyColumns).WithCode(1070)
	}
	var length int64
	for _, position := range index.Columns {
		column := t.Columns[position]
		switch {
		case column.Type.Kind == JSON:
			return fault.New(fault.BadInput, "JSON column '%s' cannot be used in a key", column.Name).WithCode(3152)
		case column.Type.Large:
			return fault.New(fault.BadInput, "BLOB/TEXT column '%s' cannot be used in a key: use VARCHAR or VARBINARY", column.Name).WithCode(1170)
		}
		if !column.IsKeyExpression() { // which declares no length, so each value is measured
			length += column.Type.maxBytes()
		}
	}
	if length > MaxKeyLength {
		return fault.New(fault.BadInput, "Specified key was too long; max key length is %d bytes", MaxKeyLength).WithCode(1071)
	}
	return CheckName(index.Name)
}
