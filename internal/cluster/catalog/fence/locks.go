package fence

import (
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
)

// AwaitLock asks for a named lock. The write that takes it also ends the jobs of its earlier holders.
func AwaitLock(tx *kv.Tx, r access.LockRequest, me access.LockHolder, now time.Time) (access.LockAttempt, error) {
	attempt, err := access.RequestLock(tx, r, me)
	if err != nil || !attempt.Taken {
		return attempt, err
	}
	return attempt, abortJobsUnder(tx, r.Name, me.Token, now)
}

// abortJobsUnder ends the jobs that a lock's earlier holders began, however they lost it, so that none publishes under
// the next holder. None can appear meanwhile, since a job is submitted only while its locks are held.
func abortJobsUnder(tx *kv.Tx, name, taker string, now time.Time) error {
	for _, entry := range tx.Peek(activePrefix) {
		var listed Job
		tx.Decode(entry, &listed)
		token, held := listed.Access.Locks[name]
		if !held || token == taker || listed.Access.Detached || listed.Dormant {
			continue
		}
		if job, found := activeJob(tx, listed.ID); !found || job.Ended() { // it may have ended with a partner
			continue
		}
		cause := fault.New(fault.Unavailable, "the job's connection lost the lock '%s', and another has taken it", name)
		if err := Abort(tx, listed.Hold(), cause, now); err != nil {
			return err
		}
	}
	return nil
}
