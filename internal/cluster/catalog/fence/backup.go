package fence

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// These kinds of job claim no table, so they hold up nobody. A backup's or a restore's name may be a database or the cluster.
const (
	Backup  Kind = "backup"
	Restore Kind = "restore"
	Export  Kind = "export"
)

// SubmitUnclaimed is Submit for a job of those kinds.
func SubmitUnclaimed(tx *kv.Tx, token string, job Job, now time.Time) (_ Job, attached bool, err error) {
	if id, repeat := receipts.Find(tx, token); repeat {
		job, err = acceptedJob(tx, id)
		return job, job.Epoch > 1, err
	}
	if err := cmp.Or(checkConverted(tx), job.checkBacklog(tx), job.checkRoom(tx)); err != nil {
		return Job{}, false, err
	}
	job.State, job.Epoch, job.Created, job.ID = Running, 1, now, nextJobID(tx)
	job.Ticket = nextNumber(tx)
	job.assign(tx, job.Coordinator)
	tx.Put(activeKey(job.ID), job)
	receipts.Put(tx, token, job.ID)
	return job, false, job.Access.Locks.Check(tx)
}

func nextJobID(tx *kv.Tx) (id uint64) {
	tx.Get(lastJobKey, &id)
	tx.Put(lastJobKey, id+1)
	return id + 1
}

// Succeed is Publish for a job of those kinds. The same write makes the change, unless that is nil.
func Succeed(tx *kv.Tx, hold Hold, last Progress, now time.Time, change func(*kv.Tx) error) error {
	job, err := FindJob(tx, hold.Job)
	if err != nil || job.State == Succeeded && job.Epoch == hold.Epoch {
		return err
	}
	if err = cmp.Or(job.check(hold), job.checkTask(tx)); err == nil && change != nil {
		err = change(tx)
	}
	if err != nil {
		return err
	}
	job.advance(last, now)
	finish(tx, job, Succeeded, nil, now)
	return nil
}

// BeginCommit comes before the write to the store that makes a backup or an export exist. From then on it cannot be
// cancelled.
func BeginCommit(tx *kv.Tx, hold Hold) error {
	job, err := held(tx, hold)
	if err = cmp.Or(err, job.checkTask(tx)); err == nil && !job.Committing {
		job.Committing = true
		tx.Put(activeKey(job.ID), job)
	}
	return err
}

// SnapshotPin names the durable pin that a coordinator of a backup, an export or an undo may take. The job's end removes it.
func (h Hold) SnapshotPin() string { return fmt.Sprintf("snapshot-%d-%d", h.Job, h.Epoch) }

// BasePin is SnapshotPin for the snapshot that an incremental backup starts from.
func (h Hold) BasePin() string { return h.SnapshotPin() + "-base" }

// releaseUnclaimed lets go of what a job of those kinds or an undo has, in the write that ends it.
func releaseUnclaimed(tx *kv.Tx, job Job, now time.Time) {
	switch {
	case job.Kind == Backup || job.Kind == Export || job.Kind == Undo:
		for epoch := range job.Epoch {
			hold := Hold{Job: job.ID, Epoch: epoch + 1}
			past.RemovePin(tx, hold.SnapshotPin())
			past.RemovePin(tx, hold.BasePin())
		}
	case (job.Kind == Restore || job.Kind == Create) && job.State != Succeeded:
		dropStaged(tx, job, now)
	}
}

// LabelledJobs yields the jobs that a table's labels attach to, of those that were published after a revision.
func LabelledJobs(tx *kv.Tx, table schema.TableID, since int64) iter.Seq[Job] {
	return func(yield func(Job) bool) {
		losses := evidence.ReadLosses(tx)
		for entry := range tx.Walk(tableLabels(tx, table), since) {
			var job Job
			tx.Decode(entry, &job)
			if job.State == Succeeded && !losses.LostJob(table, job.ID) && !yield(job) {
				return
			}
		}
	}
}

const historyChangedPrefix = tables.LogPrefix + "history/"

// historyChangedKey is written by a publication that does more to a table's labels and loaded files than to add its own
// under its own claim. An undo takes some away, and a job that began again may have marked its files long before.
func historyChangedKey(table schema.TableID) string {
	return historyChangedPrefix + kv.Number(table)
}

// HistoryChanged reports whether there has been such a publication since a revision that the safe point has not passed.
func HistoryChanged(tx *kv.Tx, table schema.TableID, since int64) bool {
	return tx.WrittenAt(historyChangedKey(table)) > since
}
