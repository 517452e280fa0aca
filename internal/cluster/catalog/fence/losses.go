package fence

import (
	"maps"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// inheritLosses adds to the Inherited.
func inheritLosses(tx *kv.Tx, lostAt map[schema.TableID]time.Time) {
	if len(lostAt) == 0 {
		return
	}
	l := evidence.ReadLosses(tx)
	maps.Copy(lostAt, l.Inherited)
	l.Inherited = lostAt
	storeLosses(tx, l)
}

// storeLosses leaves out the tables that are gone, with their past.
func storeLosses(tx *kv.Tx, l evidence.Losses) {
	exists := map[string]bool{}
	for _, entry := range tx.Scan(tablePrefix) {
		exists[entry.Key] = true
	}
	kept := droppedAt(tx)
	gone := func(id schema.TableID) bool { return !exists[tableKey(id)] && kept[id] == 0 }
	maps.DeleteFunc(l.Tables, func(id schema.TableID, _ evidence.TableLoss) bool { return gone(id) })
	maps.DeleteFunc(l.Inherited, func(id schema.TableID, _ time.Time) bool { return gone(id) })
	l.Put(tx)
	stampSchema(tx)
}

// checkJob is Check for a job. It lets an index build past the unchecked indexes, which that may be replacing.
func checkJob(tx *kv.Tx, job Job, t *schema.Table) error {
	if job.Kind == IndexBuild {
		return evidence.ReadLosses(tx).CheckUndisputed(t)
	}
	return evidence.ReadLosses(tx).Check(t)
}

// NoteDispute stops a table's statements and jobs, since the replicas of one of its shards differ.
func NoteDispute(tx *kv.Tx, table schema.TableID, shard int, mostEntries int64) {
	l := evidence.ReadLosses(tx)
	loss := l.Tables[table]
	if known, disputed := loss.Disputes[shard]; disputed && known >= mostEntries {
		return
	}
	if loss.Disputes == nil {
		loss.Disputes = map[int]int64{}
	}
	loss.Disputes[shard] = mostEntries
	l.Tables[table] = loss
	storeLosses(tx, l)
}

// EndDispute records that all the replicas that still serve hold the same, which is so many entries. If one had
// more, they agree only because that one is gone, and the dispute stands.
func EndDispute(tx *kv.Tx, table schema.TableID, shard int, entries int64) (ended bool) {
	l := evidence.ReadLosses(tx)
	most, disputed := l.Tables[table].Disputes[shard]
	if disputed && entries >= most {
		delete(l.Tables[table].Disputes, shard)
		storeLosses(tx, l)
	}
	return entries >= most
}

// NoteChecked records that some of a table's indexes were found to match its rows, unless it has lost more since.
func NoteChecked(tx *kv.Tx, table schema.TableID, acceptedAt time.Time, indexes []schema.IndexID) {
	l := evidence.ReadLosses(tx)
	loss := l.Tables[table]
	before := len(loss.Unchecked)
	loss.Unchecked = slices.DeleteFunc(loss.Unchecked, func(id schema.IndexID) bool { return slices.Contains(indexes, id) })
	if len(loss.Unchecked) < before && loss.AcceptedAt.Equal(acceptedAt) {
		if len(loss.Broken) > 0 {
			loss.MendedAt = tx.Revision()
		}
		l.Tables[table] = loss
		storeLosses(tx, l)
	}
}

// NoteBroken replaces a table's list of Broken constraints.
func NoteBroken(tx *kv.Tx, table schema.TableID, broken []string) {
	l := evidence.ReadLosses(tx)
	if loss, found := l.Tables[table]; found {
		loss.Broken = broken
		l.Tables[table] = loss
		storeLosses(tx, l)
	}
}

// AcceptLoss lets lost shards go on with what is left, and records what that costs the tables. Run it under Once.
func AcceptLoss(tx *kv.Tx, shards []int, told placement.Positions, tables map[schema.TableID]evidence.LostJobs, now time.Time) error {
	l := evidence.ReadLosses(tx)
	cutPast(tx)
	reached := evidence.FurthestReached(tx, told)
	for _, shard := range shards {
		place, err := evidence.FindHeir(tx, shard)
		if err != nil {
			return err
		}
		l.Shards[shard] = placement.Acceptance{At: mvcc.At(tx.Revision()+1, 0), Reached: reached[shard], ConfIndex: place.ConfIndex}
	}
	failForLoss(tx, func(Job) bool { return true }, now)
	for _, t := range kv.List[schema.Table](tx, tablePrefix) {
		if jobs, affected := tables[t.ID]; affected {
			l.Tables[t.ID] = l.Tables[t.ID].Accept(&t, jobs, now)
		}
	}
	storeLosses(tx, l)
	return nil
}

// AcceptDispute ends a table's dispute on shards of which one replica has been chosen. Run it under Once.
func AcceptDispute(tx *kv.Tx, table schema.TableID, shards []int, jobs evidence.LostJobs, now time.Time) {
	t, found := getTable(tx, table)
	if !found {
		return
	}
	l := evidence.ReadLosses(tx)
	l.Tables[table] = l.Tables[table].Accept(t, jobs, now)
	failForLoss(tx, func(job Job) bool { return job.Table == table }, now)
	cutPast(tx)
	for _, shard := range shards {
		delete(l.Tables[table].Disputes, shard)
	}
	storeLosses(tx, l)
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
