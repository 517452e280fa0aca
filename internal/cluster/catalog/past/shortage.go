package past

import (
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const shortageKey = "past-given-up"

// Shortage is the furthest that a node has asked for the past to be given up, to make room on its disk.
type Shortage struct {
	// Until is where the safe points may rise to, whatever the retention time.
	Until mvcc.Timestamp `since:"8"`
	Node  string
	Noted time.Time
}

// NoteShortage does nothing if as much has been asked for already.
func NoteShortage(tx *kv.Tx, s Shortage) {
	if LastShortage(tx).Until < s.Until {
		tx.Put(shortageKey, s)
	}
}

// LastShortage returns the zero value if there has been none.
func LastShortage(tx *kv.Tx) (s Shortage) {
	tx.Get(shortageKey, &s)
	return s
}

// Index names one in the cluster.
type Index struct {
	Table schema.TableID
	Index schema.IndexID
}

// DroppedAt returns, for those indexes that are no longer in use, a time by which they or their tables had been dropped.
// Nothing records when an index was, so that is its table's last change of definition.
func DroppedAt(tx *kv.Tx, indexes []Index) map[Index]mvcc.Timestamp {
	times, droppedTables := map[Index]mvcc.Timestamp{}, tables.DroppedAt(tx)
	for _, i := range indexes {
		if t, exists := tables.Get(tx, i.Table); !exists {
			times[i] = mvcc.At(max(droppedTables[i.Table], 1), 0)
		} else if _, inUse := t.Index(i.Index); !inUse && i.Index < t.NextIndexID {
			times[i] = mvcc.At(slices.Max(append(tables.GenerationsEnded(tx, i.Table, 0), 1)), 0)
		}
	}
	return times
}
