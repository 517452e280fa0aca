package fence

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// maxPhases bounds a timeline, however often a job goes back a phase.
const maxPhases = 100

// Submit records a new running job at epoch 1, and returns it with its ID. The caller fills in the name, the
// coordinator and what the job is. The job gets its ticket, and holds nothing until ClaimTable.
// A repeat has the same token. It is NotFound if no table has the name, and Fenced if its connection has lost a named lock.
//
// If an import with the same label is running under that name, or has succeeded on its table, Submit returns
// that job instead, or BadInput if their fingerprints differ or the label is archived. An attached job is not the
// caller's to coordinate: it is that earlier one, or was taken over before the caller heard that it had been recorded.
func Submit(tx *kv.Tx, token string, job Job, now time.Time) (_ Job, attached bool, err error) {
	if id, repeat := receipts.Find(tx, token); repeat {
		job, err = acceptedJob(tx, id)
		return job, job.Epoch > 1, err
	}
	table, err := tables.Named(tx, job.Name())
	if err := cmp.Or(job.Access.Locks.Check(tx), err); err != nil {
		return Job{}, false, err
	}
	if err := tables.CheckVisible(job.Name()); err != nil && job.Parent == 0 {
		return Job{}, false, err
	}
	job.State, job.Epoch, job.Created, job.Shared = Running, 1, now, job.sharesTables()
	job.Database, job.TableName = table.Database, table.Name
	job.Table, job.Generation = cmp.Or(job.Table, table.ID), cmp.Or(job.Generation, table.Generation)
	job.assign(tx, job.Coordinator)
	if job.Progress.Phase != "" {
		job.Timeline = []PhaseStart{{job.Progress.Phase, now}}
	}
	earlier, attached, err := Attach(tx, job)
	if attached {
		return earlier, true, err
	}
	// This error comes first, since a statement that hears of a changed schema runs again, as a later one.
	if err := cmp.Or(job.checkTableNotTaken(tx, table.ID, order.Last), err); err != nil {
		return Job{}, false, err
	}
	if err := cmp.Or(checkConverted(tx), job.checkBacklog(tx), job.checkRoom(tx), job.checkNotOvertaken(tx)); err != nil {
		return Job{}, false, err
	}
	job.ID, job.Ticket = nextJobID(tx), cmp.Or(job.Sent, job.Ticket)
	if err := job.issueTicket(tx, table); err != nil {
		return Job{}, false, err
	}
	tx.Put(activeKey(job.ID), job)
	receipts.Put(tx, token, job.ID)
	return job, false, nil
}

// Attach returns the import that holds the job's label, if one does. It changes nothing.
func Attach(tx *kv.Tx, job Job) (_ Job, attached bool, err error) {
	table, err := tables.Named(tx, job.Name())
	if err != nil {
		return Job{}, false, err
	}
	if err := checkJob(tx, job, table); err != nil {
		return Job{}, false, err
	}
	earlier, found := sameLabel(tx, job, table)
	switch {
	case !found:
		return Job{}, false, nil
	case evidence.ReadLosses(tx).LostJob(table.ID, earlier.ID):
		return Job{}, false, fault.New(fault.BadInput, "job %d loaded label '%s', but its rows may have been lost since: "+
			"load its files under another label, with reload or replace_where", earlier.ID, job.Label)
	case earlier.State == "":
		return Job{}, false, TooOldToAttach(earlier.ID, job.Label)
	case !job.repeats(earlier):
		return Job{}, false, fault.New(fault.BadInput, "label '%s' belongs to job %d, which has another source or other options", job.Label, earlier.ID)
	}
	if fuller, err := FindJob(tx, earlier.ID); err == nil {
		earlier = fuller
	}
	earlier.Attached = true
	return earlier, true, nil
}

func (j Job) labelled() bool { return j.Label != "" && j.Kind == Import }

// sameLabel finds the import that makes job needless. A label goes with its job's name
// while that runs, and with the table that got the rows once it has succeeded.
func sameLabel(tx *kv.Tx, job Job, table *schema.Table) (Job, bool) {
	if earlier, found := loadedUnderLabel(tx, job, table); found || !job.labelled() {
		return earlier, found
	}
	var others []Job
	for id, last := takenIDs(tx); id < last; id++ {
		others = append(others, Job{})
		tx.Get(activeKey(id+1), &others[len(others)-1])
	}
	// The commit need not fail whenever some job moves on. A new one fails it anyway, by taking the next id.
	for _, entry := range tx.Peek(activePrefix) {
		if !bytes.Contains(entry.Value, []byte(job.Label)) { // to decode a backlog would take each job milliseconds
			continue
		}
		var other Job
		tx.Decode(entry, &other)
		others = append(others, other)
	}
	for _, other := range others {
		if !other.Ended() && other.labelled() && other.Label == job.Label && other.Name().Overlaps(job.Name()) {
			return other, true
		}
	}
	return Job{}, false
}

// takenIDs returns the last job's id in the snapshot, and with the jobs that this write has submitted. No list has those.
func takenIDs(tx *kv.Tx) (stored, last uint64) {
	tx.GetStored(lastJobKey, &stored)
	tx.Get(lastJobKey, &last)
	return stored, last
}

// summary is what a label keeps of its job, beyond the history.
func (j Job) summary() Job {
	j.Spec, j.Access, j.Timeline, j.Confirms, j.Staged = nil, access.Access{}, nil, nil, nil
	j.Source = abridgedSource(j.Source)
	return j
}

// report is the part of a running job that changes often.
type report struct {
	Job      uint64
	Progress Progress
	Timeline []PhaseStart
}

func (r report) addTo(job *Job) { job.Progress, job.Timeline = r.Progress, r.Timeline }

// Report records a job's progress, under a key that wakes no watcher. The mark never falls,
// so a late report cannot make a job look stalled. It is Fenced once the hold is over.
// The phases are those that the coordinator has entered, which need not each have had a report.
func Report(tx *kv.Tx, hold Hold, p Progress, now time.Time, phases ...PhaseStart) error {
	job, err := held(tx, hold)
	if err != nil {
		return err
	}
	addReport(tx, &job)
	before := job.Progress
	job.addPhases(phases)
	if job.advance(p, now); job.Progress != before {
		tx.Put(progressKey(job.ID), report{job.ID, job.Progress, job.Timeline})
	}
	return nil
}

// addPhases leaves out those that the timeline has.
func (j *Job) addPhases(phases []PhaseStart) {
	for _, start := range phases {
		if n := len(j.Timeline); n == 0 || start.At.After(j.Timeline[n-1].At) {
			entered := j.Progress
			entered.Phase = start.Phase
			j.advance(entered, start.At)
		}
	}
}

func (j *Job) advance(p Progress, now time.Time) {
	if p.Phase != j.Progress.Phase && p.Phase != "" && len(j.Timeline) < maxPhases {
		j.Timeline = append(j.Timeline, PhaseStart{p.Phase, now})
	}
	p.Mark, p.Furthest = max(p.Mark, j.Progress.Mark), max(p.Furthest, j.Progress.Furthest)
	j.Progress = p
}

func addReport(tx *kv.Tx, job *Job) {
	var r report
	if !job.Ended() && tx.Get(progressKey(job.ID), &r) {
		r.addTo(job)
	}
}

// activeJob reads an unsettled job, without its latest report.
func activeJob(tx *kv.Tx, id uint64) (job Job, found bool) {
	found = tx.Get(activeKey(id), &job)
	job.FillVersion(tx.WrittenAt(activeKey(id)))
	return job, found
}

// JobsByID returns those of some jobs that are running or in the history.
func JobsByID(tx *kv.Tx, ids []uint64) map[uint64]Job {
	jobs := map[uint64]Job{}
	for _, id := range ids {
		if job, found := activeJob(tx, id); found || tx.Get(historyKey(id), &job) {
			jobs[id] = job
		}
	}
	return jobs
}

// FindJob reads a job with its latest progress. It is NotFound once the history has
// forgotten the job, unless its table still keeps its label.
func FindJob(tx *kv.Tx, id uint64) (Job, error) {
	job, found := activeJob(tx, id)
	if found {
		addReport(tx, &job)
		return job, nil
	}
	if tx.Get(historyKey(id), &job) {
		return job, nil
	}
	if job, found := labelledJob(tx, id); found {
		return job, nil
	}
	return Job{}, fault.New(fault.NotFound, "there is no job %d", id)
}

// ActiveJobs lists the unsettled jobs by id, with their progress.
func ActiveJobs(tx *kv.Tx) []Job {
	reports := map[uint64]report{}
	for _, r := range kv.List[report](tx, progressPrefix) {
		reports[r.Job] = r
	}
	stalls := map[uint64]Stall{}
	for _, s := range kv.List[Stall](tx, stallPrefix) {
		stalls[s.Job] = s
	}
	entries := tx.Scan(activePrefix)
	jobs := make([]Job, len(entries))
	for i, entry := range entries {
		job := &jobs[i]
		tx.Decode(entry, job)
		job.FillVersion(entry.Revision)
		job.Stall = stalls[job.ID]
		if r, found := reports[job.ID]; found {
			r.addTo(job)
		}
	}
	return jobs
}

// Jobs lists the unsettled jobs and the history, by id.
func Jobs(tx *kv.Tx) []Job {
	jobs := append(ActiveJobs(tx), kv.List[Job](tx, historyPrefix)...)
	slices.SortFunc(jobs, func(a, b Job) int { return cmp.Compare(a.ID, b.ID) })
	return jobs
}

func archive(tx *kv.Tx, job Job) {
	tx.UseReserve()
	job.Spec, job.Access, job.Former, job.Confirms, job.Staged = nil, access.Access{}, nil, nil, nil
	job.Receipt, job.Source = Receipt{}, abridgedSource(job.Source)
	tx.Delete(activeKey(job.ID))
	tx.Put(historyKey(job.ID), job)
}

// Surplus lists the settled jobs beyond the given number that were settled last. Ticks don't count among those.
func Surplus(tx *kv.Tx, keep int) []Job {
	entries := tx.Scan(historyPrefix)
	if len(entries) <= keep {
		return nil
	}
	slices.SortFunc(entries, func(a, b kv.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
	end := len(entries)
	for ; end > 0 && keep > 0; end-- {
		var job Job
		tx.Decode(entries[end-1], &job)
		if job.Kind != Tick {
			keep--
		}
	}
	jobs := make([]Job, end)
	for i := range jobs {
		tx.Decode(entries[i], &jobs[i])
	}
	return jobs
}

// WithoutLatest takes out of jobs the latest of each kind, outcome and class, which alerts and the status page go by:
// that of each table, and that of each database or the cluster, as for a backup.
func WithoutLatest(tx *kv.Tx, jobs []Job) []Job {
	if len(jobs) == 0 {
		return nil
	}
	type series struct {
		order.Name
		Kind
		JobState
		Class
	}
	latest := map[series]Job{}
	for _, job := range kv.List[Job](tx, historyPrefix) {
		for _, class := range job.Classes() {
			if key := (series{job.Name(), job.Kind, job.State, class}); !job.Finished.Before(latest[key].Finished) {
				latest[key] = job
			}
		}
	}
	return slices.DeleteFunc(jobs, func(job Job) bool {
		isLatest := func(class Class) bool { return latest[series{job.Name(), job.Kind, job.State, class}].ID == job.ID }
		return slices.ContainsFunc(job.Classes(), isLatest) && tables.Exists(tx, job.Name())
	})
}

// Forget drops a settled job from the history. Its label and its listing stay with the table.
func Forget(tx *kv.Tx, job Job) {
	tx.Delete(historyKey(job.ID))
	indexLabel(tx, job)
	if job.Group == 0 { // or that is its tick's, which may not be linked yet
		tx.Delete(publishedKey(job.StagedVersion()))
	}
	if !keepRejects(tx, job) {
		tx.DeletePrefix(Blob{job.ID, BadRowsBlob}.prefix())
	}
}
