package fence

import (
	"cmp"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Tick is the kind of a sharer that stages the rows of several batches, its members, as one load. Its publication is
// theirs too. If it fails, nothing happens to them. Users are not shown it.
//
// A member that is a job may stage its own rows at any time. It and the tick are then rivals like any others, and
// whichever is published first ends the member. One that has no record gets it from the publication, unless it is withdrawn.
const Tick Kind = "group"

// Member is a batch, with what it would have published by itself.
type Member struct {
	// Hold is set if it is a job, which must share the table.
	Hold        Hold
	Publication Publication
	// Otherwise Record is what it would have submitted. Its ID must be one of the tick's Places, and it has no epoch.
	Record *Job `cbor:",omitempty" since:"7"`
	// Token names it for Withdraw.
	Token string `cbor:",omitempty" since:"7"`
	// Since is a revision from before the Token was made.
	Since int64 `cbor:",omitempty" since:"8"`
	// Permit is as in the Claim that it would have made. Its loader sets it.
	Permit access.Permit `cbor:"-"`
	// Place is its ticket, if its upload has taken one.
	Place Turn `cbor:",omitempty" since:"7"`
}

// TickRequest asks for a tick.
type TickRequest struct {
	// Token is the same in a repeat.
	Token       string
	Table       schema.TableID
	Coordinator placement.NodeID
	// Corrects and Places are as in its Job.
	Corrects bool
	Places   int
	// Sharer, if set, is a member that has had its turn. The tick then waits for nobody, or they might wait for each other.
	Sharer Hold
}

// OpenTick records a tick that shares its table, or returns what keeps batches from that. It never joins the queue.
// As in ClaimTable, its version is the revision of the commit. It is SchemaChanged if the table has no name any more.
func OpenTick(tx *kv.Tx, r TickRequest, now time.Time) (Claimed, error) {
	if id, repeat := receipts.Find(tx, r.Token); repeat {
		tick, err := FindJob(tx, id)
		return Claimed{Job: tick}, err
	}
	table, found := tables.Get(tx, r.Table)
	if !found || !slices.Contains(tables.Resolve(tx, order.NameOf(table)), table.ID) {
		return Claimed{}, fault.New(fault.SchemaChanged, "the table of some batches is gone")
	}
	tick := Job{
		Kind: Tick, State: Running, Epoch: 1, Created: now, Claimed: true, Shared: true, Corrects: r.Corrects, Places: r.Places,
		Database: table.Database, TableName: table.Name, Table: table.ID, Generation: table.Generation,
	}
	if err := cmp.Or(checkConverted(tx), checkJob(tx, tick, table)); err != nil {
		return Claimed{}, err
	}
	if blocker := blockerOf(tx, tick.batchTicket(order.Last), now); blocker != nil {
		if _, err := tick.heldMember(tx, r.Sharer); err != nil {
			return Claimed{Blocker: blocker}, nil //nolint:nilerr // no member has had its turn
		}
	}
	tick.ID = nextJobID(tx)
	tick.Ticket = nextNumber(tx)
	tx.Put(lastJobKey, tick.ID+uint64(r.Places))
	tick.assign(tx, r.Coordinator)
	tick.takeTable(tx, tick.batchTicket(tick.Ticket), table)
	tx.Put(activeKey(tick.ID), tick)
	receipts.Put(tx, r.Token, tick.ID)
	return Claimed{Job: tick}, nil
}

// batchTicket is a tick's own, or stands for that of a member which has none.
func (j Job) batchTicket(number mvcc.Timestamp) *order.Ticket {
	ticket := j.ticket()
	ticket.Number, ticket.Batch, ticket.Seatless = number, true, true
	return ticket
}

// Admission says whether a tick may take a batch.
type Admission struct {
	// Refusal says why it never may. Otherwise it must not yet, if it Waits for a migration.
	Refusal error
	Waits   bool
	// Ticket is that of its rows.
	Ticket mvcc.Timestamp
}

// Boarding is the answer to Board.
type Boarding struct {
	Admissions []Admission
	// Removals are all the table's unfinished ones. A member may have been sent after any of them.
	Removals []order.Removal
}

// Board judges some batches that have all been sent by now. It changes nothing, and is Fenced once the tick has ended.
func Board(tx *kv.Tx, hold Hold, members []Member) (b Boarding, _ error) {
	tick, err := held(tx, hold)
	if err != nil {
		return b, err
	}
	queue := peekQueue(tx)
	for _, m := range members {
		job, err := tick.memberJob(tx, m)
		waits := err == nil && m.Record != nil && queue.Blocker(tick.batchTicket(job.Ticket)) != nil
		b.Admissions = append(b.Admissions, Admission{Refusal: err, Waits: waits, Ticket: job.Ticket})
	}
	b.Removals = queue.RemovalsAhead(tick.Name(), order.Last)
	return b, nil
}

// memberJob returns the running job that a member is, or would be if it were submitted and claimed its table now.
func (j Job) memberJob(tx *kv.Tx, m Member) (Job, error) {
	if m.Record == nil {
		return j.heldMember(tx, m.Hold)
	}
	job := *m.Record
	job.Claimed, job.Shared, job.Epoch, job.Ticket = true, true, 0, job.Sent
	if _, ended, err := receipts.Recall(tx, m.Token, m.Since); ended || err != nil {
		return job, fault.New(fault.Fenced, "the batch has ended, or may have")
	}
	if m.Place != "" {
		place, found := getTicket(tx, string(m.Place))
		if !found {
			return job, ErrLostPlace
		}
		job.Ticket, job.Sent = place.Number, 0
	}
	table, isStale, err := job.judgeClaim(tx, Claim{Table: job.Table, Generation: job.Generation, Permit: m.Permit.Under(job.Access.Locks)})
	if err != nil {
		return job, err
	} else if isStale {
		return job, errOtherTable
	}
	if _, taken := sameLabel(tx, job, table); taken { // it would have attached
		return job, fault.New(fault.Exists, "a job has the batch's label")
	}
	job.Database, job.TableName = table.Database, table.Name
	return job, cmp.Or(j.checkFellow(job), job.checkNotOvertaken(tx), job.checkTableNotTaken(tx, j.Table, j.Ticket))
}

var errOtherTable = fault.New(fault.SchemaChanged, "a batch was read for another table than it would now get")

func (j Job) heldMember(tx *kv.Tx, hold Hold) (Job, error) {
	job, err := held(tx, hold)
	err = cmp.Or(err, job.checkTask(tx))
	if err != nil {
		return job, err
	} else if !job.SharesTable() {
		return job, fault.New(fault.Conflict, "job %d has not claimed its table", job.ID)
	}
	return job, cmp.Or(j.checkFellow(job), job.checkUnopposed(tx))
}

func (j Job) checkFellow(member Job) error {
	if member.Table != j.Table || member.Generation != j.Generation {
		return errOtherTable
	} else if !member.MayJoinTick() {
		return fault.New(fault.Conflict, "job %d cannot be loaded in a tick", member.ID)
	}
	return nil
}

// MayJoinTick reports whether the job brings files into one table, and changes no stored row but those with their keys.
func (j Job) MayJoinTick() bool {
	return j.Kind == Import && j.Parent == 0 && !j.Replaces && !j.Amends && !j.copies() && !j.IsJoint() && j.Draft == 0
}

// OnlyAddsFiles reports whether the job neither copies a table nor changes a stored row.
func (j Job) OnlyAddsFiles() bool { return j.role() == order.Append && !j.copies() }

// hadNoRecord reports whether the job was recorded only by its tick's publication.
func (j Job) hadNoRecord() bool { return j.Group != 0 && j.Epoch == 0 }

// Turnover is all that the one write for a tick does.
type Turnover struct {
	Publication Publication
	// Next, unless nil, is opened too, if no migration is coming.
	Next *TickRequest
	// Linked are earlier ticks to Settle.
	Linked []uint64
}

// TurnedOver has the records of a published tick's members. Next has no ID if no other was opened.
type TurnedOver struct {
	Members []Job
	Next    Job
}

// PublishTick is Publish and the rest of a Turnover. It is Conflict if the tick has lost a member.
func PublishTick(tx *kv.Tx, hold Hold, t Turnover, now time.Time) (done TurnedOver, _ error) {
	tick, err := FindJob(tx, hold.Job)
	if err != nil {
		return done, err
	}
	if err := Publish(tx, hold, t.Publication, now); err != nil {
		return done, err
	}
	for _, m := range t.Publication.Members {
		var job Job
		tx.Get(historyKey(m.id()), &job)
		done.Members = append(done.Members, job)
	}
	if err := settleAll(tx, t.Linked); err != nil || t.Next == nil {
		return done, err
	}
	if id, opened := receipts.Find(tx, t.Next.Token); opened {
		done.Next, err = FindJob(tx, id)
		return done, err
	}
	if !tick.Ended() && !peekQueue(tx).HasMigration(tick.Name()) {
		done.Next = openNext(tx, *t.Next, now)
	}
	return done, nil
}

func (m Member) id() uint64 {
	if m.Record != nil {
		return m.Record.ID
	}
	return m.Hold.Job
}

// openNext returns no job if there can be none. Its claim may have the very version that is being published, so readers must know to pass it.
func openNext(tx *kv.Tx, r TickRequest, now time.Time) Job {
	next, err := OpenTick(tx, r, now)
	if table, found := tables.Get(tx, r.Table); found && err == nil && next.Blocker == nil {
		table.Overtaken += mvcc.JobsOf([]uint64{next.Job.ID})
		tables.Put(tx, table)
	}
	return next.Job
}

// CloseTick ends one that has staged nothing, if the hold is set, and settles those that are linked. It may be repeated.
func CloseTick(tx *kv.Tx, unused Hold, linked []uint64, now time.Time) error {
	if tick, err := held(tx, unused); err == nil {
		finish(tx, tick, Cancelled, nil, now)
		linked = append(slices.Clip(linked), tick.ID)
	}
	return settleAll(tx, linked)
}

func settleAll(tx *kv.Tx, jobs []uint64) error {
	for _, id := range jobs {
		if err := Settle(tx, id); err != nil {
			return err
		}
	}
	return nil
}

// Withdraw keeps every tick from publishing a batch that has no record. If one already has, it returns the batch's job.
// After receipts.ErrForgotten none will, but one may have.
func Withdraw(tx *kv.Tx, m Member) (job uint64, _ error) {
	job, ended, err := receipts.Recall(tx, m.Token, m.Since)
	if !ended && err == nil {
		receipts.Put(tx, m.Token, 0)
	}
	return job, err
}

// AbortTicks ends those of a table that a loader has, whose batches are about to go to another. They would be its rivals.
func AbortTicks(tx *kv.Tx, table schema.TableID, loader placement.NodeID, now time.Time) {
	for _, id := range Sharers(tx, table) {
		if job, _ := activeJob(tx, id); job.Kind == Tick && job.Coordinator == loader {
			fail(tx, job, fault.New(fault.Unavailable, "a batch has lost the tick's loader"), now)
		}
	}
}

// publishMembers is part of a tick's publication, which stores the table afterwards.
func (j Job) publishMembers(tx *kv.Tx, table *schema.Table, p Publication, now time.Time) error {
	var placed []PastLoad
	for _, m := range p.Members {
		member, err := j.memberJob(tx, m)
		if err != nil { // which must not pass for the end of the tick's own hold
			return fault.New(fault.Conflict, "tick %d has lost a member: %v", j.ID, err)
		}
		if m.Record != nil && (member.ID <= j.ID || member.ID > j.ID+uint64(j.Places)) || member.Corrects && !j.Corrects {
			return fault.New(fault.Internal, "tick %d has no place for job %d", j.ID, member.ID)
		}
		member.StagedAs, member.Version, member.Group = j.StagedAs, j.Version, j.ID
		if recordLoad(tx, &member, table, m.Publication); m.Record != nil {
			placed = append(placed, pastLoadOf(member, m.Publication))
			recordMember(tx, member, m, now)
			continue
		}
		if err := logLoad(tx, member, m.Publication); err != nil {
			return err
		}
		succeed(tx, member, m.Publication, now)
	}
	logPlaces(tx, placed)
	p.Provenance.addTo(table, &j)
	return nil
}

// recordMember is succeed for a job that has held nothing.
func recordMember(tx *kv.Tx, job Job, m Member, now time.Time) {
	job.addPhases(m.Publication.Phases)
	job.advance(m.Publication.Progress, now)
	job.State, job.Finished, job.MarksStored = Succeeded, now, true
	job.noteSent(tx)
	recordOutcome(tx, job)
	archive(tx, job)
	receipts.Put(tx, m.Token, job.ID)
	if m.Place != "" {
		tx.Delete(TicketKey(string(m.Place)))
	}
}
