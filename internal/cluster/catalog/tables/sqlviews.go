package tables

import (
	"cmp"
	"reflect"
	"slices"
	"strconv"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/schema"
)

// These are the views of SQL, which share their databases' names with tables. A View of this package has them too.

const (
	sqlViewPrefix = "s/view/" // + a database and a name: a schema.View

	codeWrongObject     = 1347
	codeChangesDatabase = 1450
)

func sqlViewsOf(database string) string { return sqlViewPrefix + strconv.Quote(order.Fold(database)) }

func sqlViewKey(name order.Name) string { return sqlViewsOf(name.Database) + order.Fold(name.Table) }

// NameOfView is its full name.
func NameOfView(v *schema.View) order.Name { return order.Name{Database: v.Database, Table: v.Name} }

// NotView is MySQL's error for a table where a view is wanted.
func NotView(name order.Name) error {
	return fault.New(fault.BadInput, "'%s' is not VIEW", name).WithCode(codeWrongObject)
}

// NotTable is its error for the opposite. A job that gets it is run as a statement, which can read a view.
func NotTable(name order.Name) error {
	return fault.New(fault.Unsupported, "'%s' is not BASE TABLE", name).WithCode(codeWrongObject)
}

// IsView reports whether a view has the name.
func IsView(tx *kv.Tx, name order.Name) bool { return tx.Get(sqlViewKey(name), nil) }

// checkFree is Exists if a table or a view has the name, and NotFound without the database.
func checkFree(tx *kv.Tx, name order.Name) error {
	if !takesTables(tx, name.Database) {
		return NoSuchDatabase(name.Database)
	} else if tx.Get(nameKey(name), nil) || IsView(tx, name) {
		return fault.New(fault.Exists, "table '%s' already exists", name.Table).WithCode(codeTableExists)
	}
	return nil
}

// CreateView stores a view under a free name. An earlier release would take its record for a table's.
func CreateView(tx *kv.Tx, v schema.View) error {
	var version compat.Version
	if tx.Get(topology.VersionKey, &version); version < 8 {
		return fault.New(fault.Unsupported, "a view needs cluster version 8: run bulkhead upgrade finish first")
	} else if err := checkFree(tx, NameOfView(&v)); err != nil {
		return err
	}
	tx.Put(sqlViewKey(NameOfView(&v)), v)
	StampSchema(tx)
	return nil
}

// DropView reports whether there was one. It refuses the name of a table.
func DropView(tx *kv.Tx, name order.Name) (found bool, _ error) {
	if tx.Get(nameKey(name), nil) {
		return false, NotView(name)
	} else if !IsView(tx, name) {
		return false, nil
	}
	tx.Delete(sqlViewKey(name))
	StampSchema(tx)
	return true, nil
}

func dropViewsIn(tx *kv.Tx, database string) {
	for _, entry := range tx.Scan(sqlViewsOf(database)) {
		tx.Delete(entry.Key)
	}
}

func renameView(tx *kv.Tx, move Move) error {
	if order.Fold(move.From.Database) != order.Fold(move.To.Database) {
		return fault.New(fault.BadInput, "Changing schema from '%s' to '%s' is not allowed.", move.From.Database, move.To.Database).
			WithCode(codeChangesDatabase)
	}
	var v schema.View
	tx.Get(sqlViewKey(move.From), &v)
	tx.Delete(sqlViewKey(move.From))
	v.Name = move.To.Table
	return CreateView(tx, v)
}

// FindView finds a view by name.
func (v *View) FindView(name order.Name) (*schema.View, bool) {
	if len(v.views) == 0 {
		return nil, false
	}
	found, is := v.views[sqlViewKey(name)]
	return found, is
}

// Views lists those of a database, or with "" of all, by name.
func (v *View) Views(database string) (all []*schema.View) {
	for _, found := range v.views {
		if database == "" || order.Fold(found.Database) == order.Fold(database) {
			all = append(all, found)
		}
	}
	slices.SortFunc(all, func(a, b *schema.View) int {
		return cmp.Or(cmp.Compare(a.Database, b.Database), cmp.Compare(a.Name, b.Name))
	})
	return all
}

// NamesAlike reports whether a name stands for the same table, or the same query, as in another view.
func (v *View) NamesAlike(other *View, name order.Name) bool {
	if t, isTable := v.Table(name.Database, name.Table); isTable {
		same, found := other.Table(name.Database, name.Table)
		return found && same.ID == t.ID
	}
	own, _ := v.FindView(name)
	others, _ := other.FindView(name)
	return reflect.DeepEqual(own, others)
}

// IsTaken reports whether a table or a view has the name.
func (v *View) IsTaken(name order.Name) bool {
	_, isTable := v.Table(name.Database, name.Table)
	_, isView := v.FindView(name)
	return isTable || isView
}
