package fence

import (
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// maxDeaths lets a job outlast two rounds in which every node is killed in turn, since each takes it over twice.
const maxDeaths = 5

// AdoptUnlessDeadly is Adopt, but aborts a job whose coordinators keep dying before they get any further. No process can
// recover from an overflowing stack or from running out of memory, and the job would take that from node to node.
// The job that it returns has then ended.
func AdoptUnlessDeadly(tx *kv.Tx, seen Hold, by placement.NodeID, now time.Time) (Job, error) {
	before, _ := activeJob(tx, seen.Job) // with its progress as of the last takeover
	job, err := Adopt(tx, seen, by)
	if err != nil || before.Epoch != seen.Epoch {
		return job, err
	}
	if job.Progress.Mark > before.Progress.Mark {
		job.Deaths = 0
	}
	var last placement.Node
	if tx.Get(topology.NodeKey(before.Coordinator), &last) && before.Lease().LapsedFor(last) {
		job.Deaths++
	}
	if job.Deaths > 0 && job.onlyWaits(tx) {
		job.Deaths = 0
	}
	if tx.Put(activeKey(job.ID), job); job.Deaths < maxDeaths {
		return job, nil
	}
	fail(tx, job, fault.New(fault.Unavailable, "job %d was aborted: it made no progress while %d of its coordinators crashed in a row, "+
		"and may be the cause", job.ID, job.Deaths), now)
	return FindJob(tx, job.ID)
}

func (j Job) onlyWaits(tx *kv.Tx) bool { return j.blockerIn(peekQueue(tx)) != nil }

// Acquit is for a coordinator that stops on purpose. The count of its job's deaths begins again.
func Acquit(tx *kv.Tx, hold Hold) {
	if job, err := held(tx, hold); err == nil && job.Deaths > 0 {
		job.Deaths = 0
		tx.Put(activeKey(job.ID), job)
	}
}
