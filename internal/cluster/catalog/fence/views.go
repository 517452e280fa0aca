package fence

import (
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// DefineView stores a view. With replaces it takes the place of one of its name, which with alters must exist.
func DefineView(v schema.View, replaces, alters bool) Migration {
	name := tables.NameOfView(&v)
	return Migration{what: "CREATE VIEW", role: order.Alter, names: []order.Name{name}, apply: func(tx *kv.Tx) error {
		if replaces {
			if found, err := tables.DropView(tx, name); err != nil {
				return err
			} else if alters && !found {
				return tables.NoSuchTable(name)
			}
		}
		return tables.CreateView(tx, v)
	}}
}

// DropViews drops all of the views, or none. If some names have no view at its turn
// it asks absent, perhaps more than once, and goes on if that returns nil.
func DropViews(names []order.Name, absent func([]order.Name) error) Migration {
	return Migration{what: "DROP VIEW", role: order.Alter, names: names, apply: func(tx *kv.Tx) error {
		var missing []order.Name
		for _, name := range names {
			if found, err := tables.DropView(tx, name); err != nil {
				return err
			} else if !found {
				missing = append(missing, name)
			}
		}
		return absent(missing)
	}}
}
