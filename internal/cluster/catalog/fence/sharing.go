package fence

import (
	"cmp"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Several loads can share a table. Together they keep schema changes and all other jobs out, as one holder does.
//
// A sharer stages its files under the version of its claim, which only names them. Their entries get their version
// from the write that publishes them, so loads are published in the order of their versions whichever began first.
//
// Two sharers that want the same key or the same file are rivals. Each first leaves its own claim to it on a shard,
// and then looks for others', so at least one of the two finds the other. Contend then decides which goes first.

// maxSharers bounds the prepared loads that a write to a table must be checked against, and that a node has in memory.
// With more shards a batch takes longer, and each node has less of it.
func maxSharers(shards int) int { return min(max(shards/3, 16), 128) }

// leftToConfirm returns the table's recent imports that no sharer is to confirm. Two that confirmed the same one would
// write one key, so that one of them had to begin again. That is all, so the commit need not depend on the sharers.
func leftToConfirm(tx *kv.Tx, table *schema.Table) (jobs []uint64) {
	var taken []uint64
	active, decoded := tx.PeekDecoded(activePrefix)
	for _, id := range peekSharers(tx, table.ID) {
		var sharer Job
		if state, mirrored := decoded.(*State); mirrored {
			sharer, _ = state.Job(id)
		} else if i, found := searchEntries(active, activeKey(id)); found {
			tx.Decode(active[i], &sharer)
		}
		taken = append(taken, sharer.Confirms...)
	}
	for _, earlier := range table.RecentImports() {
		if !slices.Contains(taken, earlier.Job) {
			jobs = append(jobs, earlier.Job)
		}
	}
	return jobs
}

func sharersKey(id schema.TableID) string { return "sharers/" + kv.Number(id) }

// newSharersOf has a key for each queued batch that has claimed the table since its sharersKey was written, so that
// such claims don't fail each other. There are none without a sharersKey, and its next write takes them in.
func newSharersOf(id schema.TableID) string { return "new-sharer/" + kv.Number(id) + "/" }

// Sharers lists the jobs that share a table, in the order of their claims.
func Sharers(tx *kv.Tx, table schema.TableID) []uint64 { return sharersBy(tx.Scan, tx, table) }

// peekSharers is Sharers for a commit that need not fail if a queued batch claims the table meanwhile.
func peekSharers(tx *kv.Tx, table schema.TableID) []uint64 { return sharersBy(tx.Peek, tx, table) }

func sharersBy(read func(prefix string) []kv.Entry, tx *kv.Tx, table schema.TableID) (jobs []uint64) {
	if !tx.Get(sharersKey(table), &jobs) || tx.HasWritten(sharersKey(table)) {
		return jobs
	}
	byClaim := func(a, b kv.Entry) int { return cmp.Compare(a.Revision, b.Revision) }
	for _, entry := range slices.SortedFunc(slices.Values(read(newSharersOf(table))), byClaim) {
		jobs = append(jobs, 0)
		tx.Decode(entry, &jobs[len(jobs)-1])
	}
	return jobs
}

func setSharers(tx *kv.Tx, table schema.TableID, jobs []uint64) {
	if key := sharersKey(table); !tx.HasWritten(key) && tx.Get(key, nil) {
		for _, entry := range tx.Scan(newSharersOf(table)) {
			tx.Delete(entry.Key)
		}
	}
	if len(jobs) > 0 {
		tx.Put(sharersKey(table), jobs)
	} else {
		tx.Delete(sharersKey(table))
	}
}

// outlastersKey has the sharers that a table had when its build failed, until the unfinished indexes are removed.
func outlastersKey(id schema.TableID) string { return "outlasters/" + kv.Number(id) }

func outlastedBuild(tx *kv.Tx, table schema.TableID, sharer uint64) bool {
	var jobs []uint64
	return tx.Get(outlastersKey(table), &jobs) && slices.Contains(jobs, sharer)
}

func sharersExcept(tx *kv.Tx, job Job) []uint64 {
	return slices.DeleteFunc(Sharers(tx, job.Table), func(other uint64) bool { return other == job.ID })
}

// lock names the job as a holder of its table, until unlock.
func (j Job) lock(tx *kv.Tx) {
	if j.Shared {
		setSharers(tx, j.Table, append(Sharers(tx, j.Table), j.ID))
	} else {
		tx.Put(j.lockKey(), j.ID)
	}
}

func (j Job) unlock(tx *kv.Tx) {
	if j.Shared {
		setSharers(tx, j.Table, sharersExcept(tx, j))
	} else {
		tx.Delete(j.lockKey())
	}
}

// takeVersion has the write give a claimed job a later version. That fails any publication under way: see stampShared.
func (j *Job) takeVersion(tx *kv.Tx) {
	j.Version = 0
	if j.SharesTable() {
		setSharers(tx, j.Table, Sharers(tx, j.Table))
	}
}

func (j Job) lockKey() string {
	if j.AdmitsLoads {
		return reservationKey(j.Table)
	}
	return claimKey(j.Table)
}

// holdersOf lists the jobs that hold, share or have reserved a table.
func holdersOf(tx *kv.Tx, table schema.TableID) []uint64 {
	jobs := Sharers(tx, table)
	for _, key := range []string{claimKey(table), reservationKey(table)} {
		var holder uint64
		if tx.Get(key, &holder) {
			jobs = append(jobs, holder)
		}
	}
	return jobs
}

// stampShared gives a sharer the version under which it is published. A write cannot know its own revision, so this
// is the next after its snapshot. No other job of the table can take a version in between, since the commit depends on
// the sharers and on the build's record.
func (j *Job) stampShared(tx *kv.Tx, table *schema.Table, p Publication) error {
	if err := j.checkUnopposed(table, p); err != nil {
		return err
	}
	var builder uint64
	if tx.Get(reservationKey(j.Table), &builder) {
		activeJob(tx, builder)
	}
	j.Staged = p.Staged
	j.StagedAs, j.Version = j.Version, mvcc.At(tx.Revision()+1, 0)
	return nil
}

func (j Job) checkUnopposed(table *schema.Table, p Publication) error {
	if len(j.Rivals) > 0 {
		return fault.New(fault.Internal, "job %d cannot publish: it must wait for job %d", j.ID, j.Rivals[0])
	}
	if r := table.Removing; r != nil && r.Job != j.ID && r.Job != p.Spares {
		return fault.New(fault.Conflict, "job %d cannot publish yet: job %d may be removing such rows", j.ID, r.Job)
	}
	return nil
}

// StagedVersion is the version by which the shards know the job's load.
func (j Job) StagedVersion() mvcc.Timestamp { return cmp.Or(j.StagedAs, j.Version) }

// MayHaveStaged reports whether a shard must log the outcome of a job that has ended.
func (j Job) MayHaveStaged(shard int) bool { return j.StagedAs == 0 || j.Staged.Has(shard) }

// Contend orders a sharer and its rivals. It makes the job wait for each, unless that rival is already waiting for the
// job, perhaps by way of others. It returns the job, which must call Outwait if it has any Rivals, and those of the
// rivals that have left the table since the job met them. It may be repeated.
func Contend(tx *kv.Tx, hold Hold, rivals []uint64) (_ Job, left []uint64, err error) {
	job, err := held(tx, hold)
	if err != nil {
		return job, nil, err
	}
	sharers := sharersExcept(tx, job)
	remains := func(id uint64) bool { return slices.Contains(sharers, id) || hasKeptPlace(tx, id) }
	for _, id := range rivals {
		if !remains(id) {
			left = append(left, id)
			continue
		}
		rival, _ := activeJob(tx, id)
		if rival.awaits(tx, job.ID, remains) {
			rival.addRival(tx, job.ID) // those in between may fail first
		} else {
			job.addRival(tx, id)
		}
	}
	return job, left, nil
}

func (j *Job) addRival(tx *kv.Tx, rival uint64) {
	if !slices.Contains(j.Rivals, rival) {
		j.Rivals = append(j.Rivals, rival)
		tx.Put(activeKey(j.ID), *j)
	}
}

// awaits reports whether the job waits for another, directly or by way of others that remain.
func (j Job) awaits(tx *kv.Tx, other uint64, remains func(job uint64) bool) bool {
	seen := []uint64{j.ID}
	for i := 0; i < len(seen); i++ {
		waiter, _ := activeJob(tx, seen[i])
		for _, id := range waiter.Rivals {
			if id == other {
				return true
			}
			if remains(id) && !slices.Contains(seen, id) {
				seen = append(seen, id)
			}
		}
	}
	return false
}

// Outwait returns a rival that the job must still wait for. The caller repeats it until there is none. The job may
// publish only if it has checked its keys and its files again after that. One that has already read the rows that it
// corrects begins again, as by Restart, since a rival may have changed them. One whose rival has given way queues behind that.
func Outwait(tx *kv.Tx, hold Hold) (*Blocker, error) {
	job, err := held(tx, hold)
	if err != nil || len(job.Rivals) == 0 {
		return nil, err
	}
	if slices.ContainsFunc(job.Rivals, func(rival uint64) bool { return hasKeptPlace(tx, rival) }) {
		queueAgain(tx, job)
		return nil, nil
	}
	if blocker := job.rivalAmong(Sharers(tx, job.Table)); blocker != nil {
		return blocker, nil
	}
	if job.Draft != 0 {
		beginAgain(tx, job)
		return nil, nil
	}
	job.Rivals = nil
	tx.Put(activeKey(job.ID), job)
	return nil, nil
}

func (j Job) rivalAmong(sharers []uint64) *Blocker {
	for _, rival := range j.Rivals {
		if slices.Contains(sharers, rival) {
			return &Blocker{Job: rival}
		}
	}
	return nil
}
