// Package precedence lets a statement that keeps losing reserve its rows, so that others' commits give way to it.
// It only ever refuses a commit, so nothing is wrong if a reservation is lost.
package precedence

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/data/mvcc"
)

// Lapse is how long a reservation lasts, unless it is sent again.
const Lapse = 3 * time.Second

// most bounds the work for each commit. The oldest statements have the reservations.
const most = 16

// Reservation has the ascending hashes of some rows. With none, it ends its owner's.
type Reservation struct {
	// Owner is when the statement began.
	Owner mvcc.Timestamp
	Rows  []uint32
}

// Book is safe for concurrent use, and its zero value is empty.
type Book struct {
	mu      sync.Mutex
	entries []entry
}

type entry struct {
	Reservation
	until time.Time
}

// Put replaces the reservation of the same owner.
func (b *Book) Put(r Reservation, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.entries = slices.DeleteFunc(b.entries, func(e entry) bool { return e.Owner == r.Owner || now.After(e.until) })
	if len(r.Rows) > 0 {
		b.entries = append(b.entries, entry{r, now.Add(Lapse)})
	}
	slices.SortFunc(b.entries, func(x, y entry) int { return cmp.Compare(x.Owner, y.Owner) })
	b.entries = b.entries[:min(len(b.entries), most)]
}

// Refuses reports whether an older statement has reserved one of a commit's rows. owner is 0 if that has no reservation.
func (b *Book) Refuses(owner mvcc.Timestamp, written []uint32, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.entries, func(e entry) bool {
		return (owner == 0 || e.Owner < owner) && now.Before(e.until) && slices.ContainsFunc(written, e.has)
	})
}

func (r Reservation) has(row uint32) bool {
	_, found := slices.BinarySearch(r.Rows, row)
	return found
}
