package fence

import (
	"maps"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// lossesKey is part of every View, so a statement learns of a dispute with the timestamp that it takes anyway.
const lossesKey = Schemas + "losses"

// Losses is what is known of data that is lost or in dispute. It is empty in a cluster that has had neither.
type Losses struct {
	Shards map[int]placement.Acceptance `cbor:",omitempty"`
	Tables map[schema.TableID]TableLoss `cbor:",omitempty"`
	// Inherited has the tables that were restored from a backup taken after a loss, each with the time of that loss.
	Inherited map[schema.TableID]time.Time `cbor:",omitempty" since:"6"`
}

// TableLoss is one table's part of the Losses.
type TableLoss struct {
	// Disputes has the shards whose replicas differ, each with the number of entries on its fullest replica.
	Disputes map[int]int64 `cbor:",omitempty"`
	// AcceptedAt is when the operator last accepted that the table had lost data.
	AcceptedAt time.Time
	// Unchecked are the indexes that have yet to be compared with the remaining rows. An old copy may have a row and
	// lack its entry, or the other way round. The primary key stands for the constraints, which older rows may break.
	Unchecked []schema.IndexID `cbor:",omitempty"`
	// Jobs are those that succeeded, and may have lost rows since.
	Jobs LostJobs
	// Broken describes the constraints that the remaining rows break, until an acceptance has ended and listed them.
	Broken []string `cbor:",omitempty" since:"6"`
	// MendedAt is a revision by which those had been dropped. Earlier definitions are untrue of their rows.
	MendedAt int64 `cbor:",omitempty" since:"6"`
}

// LostJobs is the jobs that are listed, and all of the table's up to an id.
type LostJobs struct {
	Through uint64   `cbor:",omitempty"`
	Listed  []uint64 `cbor:",omitempty"`
}

// Has reports whether a job is among them.
func (j LostJobs) Has(job uint64) bool { return job <= j.Through || slices.Contains(j.Listed, job) }

// LostJob reports whether a job that succeeded on a table may have lost rows since.
func (l Losses) LostJob(table schema.TableID, job uint64) bool {
	return l.Tables[table].Jobs.Has(job)
}

// RecordsLostAt is when a table last lost data, or zero. Records of its loaded files may have gone with that.
func (l Losses) RecordsLostAt(table schema.TableID) time.Time { return l.Tables[table].AcceptedAt }

// RowsLostAt is when a table, or one that it was restored from, last lost data, or zero.
func (l Losses) RowsLostAt(table schema.TableID) time.Time {
	if at := l.RecordsLostAt(table); !at.IsZero() {
		return at
	}
	return l.Inherited[table]
}

// inheritLosses adds to the Inherited.
func inheritLosses(tx *kv.Tx, lostAt map[schema.TableID]time.Time) {
	if len(lostAt) == 0 {
		return
	}
	l := ReadLosses(tx)
	maps.Copy(lostAt, l.Inherited)
	l.Inherited = lostAt
	l.store(tx)
}

// ReadLosses returns the record, which the caller may modify.
func ReadLosses(tx *kv.Tx) Losses {
	l := Losses{Shards: map[int]placement.Acceptance{}, Tables: map[schema.TableID]TableLoss{}}
	tx.Get(lossesKey, &l)
	return l
}

// store leaves out the tables that are gone, with their past.
func (l Losses) store(tx *kv.Tx) {
	exists := map[string]bool{}
	for _, entry := range tx.Scan(tablePrefix) {
		exists[entry.Key] = true
	}
	kept := droppedAt(tx)
	gone := func(id schema.TableID) bool { return !exists[tableKey(id)] && kept[id] == 0 }
	maps.DeleteFunc(l.Tables, func(id schema.TableID, _ TableLoss) bool { return gone(id) })
	maps.DeleteFunc(l.Inherited, func(id schema.TableID, _ time.Time) bool { return gone(id) })
	tx.Put(lossesKey, l)
	stampSchema(tx)
}

// Check refuses to read or write a table whose answers cannot be trusted.
func (l Losses) Check(t *schema.Table) error {
	if err := l.checkUndisputed(t); err != nil {
		return err
	}
	if unchecked := l.UncheckedIndexes(t); len(unchecked) > 0 {
		if unchecked[0].ID == schema.PrimaryID {
			return fault.New(fault.Corrupt, "table %s has lost data, and its rows may break its constraints: run bulkhead accept-loss", NameOf(t))
		}
		return fault.New(fault.Corrupt, "table %s has lost data, and its index %s may not match its rows: "+
			"run bulkhead accept-loss, or drop the index", NameOf(t), unchecked[0].Name)
	}
	return nil
}

func (l Losses) checkUndisputed(t *schema.Table) error {
	if len(l.Tables[t.ID].Disputes) == 0 {
		return nil
	}
	return fault.New(fault.Corrupt, "table %s is in dispute, since the replicas of shard %d differ: "+
		"run CHECK TABLE, and if that does not settle it, bulkhead accept-loss", NameOf(t), l.Disputed(t.ID)[0])
}

// checkPast refuses a definition that an acceptance has since found to be untrue.
func (l Losses) checkPast(t *schema.Table, at mvcc.Timestamp) error {
	if at.Revision() >= l.Tables[t.ID].MendedAt {
		return nil
	}
	return fault.New(fault.Corrupt, "table %s had lost data at that time, and its rows broke its constraints", NameOf(t))
}

// CheckWrite is Check for a commit. It also refuses one that may have read rows which have been lost since.
func (l Losses) CheckWrite(t *schema.Table, atStart Losses) error {
	if !l.Tables[t.ID].AcceptedAt.Equal(atStart.Tables[t.ID].AcceptedAt) {
		return fault.New(fault.Conflict, "table %s lost data during the transaction", NameOf(t))
	}
	return l.Check(t)
}

// checkJob is Check for a job. It lets an index build past the unchecked indexes, which that may be replacing.
func checkJob(tx *kv.Tx, job Job, t *schema.Table) error {
	if job.Kind == IndexBuild {
		return ReadLosses(tx).checkUndisputed(t)
	}
	return ReadLosses(tx).Check(t)
}

// Disputed lists the shards on which a table is in dispute.
func (l Losses) Disputed(table schema.TableID) []int {
	return slices.Sorted(maps.Keys(l.Tables[table].Disputes))
}

// UncheckedIndexes returns those of the Unchecked that the table still has.
func (l Losses) UncheckedIndexes(t *schema.Table) (indexes []schema.Index) {
	for _, id := range l.Tables[t.ID].Unchecked {
		if position, found := t.Index(id); found {
			indexes = append(indexes, t.Indexes[position])
		}
	}
	return indexes
}

// NoteDispute stops a table's statements and jobs, since the replicas of one of its shards differ.
func NoteDispute(tx *kv.Tx, table schema.TableID, shard int, mostEntries int64) {
	l := ReadLosses(tx)
	loss := l.Tables[table]
	if known, disputed := loss.Disputes[shard]; disputed && known >= mostEntries {
		return
	}
	if loss.Disputes == nil {
		loss.Disputes = map[int]int64{}
	}
	loss.Disputes[shard] = mostEntries
	l.Tables[table] = loss
	l.store(tx)
}

// EndDispute records that all the replicas that still serve hold the same, which is so many entries. If one had
// more, they agree only because that one is gone, and the dispute stands.
func EndDispute(tx *kv.Tx, table schema.TableID, shard int, entries int64) (ended bool) {
	l := ReadLosses(tx)
	most, disputed := l.Tables[table].Disputes[shard]
	if disputed && entries >= most {
		delete(l.Tables[table].Disputes, shard)
		l.store(tx)
	}
	return entries >= most
}

// NoteChecked records that some of a table's indexes were found to match its rows, unless it has lost more since.
func NoteChecked(tx *kv.Tx, table schema.TableID, acceptedAt time.Time, indexes []schema.IndexID) {
	l := ReadLosses(tx)
	loss := l.Tables[table]
	before := len(loss.Unchecked)
	loss.Unchecked = slices.DeleteFunc(loss.Unchecked, func(id schema.IndexID) bool { return slices.Contains(indexes, id) })
	if len(loss.Unchecked) < before && loss.AcceptedAt.Equal(acceptedAt) {
		if len(loss.Broken) > 0 {
			loss.MendedAt = tx.Revision()
		}
		l.Tables[table] = loss
		l.store(tx)
	}
}

// NoteBroken replaces a table's list of Broken constraints.
func NoteBroken(tx *kv.Tx, table schema.TableID, broken []string) {
	l := ReadLosses(tx)
	if loss, found := l.Tables[table]; found {
		loss.Broken = broken
		l.Tables[table] = loss
		l.store(tx)
	}
}

// AcceptLoss lets lost shards go on with what is left, and records what that costs the tables. Run it under Once.
func AcceptLoss(tx *kv.Tx, shards []int, told placement.Positions, tables map[schema.TableID]LostJobs, now time.Time) error {
	l := ReadLosses(tx)
	cutPast(tx)
	reached := furthestReached(tx, told)
	for _, shard := range shards {
		place, err := findHeir(tx, shard)
		if err != nil {
			return err
		}
		l.Shards[shard] = placement.Acceptance{At: mvcc.At(tx.Revision()+1, 0), Reached: reached[shard], ConfIndex: place.ConfIndex}
	}
	failForLoss(tx, func(Job) bool { return true }, now)
	for _, t := range kv.List[schema.Table](tx, tablePrefix) {
		if jobs, affected := tables[t.ID]; affected {
			l.Tables[t.ID] = l.Tables[t.ID].accept(&t, jobs, now)
		}
	}
	l.store(tx)
	return nil
}

// AcceptDispute ends a table's dispute on shards of which one replica has been chosen. Run it under Once.
func AcceptDispute(tx *kv.Tx, table schema.TableID, shards []int, jobs LostJobs, now time.Time) {
	t, found := getTable(tx, table)
	if !found {
		return
	}
	l := ReadLosses(tx)
	l.Tables[table] = l.Tables[table].accept(t, jobs, now)
	failForLoss(tx, func(job Job) bool { return job.Table == table }, now)
	cutPast(tx)
	for _, shard := range shards {
		delete(l.Tables[table].Disputes, shard)
	}
	l.store(tx)
}

func (loss TableLoss) accept(t *schema.Table, jobs LostJobs, now time.Time) TableLoss {
	listed := slices.Compact(slices.Sorted(slices.Values(slices.Concat(loss.Jobs.Listed, jobs.Listed))))
	loss.AcceptedAt, loss.Jobs = now, LostJobs{max(loss.Jobs.Through, jobs.Through), listed}
	for _, index := range t.Indexes[1:] {
		if !index.WriteOnly && !slices.Contains(loss.Unchecked, index.ID) {
			loss.Unchecked = append(loss.Unchecked, index.ID)
		}
	}
	if len(t.Constraints())+len(t.GeneratedColumns()) > 0 && !slices.Contains(loss.Unchecked, schema.PrimaryID) {
		loss.Unchecked = append(loss.Unchecked, schema.PrimaryID)
	}
	return loss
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
	f.Latest = kv.List[placement.StagedLoad](tx, stagedPrefix)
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

// findHeir gives a shard whose replicas were all given up to one other node, which will start it empty.
func findHeir(tx *kv.Tx, shard int) (place placement.Shard, err error) {
	remains := func(id placement.NodeID) bool {
		var node placement.Node
		return tx.Get(topology.NodeKey(id), &node) && !node.GivenUp
	}
	err = topology.ChangeShard(tx, shard, func(s *placement.Shard) (bool, error) {
		place = *s
		if slices.ContainsFunc(s.Replicas, remains) {
			return false, nil
		}
		heir := slices.IndexFunc(s.Target, remains)
		if heir < 0 {
			return false, fault.New(fault.Conflict, "shard %d has not been given to a running node yet: try again", shard)
		}
		s.Replicas = []placement.NodeID{s.Target[heir]}
		return true, nil
	})
	return place, err
}

// TakeBack undoes a give-up, so that a node which has the only current copy of a shard can join again. It is
// refused once every shard has gone on without the node.
func TakeBack(tx *kv.Tx, name string) error {
	nodes := kv.List[placement.Node](tx, topology.NodePrefix)
	i := slices.IndexFunc(nodes, func(n placement.Node) bool { return n.Name == name })
	if i < 0 {
		return fault.New(fault.NotFound, "there is no node named '%s'", name)
	}
	node := nodes[i]
	if !node.GivenUp {
		return nil
	}
	lists := func(s placement.Shard) bool { return slices.Contains(s.Replicas, node.ID) }
	if !slices.ContainsFunc(kv.List[placement.Shard](tx, topology.ShardPrefix), lists) {
		return fault.New(fault.BadInput, "every shard has gone on without '%s': start a node under a new name", name)
	}
	// A process that still runs ends when its incarnation does, so the node's disk is compared with the others' first.
	node.GivenUp, node.Incarnation = false, 0
	tx.Put(topology.NodeKey(node.ID), node)
	return nil
}
