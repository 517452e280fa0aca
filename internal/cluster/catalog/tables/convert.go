package tables

import (
	"strings"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
)

// convertingKey exists from the write that raises the version to 7 until every table has the columns of its rows'
// provenance. It has the key of the next table to look at, without its prefix.
const convertingKey = "converting"

// BeginConverting is part of the write that raises the version.
func BeginConverting(tx *kv.Tx) { tx.Put(convertingKey, "") }

// Converting reports whether Convert has more to do.
func Converting(tx *kv.Tx) bool { return tx.Get(convertingKey, nil) }

// Convert follows BeginConverting, and is repeated until it returns false. It rewrites no row.
func Convert(tx *kv.Tx) (more bool) {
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
		if t, found := Get(tx, listed.ID); found && t.WithProvenance() != t {
			NextGeneration(tx, t, t.WithProvenance())
		}
		next, size = strings.TrimPrefix(entry.Key, tablePrefix)+"\x00", size+len(entry.Value)
	}
	tx.Put(convertingKey, next)
	return true
}
