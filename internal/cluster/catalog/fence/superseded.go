package fence

import "bulkhead/internal/cluster/catalog/kv"

// Supersede marks the failed jobs of a statement that has then succeeded as a transaction. They are no longer listed.
func Supersede(tx *kv.Tx, jobs []uint64) {
	for _, id := range jobs {
		key := activeKey(id)
		job, found := activeJob(tx, id)
		if !found {
			key = historyKey(id)
			found = tx.Get(key, &job)
		}
		if found && job.State == Failed && !job.Superseded {
			job.Superseded = true
			tx.Put(key, job)
		}
	}
}
