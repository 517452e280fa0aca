package ledger

import (
	"math"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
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

// CreateDatabase adds an empty database. Run it under Once.
func CreateDatabase(tx *kv.Tx, db Database) error {
	if tx.Get(databaseKey(db.Name), nil) {
		return fault.New(fault.Exists, "can't create database '%s'; database exists", db.Name).WithCode(codeDatabaseExists)
	}
	tx.Put(databaseKey(db.Name), db)
	stampSchema(tx)
	return nil
}

// CreateTable stores t under a new id, at generation 1. Run it under Once.
func CreateTable(tx *kv.Tx, t *schema.Table) (schema.TableID, error) {
	var last schema.TableID
	tx.Get(lastTableKey, &last)
	if last == math.MaxUint32 {
		return 0, fault.New(fault.NoSpace, "the cluster has used up its table ids")
	}
	t = FirstGeneration(t, last+1)
	if err := takeName(tx, t); err != nil {
		return 0, err
	}
	tx.Put(lastTableKey, t.ID)
	putTable(tx, t)
	return t.ID, nil
}

// FirstGeneration is t as CreateTable stores it.
func FirstGeneration(t *schema.Table, id schema.TableID) *schema.Table {
	t = t.Clone()
	t.ID, t.Generation, t.LastLoad = id, 1, 0
	return t
}

// Alter applies a change that needs no index build to the table as it is at its turn.
func Alter(id schema.TableID, change schema.Change) Migration {
	return eachTable("ALTER TABLE", []schema.TableID{id}, func(tx *kv.Tx, _ int, old *schema.Table) error {
		final, err := change.Apply(old)
		if err != nil {
			return err
		}
		if _, needsBuild := schema.Building(old, final); needsBuild {
			return fault.New(fault.SchemaChanged, "this change to table %s needs an index build", old.Name)
		}
		return replaceTable(tx, old, final)
	})
}

// Move gives a table a new name.
type Move struct {
	Table          schema.TableID
	Database, Name string
}

// Rename makes all of the moves, in order, or none.
func Rename(moves []Move) Migration {
	ids := make([]schema.TableID, len(moves))
	for i, move := range moves {
		ids[i] = move.Table
	}
	return eachTable("RENAME TABLE", ids, func(tx *kv.Tx, i int, old *schema.Table) error {
		final := old.Clone()
		final.Database, final.Name = moves[i].Database, moves[i].Name
		return replaceTable(tx, old, final)
	})
}

// Truncate replaces a table with an empty one under a new id.
func Truncate(id schema.TableID) Migration {
	return eachTable("TRUNCATE TABLE", []schema.TableID{id}, func(tx *kv.Tx, _ int, old *schema.Table) error {
		removeTable(tx, old)
		successor, err := CreateTable(tx, old)
		redirect(tx, old.ID, successor)
		return err
	})
}

// DropTables drops all of the tables, or none.
func DropTables(ids []schema.TableID) Migration {
	return eachTable("DROP TABLE", ids, func(tx *kv.Tx, _ int, old *schema.Table) error {
		removeTable(tx, old)
		return nil
	})
}

// DropDatabase drops a database with the tables that it has at its turn.
func DropDatabase(name string) Migration {
	return Migration{what: "DROP DATABASE", database: name, apply: func(tx *kv.Tx, ids []schema.TableID) error {
		if !tx.Get(databaseKey(name), nil) {
			return fault.New(fault.NotFound, "can't drop database '%s'; database doesn't exist", name).WithCode(codeCannotDrop)
		}
		tx.Delete(databaseKey(name))
		stampSchema(tx)
		return DropTables(ids).apply(tx, ids)
	}}
}

func eachTable(what string, ids []schema.TableID, change func(tx *kv.Tx, i int, old *schema.Table) error) Migration {
	return Migration{what: what, tables: append([]schema.TableID{}, ids...), apply: func(tx *kv.Tx, ids []schema.TableID) error {
		for i, id := range ids {
			old, found := getTable(tx, id)
			if !found {
				return tableGone()
			}
			if err := change(tx, i, old); err != nil {
				return err
			}
		}
		return nil
	}}
}

func tableGone() error {
	return fault.New(fault.NotFound, "the table was dropped or truncated after this statement began").WithCode(codeNoTable)
}

func getTable(tx *kv.Tx, id schema.TableID) (*schema.Table, bool) {
	t := new(schema.Table)
	return t, tx.Get(tableKey(id), t)
}

func putTable(tx *kv.Tx, t *schema.Table) {
	tx.Put(tableKey(t.ID), t)
	stampSchema(tx)
}

func stampSchema(tx *kv.Tx) { tx.Put(SchemaStamp, true) }

// nextGeneration stores next as the generation after old.
func nextGeneration(tx *kv.Tx, old, next *schema.Table) *schema.Table {
	next = next.Clone()
	next.ID, next.Generation, next.LastLoad = old.ID, old.Generation+1, old.LastLoad
	putTable(tx, next)
	return next
}

func replaceTable(tx *kv.Tx, old, next *schema.Table) error {
	err := moveName(tx, old, next)
	nextGeneration(tx, old, next)
	return err
}

func moveName(tx *kv.Tx, old, next *schema.Table) error {
	if old.Database == next.Database && old.Name == next.Name {
		return nil
	}
	tx.Delete(nameKey(old))
	return takeName(tx, next)
}

func takeName(tx *kv.Tx, t *schema.Table) error {
	if !tx.Get(databaseKey(t.Database), nil) {
		return fault.New(fault.NotFound, "unknown database '%s'", t.Database).WithCode(codeNoDatabase)
	}
	if tx.Get(nameKey(t), nil) {
		return fault.New(fault.Exists, "table '%s' already exists", t.Name).WithCode(codeTableExists)
	}
	tx.Put(nameKey(t), t.ID)
	return nil
}

func removeTable(tx *kv.Tx, t *schema.Table) {
	tx.Delete(tableKey(t.ID))
	tx.Delete(nameKey(t))
	tx.Delete(idsKey(t.ID))
	tx.DeletePrefix(labelsOf(t.ID))
	tx.DeletePrefix(listingsOf(t.ID))
	stampSchema(tx)
}
