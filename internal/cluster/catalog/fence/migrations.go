package fence

import (
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// Alter changes the table that has the name at its turn, as read says of that table.
// It is SchemaChanged if the change needs a job. Read may be called more than once.
func Alter(name order.Name, read func(*schema.Table) (schema.Change, error)) Migration {
	return Migration{what: "ALTER TABLE", role: order.Alter, names: []order.Name{name}, apply: func(tx *kv.Tx) error {
		old, err := tables.Named(tx, name)
		if err != nil {
			return err
		}
		change, err := read(old)
		if err != nil {
			return err
		}
		final, err := change.Apply(old)
		if err != nil {
			return err
		}
		if _, needsBuild := change.Building(old, final); needsBuild || change.Rewrites(old, final) {
			return fault.New(fault.SchemaChanged, "this change to table %s needs a job", old.Name)
		}
		tables.NextGeneration(tx, old, final)
		return nil
	}}
}

// Truncate replaces a table with an empty one under a new id.
func Truncate(name order.Name) Migration {
	return Migration{what: "TRUNCATE TABLE", role: order.Drop, names: []order.Name{name}, apply: func(tx *kv.Tx) error {
		old, err := tables.Named(tx, name)
		if err != nil {
			return err
		}
		tables.Drop(tx, old)
		old.RestoredAt = 0
		_, err = CreateTable(tx, old)
		return err
	}}
}

// DropTables drops all of the tables, or none. For a name that has no table at its turn
// it asks absent, perhaps more than once, and goes on if that returns nil.
func DropTables(names []order.Name, absent func(order.Name) error) Migration {
	return Migration{what: "DROP TABLE", role: order.Drop, names: names, apply: func(tx *kv.Tx) error {
		var ids []schema.TableID
		for _, name := range names {
			if _, err := tables.Named(tx, name); err == nil {
				ids = append(ids, tables.Resolve(tx, name)...)
			} else if err := absent(name); err != nil {
				return err
			}
		}
		tables.DropAll(tx, ids)
		return nil
	}}
}

// DropDatabase drops a database with the tables and standing tasks that it has at its turn.
func DropDatabase(database string, now time.Time) Migration {
	name := order.Name{Database: database}
	return Migration{what: "DROP DATABASE", role: order.Drop, names: []order.Name{name}, apply: func(tx *kv.Tx) error {
		dropTasksIn(tx, database, now)
		return tables.DropDatabase(tx, database)
	}}
}
