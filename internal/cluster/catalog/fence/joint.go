package fence

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
)

// A joint load has one job for each of several tables. These partners run as any load does, each under its own
// coordinator, epoch and staged version. Four writes are for all of them at once:
//
//  1. SubmitJoint records them.
//  2. admit, once all have their plans and it is the turn of all, puts each at the head of its table's queue.
//  3. The last Offer publishes them.
//  4. Whatever else ends one of them ends all: see endJoint.
//
// They cannot deadlock. Before the admission they hold no table, and have one place in the order of all waiters.
// After it they wait only for jobs of one table, since no two joint loads are admitted to the same table.

// maxJointTables bounds the write that publishes them.
const maxJointTables = 16

// admittedPlace is behind only the step of a build, which waits for no other table.
const admittedPlace = 2

// Joint is a job's part in a joint load. Any other job has the zero Joint.
type Joint struct {
	// Jobs are all the partners, with this one, in the statement's order.
	Jobs              []uint64
	Planned, Admitted bool `cbor:",omitempty"`
	// ReadyIn is the epoch that has verified its files: see Ready.
	ReadyIn uint64 `cbor:",omitempty" since:"6"`
	// OfferedIn is the epoch that has made an Offer. A later one may stage its files again, and so must make its own.
	OfferedIn uint64 `cbor:",omitempty"`
	// EndedBy is the partner whose failure or cancellation has ended this job.
	EndedBy uint64 `cbor:",omitempty"`
}

// ID names a joint load by its first job. It is 0 for the zero Joint.
func (j Joint) ID() uint64 { return cmp.Or(j.Jobs...) }

// IsJoint reports whether the job has partners.
func (j Job) IsJoint() bool { return len(j.Joint.Jobs) > 0 }

func (j Job) hasOffered() bool { return j.Joint.OfferedIn == j.Epoch }

func (j Job) isReady() bool { return j.Joint.ReadyIn == j.Epoch || j.hasOffered() }

func offerKey(job uint64) string { return "offer/" + kv.Number(job) }

// partners returns the other jobs of a running job's joint load. They are running too.
func (j Job) partners(tx *kv.Tx) (partners []Job) {
	for _, id := range j.Joint.Jobs {
		if id != j.ID {
			partner, _ := activeJob(tx, id)
			partners = append(partners, partner)
		}
	}
	return partners
}

// SubmitJoint is Submit for the jobs of a joint load. Either all are Attached or none is:
// it is BadInput if their label leads to an earlier job for only some. Dry runs change nothing, so they stay apart.
func SubmitJoint(tx *kv.Tx, token string, jobs []Job, now time.Time) ([]Job, error) {
	if err := checkJoint(jobs); err != nil {
		return nil, err
	}
	tokenOf := func(i int) string { return fmt.Sprint(token, "-", i) }
	_, repeat := receipt(tx, tokenOf(0))
	var stored []Job
	var ids []uint64
	for i, job := range jobs {
		if i > 0 {
			job.Ticket = stored[0].Ticket
		}
		job, _, err := Submit(tx, tokenOf(i), job, now)
		if err != nil {
			return nil, err
		}
		stored, ids = append(stored, job), append(ids, job.ID)
	}
	earlier := slices.IndexFunc(stored, func(j Job) bool { return j.Attached })
	fresh := slices.IndexFunc(stored, func(j Job) bool { return !j.Attached })
	switch {
	case earlier >= 0 && fresh >= 0:
		return nil, fault.New(fault.BadInput,
			"label '%s' belongs to job %d in table %s, but to none in %s: import only the tables that lack it",
			stored[earlier].Label, stored[earlier].ID, jobs[earlier].Name(), jobs[fresh].Name())
	case repeat || fresh < 0 || jobs[0].Kind == DryRun:
		return stored, nil
	}
	for i := range stored {
		stored[i].Joint.Jobs = ids
		tx.Put(activeKey(ids[i]), stored[i])
		if slices.ContainsFunc(jobs, func(j Job) bool { return j.Replaces }) { // that one has its place, and all must have the same
			stored[i].queueWhileListing(tx)
		}
	}
	return stored, nil
}

func checkJoint(jobs []Job) error {
	if len(jobs) > maxJointTables {
		return fault.NotSupported("an import of more than %d tables", maxJointTables)
	}
	var names []Name
	for _, job := range jobs {
		if job.Name().overlaps(names...) {
			return fault.New(fault.BadInput, "Not unique table/alias: '%s'", job.TableName).WithCode(1066)
		}
		names = append(names, job.Name())
	}
	return nil
}

// admit begins the claim of a job that has partners. The answer has a Blocker until all are admitted.
// Each then claims its table by a write of its own, since the shards tell loads apart by their versions.
func (j *Job) admit(tx *kv.Tx, now time.Time) (Claimed, error) {
	if !j.IsJoint() || j.Joint.Admitted {
		return Claimed{}, nil
	}
	if !j.Joint.Planned {
		j.Joint.Planned = true
		tx.Put(activeKey(j.ID), *j)
	}
	all, answer := append(j.partners(tx), *j), Claimed{Job: *j}
	// To queue now would hold up the table for as long as a partner lists its files.
	if i := slices.IndexFunc(all, func(job Job) bool { return !job.Joint.Planned }); i >= 0 {
		answer.Blocker = &Blocker{Job: all[i].ID}
		return answer, nil
	}
	var blocked Job
	var waitLong []uint64
	for _, job := range all {
		blocker := job.admissionBlocker(tx, now)
		if blocker != nil && answer.Blocker == nil {
			blocked, answer.Blocker = job, blocker
		}
		if blocker != nil && keepsPlaces() && job.waitsLongFor(tx, blocker) {
			waitLong = append(waitLong, job.ID)
		}
	}
	if answer.Blocker != nil {
		for _, waiter := range all {
			ticket := waiter.ticket(now)
			sparesBatches := !waiter.Replaces && waiter.Kind != Undo
			ticket.WaitsElsewhere = sparesBatches && slices.ContainsFunc(waitLong, func(id uint64) bool { return id != waiter.ID })
			answer.Since = ticket.wait(tx)
		}
		return answer, blocked.mayWaitFor(tx, answer.Blocker)
	}
	j.Joint.Admitted = true
	for _, job := range all {
		ticket := job.ticket(now)
		job.Joint.Admitted, ticket.Place = true, admittedPlace
		ticket.put(tx)
		tx.Put(activeKey(job.ID), job)
	}
	return Claimed{}, nil
}

func (j Job) admissionBlocker(tx *kv.Tx, now time.Time) *Blocker {
	ticket := j.ticket(now)
	if blocker := ticket.blocker(tx); blocker != nil {
		return blocker
	}
	// Two joint loads could be rivals in two tables, with a different one first in each.
	for _, id := range ticket.occupancy(tx).sharers {
		if sharer, _ := activeJob(tx, id); sharer.IsJoint() {
			return &Blocker{Job: id}
		}
	}
	return nil
}

// waitsLongFor is false if only sharers that came after the job are in its way. To let more of those pass could starve it.
func (j Job) waitsLongFor(tx *kv.Tx, blocker *Blocker) bool {
	sharers := j.ticket(time.Time{}).occupancy(tx).sharers
	return !slices.Contains(sharers, blocker.Job) || slices.Min(sharers) < j.ID
}

func (j Job) copies() bool { return strings.HasPrefix(j.Source, CopySource) }

// SourceTime returns the timestamp at which a claimed job and its partners read the tables that they copy, or a partner
// to wait for. It is the version of the last of their claims, from which on writers keep off all that they replace.
func SourceTime(tx *kv.Tx, hold Hold) (at mvcc.Timestamp, _ *Blocker, _ error) {
	job, err := held(tx, hold)
	if err != nil {
		return 0, nil, err
	}
	for _, partner := range append(job.partners(tx), job) {
		if partner.copies() && !partner.Claimed {
			return 0, &Blocker{Job: partner.ID}, nil
		} else if partner.copies() {
			at = max(at, cmp.Or(partner.Draft, partner.Version))
		}
	}
	return at, nil, nil
}

// Ready notes that a job could make its offer, and returns a partner that could not yet. That wait may take hours,
// so the job looks for damage to its files only after it. The caller repeats it while there is a Blocker.
func Ready(tx *kv.Tx, hold Hold) (*Blocker, error) {
	job, err := held(tx, hold)
	if err != nil {
		return nil, err
	}
	if job.Joint.ReadyIn != job.Epoch {
		job.Joint.ReadyIn = job.Epoch
		tx.Put(activeKey(job.ID), job)
	}
	return job.unreadyPartner(tx), nil
}

func (j Job) unreadyPartner(tx *kv.Tx) *Blocker {
	for _, partner := range j.partners(tx) {
		if !partner.isReady() {
			return &Blocker{Job: partner.ID}
		}
	}
	return nil
}

// Offered is the answer to an offer. All the partners are published unless one of its fields is set.
type Offered struct {
	// Blocker is a partner that is not ready.
	Blocker *Blocker
	// Refusal is the Conflict that Publish would give. It is no error, since the write must withdraw the offer.
	Refusal error
	// Early says that a partner has gone back to work since Ready. The offer is withdrawn, and Ready comes again.
	Early bool
}

// Offer is Publish for a job that has partners. It keeps the publication until all of them have offered theirs, and then
// makes them in one write. The caller repeats it while there is a Blocker, since a DELETE may come to stand in its way.
func Offer(tx *kv.Tx, hold Hold, p Publication, now time.Time) (Offered, error) {
	job, _ := activeJob(tx, hold.Job)
	if job.check(hold) != nil { // Publish knows whether it has succeeded
		return Offered{}, Publish(tx, hold, p, now)
	}
	if refusal := job.refusalOf(tx, p); refusal != nil {
		if job.isReady() {
			job.Joint.ReadyIn, job.Joint.OfferedIn = 0, 0
			tx.Put(activeKey(job.ID), job)
		}
		return Offered{Refusal: refusal}, nil
	}
	if job.Joint.ReadyIn == job.Epoch && job.unreadyPartner(tx) != nil {
		job.Joint.OfferedIn = 0
		tx.Put(activeKey(job.ID), job)
		return Offered{Early: true}, nil
	}
	if !job.hasOffered() {
		job.Joint.OfferedIn = job.Epoch
		tx.Put(activeKey(job.ID), job)
		tx.Put(offerKey(job.ID), p)
	}
	all := append(job.partners(tx), job)
	offers := make([]Publication, len(all))
	for i, partner := range all {
		if !partner.hasOffered() || !tx.Get(offerKey(partner.ID), &offers[i]) || partner.refusalOf(tx, offers[i]) != nil {
			return Offered{Blocker: &Blocker{Job: partner.ID}}, nil
		}
	}
	for i, partner := range all {
		if err := Publish(tx, partner.Hold(), offers[i], now); err != nil {
			return Offered{}, err
		}
	}
	return Offered{}, nil
}

// refusalOf says what keeps a sharer from publishing now, if anything does.
func (j Job) refusalOf(tx *kv.Tx, p Publication) error {
	table, found := getTable(tx, j.Table)
	if !j.Shared || !found {
		return nil
	}
	return j.checkUnopposed(table, p)
}

// endJoint is part of the write that ends a job. Its partners don't get its error, which may quote its table's rows.
func endJoint(tx *kv.Tx, job Job, now time.Time) {
	if !job.IsJoint() {
		return
	}
	tx.Delete(offerKey(job.ID))
	if job.State == Succeeded || job.Joint.EndedBy != 0 {
		return
	}
	cause := fault.New(job.Error.Kind, "its partner for table %s has ended as %s: see SHOW IMPORT JOB %d",
		job.Name(), job.State, job.ID).WithCode(job.Error.Code)
	for _, partner := range job.partners(tx) {
		addReport(tx, &partner)
		partner.Joint.EndedBy = job.ID
		finish(tx, partner, job.State, cause, now)
	}
}

// partnerBlocker returns the partner that a job waits for, or nil. That one waits for no partner itself, so a joint load
// that is stuck has a job that counts as stalled.
func (s *State) partnerBlocker(id uint64) *Blocker {
	job, found := s.Job(id)
	if !found || !job.Joint.Planned || job.Ended() {
		return nil
	}
	for _, partner := range s.Jobs {
		if partner.Joint.ID() != job.Joint.ID() {
			continue
		}
		delaysAdmission := !job.Joint.Admitted && (!partner.Joint.Planned || s.tableBlocker(partner.ID) != nil)
		delaysCopy := job.Claimed && job.copies() && partner.copies() && !partner.Claimed
		if delaysAdmission || delaysCopy || job.isReady() && !partner.isReady() || job.hasOffered() && !partner.hasOffered() {
			return &Blocker{Job: partner.ID}
		}
	}
	return nil
}
