package fence

import (
	"math"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/schema"
)

// MySQL's error numbers.
const (
	codeDatabaseExists = 1007
	codeCannotDrop     = 1008
	codeNoDatabase     = 1049
	codeTableExists    = 1050
	codeNoTable        = 1146
)

// Database is a namespace for tables.
type Database struct {
	Name      string
	Collation string
}

// CreateDatabase adds an empty database, and is Exists if the name is taken. Run it under Once.
func CreateDatabase(tx *kv.Tx, db Database) error {
	if tx.Get(databaseKey(db.Name), nil) {
		return fault.New(fault.Exists, "can't create database '%s'; database exists", db.Name).WithCode(codeDatabaseExists)
	}
	tx.Put(databaseKey(db.Name), db)
	stampSchema(tx)
	return nil
}

// CreateTable stores t under an id that was never used, at generation 1. It is Exists if the name is
// taken, and NotFound without the database. It does not queue, since no job can hold it. Run it under Once.
func CreateTable(tx *kv.Tx, t *schema.Table) (schema.TableID, error) {
	t, err := newTable(tx, t)
	if err == nil {
		t.OldRows = 0
		err = takeName(tx, t)
	}
	if err != nil {
		return 0, err
	}
	putTable(tx, t)
	return t.ID, nil
}

// Created returns the table that CreateTable has made of a definition, unless it has been dropped again.
func Created(tx *kv.Tx, definition *schema.Table, id schema.TableID) *schema.Table {
	if t, found := getTable(tx, id); found {
		return t
	}
	return FirstGeneration(definition, id).WithShards(ShardsOfNewTable(tx))
}

// withProvenance adds those columns once all members know them. It reads the version, so that no table is made
// without them beside the write that raises it.
func withProvenance(tx *kv.Tx, t *schema.Table) *schema.Table {
	var version compat.Version
	if tx.Get(topology.VersionKey, &version); version < 7 {
		return t
	}
	return t.WithProvenance()
}

// newTable returns t's first generation under the next id.
func newTable(tx *kv.Tx, t *schema.Table) (*schema.Table, error) {
	var last schema.TableID
	tx.Get(lastTableKey, &last)
	if last == math.MaxUint32 {
		return nil, fault.New(fault.NoSpace, "the cluster has used up its table ids")
	}
	tx.Put(lastTableKey, last+1)
	t = FirstGeneration(withProvenance(tx, t), last+1).WithShards(ShardsOfNewTable(tx))
	t.Lineage.Identity = NewIdentity(t.ID)
	return t, nil
}

// ShardsOfNewTable is all that the cluster has opened.
func ShardsOfNewTable(tx *kv.Tx) int {
	if testhook.On("half-the-shards") {
		return topology.ShardsForNewTables(tx) / 2
	}
	return topology.ShardsForNewTables(tx)
}

// FirstGeneration is t without all that has happened to it, under the given id.
func FirstGeneration(t *schema.Table, id schema.TableID) *schema.Table {
	t = t.Clone()
	t.ID, t.Generation, t.LastLoad, t.Removing = id, 1, 0, nil
	t.Overtaken, t.LastImport, t.LastImportKeys, t.EarlierImports = "", 0, schema.KeySpan{}, nil
	t.FrozenBy, t.Lineage, t.Closing = "", schema.Lineage{}, nil
	return t
}

// Alter changes the table that has the name at its turn, as read says of that table.
// It is SchemaChanged if the change needs a job. Read may be called more than once.
func Alter(name order.Name, read func(*schema.Table) (schema.Change, error)) Migration {
	return Migration{what: "ALTER TABLE", role: order.Alter, names: []order.Name{name}, apply: func(tx *kv.Tx) error {
		old, err := tableNamed(tx, name)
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
		nextGeneration(tx, old, final)
		return nil
	}}
}

// Truncate replaces a table with an empty one under a new id.
func Truncate(name order.Name) Migration {
	return Migration{what: "TRUNCATE TABLE", role: order.Drop, names: []order.Name{name}, apply: func(tx *kv.Tx) error {
		old, err := tableNamed(tx, name)
		if err != nil {
			return err
		}
		dropTable(tx, old)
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
			if _, err := tableNamed(tx, name); err == nil {
				ids = append(ids, resolve(tx, name)...)
			} else if err := absent(name); err != nil {
				return err
			}
		}
		dropTables(tx, ids)
		return nil
	}}
}

// DropDatabase drops a database with the tables that it has at its turn.
func DropDatabase(database string) Migration {
	name := order.Name{Database: database}
	return Migration{what: "DROP DATABASE", role: order.Drop, names: []order.Name{name}, apply: func(tx *kv.Tx) error {
		if !tx.Get(databaseKey(database), nil) {
			return fault.New(fault.NotFound, "can't drop database '%s'; database doesn't exist", database).WithCode(codeCannotDrop)
		}
		tx.Delete(databaseKey(database))
		stampSchema(tx)
		dropTables(tx, resolve(tx, name))
		return nil
	}}
}

func getTable(tx *kv.Tx, id schema.TableID) (*schema.Table, bool) {
	t := new(schema.Table)
	found := tx.Get(tableKey(id), t)
	if found && t.Shards == 0 {
		t.Shards = topology.FirstShards(tx)
	}
	var name order.Name
	if isStaged(t) && tx.Get(nameplateKey(id), &name) {
		t = underName(t, name)
	}
	return t, found
}

func putTable(tx *kv.Tx, t *schema.Table) {
	logChange(tx, t.ID, t.Generation)
	tx.Put(tableKey(t.ID), t)
	stampSchema(tx)
}

func stampSchema(tx *kv.Tx) { tx.Put(SchemaStamp, true) }

// nextGeneration stores next as the generation after old.
func nextGeneration(tx *kv.Tx, old, next *schema.Table) *schema.Table {
	next = next.WithShards(old.Shards)
	next.ID, next.Generation, next.LastLoad, next.Removing = old.ID, old.Generation+1, old.LastLoad, old.Removing
	next.LastImport, next.LastImportKeys, next.EarlierImports = old.LastImport, old.LastImportKeys, old.EarlierImports
	next.Overtaken = old.Overtaken
	next.FrozenBy, next.Lineage, next.Closing = old.FrozenBy, old.Lineage, old.Closing
	putTable(tx, next)
	return next
}

func takeName(tx *kv.Tx, t *schema.Table) error {
	if !tx.Get(databaseKey(t.Database), nil) {
		return NoSuchDatabase(t.Database)
	}
	if tx.Get(nameKey(order.NameOf(t)), nil) {
		return fault.New(fault.Exists, "table '%s' already exists", t.Name).WithCode(codeTableExists)
	}
	tx.Put(nameKey(order.NameOf(t)), t.ID)
	return nil
}
