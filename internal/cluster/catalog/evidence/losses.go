package evidence

import (
	"maps"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// LossesKey is part of every View, so a statement learns of a dispute with the timestamp that it takes anyway.
const LossesKey = "s/losses"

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

// ReadLosses returns the record, which the caller may modify.
func ReadLosses(tx *kv.Tx) Losses {
	l := Losses{Shards: map[int]placement.Acceptance{}, Tables: map[schema.TableID]TableLoss{}}
	tx.Get(LossesKey, &l)
	return l
}

// Put stores the record. It is part of every view, so the same write must change the tables' stamp.
func (l Losses) Put(tx *kv.Tx) { tx.Put(LossesKey, l) }

// Check refuses to read or write a table whose answers cannot be trusted.
func (l Losses) Check(t *schema.Table) error {
	if err := l.CheckUndisputed(t); err != nil {
		return err
	}
	if unchecked := l.UncheckedIndexes(t); len(unchecked) > 0 {
		if unchecked[0].ID == schema.PrimaryID {
			return fault.New(fault.Corrupt, "table %s has lost data, and its rows may break its constraints: run bulkhead accept-loss", order.NameOf(t))
		}
		return fault.New(fault.Corrupt, "table %s has lost data, and its index %s may not match its rows: "+
			"run bulkhead accept-loss, or drop the index", order.NameOf(t), unchecked[0].Name)
	}
	return nil
}

// CheckUndisputed refuses a table whose replicas differ.
func (l Losses) CheckUndisputed(t *schema.Table) error {
	if len(l.Tables[t.ID].Disputes) == 0 {
		return nil
	}
	return fault.New(fault.Corrupt, "table %s is in dispute, since the replicas of shard %d differ: "+
		"run CHECK TABLE, and if that does not settle it, bulkhead accept-loss", order.NameOf(t), l.Disputed(t.ID)[0])
}

// CheckPast refuses a definition that an acceptance has since found to be untrue.
func (l Losses) CheckPast(t *schema.Table, at mvcc.Timestamp) error {
	if at.Revision() >= l.Tables[t.ID].MendedAt {
		return nil
	}
	return fault.New(fault.Corrupt, "table %s had lost data at that time, and its rows broke its constraints", order.NameOf(t))
}

// CheckWrite is Check for a commit. It also refuses one that may have read rows which have been lost since.
func (l Losses) CheckWrite(t *schema.Table, atStart Losses) error {
	if !l.Tables[t.ID].AcceptedAt.Equal(atStart.Tables[t.ID].AcceptedAt) {
		return fault.New(fault.Conflict, "table %s lost data during the transaction", order.NameOf(t))
	}
	return l.Check(t)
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

// Accept returns the loss after the operator has accepted another, which the table's indexes must be checked for.
func (loss TableLoss) Accept(t *schema.Table, jobs LostJobs, now time.Time) TableLoss {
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
