package fence

import (
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// DropTemporary drops a temporary table, given its database. It waits for no turn, but ends the table's jobs, whose
// rows nobody could read. Its receipt stops a creation that is still on its way.
func DropTemporary(tx *kv.Tx, database string, now time.Time) {
	for _, entry := range tx.Peek(activePrefix) {
		var listed Job
		if tx.Decode(entry, &listed); listed.Database != database {
			continue
		}
		if job, found := activeJob(tx, listed.ID); found && !job.Ended() { // the end of one job can end others
			finish(tx, job, Cancelled, fault.New(fault.Cancelled, "the temporary table %s is gone", job.TableName), now)
		}
	}
	tables.DropTemporary(tx, database)
	if _, created := receipts.Find(tx, database); !created {
		receipts.Put(tx, database, 0)
	}
}

// OrphanedTemporaries lists the databases of the temporary tables whose sessions were lost with their nodes.
func OrphanedTemporaries(tx *kv.Tx) (databases []string) {
	for _, t := range tables.Temporaries(tx) {
		var node placement.Node // a copy in memory may not yet have heard of the process
		if tx.Get(topology.NodeKey(t.Lease.Node), &node); t.Lease.IsOver(node) {
			databases = append(databases, t.Database)
		}
	}
	return databases
}
