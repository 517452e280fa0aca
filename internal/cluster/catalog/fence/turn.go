package fence

import (
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
)

// A statement that is no job has a ticket only if it must wait, or must keep its turn. That lapses with its node's lease.

// Turn is the ID of a statement's ticket. A Migration or a Job can take that over, and is refused if it has lapsed.
// The zero Turn is no ticket.
type Turn string

// Request is a statement's call for its turn. The caller repeats it unchanged, but for Queued.
type Request struct {
	Turn  Turn
	Lease topology.Lease
	Since time.Time
	// Queued says that the statement has had a ticket, so that it must not take another.
	Queued bool
	// Arrival is that of a TRUNCATE, a DROP or a RENAME.
	Arrival order.Arrival `cbor:"-"`
}

// ErrLostPlace ends a waiter. If it queued again, it would act after statements that arrived later.
var ErrLostPlace = fault.New(fault.Unavailable, "the statement lost its place in the queue while its node was out of touch, and has changed nothing: try again")

// ticket returns the request's stored ticket, or else one that comes last.
func (r Request) ticket(tx *kv.Tx, role order.Role, what string, names []order.Name) (*order.Ticket, error) {
	if stored, found := getTicket(tx, string(r.Turn)); found {
		return stored, nil
	}
	if _, left := receipts.Find(tx, string(r.Turn)); left || r.Queued { // a receipt expires
		return nil, ErrLostPlace
	}
	if err := checkUpgraded(); err != nil && role != "" { // writes, which join with no role, go on
		return nil, err
	}
	ticket := &order.Ticket{ID: string(r.Turn), Number: order.Last, Names: names, Role: role, Lease: r.Lease, What: what, Since: r.Since}
	return ticket, tables.CheckVisible(names...)
}

// TakeTurn has the tables to itself for a statement that must read them before it can decide what to do. It returns what
// that waits for. The caller repeats it until there is no blocker, and later calls Leave.
func TakeTurn(tx *kv.Tx, r Request, role order.Role, what string, names []order.Name, permit access.Permit) (*order.Blocker, error) {
	ticket, err := r.ticket(tx, role, what, names)
	if err != nil {
		return nil, err
	}
	if err := r.acceptDrop(tx, ticket); err != nil {
		return nil, err
	}
	if blocker := takeTurn(tx, ticket, r.Since); blocker != nil {
		return blocker, nil
	}
	return nil, permit.Check(tx)
}

func takeTurn(tx *kv.Tx, ticket *order.Ticket, now time.Time) *order.Blocker {
	blocker := blockerOf(tx, ticket, now)
	if blocker != nil {
		wait(tx, ticket, now)
	} else {
		grant(tx, ticket)
	}
	return blocker
}

// pass takes the turn's ticket out of the queue, and returns it.
func (t Turn) pass(tx *kv.Tx) (*order.Ticket, error) {
	ticket, found := getTicket(tx, string(t))
	if !found {
		return nil, ErrLostPlace
	}
	tx.Delete(TicketKey(ticket.ID))
	return ticket, nil
}

// Migration is a schema change that waits its turn at the fence. It knows tables only
// by name, so it acts on those that have the names when its turn comes.
type Migration struct {
	what  string
	role  order.Role
	names []order.Name
	apply func(*kv.Tx) error
	turn  Turn
}

// In returns m, to be made in a turn that the statement has taken.
func (m Migration) In(turn Turn) Migration {
	m.turn = turn
	return m
}

// Migrate applies m if it is the request's turn and the permit still holds. Before its turn it queues the request, and
// returns what that waits for. The caller repeats it until there is no blocker; a repeat after m was applied does
// nothing. After an error, or to give up, it calls Leave.
func Migrate(tx *kv.Tx, r Request, m Migration, permit access.Permit) (*order.Blocker, error) {
	if applied, _ := receipts.Find(tx, string(r.Turn)); applied != 0 {
		return nil, nil
	}
	ticket, err := r.ticket(tx, m.role, m.what, m.names)
	if err != nil {
		return nil, err
	}
	placed := ticket
	if m.turn == "" {
		if err := r.acceptDrop(tx, ticket); err != nil {
			return nil, err
		}
		if blocker := blockerOf(tx, ticket, r.Since); blocker != nil {
			wait(tx, ticket, r.Since)
			return blocker, nil
		}
	} else if placed, err = m.turn.pass(tx); err != nil {
		return nil, err
	}
	if err := permit.Check(tx); err != nil {
		return nil, err
	}
	if m.role == order.Drop {
		noteVacated(tx, m.names, placed.Number)
	}
	if err := m.apply(tx); err != nil {
		return nil, err
	}
	tx.Delete(TicketKey(ticket.ID))
	receipts.Put(tx, ticket.ID, 1)
	return nil, nil
}

// Leave gives up a statement's ticket, and reports whether its migration had been applied after all. If not, it
// never will be: the receipt stops a Migrate that is still on its way. A repeat gives the same answer.
func Leave(tx *kv.Tx, ticket string) (applied bool) {
	thaw(tx, Turn(ticket))
	result, found := receipts.Find(tx, ticket)
	if !found {
		tx.Delete(TicketKey(ticket))
		tx.Delete(lentPrefix + ticket)
		receipts.Put(tx, ticket, 0)
	}
	return result != 0
}

// DropTicket takes a waiter whose lease has lapsed out of the queue, for good: if it comes back, it is Unavailable.
func DropTicket(tx *kv.Tx, ticket string) {
	if tx.Get(TicketKey(ticket), nil) {
		Leave(tx, ticket)
	}
}
