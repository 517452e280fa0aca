package fence

import (
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
)

// Restart has a claimed job begin again, once, under the next epoch and at a later version. It keeps its table and its plan.
// What it has prepared so far counts as aborted. As in ClaimTable, the version is the revision of the commit.
func Restart(tx *kv.Tx, hold Hold) error {
	job, err := held(tx, hold)
	if err != nil || !job.Claimed || job.Abandoned != nil {
		return err
	}
	if job.Abandoned = []mvcc.Timestamp{job.Version}; job.Draft != 0 {
		job.Abandoned = []mvcc.Timestamp{job.Draft, job.Version}
	}
	job.Epoch++
	job.Version, job.Draft, job.FirstID, job.Progress = 0, 0, 0, Progress{}
	tx.Delete(progressKey(job.ID))
	tx.Delete(stallKey(job.ID))
	tx.DeletePrefix(Blob{job.ID, BadRowsBlob}.prefix())
	tx.Put(activeKey(job.ID), job)
	return nil
}
