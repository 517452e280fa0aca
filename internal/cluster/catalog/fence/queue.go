package fence

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/schema"
)

// Ticket is a place in the queue for some names, whichever tables have them meanwhile.
// There is one order across all names, so waiters for several cannot deadlock.
type Ticket struct {
	ID string
	// A job's ticket lasts as long as the job, whoever coordinates it. Any other lasts as long as its Lease.
	Job   uint64
	Lease topology.Lease
	// What names the statement, for people.
	What  string
	Since time.Time
	Names []Name
	// Tables is what releases up to 0.3.0 stored in place of Names. It is only there to be decoded.
	Tables []schema.TableID `cbor:",omitempty"`
	// Place is the revision that the waiter saw as it joined the queue. It is 0 before that.
	Place int64
	// PassesBuild marks a load, or a step of a build: neither waits for a table's reservation.
	PassesBuild bool `cbor:",omitempty"`
	// Shares marks a load that will share the table, or a slice of a build: neither waits for the sharers.
	Shares bool `cbor:",omitempty"`
	// Brief marks a sharer that has little to load, and so would keep nobody waiting for long.
	Brief bool `cbor:",omitempty"`
	// Removes marks a load that may remove whichever rows it finds, such as a DELETE. Corrects is as in Job.
	Removes  bool `cbor:",omitempty"`
	Corrects bool `cbor:",omitempty"`
	// Patient marks a waiter that lets brief loads pass while one of the jobs in Behind still shares the table. Those
	// are the sharers that it found when it joined the queue. So it waits for them, and then for a few brief loads.
	Patient bool     `cbor:",omitempty"`
	Behind  []uint64 `cbor:",omitempty"`
	// GaveWayAt is the revision at which a load freed its table and kept its place. It orders those at keptPlace.
	GaveWayAt int64 `cbor:",omitempty" since:"6"`
	// LetsImportsBy marks such a load that needs the table alone, and that plain imports may pass: see FallBehind.
	LetsImportsBy bool `cbor:",omitempty" since:"6"`
	// WaitsElsewhere marks a job of a joint load that is held up at another table, and removes no rows. Brief loads pass it.
	WaitsElsewhere bool `cbor:",omitempty" since:"6"`
	// Paused marks a build that was paused before its claim. Loads pass it as if it had begun.
	Paused bool `cbor:",omitempty" since:"6"`
	// Listing marks an import that has its place before its plan. It holds up only those that it could overwrite.
	Listing bool `cbor:",omitempty" since:"6"`
	// Queued is set by a waiter that has been told of a blocker. It is not stored.
	Queued bool `cbor:"-"`
	// queueLength is set by blocker, for a batch that has its place.
	queueLength int
	// early and crowded are as in Claim.
	early, crowded bool
}

// Blocker is what a waiter waits for: the holder of a table, or else a waiter ahead of it.
type Blocker struct {
	Job  uint64
	What string
	// Waiters is how many are queued for the same tables ahead of the one that is blocked, up to FarBack.
	Waiters int
}

// FarBack is the place in the queue from which a waiter's turn cannot come at once.
const FarBack = 16

func (b Blocker) String() string {
	if b.Job != 0 {
		return fmt.Sprintf("job %d", b.Job)
	}
	return "an earlier " + b.What
}

func jobTicket(job uint64) string { return "job-" + kv.Number(job) }

func (j Job) ticket(since time.Time) Ticket {
	passes := j.ReservesTable() || j.Kind != IndexBuild && j.Kind != Rewrite && !j.GaveWay
	t := Ticket{ID: jobTicket(j.ID), Job: j.ID, What: string(j.Kind), Since: since, Names: []Name{j.Name()}, PassesBuild: passes}
	t.Shares, t.Corrects = j.Shared, j.Corrects
	// A joint load is admitted before its claims say what they remove.
	t.Removes = j.Kind == Delete || j.Kind == Update || j.Kind == Undo || j.Replaces || j.IsJoint() && !j.Shared
	t.Patient = j.AdmitsLoads || j.Kind != IndexBuild
	// A build's step needs the table for one write. Behind a backlog of loads, each step would wait for all of them.
	if j.ReservesTable() {
		t.Place = stepPlace
	}
	return t
}

// occupancy is the jobs that have some tables.
type occupancy struct {
	holder, builder uint64
	sharers         []uint64
	// closed says that no more may share the tables.
	closed bool
	// free counts the seats, for a batch that claims early.
	free int
}

// blocker is nil if it is the ticket's turn.
func (t Ticket) blocker(tx *kv.Tx) *Blocker {
	var stored Ticket
	if !tx.Get(ticketPrefix+t.ID, &stored) { // a list would not notice that the place is lost before the commit
		if blocker := t.backlogAhead(tx); blocker != nil {
			return blocker
		}
	}
	t.displaceHeirs(tx)
	if cmp.Or(stored.Place, t.Place) == stepPlace { // nobody can be ahead, so it need not lose to those who join
		return t.blockerIn(nil, t.occupancy(tx))
	}
	if t.isQueuedBatch(tx) {
		queue := stored.readQueueAhead(tx)
		t.queueLength = len(queue)
		return t.blockerIn(queue, t.occupancy(tx))
	}
	return t.blockerIn(readQueue(tx), t.occupancy(tx))
}

// joinedKey is written with every ticket. To depend on it costs the metas less than to depend on each of them.
const joinedKey = "queue-joined"

// otherJoinedKey is written with every ticket but a batch's.
const otherJoinedKey = "queue-joined-other"

// readQueue returns the tickets. The commit fails if one is added meanwhile.
func readQueue(tx *kv.Tx) []*Ticket {
	tx.Get(joinedKey, nil)
	return peekQueue(tx)
}

// peekQueue returns the tickets in order of service.
func peekQueue(tx *kv.Tx) []*Ticket {
	entries, decoded := tx.PeekDecoded(ticketPrefix)
	if state, mirrored := decoded.(*State); mirrored {
		return state.Queue
	}
	queue := make([]*Ticket, len(entries))
	for i, entry := range entries {
		queue[i] = new(Ticket)
		tx.Decode(entry, queue[i])
	}
	slices.SortStableFunc(queue, byPlace)
	return queue
}

func (t Ticket) put(tx *kv.Tx) {
	tx.Put(ticketPrefix+t.ID, t)
	tx.Put(joinedKey, true)
	if !t.isBatch() {
		tx.Put(otherJoinedKey, true)
	}
	if t.Place == stepPlace {
		t.announceStep(tx)
	}
}

func (t Ticket) occupancy(tx *kv.Tx) (o occupancy) {
	sharersOf := Sharers
	if t.queueLength > 0 {
		sharersOf = peekSharers
	}
	for _, name := range t.Names {
		for _, id := range resolve(tx, name) {
			tx.Get(claimKey(id), &o.holder)
			tx.Get(reservationKey(id), &o.builder)
			o.sharers = append(o.sharers, sharersOf(tx, id)...)
			if len(o.sharers) == 0 || !t.Shares || t.Job == o.builder {
				continue
			}
			table, _ := getTable(tx, id)
			// The index of a build that has failed goes with the last sharer, so there must be a last.
			// A brief load does not put that off while one from the build's time is still there.
			draining := o.builder == 0 && table.IsUnfinished() && (!t.Brief || !t.PassesBuild || !outlastedBuild(tx, id, o.sharers[0]))
			o.closed = len(o.sharers) >= seats(table.Shards, t.queueLength) || draining || t.readsRowsBeside(tx, table, o.sharers)
			if t.queueLength > 0 && t.early {
				o.free = seats(table.Shards, t.queueLength) - len(o.sharers)
			}
		}
	}
	return o
}

// readsRowsBeside reports whether the ticket's job and a sharer could each change rows that the other has read.
// Two corrections meet as rivals if they do. A DELETE stages its keys only after it has read their rows.
func (t Ticket) readsRowsBeside(tx *kv.Tx, table *schema.Table, sharers []uint64) bool {
	corrects := func(id uint64) bool {
		sharer, _ := activeJob(tx, id)
		return sharer.Corrects
	}
	anotherRemoves := table.Removing != nil && table.Removing.Job != t.Job
	return (t.Removes || t.Corrects) && anotherRemoves || t.Removes && slices.ContainsFunc(sharers, corrects)
}

// blockerIn is blocker for a queue and the jobs that have the ticket's tables.
// Those who wait for a build to end hold up nobody who may pass it, or every load would wait for the whole build.
// They keep their places, and so come first once it has ended.
func (t Ticket) blockerIn(queue []*Ticket, o occupancy) *Blocker {
	if i := slices.IndexFunc(queue, func(other *Ticket) bool { return other.ID == t.ID }); i >= 0 {
		t.Place, t.GaveWayAt = queue[i].Place, queue[i].GaveWayAt
	}
	waitsAnyway := func(other *Ticket) bool {
		return other.WaitsElsewhere || slices.ContainsFunc(other.Behind, func(job uint64) bool { return slices.Contains(o.sharers, job) })
	}
	waitsForBuild := func(other *Ticket) bool {
		return !other.PassesBuild && (o.builder != 0 || t.passesPausedUpTo(queue, other.Place))
	}
	ahead := t.ahead(queue, func(other *Ticket) bool {
		slipsBy := t.Brief && (!other.Brief || other.Corrects) && waitsAnyway(other)
		if other.Listing {
			return !other.Removes || !t.writesRows()
		} else if other.GaveWayAt != 0 {
			return (o.builder != 0 || other.WaitsElsewhere || slipsBy) && t.mayOvertake(*other)
		}
		return waitsForBuild(other) || slipsBy
	})
	behind := func(job uint64, what string) *Blocker { return &Blocker{Job: job, What: what, Waiters: len(ahead)} }
	if o.holder != 0 {
		return behind(o.holder, "")
	}
	if o.builder != 0 && !t.PassesBuild {
		return behind(o.builder, "")
	}
	if len(o.sharers) > 0 && (!t.Shares || o.closed) {
		return behind(o.sharers[0], "")
	}
	if ahead != nil && !t.followsAtOnce(ahead, o.free) {
		return behind(ahead[0].Job, ahead[0].What)
	}
	return nil
}

func (t Ticket) writesRows() bool {
	return slices.Contains([]Kind{Import, Insert, Update, Delete, Undo}, Kind(t.What))
}

// passesPausedUpTo reports whether a paused build that t may pass has a place, or an earlier one.
func (t Ticket) passesPausedUpTo(queue []*Ticket, place int64) bool {
	for i := 0; i < len(queue) && queue[i].Place <= place; i++ {
		if queue[i].Paused && t.PassesBuild && queue[i].Names[0].overlaps(t.Names...) {
			return true
		}
	}
	return false
}

func byPlace(a, b *Ticket) int {
	return cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(a.GaveWayAt, b.GaveWayAt))
}

func (t *Ticket) precedes(other *Ticket) bool {
	order := byPlace(t, other)
	return order < 0 || order == 0 && t.isBatch() && other.isBatch() && t.ID < other.ID
}

// ahead returns up to FarBack tickets of the queue that are served before t, other than those that it passes.
func (t Ticket) ahead(queue []*Ticket, passes func(*Ticket) bool) (ahead []*Ticket) {
	for _, other := range queue {
		if len(ahead) == FarBack || t.Place != 0 && !other.precedes(&t) {
			break
		}
		overlaps := func(name Name) bool { return name.overlaps(other.Names...) }
		if slices.ContainsFunc(t.Names, overlaps) && !passes(other) {
			ahead = append(ahead, other)
		}
	}
	return ahead
}

// wait joins the queue, or keeps the place. Places differ, since blocker read
// the queue, and of two that join from one snapshot only one commits. For batches, see backlogAhead.
func (t Ticket) wait(tx *kv.Tx) (since time.Time) {
	var stored Ticket
	if !tx.Get(ticketPrefix+t.ID, &stored) || stored.Listing {
		// One that has given way still keeps batches off the rows that it removes.
		if t.Patient && !t.isBatch() && (!t.Removes || t.GaveWayAt != 0) {
			t.Behind = t.occupancy(tx).sharers
		}
		t.Place = cmp.Or(stored.Place, t.Place, tx.Revision())
		t.put(tx)
		return t.Since
	}
	// 0.3.0 stored no names. The wait of a job whose place was kept for it begins when it asks again.
	if stored.Names == nil || stored.Since.IsZero() && !t.Since.IsZero() || stored.WaitsElsewhere != t.WaitsElsewhere {
		stored.Names, stored.Tables, stored.WaitsElsewhere = t.Names, nil, t.WaitsElsewhere
		if stored.Since.IsZero() {
			stored.Since = t.Since
		}
		stored.put(tx)
	}
	return stored.Since
}

// Migration is a schema change that waits its turn at the fence. It knows tables only
// by name, so it acts on those that have the names when its turn comes.
type Migration struct {
	what  string
	names []Name
	apply func(*kv.Tx) error
	turn  Turn
}

// errLostPlace ends a waiter. If it queued again, it would act after statements that arrived later.
var errLostPlace = fault.New(fault.Unavailable, "the statement lost its place in the queue while its node was out of touch, and has changed nothing: try again")

// lost reports whether the ticket was in the queue and is no longer. Its receipt says so too, until that expires.
func (t Ticket) lost(tx *kv.Tx) bool { return t.Queued && !tx.Get(ticketPrefix+t.ID, nil) }

// Migrate applies m if it is the ticket's turn and the permit still holds. Before its turn it queues the
// ticket, and returns what that waits for. The caller repeats it, with the same ticket ID, until there
// is no blocker; a repeat after m was applied does nothing. After an error, or to give up, it calls Leave.
func Migrate(tx *kv.Tx, ticket Ticket, m Migration, permit Permit) (*Blocker, error) {
	if applied, found := receipt(tx, ticket.ID); found {
		if applied == 0 {
			return nil, errLostPlace
		}
		return nil, nil
	}
	if err := checkVisible(m.names...); err != nil {
		return nil, err
	}
	ticket.What, ticket.Names = m.what, m.names
	if held, found := m.turn.pass(tx); found {
		ticket.Place = held.Place
	} else if ticket.Queued = ticket.Queued || m.turn != ""; ticket.lost(tx) {
		return nil, errLostPlace
	}
	if blocker := ticket.blocker(tx); blocker != nil {
		ticket.wait(tx)
		return blocker, nil
	}
	if err := permit.check(tx); err != nil {
		return nil, err
	}
	if err := m.apply(tx); err != nil {
		return nil, err
	}
	tx.Delete(ticketPrefix + ticket.ID)
	tx.Put(receiptPrefix+ticket.ID, 1)
	return nil, nil
}

// Leave gives up a migration's place, and reports whether it had been applied after all. If not, it
// never will be: the receipt stops a Migrate that is still on its way. A repeat gives the same answer.
func Leave(tx *kv.Tx, ticket string) (applied bool) {
	thaw(tx, Turn(ticket))
	result, found := receipt(tx, ticket)
	if !found {
		tx.Delete(ticketPrefix + ticket)
		tx.Put(receiptPrefix+ticket, 0)
	}
	return result != 0
}

// DropTicket takes a waiter whose lease has lapsed out of the queue, for good: if it comes back, it is Unavailable.
func DropTicket(tx *kv.Tx, ticket string) {
	if tx.Get(ticketPrefix+ticket, nil) {
		Leave(tx, ticket)
	}
}
