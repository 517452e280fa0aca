package tables

import (
	"fmt"
	"strings"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

// A table's name is part of its record, and one write cannot store any number of those. So a restore of very large
// definitions leaves the staged records as they are, and gives each a nameplate: a small record with only its name.
// The two together are the table's next generation. The next write of the record takes the nameplate in.

const nameplatePrefix = "s/nameplate/" // + table: a Name

func nameplateKey(id schema.TableID) string { return nameplatePrefix + kv.Number(id) }

// PutNameplate gives a staged table its name, without a write of its record.
func PutNameplate(tx *kv.Tx, staged *schema.Table, name order.Name) {
	tx.Put(nameplateKey(staged.ID), name)
	tx.Put(statesOf(staged.ID)+kv.Inverted(tx.WrittenAt(tableKey(staged.ID))), pastState{}) // no reader saw it until now
	StampSchema(tx)
}

// isStaged spares all other tables the read of a nameplate.
func isStaged(t *schema.Table) bool {
	return strings.HasPrefix(t.Database, stagingPrefix) && strings.HasSuffix(t.Database, " ")
}

// UnderName is a staged table's next generation, which has the name.
func UnderName(staged *schema.Table, name order.Name) *schema.Table {
	named := staged.Clone()
	named.Database, named.Name, named.Generation = name.Database, name.Table, staged.Generation+1
	return named
}

// Stored returns a table as it was before this transition, and the revision that made it so, or 0 if there is none.
func Stored(tx *kv.Tx, id schema.TableID) (_ *schema.Table, since int64) {
	t := new(schema.Table)
	var name order.Name
	if tx.GetStored(tableKey(id), t) && isStaged(t) && tx.GetStored(nameplateKey(id), &name) {
		return UnderName(t, name), tx.WrittenAt(nameplateKey(id))
	}
	return t, tx.WrittenAt(tableKey(id))
}

const stagingPrefix = "restore "

// StagingDatabase ends in a space, which no real database's name may.
func StagingDatabase(restore uint64) string { return fmt.Sprintf("%s%d ", stagingPrefix, restore) }
