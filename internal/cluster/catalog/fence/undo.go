package fence

import (
	"cmp"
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

const loadPrefix = "past/load/" // + table + job: a loadRecord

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
	// Under is the job whose record it is in, if that is another.
	Under uint64 `cbor:",omitempty" since:"8"`
}

func (l PastLoad) key() string {
	return loadPrefix + kv.Number(l.Table) + "/" + kv.Number(cmp.Or(l.Under, l.Job))
}

// loadRecord has one load, or all those that had places in one tick. No other job has an id among theirs,
// and the key has the highest. So the first key at or after a job's own is that of its record.
type loadRecord struct {
	PastLoad
	Earlier []PastLoad `cbor:",omitempty" since:"8"`
}

func (r loadRecord) loads() []PastLoad { return append(slices.Clip(r.Earlier), r.PastLoad) }

// find is nil if it has no such job.
func (r *loadRecord) find(job uint64) *PastLoad {
	if r.Job == job {
		return &r.PastLoad
	} else if i := slices.IndexFunc(r.Earlier, func(l PastLoad) bool { return l.Job == job }); i >= 0 {
		return &r.Earlier[i]
	}
	return nil
}

// logPlaces stores the loads of a tick's places. A rush hour would otherwise leave millions of keys for a day.
func logPlaces(tx *kv.Tx, loads []PastLoad) {
	if len(loads) == 0 {
		return
	}
	slices.SortFunc(loads, func(a, b PastLoad) int { return cmp.Compare(a.Job, b.Job) })
	r := loadRecord{PastLoad: loads[len(loads)-1], Earlier: loads[:len(loads)-1]}
	for i := range r.Earlier {
		r.Earlier[i].Under = r.Job
	}
	tx.Put(r.key(), r)
}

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
		load := pastLoadOf(job, p)
		tx.Put(load.key(), load)
	}
	return nil
}

func pastLoadOf(job Job, p Publication) PastLoad {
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
	return load
}

// recordOf makes one up if it has been forgotten.
func recordOf(tx *kv.Tx, load PastLoad) (r loadRecord) {
	if !tx.Get(load.key(), &r) || r.find(load.Job) == nil {
		return loadRecord{PastLoad: load}
	}
	return r
}

func markUndone(tx *kv.Tx, load PastLoad, by Job) error {
	if err := CheckUndoable(tx, load); err != nil {
		return err
	}
	r := recordOf(tx, load)
	r.find(load.Job).UndoneBy = by.ID
	tx.Put(load.key(), r)
	tx.Delete(yieldKey(load.Table, load.Job))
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
	r := recordOf(tx, load)
	if stored := r.find(load.Job); stored.UndoneBy != 0 {
		return fault.New(fault.BadInput, "job %d has already undone job %d", stored.UndoneBy, load.Job)
	}
	return nil
}

// FindLoad returns the load that a job has published. It is BadInput if the job is known to have none that can be
// undone, and TooOld if it may have had one.
func FindLoad(tx *kv.Tx, id uint64) (load PastLoad, _ error) {
	found := loadsOf(tx, id)
	if len(found) == 1 {
		return found[0], nil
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

// loadsOf looks in each table's loads, and does not read them all: a pipeline may have made a million.
func loadsOf(tx *kv.Tx, job uint64) (found []PastLoad) {
	for entry, more := tx.Seek(loadPrefix, "0"); more; {
		table, other, _ := strings.Cut(strings.TrimPrefix(entry.Key, loadPrefix), "/")
		next := table + "/" + kv.Number(job)
		if other >= kv.Number(job) {
			var r loadRecord
			if tx.Decode(entry, &r); r.find(job) != nil {
				found = append(found, *r.find(job))
			}
			next = table + "/~"
		}
		entry, more = tx.Seek(loadPrefix, next)
	}
	return found
}

// StandingLoads returns, by version, the loads of some tables that came after one and have not been undone.
func StandingLoads(tx *kv.Tx, tables []schema.TableID, after mvcc.Timestamp) map[mvcc.Timestamp][]PastLoad {
	standing := map[mvcc.Timestamp][]PastLoad{}
	for _, table := range tables {
		for _, entry := range tx.PeekSince(loadPrefix+kv.Number(table)+"/", after.Revision()) {
			var r loadRecord
			tx.Decode(entry, &r)
			for _, load := range r.loads() {
				if load.Version > after && load.UndoneBy == 0 {
					standing[load.Version] = append(standing[load.Version], load)
				}
			}
		}
	}
	return standing
}
