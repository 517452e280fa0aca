// Package rowqueue has the writers of one row wait for each other, so that they need not fail at COMMIT.
//
// A queue only saves retries. The shards still decide every conflict, so no answer depends on it: the elected
// meta keeps the queues in memory, a new one starts with none, and a transaction that is quiet for long loses its places.
package rowqueue

import (
	"context"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/data/mvcc"
)

const (
	// Lapse is how long a transaction keeps its places after it last asked for a row.
	Lapse = 2 * time.Second
	// pollTime is the longest that one request waits. It is short of the time after which a caller tries another meta.
	pollTime = 250 * time.Millisecond
	// commitSlots keeps it rare that two rows share one, which costs a statement a look at the shards.
	commitSlots = 1 << 16
)

// Row is the hash of a key.
type Row uint64

// Owner is a random number that names a transaction.
type Owner uint64

// Request asks for rows, in their order. It is sent again until it has an outcome.
type Request struct {
	Owner Owner
	Rows  []Row
}

// Outcome is the answer to a Request. If none of its flags is set, the owner is still in a queue.
type Outcome struct {
	Held, Deadlock bool
	// No earlier holder of any of the rows has committed after LastCommit, which may be the commit of another row.
	LastCommit mvcc.Timestamp
	// SureCommit is the latest commit that is known to be such a holder's, or 0.
	SureCommit mvcc.Timestamp `cbor:",omitempty"`
}

// Departure ends a transaction. It names the rows again, since the transaction may have lost its places.
type Departure struct {
	Owner Owner
	Rows  []Row
	// Commit is 0 after a rollback.
	Commit mvcc.Timestamp
}

// Queues has a queue for each row that is held. Its zero value is empty, and it is safe for concurrent use.
type Queues struct {
	mu sync.Mutex
	// rows has each row's holder, and then its waiters.
	rows      map[Row][]*transaction
	owners    map[Owner]*transaction
	committed [commitSlots]commit
}

// commit is the latest among those of the rows that share a slot.
type commit struct {
	row Row
	at  mvcc.Timestamp
}

type transaction struct {
	owner Owner
	held  []Row
	// awaited is the row in whose queue it waits, while granted is not nil.
	awaited Row
	granted chan struct{}
	lapse   *time.Timer
}

// Take returns once the owner holds all the rows, or would wait for itself, or has waited for a moment.
func (q *Queues) Take(ctx context.Context, r Request) Outcome {
	ctx, cancel := context.WithTimeout(ctx, pollTime)
	defer cancel()
	for {
		outcome, granted := q.advance(r)
		if granted == nil {
			return outcome
		}
		select {
		case <-granted:
		case <-ctx.Done():
			return Outcome{}
		}
	}
}

// advance takes the rows that are free, and returns a channel to wait on for the first that is not.
func (q *Queues) advance(r Request) (outcome Outcome, granted <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := q.renew(r.Owner)
	for _, row := range r.Rows {
		queue := q.rows[row]
		switch {
		case len(queue) == 0:
			q.rows[row], t.held = []*transaction{t}, append(t.held, row)
		case queue[0] == t:
		case t.granted != nil && t.awaited == row:
			return Outcome{}, t.granted
		default:
			q.stopWaiting(t)
			if q.waitsFor(queue[0], t) {
				return Outcome{Deadlock: true}, nil
			}
			q.rows[row], t.awaited, t.granted = append(queue, t), row, make(chan struct{})
			return Outcome{}, t.granted
		}
		last := q.committed[row%commitSlots]
		if outcome.LastCommit = max(outcome.LastCommit, last.at); last.row == row {
			outcome.SureCommit = max(outcome.SureCommit, last.at)
		}
	}
	outcome.Held = true
	return outcome, nil
}

// renew finds or adds an owner, and puts off its lapse.
func (q *Queues) renew(owner Owner) *transaction {
	if t := q.owners[owner]; t != nil {
		t.lapse.Reset(Lapse)
		return t
	}
	if q.owners == nil {
		q.owners, q.rows = map[Owner]*transaction{}, map[Row][]*transaction{}
	}
	t := &transaction{owner: owner, lapse: time.AfterFunc(Lapse, func() { q.Leave(Departure{Owner: owner}) })}
	q.owners[owner] = t
	return t
}

// waitsFor follows holders from one to the next. It ends, since no wait that would close a circle is ever added.
func (q *Queues) waitsFor(from, to *transaction) bool {
	for from != to && from.granted != nil {
		from = q.rows[from.awaited][0]
	}
	return from == to
}

func (q *Queues) stopWaiting(t *transaction) {
	if t.granted != nil {
		q.rows[t.awaited] = slices.DeleteFunc(q.rows[t.awaited], func(waiter *transaction) bool { return waiter == t })
		t.granted = nil
	}
}

// Leave passes each of the owner's rows to its first waiter.
func (q *Queues) Leave(d Departure) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, row := range d.Rows {
		if slot := &q.committed[row%commitSlots]; d.Commit > slot.at {
			*slot = commit{row, d.Commit}
		}
	}
	t := q.owners[d.Owner]
	if t == nil {
		return
	}
	delete(q.owners, d.Owner)
	t.lapse.Stop()
	q.stopWaiting(t)
	for _, row := range t.held {
		waiters := q.rows[row][1:]
		if len(waiters) == 0 {
			delete(q.rows, row)
			continue
		}
		next := waiters[0]
		close(next.granted)
		q.rows[row], next.held, next.granted = waiters, append(next.held, row), nil
	}
}
