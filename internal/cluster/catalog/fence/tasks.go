package fence

import (
	"cmp"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/cluster/catalog/topology"
)

// CheckTaskIn refuses a standing task for a database that does not exist, or during an upgrade.
func CheckTaskIn(tx *kv.Tx, database string) error {
	if err := checkConverted(tx); err != nil {
		return err
	}
	if !tables.Exists(tx, order.Name{Database: database}) {
		return fault.New(fault.NotFound, "Unknown database '%s'", database).WithCode(1049)
	}
	return nil
}

// PassTask gives a standing task another owner, or none, and ends the jobs of the last.
func PassTask(tx *kv.Tx, t tasks.Task, owner topology.Lease, now time.Time) (tasks.Task, error) {
	t = tasks.SetOwner(tx, t, owner)
	_, err := EndFormerJobsOf(tx, t.ID, now)
	return t, err
}

var errTaskStopped = fault.New(fault.Unavailable, "the job's standing task has stopped, or has gone to another node")

// EndFormerJobsOf aborts the jobs of a task's earlier epochs. It returns those that have begun to commit, and so must finish.
// One that is submitted while an epoch ends may escape that write, but it cannot succeed: see checkTask.
func EndFormerJobsOf(tx *kv.Tx, task uint64, now time.Time) (committing []uint64, _ error) {
	for _, entry := range tx.Peek(activePrefix) {
		var listed Job
		if tx.Decode(entry, &listed); listed.Access.Task.ID != task {
			continue
		}
		switch job, found := activeJob(tx, listed.ID); {
		case !found || job.Ended() || job.Access.Locks.Check(tx) == nil:
		case job.Committing:
			committing = append(committing, job.ID)
		default:
			if err := Abort(tx, job.Hold(), errTaskStopped, now); err != nil {
				return nil, err
			}
		}
	}
	return committing, nil
}

// checkTask keeps the job of a standing task from taking effect once the epoch that began it is over.
func (j Job) checkTask(tx *kv.Tx) error {
	if j.Access.Task.ID != 0 && !j.Committing && j.Access.Locks.Check(tx) != nil {
		return errTaskStopped
	}
	return nil
}

// haltTask ends the work of a task's owner without waiting for it.
func haltTask(tx *kv.Tx, t tasks.Task, now time.Time) {
	if t.IsOwned() {
		_, err := PassTask(tx, t, topology.Lease{}, now)
		tx.Fail(err)
	}
}

func dropTasksIn(tx *kv.Tx, database string, now time.Time) {
	tx.DeletePrefix(tasks.EndedIn(database))
	for _, t := range tasks.In(tx, database) {
		haltTask(tx, tasks.Drop(tx, t), now)
	}
}

// pauseTasks is for a loss, after which the operator must say what may go on: an expiry or a backup could make it worse.
func pauseTasks(tx *kv.Tx, now time.Time) {
	for _, t := range tasks.List(tx) {
		if !t.Dropped {
			haltTask(tx, tasks.SetPaused(tx, t, true, now), now)
			tasks.SaveReport(tx, t, tasks.Report{CaughtUp: tasks.ReadReport(tx, t).CaughtUp}) // the rest was about the outage
		}
	}
}

func (s *State) applyTask(name string, entry kv.Entry) error {
	id, err := kv.ParseNumber(name)
	if err != nil {
		return fault.New(fault.Corrupt, "catalog key %q: %w", entry.Key, err)
	}
	if s.TasksRevision != s.Revision {
		s.TasksRevision, s.Tasks = s.Revision, cloneWithRoom(s.Tasks)
	}
	t := new(tasks.Task)
	if entry.Value != nil {
		err = kv.Decode(entry, t)
	}
	i, found := slices.BinarySearchFunc(s.Tasks, id, func(t *tasks.Task, id uint64) int { return cmp.Compare(t.ID, id) })
	s.Tasks = replaceAt(s.Tasks, i, found, t, entry.Value != nil)
	return err
}
