package tables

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
	StampSchema(tx)
	return nil
}

// Create stores t under an id that was never used, at generation 1. It is Exists if the name is
// taken, and NotFound without the database. It does not queue, since no job can hold it. Run it under Once.
func Create(tx *kv.Tx, t *schema.Table) (schema.TableID, error) {
	t, err := New(tx, t)
	if err == nil {
		t.OldRows, t.Lineage = 0, lineageOfNew(tx, t)
		err = TakeName(tx, t)
	}
	if err != nil {
		return 0, err
	}
	Put(tx, t)
	return t.ID, nil
}

// Created returns the table that Create has made of a definition, unless it has been dropped again.
func Created(tx *kv.Tx, definition *schema.Table, id schema.TableID) *schema.Table {
	if t, found := Get(tx, id); found {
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

// New returns t's first generation under the next id.
func New(tx *kv.Tx, t *schema.Table) (*schema.Table, error) {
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
	t.ID, t.Generation, t.LastLoad, t.LastOfName, t.Removing = id, 1, 0, 0, nil
	t.Overtaken, t.LastImport, t.LastImportKeys, t.EarlierImports = "", 0, schema.KeySpan{}, nil
	t.FrozenBy, t.Lineage, t.Closing, t.LastSkip, t.LastAmend, t.LastUnpiped, t.LastTicket = "", schema.Lineage{}, nil, 0, 0, 0, 0
	return t
}

// Get finds a table by id.
func Get(tx *kv.Tx, id schema.TableID) (*schema.Table, bool) {
	t := new(schema.Table)
	found := tx.Get(tableKey(id), t)
	if found && t.Shards == 0 {
		t.Shards = topology.FirstShards(tx)
	}
	var name order.Name
	if isStaged(t) && tx.Get(nameplateKey(id), &name) {
		t = UnderName(t, name)
	}
	return t, found
}

// Put stores a table's record, and logs the state that this ends.
func Put(tx *kv.Tx, t *schema.Table) {
	logChange(tx, t.ID, t.Generation)
	tx.Put(tableKey(t.ID), t)
	StampSchema(tx)
}

func StampSchema(tx *kv.Tx) { tx.Put(SchemaStamp, true) }

// NextGeneration stores next as the generation after old.
func NextGeneration(tx *kv.Tx, old, next *schema.Table) *schema.Table {
	next = next.WithShards(old.Shards)
	next.ID, next.Generation, next.LastLoad, next.Removing = old.ID, old.Generation+1, old.LastLoad, old.Removing
	next.LastImport, next.LastImportKeys, next.EarlierImports = old.LastImport, old.LastImportKeys, old.EarlierImports
	next.Overtaken, next.LastSkip, next.LastAmend, next.LastUnpiped = old.Overtaken, old.LastSkip, old.LastAmend, old.LastUnpiped
	next.LastTicket, next.LastOfName = old.LastTicket, old.LastOfName
	next.FrozenBy, next.Lineage, next.Closing = old.FrozenBy, old.Lineage, old.Closing
	Put(tx, next)
	return next
}

// TakeName gives a table the name in its record. It is Exists if that is taken, and NotFound without the database.
func TakeName(tx *kv.Tx, t *schema.Table) error {
	if err := checkFree(tx, order.NameOf(t)); err != nil {
		return err
	}
	tx.Put(nameKey(order.NameOf(t)), t.ID)
	return nil
}

// DropDatabase drops a database with its tables and views.
func DropDatabase(tx *kv.Tx, database string) error {
	if !tx.Get(databaseKey(database), nil) {
		return fault.New(fault.NotFound, "can't drop database '%s'; database doesn't exist", database).WithCode(codeCannotDrop)
	}
	tx.Delete(databaseKey(database))
	StampSchema(tx)
	dropViewsIn(tx, database)
	for _, entry := range tx.Scan(vacancyPrefix + namesOf(database)) {
		tx.Delete(entry.Key)
	}
	DropAll(tx, Resolve(tx, order.Name{Database: database}))
	return nil
}

// FreeName takes a name from the table that has it.
func FreeName(tx *kv.Tx, name order.Name) { tx.Delete(nameKey(name)) }

// PutHidden stores a new table that a job fills under a name of its own, in a database that does not exist.
func PutHidden(tx *kv.Tx, t *schema.Table) {
	tx.Put(nameKey(order.NameOf(t)), t.ID)
	Put(tx, t)
}

// List returns the stored records of all tables.
func List(tx *kv.Tx) []schema.Table { return kv.List[schema.Table](tx, tablePrefix) }
