package fence

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

// Restart has a claimed job begin again, under the next epoch and at a later version. It keeps its table and its plan.
// What it has prepared so far counts as aborted. As in ClaimTable, the version is the revision of the commit.
func Restart(tx *kv.Tx, hold Hold) error {
	job, err := held(tx, hold)
	if err == nil && job.Claimed {
		beginAgain(tx, job)
	}
	return err
}

// GiveWay is for a load that cannot succeed beside an unfinished index. That index may never be published, so it must
// not decide the load's fate. The load frees the table, and begins again under the next epoch, from the same
// listing. Its next claim waits until no index is being built.
func GiveWay(tx *kv.Tx, hold Hold) error {
	job, err := held(tx, hold)
	if err != nil || !job.Claimed {
		return err
	}
	release(tx, job)
	job.Claimed, job.GaveWay = false, true
	job.revokeAdmission(tx)
	beginAgain(tx, job)
	return nil
}

// mayWaitFor refuses a load that has given way to a build which is now paused, since that may last for days.
func (j Job) mayWaitFor(tx *kv.Tx, blocker *Blocker) error {
	if !j.GaveWay {
		return nil
	}
	if build, _ := activeJob(tx, blocker.Job); build.Paused {
		return fault.New(fault.LockWait, "job %d collides with the unfinished index of job %d, which is paused: "+
			"resume or cancel that job, and try again", j.ID, build.ID)
	}
	return nil
}

func beginAgain(tx *kv.Tx, job Job) {
	if job.Draft != 0 {
		job.Abandoned = append(job.Abandoned, job.Draft)
	}
	job.Abandoned = append(job.Abandoned, job.Version)
	job.Epoch++
	job.Draft, job.FirstID, job.Progress, job.Rivals = 0, 0, Progress{}, nil
	job.takeVersion(tx)
	tx.Delete(progressKey(job.ID))
	tx.Delete(stallKey(job.ID))
	tx.DeletePrefix(Blob{job.ID, BadRowsBlob}.prefix())
	tx.Put(activeKey(job.ID), job)
}
