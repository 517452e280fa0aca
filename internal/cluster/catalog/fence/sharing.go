package fence

import (
	"cmp"
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Loads share their table. Together they keep schema changes out, as one holder does.
//
// A sharer stages its files under the version of its claim, which only names them. Their entries get their version
// from the write that publishes them, so loads are published in the order of their versions whichever began first.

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

// newSharersOf has a key for each seat that a queued batch has taken since the table's sharersKey was written, so that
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

func sharersExcept(tx *kv.Tx, job Job) []uint64 {
	return slices.DeleteFunc(Sharers(tx, job.Table), func(other uint64) bool { return other == job.ID })
}

// takeTable is lock for a job's claim. That of a queued batch writes nothing on which another's depends: each takes the
// seat that is its due, and only two that disagree about those fail each other.
func (j *Job) takeTable(tx *kv.Tx, ticket *order.Ticket, table *schema.Table) {
	var seating order.Seating
	isQueued := ticket.Batch && ticket.Stage == order.Waiting && tx.Get(sharersKey(table.ID), nil)
	if isQueued {
		seating = peekQueue(tx).Seating(ticket)
	}
	if seating.Ahead == 0 { // or all that claim from one snapshot would confirm the same
		j.Confirms = leftToConfirm(tx, table)
	}
	if seat := newSharersOf(table.ID) + kv.Number(uint64(seating.Taken+seating.Ahead)); isQueued && !tx.Get(seat, nil) {
		tx.Put(seat, j.ID)
	} else {
		j.lock(tx)
	}
	ticket.Rivals, ticket.Shards = nil, table.Shards
	ticket.Enter(order.Claimed, tx.Revision())
	if j.AdmitsLoads {
		ticket.Stage = order.Reserved
	}
	putTicket(tx, ticket)
	noteBegun(tx, ticket)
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
func (j *Job) stampShared(tx *kv.Tx, p Publication) error {
	if err := j.checkUnopposed(tx); err != nil {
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

// StagedVersion is the version by which the shards know the job's load.
func (j Job) StagedVersion() mvcc.Timestamp { return cmp.Or(j.StagedAs, j.Version) }

// MayHaveStaged reports whether a shard must log the outcome of a job that has ended.
func (j Job) MayHaveStaged(shard int) bool { return j.StagedAs == 0 || j.Staged.Has(shard) }
