package tables

import (
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

// CheckVisible refuses the name of a table that a rewrite or a restore is filling. Only that job's own parts may use it.
func CheckVisible(names ...order.Name) error {
	for _, name := range names {
		if strings.HasSuffix(name.Database, " ") && !schema.IsTemporary(name.Database) { // as no real database's name does
			return NoSuchDatabase(name.Database)
		} else if schema.IsInternal(name.Table) {
			return NoSuchTable(name)
		}
	}
	return nil
}

// NoSuchTable is MySQL's error 1146.
func NoSuchTable(name order.Name) error {
	return fault.New(fault.NotFound, "Table '%s' doesn't exist", name).WithCode(codeNoTable)
}

// NoSuchDatabase is MySQL's error 1049.
func NoSuchDatabase(name string) error {
	return fault.New(fault.NotFound, "unknown database '%s'", name).WithCode(codeNoDatabase)
}

// Resolve returns the table that has the name now, if any, or all the tables of a database.
func Resolve(tx *kv.Tx, name order.Name) []schema.TableID {
	if name.Table == "" {
		return kv.List[schema.TableID](tx, namesOf(name.Database))
	}
	var id schema.TableID
	if !tx.Get(nameKey(name), &id) {
		return nil
	}
	return []schema.TableID{id}
}

// Named finds a table by name, with MySQL's error if there is none.
func Named(tx *kv.Tx, name order.Name) (*schema.Table, error) {
	var id schema.TableID
	if tx.Get(nameKey(name), &id) {
		if table, found := Get(tx, id); found {
			return table, nil
		}
	}
	return nil, NoSuchTable(name)
}

// Exists reports whether a table or a database has the name. The cluster always exists.
func Exists(tx *kv.Tx, name order.Name) bool {
	if name.Table != "" {
		return tx.Get(nameKey(name), nil)
	}
	return name.Database == "" || tx.Get(databaseKey(name.Database), nil)
}
