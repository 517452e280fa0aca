// Package tables has the catalog's databases and tables: their records, names, views, renames and counters, and the log
// of their earlier states. It knows no job and no queue, so its callers must have their turn at the fence.
// It reads and writes only the store that it is given.
package tables

import (
	"strconv"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

// The keys under Schemas make up a View. Whatever writes one of them also writes SchemaStamp.
const (
	Schemas         = "s/"
	SchemaStamp     = "s/stamp"
	databasePrefix  = "s/database/"
	tablePrefix     = "s/table/"
	lastTableKey    = "s/last-table"
	usersVersionKey = "s/users-version"
)

func databaseKey(name string) string { return databasePrefix + order.Fold(name) }

func tableKey(id schema.TableID) string { return tablePrefix + kv.Number(id) }

func namesOf(database string) string { return "name/" + strconv.Quote(order.Fold(database)) }

func nameKey(name order.Name) string { return namesOf(name.Database) + order.Fold(name.Table) }

func idsKey(id schema.TableID) string { return "ids/" + kv.Number(id) }
