package tables

import (
	"maps"
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
)

// InheritLosses adds to the Inherited.
func InheritLosses(tx *kv.Tx, lostAt map[schema.TableID]time.Time) {
	if len(lostAt) == 0 {
		return
	}
	l := evidence.ReadLosses(tx)
	maps.Copy(lostAt, l.Inherited)
	l.Inherited = lostAt
	StoreLosses(tx, l)
}

// StoreLosses leaves out the tables that are gone, with their past.
func StoreLosses(tx *kv.Tx, l evidence.Losses) {
	exists := map[string]bool{}
	for _, entry := range tx.Scan(tablePrefix) {
		exists[entry.Key] = true
	}
	kept := DroppedAt(tx)
	gone := func(id schema.TableID) bool { return !exists[tableKey(id)] && kept[id] == 0 }
	maps.DeleteFunc(l.Tables, func(id schema.TableID, _ evidence.TableLoss) bool { return gone(id) })
	maps.DeleteFunc(l.Inherited, func(id schema.TableID, _ time.Time) bool { return gone(id) })
	l.Put(tx)
	StampSchema(tx)
}

// NoteDispute stops a table's statements and jobs, since the replicas of one of its shards differ.
func NoteDispute(tx *kv.Tx, table schema.TableID, shard int, mostEntries int64) {
	l := evidence.ReadLosses(tx)
	loss := l.Tables[table]
	if known, disputed := loss.Disputes[shard]; disputed && known >= mostEntries {
		return
	}
	if loss.Disputes == nil {
		loss.Disputes = map[int]int64{}
	}
	loss.Disputes[shard] = mostEntries
	l.Tables[table] = loss
	StoreLosses(tx, l)
}

// EndDispute records that all the replicas that still serve hold the same, which is so many entries. If one had
// more, they agree only because that one is gone, and the dispute stands.
func EndDispute(tx *kv.Tx, table schema.TableID, shard int, entries int64) (ended bool) {
	l := evidence.ReadLosses(tx)
	most, disputed := l.Tables[table].Disputes[shard]
	if disputed && entries >= most {
		delete(l.Tables[table].Disputes, shard)
		StoreLosses(tx, l)
	}
	return entries >= most
}

// NoteChecked records that some of a table's indexes were found to match its rows, unless it has lost more since.
func NoteChecked(tx *kv.Tx, table schema.TableID, acceptedAt time.Time, indexes []schema.IndexID) {
	l := evidence.ReadLosses(tx)
	loss := l.Tables[table]
	before := len(loss.Unchecked)
	loss.Unchecked = slices.DeleteFunc(loss.Unchecked, func(id schema.IndexID) bool { return slices.Contains(indexes, id) })
	if len(loss.Unchecked) < before && loss.AcceptedAt.Equal(acceptedAt) {
		if len(loss.Broken) > 0 {
			loss.MendedAt = tx.Revision()
		}
		l.Tables[table] = loss
		StoreLosses(tx, l)
	}
}

// NoteBroken replaces a table's list of Broken constraints.
func NoteBroken(tx *kv.Tx, table schema.TableID, broken []string) {
	l := evidence.ReadLosses(tx)
	if loss, found := l.Tables[table]; found {
		loss.Broken = broken
		l.Tables[table] = loss
		StoreLosses(tx, l)
	}
}

// CarryLoss keeps the labels and files whose rows may have been lost from counting as whole after a rewrite.
func CarryLoss(tx *kv.Tx, from, to schema.TableID) {
	losses := evidence.ReadLosses(tx)
	if loss, found := losses.Tables[from]; found {
		losses.Tables[to] = loss
		StoreLosses(tx, losses)
	}
	if at, found := losses.Inherited[from]; found {
		losses.Inherited[to] = at
		StoreLosses(tx, losses)
	}
}
