package fence

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/data/mvcc"
)

// A joint load has one job for each of several tables. These partners run as any load does, each under its own
// coordinator, epoch and staged version. Four writes are for all of them at once:
//
//  1. SubmitJoint records them.
//  2. admit, once all have their plans and it is the turn of all, gives each its turn.
//  3. The last Offer publishes them.
//  4. Whatever else ends one of them ends all: see endJoint.
//
// They have one number in the order, hold no table before the admission, and give up their claims together.

// MaxJointTables bounds the write that publishes them.
const MaxJointTables = 16

// Joint is a job's part in a joint load. Any other job has the zero Joint.
type Joint struct {
	// Jobs are all the partners, with this one, in the statement's order.
	Jobs []uint64
	// Planned is set once the job has asked for its table. Admitted is only there to be decoded, in the records of 0.7.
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
	_, repeat := receipts.Find(tx, tokenOf(0))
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
	}
	return stored, nil
}

func checkJoint(jobs []Job) error {
	if len(jobs) > MaxJointTables {
		return fault.NotSupported("an import of more than %d tables", MaxJointTables)
	}
	var names []order.Name
	for _, job := range jobs {
		if job.Name().Overlaps(names...) {
			return fault.New(fault.BadInput, "Not unique table/alias: '%s'", job.TableName).WithCode(1066)
		}
		names = append(names, job.Name())
	}
	return nil
}

// admit is awaitTurn for a job that has partners. The answer has a Blocker until it is the turn of all.
// Each then claims its table by a write of its own, since the shards tell loads apart by their versions.
func (j *Job) admit(tx *kv.Tx, own *order.Ticket, now time.Time) (Claimed, error) {
	if !j.Joint.Planned {
		j.Joint.Planned, own.Joint = true, true
		tx.Put(activeKey(j.ID), *j)
		putTicket(tx, own)
	}
	partners, answer := j.partners(tx), Claimed{Job: *j}
	// To wait now would hold up migrations for as long as a partner lists its files.
	if i := slices.IndexFunc(partners, func(job Job) bool { return !job.Joint.Planned }); i >= 0 {
		answer.Blocker = &order.Blocker{Job: partners[i].ID}
		return answer, nil
	}
	jobs, tickets := append(partners, *j), []*order.Ticket{}
	for _, partner := range partners {
		ticket, _ := getTicket(tx, jobTicket(partner.ID))
		tickets = append(tickets, ticket)
	}
	tickets = append(tickets, own)
	areBatches := !slices.ContainsFunc(tickets, func(ticket *order.Ticket) bool { return !ticket.Batch })
	var refusal error
	for i, ticket := range tickets {
		ticket.Batch = areBatches
		if blocker := blockerOf(tx, ticket, now); blocker != nil {
			answer.Blocker, refusal = cmp.Or(answer.Blocker, blocker), cmp.Or(refusal, jobs[i].mayWaitFor(tx, blocker))
		}
	}
	for _, ticket := range tickets {
		if answer.Blocker != nil {
			answer.Since = wait(tx, ticket, now)
		} else {
			grant(tx, ticket)
		}
	}
	return answer, refusal
}

func (j Job) copies() bool { return strings.HasPrefix(j.Source, CopySource) }

// SourceTime returns the timestamp at which a claimed job and its partners read the tables that they copy, or a partner
// to wait for. It is the version of the last of their claims, from which on writers keep off all that they replace.
func SourceTime(tx *kv.Tx, hold Hold) (at mvcc.Timestamp, _ *order.Blocker, _ error) {
	job, err := held(tx, hold)
	if err != nil {
		return 0, nil, err
	}
	for _, partner := range append(job.partners(tx), job) {
		if partner.copies() && !partner.Claimed {
			return 0, &order.Blocker{Job: partner.ID}, nil
		} else if partner.copies() {
			at = max(at, cmp.Or(partner.Draft, partner.Version))
		}
	}
	return at, nil, nil
}

// Ready notes that a job could make its offer, and returns a partner that could not yet. That wait may take hours,
// so the job looks for damage to its files only after it. The caller repeats it while there is a Blocker.
func Ready(tx *kv.Tx, hold Hold) (*order.Blocker, error) {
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

func (j Job) unreadyPartner(tx *kv.Tx) *order.Blocker {
	for _, partner := range j.partners(tx) {
		if !partner.isReady() {
			return &order.Blocker{Job: partner.ID}
		}
	}
	return nil
}

// Offered is the answer to an offer. All the partners are published unless one of its fields is set.
type Offered struct {
	// Blocker is a partner that is not ready.
	Blocker *order.Blocker
	// Refusal is the Conflict that Publish would give. It is no error, since the write must withdraw the offer.
	Refusal error
	// Early says that a partner has gone back to work since Ready. The offer is withdrawn, and Ready comes again.
	Early bool
}

// Offer is Publish for a job that has partners. It keeps the publication until all of them have offered theirs, and then
// makes them in one write. The caller repeats it while there is a Blocker, since an earlier job may find it to be a rival.
func Offer(tx *kv.Tx, hold Hold, p Publication, now time.Time) (Offered, error) {
	job, _ := activeJob(tx, hold.Job)
	if job.check(hold) != nil { // Publish knows whether it has succeeded
		return Offered{}, Publish(tx, hold, p, now)
	}
	if refusal := job.checkUnopposed(tx); refusal != nil {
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
		if !partner.hasOffered() || !tx.Get(offerKey(partner.ID), &offers[i]) || partner.checkUnopposed(tx) != nil {
			return Offered{Blocker: &order.Blocker{Job: partner.ID}}, nil
		}
	}
	for i, partner := range all {
		if err := Publish(tx, partner.Hold(), offers[i], now); err != nil {
			return Offered{}, err
		}
	}
	return Offered{}, nil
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
func (s *State) partnerBlocker(id uint64) *order.Blocker {
	job, found := s.Job(id)
	if !found || !job.Joint.Planned || job.Ended() {
		return nil
	}
	for _, partner := range s.Jobs {
		if partner.Joint.ID() != job.Joint.ID() {
			continue
		}
		delaysAdmission := !job.Claimed && (!partner.Joint.Planned || !partner.Claimed && partner.blockerIn(s.Queue) != nil)
		delaysCopy := job.Claimed && job.copies() && partner.copies() && !partner.Claimed
		if delaysAdmission || delaysCopy || job.isReady() && !partner.isReady() || job.hasOffered() && !partner.hasOffered() {
			return &order.Blocker{Job: partner.ID}
		}
	}
	return nil
}
