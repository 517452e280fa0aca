package fence

import (
	"sort"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
)

// An import's bad rows outlast its record in the history, for a month or until so many later imports have had some.
const (
	rejectsPrefix = "rejects/"
	rejectsAge    = 30 * 24 * time.Hour
	keptRejects   = 100_000
)

func rejectsKey(job uint64) string { return rejectsPrefix + kv.Number(job) }

// Rejects is what is kept of an import that has bad rows.
type Rejects struct {
	ID                      uint64 `since:"8"`
	Database, Table, Source string
	User, Host, AccountID   string
	Pipeline                string `cbor:",omitempty"`
	Created                 time.Time
	// State is empty for as long as the job has its record.
	State JobState `cbor:",omitempty"`
}

// Job has all that privileges go by.
func (r Rejects) Job() Job {
	return Job{
		ID: r.ID, Kind: Import, Database: r.Database, TableName: r.Table, Source: r.Source,
		User: r.User, Host: r.Host, AccountID: r.AccountID, State: r.State, MarksStored: true,
	}
}

func noteRejects(tx *kv.Tx, job Job) {
	const longestSource = 300
	if job.Kind != Import || tx.Get(rejectsKey(job.ID), nil) {
		return
	}
	r := Rejects{ID: job.ID, Database: job.Database, Table: job.TableName, User: job.User, Host: job.Host, AccountID: job.AccountID, Created: job.Created}
	if len(job.Source) <= longestSource || strings.HasPrefix(job.Source, CopySource) {
		r.Source = job.Source
	}
	if job.Access.Task.Kind == string(tasks.Pipeline) {
		r.Pipeline = job.Access.Task.Name
	}
	tx.Put(rejectsKey(job.ID), r)
}

// rejectsStand leaves out a job that a fault has ended, since whoever runs it again finds the same rows.
func (j Job) rejectsStand() bool {
	return j.State == Succeeded || j.State == Failed && j.Error != nil && fault.Is(j.Error, fault.BadInput, fault.Duplicate)
}

// keepRejects is for a job that the history forgets. It reports whether its bad rows stay.
func keepRejects(tx *kv.Tx, job Job) bool {
	var r Rejects
	if !tx.Get(rejectsKey(job.ID), &r) {
		return false
	} else if !job.rejectsStand() {
		tx.Delete(rejectsKey(job.ID))
		return false
	}
	if r.State == "" {
		r.State = job.State
		tx.Put(rejectsKey(job.ID), r)
	}
	return true
}

// ListRejects returns them by job: of one, or with 0 of all.
func ListRejects(tx *kv.Tx, job uint64) []Rejects {
	if job != 0 {
		return kv.List[Rejects](tx, rejectsKey(job))
	}
	return kv.List[Rejects](tx, rejectsPrefix)
}

// StateOfRejects returns the outcome of their job. It is empty if that has none yet, or if they do not stand.
func StateOfRejects(tx *kv.Tx, r Rejects) JobState {
	if r.State != "" {
		return r.State
	} else if job := JobsByID(tx, []uint64{r.ID})[r.ID]; job.rejectsStand() {
		return job.State
	}
	var forgotten Rejects
	tx.Get(rejectsKey(r.ID), &forgotten)
	return forgotten.State
}

// OldRejects lists the jobs whose bad rows have been kept for long enough.
func OldRejects(tx *kv.Tx, now time.Time) (jobs []uint64) {
	keys := tx.PeekKeys(rejectsPrefix)
	// Ids rise with time, so a search finds the first that is young enough.
	old := sort.Search(len(keys), func(i int) bool {
		var r Rejects
		return tx.Get(keys[i].Key, &r) && now.Sub(r.Created) < rejectsAge
	})
	for _, entry := range keys[:max(old, len(keys)-keptRejects)] {
		id, err := kv.ParseNumber(strings.TrimPrefix(entry.Key, rejectsPrefix))
		tx.Fail(err)
		jobs = append(jobs, id)
	}
	return jobs
}

// ForgetRejects leaves the bad rows of a job that still has its record to go with that.
func ForgetRejects(tx *kv.Tx, job uint64) {
	tx.Delete(rejectsKey(job))
	if len(JobsByID(tx, []uint64{job})) == 0 {
		tx.DeletePrefix(Blob{job, BadRowsBlob}.prefix())
	}
}
