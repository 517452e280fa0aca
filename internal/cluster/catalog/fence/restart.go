package fence

import (
	"bulkhead/internal/cluster/catalog/kv"
)

// Restart has a claimed job begin again, under the next epoch and at a later version. It keeps its table and its plan.
// What it has prepared so far counts as aborted. As in ClaimTable, the version is the revision of the commit.
// Tables that are copied together must be of one moment, so all those partners claim their tables again.
func Restart(tx *kv.Tx, hold Hold) error {
	job, err := held(tx, hold)
	switch {
	case err != nil || !job.Claimed:
	case job.IsJoint() && job.copies():
		giveUpClaim(tx, job)
	default:
		forgetRivals(tx, job) // it will find those that are left
		beginAgain(tx, job)
	}
	return err
}

func beginAgain(tx *kv.Tx, job Job) {
	if job.Draft != 0 {
		job.Abandoned = append(job.Abandoned, job.Draft)
	}
	job.Abandoned = append(job.Abandoned, job.Version)
	job.Epoch++
	job.Draft, job.FirstID, job.Progress = 0, 0, Progress{}
	job.takeVersion(tx)
	tx.Delete(progressKey(job.ID))
	tx.Delete(stallKey(job.ID))
	tx.DeletePrefix(Blob{job.ID, BadRowsBlob}.prefix())
	tx.Put(activeKey(job.ID), job)
}
