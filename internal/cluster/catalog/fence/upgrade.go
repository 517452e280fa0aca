package fence

import (
	"strings"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/schema"
)

// convertingKey exists from the write that raises the version to 7 until every table has the columns of its rows'
// provenance. It has the key of the next table to look at, without its prefix.
const convertingKey = "converting"

// RaiseVersion is one step of an upgrade's finish, which the caller repeats until it returns false. The jobs of 0.7 end
// first, but only once all members run the new release. metas is as in topology.NextVersion.
func RaiseVersion(tx *kv.Tx, metas map[string]compat.Version, now time.Time) (more bool, _ error) {
	from, to, err := topology.NextVersion(tx, metas)
	if err != nil || from == to {
		return false, err
	}
	if from < 7 {
		if EndFormerJobs(tx, now) {
			return true, nil
		}
		tx.Put(convertingKey, "")
	}
	topology.SetVersion(tx, to)
	return false, nil
}

// ConvertTables follows RaiseVersion, and is repeated in the same way. It rewrites no row.
func ConvertTables(tx *kv.Tx) (more bool) {
	const tablesAtOnce = 64
	var next string
	if !tx.Get(convertingKey, &next) {
		return false
	}
	// A definition is written twice, since the table's past keeps it too.
	for tables, size := 0, 0; tables < tablesAtOnce && size < kv.MaxWrite/8; tables++ {
		entry, found := tx.Seek(tablePrefix, next)
		if !found {
			tx.Delete(convertingKey)
			return false
		}
		var listed schema.Table
		tx.Decode(entry, &listed)
		if t, found := getTable(tx, listed.ID); found && t.WithProvenance() != t {
			nextGeneration(tx, t, t.WithProvenance())
		}
		next, size = strings.TrimPrefix(entry.Key, tablePrefix)+"\x00", size+len(entry.Value)
	}
	tx.Put(convertingKey, next)
	return true
}

// checkConverted refuses a job until the finish has come to its end.
func checkConverted(tx *kv.Tx) error {
	if err := checkUpgraded(); err != nil || !tx.Get(convertingKey, nil) {
		return err
	}
	return ErrUpgrading
}
