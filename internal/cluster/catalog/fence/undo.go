package fence

import (
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Undo is the kind of a load that takes an earlier one back. It holds its table alone.
const Undo Kind = "undo"

const loadPrefix = "past/load/" // + table + job: a PastLoad

// PastLoad is what undoing a job must know of it. It lasts as long as the rows from before the job, whereas the
// history of jobs may forget that within minutes.
type PastLoad struct {
	Job     uint64
	Table   schema.TableID
	Version mvcc.Timestamp
	Label   string `cbor:",omitempty"`
	// Replaced, for a backfill, is the table whose place Table has taken.
	Replaced schema.TableID `cbor:",omitempty"`
	// Added and Removed count its rows. One that it replaced is among both.
	Added, Removed int64 `cbor:",omitempty"`
	// Removes is the condition by which it removed rows, if it had one and was no UPDATE.
	Removes *schema.Condition `cbor:",omitempty" since:"7"`
	// Sealed is as in Provenance.
	Sealed   bool   `cbor:",omitempty"`
	UndoneBy uint64 `cbor:",omitempty"`
	// Ticket is that of its rows, if it is an import that only added some, or if other loads may have its Version.
	// In 0.7, Keys told such loads apart.
	Ticket mvcc.Timestamp `cbor:",omitempty" since:"7"`
	Keys   schema.KeySpan `cbor:",omitzero"`
	// Joint is Joint.Jobs. They are undone together.
	Joint []uint64 `cbor:",omitempty"`
}

func (l PastLoad) key() string { return loadPrefix + kv.Number(l.Table) + "/" + kv.Number(l.Job) }

// Before is the timestamp at which the table had none of the load, and had all that the load removed.
func (l PastLoad) Before() mvcc.Timestamp { return l.Version - 1 }

// IsUpdate reports whether the load is a statement's that left as many rows as it found. None of them was ever gone.
func (l PastLoad) IsUpdate() bool { return !l.Sealed && l.Removes == nil && l.Added == l.Removed }

// Tables lists those that an undo reads as they were Before.
func (l PastLoad) Tables() []schema.TableID {
	if l.Replaced != 0 {
		return []schema.TableID{l.Replaced, l.Table}
	}
	return []schema.TableID{l.Table}
}

// logLoad is part of a publication. That of an undo also frees the label of the job that it takes back.
func logLoad(tx *kv.Tx, job Job, p Publication) error {
	if p.Undoes != nil || len(job.Abandoned) > 0 {
		tx.Put(historyChangedKey(job.Table), true)
	}
	if p.Undoes != nil {
		return markUndone(tx, *p.Undoes, job)
	}
	if job.Parent == 0 {
		load := PastLoad{
			Job: job.ID, Table: job.Table, Version: job.Version, Label: job.Label, Sealed: p.Provenance.Sealed,
			Added: p.Progress.Rows, Removed: p.Progress.ReplacedRows + p.Progress.DeletedRows, Joint: job.Joint.Jobs,
		}
		if job.Kind != Update {
			load.Removes = p.Removes
		}
		if job.Group != 0 || job.Kind == Import && load.Removed == 0 {
			load.Ticket = job.Ticket
		}
		tx.Put(load.key(), load)
	}
	return nil
}

func markUndone(tx *kv.Tx, load PastLoad, by Job) error {
	if err := CheckUndoable(tx, load); err != nil {
		return err
	}
	load.UndoneBy = by.ID
	tx.Put(load.key(), load)
	if load.Label == "" {
		return nil
	}
	labels := tableLabels(tx, by.Table)
	tx.Delete(labels + load.Label)
	var archived bucket
	if key := bucketKey(labels, load.Label); tx.Get(key, &archived) && archived[load.Label] != 0 {
		delete(archived, load.Label)
		tx.Put(key, archived)
	}
	return nil
}

// CheckUndoable is BadInput if the load has been undone, and TooOld if the table is no longer kept as it was before.
func CheckUndoable(tx *kv.Tx, load PastLoad) error {
	for _, table := range load.Tables() {
		if err := past.CheckKept(tx, table, load.Before()); err != nil {
			return err
		}
	}
	var stored PastLoad
	if tx.Get(load.key(), &stored) && stored.UndoneBy != 0 {
		return fault.New(fault.BadInput, "job %d has already undone job %d", stored.UndoneBy, load.Job)
	}
	return nil
}

// FindLoad returns the load that a job has published. It is BadInput if the job is known to have none that can be
// undone, and TooOld if it may have had one.
func FindLoad(tx *kv.Tx, id uint64) (load PastLoad, _ error) {
	isOthers := func(entry kv.Entry) bool { return !strings.HasSuffix(entry.Key, "/"+kv.Number(id)) }
	found := slices.DeleteFunc(tx.Peek(loadPrefix), isOthers)
	if len(found) == 1 {
		tx.Decode(found[0], &load)
		return load, nil
	}
	var last uint64
	tx.Get(lastJobKey, &last)
	job, err := FindJob(tx, id)
	switch {
	case err != nil && (id == 0 || id > last):
		return load, err
	case err != nil:
		return load, past.ErrTooOld
	case len(found) > 1 || job.Parent != 0:
		return load, fault.New(fault.BadInput, "job %d is part of a larger job, which cannot be undone", id)
	case !slices.Contains([]Kind{Import, Delete, Update, Insert}, job.Kind):
		return load, fault.New(fault.BadInput, "job %d is of the kind %s, which cannot be undone", id, job.Kind)
	case job.State != Succeeded:
		return load, fault.New(fault.BadInput, "job %d has changed no rows: its state is %s", id, job.Status())
	}
	return load, past.ErrTooOld
}

// StandingLoads returns, by version, the loads of some tables that came after one and have not been undone.
func StandingLoads(tx *kv.Tx, tables []schema.TableID, after mvcc.Timestamp) map[mvcc.Timestamp][]PastLoad {
	standing := map[mvcc.Timestamp][]PastLoad{}
	for _, table := range tables {
		for _, entry := range tx.PeekSince(loadPrefix+kv.Number(table)+"/", after.Revision()) {
			var load PastLoad
			tx.Decode(entry, &load)
			if load.Version > after && load.UndoneBy == 0 {
				standing[load.Version] = append(standing[load.Version], load)
			}
		}
	}
	return standing
}
