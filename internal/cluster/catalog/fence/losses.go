package fence

import (
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// checkJob is Check for a job. It lets an index build past the unchecked indexes, which that may be replacing.
func checkJob(tx *kv.Tx, job Job, t *schema.Table) error {
	if job.Kind == IndexBuild {
		return evidence.ReadLosses(tx).CheckUndisputed(t)
	}
	return evidence.ReadLosses(tx).Check(t)
}

// AcceptLoss lets lost shards go on with what is left, and records what that costs the tables. Run it under Once.
func AcceptLoss(tx *kv.Tx, shards []int, told placement.Positions, lost map[schema.TableID]evidence.LostJobs, now time.Time) error {
	l := evidence.ReadLosses(tx)
	past.Cut(tx)
	reached := evidence.FurthestReached(tx, told)
	for _, shard := range shards {
		place, err := evidence.FindHeir(tx, shard)
		if err != nil {
			return err
		}
		l.Shards[shard] = placement.Acceptance{At: mvcc.At(tx.Revision()+1, 0), Reached: reached[shard], ConfIndex: place.ConfIndex}
	}
	failForLoss(tx, func(Job) bool { return true }, now)
	pauseTasks(tx, now)
	for _, t := range tables.Temporaries(tx) { // nobody could check what is left of them
		tables.DropTemporary(tx, t.Database)
	}
	for _, t := range tables.List(tx) {
		if jobs, affected := lost[t.ID]; affected {
			l.Tables[t.ID] = l.Tables[t.ID].Accept(&t, jobs, now)
		}
	}
	tables.StoreLosses(tx, l)
	return nil
}

// AcceptDispute ends a table's dispute on shards of which one replica has been chosen. Run it under Once.
func AcceptDispute(tx *kv.Tx, table schema.TableID, shards []int, jobs evidence.LostJobs, now time.Time) {
	t, found := tables.Get(tx, table)
	if !found {
		return
	}
	l := evidence.ReadLosses(tx)
	l.Tables[table] = l.Tables[table].Accept(t, jobs, now)
	failForLoss(tx, func(job Job) bool { return job.Table == table }, now)
	pauseTasks(tx, now)
	past.Cut(tx)
	for _, shard := range shards {
		delete(l.Tables[table].Disputes, shard)
	}
	tables.StoreLosses(tx, l)
}

// failForLoss ends running jobs, which may have staged files on a lost disk. None leaves an heir, since what it has
// built describes rows that may be gone.
func failForLoss(tx *kv.Tx, affected func(Job) bool, now time.Time) {
	for _, listed := range kv.List[Job](tx, activePrefix) {
		// The end of one job can end others.
		if job, found := activeJob(tx, listed.ID); found && !job.Ended() && affected(job) {
			addReport(tx, &job)
			finish(tx, job, Failed, fault.New(fault.Unavailable, "a loss of data was accepted while the job ran"), now)
		}
	}
}

// KeptJobs is the length of the history.
const KeptJobs = 1000

// Forgotten bounds the jobs that the history no longer has.
type Forgotten struct {
	// LastID is the highest of their ids, or 0. All were settled before the revision.
	LastID   uint64
	Revision int64
	// Latest has each table's last load and those that ran beside it, forgotten or not.
	Latest []placement.StagedLoad
}

// ReadForgotten is for a history that keeps so many jobs, and some older ones that say nothing of those between.
func ReadForgotten(tx *kv.Tx, keep int) (f Forgotten) {
	f.Latest = evidence.Staged(tx)
	var previous uint64
	for _, job := range Jobs(tx) {
		if job.ID > previous+1 {
			f.LastID = job.ID - 1
		}
		previous = job.ID
	}
	var settled []int64
	for _, entry := range tx.Scan(historyPrefix) {
		settled = append(settled, entry.Revision)
	}
	if slices.Sort(settled); f.LastID != 0 && len(settled) > 0 {
		f.Revision = settled[len(Surplus(tx, keep))]
	}
	return f
}
