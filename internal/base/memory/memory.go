// Package memory shares a number of bytes between the statements and transactions of a node.
//
// Each takes what it keeps from an Account. While the budget is more than half used, only the
// oldest running account grows and the others wait, so that one of them always finishes.
// A few small ones pass. Work that moves is waited for, however slow it is.
package memory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
)

const (
	// step is how much an account takes from the budget at a time. It has its first step
	// for nothing, so a full node still serves small statements.
	step = 64 << 10
	// patience is how long an idle statement is waited for.
	patience = 10 * time.Second
	// longestIdle is how long an account keeps its turn while it waits for its client.
	longestIdle = 100 * time.Millisecond
	// longestPause is how long after its last statement an open transaction is still waited for.
	longestPause = time.Second

	// smallShare is the part of the limit that an account may take out of turn. Such accounts have twice that between them.
	smallShare     = 8
	overdraftShare = 16
	// commitShare is the part of the limit that commits in progress may take.
	commitShare = 3

	erOutOfMemory = 1038
)

// ErrTooLarge is in the error of work that would not fit even alone.
var ErrTooLarge = errors.New("the statement or its transaction needs more")

// ErrBusy is in the error of work that might have fitted, had other work not held the memory.
var ErrBusy = errors.New("other statements and open transactions hold this node's --memory")

// ErrEvicted is an ErrBusy of work that had to give its memory to older work. Next time it will be older itself.
var ErrEvicted = fmt.Errorf("%w", ErrBusy)

// Budget is safe for concurrent use.
type Budget struct {
	limit int64
	// commits has the bytes of Account.Commit.
	commits *semaphore.Weighted

	mu   sync.Mutex
	used int64
	// holders have taken memory or wait for it, oldest first.
	holders []*Account
	// arrivals counts the places that were given.
	arrivals uint64
	changed  chan struct{}
}

// NewBudget returns a budget of limit bytes.
func NewBudget(limit int64) *Budget {
	return &Budget{limit: limit, commits: semaphore.NewWeighted(limit / commitShare), changed: make(chan struct{})}
}

// Account is what one connection holds. It is safe for concurrent use.
type Account struct {
	budget *Budget
	guest  bool

	mu   wait.Mutex
	kept int64

	// The budget's mutex guards these. taken is written under both.
	taken                     int64
	running, waiting, evicted bool
	idleSince                 time.Time
	// sentRows is set once the running statement cannot start again.
	sentRows bool
	// lasting is the part of taken that is not worth waiting for.
	lasting  int64
	retained int64
	// place is its age among the holders, or 0. A statement keeps it while it starts again, or gives all its memory back for a moment.
	place uint64
}

// NewAccount returns an empty account.
func (b *Budget) NewAccount() *Account { return &Account{budget: b} }

// NewGuest returns an account for work that another node has asked for. That never waits, and so takes no turn.
func (b *Budget) NewGuest() *Account { return &Account{budget: b, guest: true, running: true} }

// Grow adds n bytes, and may wait for them. If they cannot be had, it adds nothing and returns error 1038.
func (a *Account) Grow(ctx context.Context, n int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if short := a.kept + n - a.taken - step; short > 0 {
		if err := a.budget.take(ctx, a, short+step); err != nil {
			return err
		}
		TakeTurn(int(n))()
		AwaitCollector()
	}
	a.kept += n
	return nil
}

// TryGrow adds n bytes if that needs no wait, and leaves the oldest account some room.
func (a *Account) TryGrow(n int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if short := a.kept + n - a.taken - step; short > 0 {
		b := a.budget
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.used+short+step > b.limit/4*3 {
			return false
		}
		if a.taken == 0 {
			b.enter(a)
		}
		b.used, a.taken = b.used+short+step, a.taken+short+step
	}
	a.kept += n
	return true
}

// Commit runs a commit that needs n more bytes for a while, in its turn. It is never refused, and a small one never waits.
// A commit that waits has no locks yet, so those that run cannot be waiting for it.
func (a *Account) Commit(ctx context.Context, n int64, commit func(context.Context) error) error {
	if b := a.budget; n > step {
		share := min(n, b.limit/commitShare)
		if err := b.commits.Acquire(ctx, share); err != nil {
			return err
		}
		defer b.commits.Release(share)
		holdBack(ctx, n)
		TakeTurn(int(share))()
		AwaitCollector()
	}
	return commit(ctx)
}

// TooLarge is the error of an account that needs more than its budget has.
func (a *Account) TooLarge() error {
	return fault.New(fault.BadInput, "%w than the %s that this node's --memory leaves for SQL: "+
		"sort, group, join or write fewer rows", ErrTooLarge, humanize.IBytes(uint64(a.budget.limit))).WithCode(erOutOfMemory)
}

// Holds reports whether the account has any of the budget.
func (a *Account) Holds() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.taken > 0
}

// Shrink gives back n bytes.
func (a *Account) Shrink(n int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.kept -= n; a.taken <= a.kept {
		return
	}
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.setTaken(a, max(a.kept-step, 0))
}

// Persist says that the account keeps all that it has while it tries again, so nobody waits for those bytes.
func (a *Account) Persist() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.lasting = a.taken
	a.budget.wake()
}

// SentRows says that an eviction would fail the running statement, so it is the last to be evicted.
func (a *Account) SentRows() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.sentRows = true
}

// Retain says that n more of the account's bytes outlast its statements and transactions.
func (a *Account) Retain(n int64) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.retained += n
}

// SetRunning tells whether the account's owner has a statement. Others wait only briefly for the memory of one that has none.
// One that is left with only what it retains goes to the back of the line.
func (a *Account) SetRunning(running bool) {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.running, a.idleSince, a.sentRows = running, (time.Time{}), false; running {
		return
	}
	if a.idleSince = time.Now(); a.taken > 0 && a.retained > 0 && a.taken <= a.retained+step {
		a.lasting, a.place, b.holders = a.taken, 0, slices.DeleteFunc(b.holders, func(h *Account) bool { return h == a })
		b.enter(a)
		b.wake()
	} else if a.taken == 0 {
		a.place = 0
	}
}

// enter makes an account a holder.
func (b *Budget) enter(a *Account) {
	if a.place == 0 {
		b.arrivals++
		a.place = b.arrivals
	}
	at, _ := slices.BinarySearchFunc(b.holders, a.place, func(h *Account, place uint64) int { return cmp.Compare(h.place, place) })
	b.holders = slices.Insert(b.holders, at, a)
}

// SetIdle tells whether the statement, if there is one, is waiting for its client, a lock or a job. If that lasts, the next oldest has its turn.
func (a *Account) SetIdle(idle bool) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	if !a.running {
		return
	}
	if a.idleSince = (time.Time{}); idle {
		a.idleSince = time.Now()
	}
}

func (a *Account) takesTurn() bool {
	return !a.guest && (a.idleSince.IsZero() || time.Since(a.idleSince) < longestIdle)
}

func (b *Budget) setTaken(a *Account, taken int64) {
	b.used, a.taken, a.lasting = b.used+taken-a.taken, taken, min(a.lasting, taken)
	if taken == 0 {
		if b.holders = slices.DeleteFunc(b.holders, func(h *Account) bool { return h == a }); !a.running {
			a.place = 0
		}
	}
	b.wake()
}

func (b *Budget) wake() {
	close(b.changed)
	b.changed = make(chan struct{})
}

func (b *Budget) take(ctx context.Context, a *Account, n int64) (err error) {
	if a.taken+n > b.limit {
		return a.TooLarge()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.taken == 0 {
		b.enter(a)
	}
	began := time.Now()
	for waited := false; err == nil; waited = true {
		oldest := b.holders[slices.IndexFunc(b.holders, func(h *Account) bool { return h == a || h.takesTurn() })]
		next := b.holders[slices.IndexFunc(b.holders, func(h *Account) bool { return h == a || h.waiting })]
		if next == a && b.used+n <= b.limit/2 || oldest == a && b.used+n <= b.limit+b.overdraft(a) ||
			b.used+n <= b.limit && !oldest.waiting && b.staysSmall(a, n) {
			if b.used, a.taken = b.used+n, a.taken+n; waited {
				b.wake() // for the next in line
			}
			return nil
		}
		if !waited && a.taken > 0 && oldest.waiting {
			b.wake() // the oldest may have found nobody to evict
		}
		if oldest == a && !b.makeRoom(a, n, began) {
			err = ErrBusy
		} else {
			err = b.await(ctx, a)
		}
	}
	b.setTaken(a, a.taken)
	if errors.Is(err, ErrBusy) {
		return Refusal(err)
	}
	return err
}

// Refusal is what a client gets for an ErrBusy.
func Refusal(busy error) error {
	return fault.New(fault.BadInput, "%w: try again", busy).WithCode(erOutOfMemory)
}

// overdraft lets the oldest pass the limit by the little that waiters have who cannot start again. A grouping takes all that it can get.
func (b *Budget) overdraft(oldest *Account) (bytes int64) {
	for _, h := range b.holders {
		if h != oldest && h.sentRows && h.waiting {
			bytes += h.taken
		}
	}
	return min(bytes, b.limit/overdraftShare)
}

// staysSmall reports whether an account may have n more bytes out of turn.
func (b *Budget) staysSmall(a *Account, n int64) bool {
	small, together := b.limit/smallShare, n
	for _, h := range b.holders {
		if h.taken <= small {
			together += h.taken
		}
	}
	return a.taken+n <= small && together <= 2*small
}

// makeRoom reports whether n bytes will fit once the accounts that move have ended. If all of those wait for more, it evicts the youngest,
// and one that has sent rows only if there is no other.
func (b *Budget) makeRoom(oldest *Account, n int64, began time.Time) (hope bool) {
	var youngest *Account
	need, moves := oldest.taken+n, false
	for _, h := range b.holders {
		switch {
		case h == oldest || h.taken == 0:
		case h.waiting && !h.evicted:
			if need += h.lasting; youngest == nil || youngest.sentRows || !h.sentRows {
				youngest = h
			}
		case h.stalls(began):
			need += h.taken
		default:
			moves, need = true, need+h.lasting
		}
	}
	if need <= b.limit && !moves {
		youngest.evicted = true
		b.wake()
	}
	return need <= b.limit
}

// stalls reports whether an account is not worth waiting for any longer. What it waits for may be the waiter's own client.
func (a *Account) stalls(waitBegan time.Time) bool {
	if !a.running {
		return time.Since(a.idleSince) >= longestPause
	}
	return !a.idleSince.IsZero() && min(time.Since(a.idleSince), time.Since(waitBegan)) >= patience
}

// await unlocks the budget until something may have changed.
func (b *Budget) await(ctx context.Context, a *Account) (err error) {
	a.waiting = true
	if changed := b.changed; !a.evicted {
		b.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(longestIdle):
		}
		b.mu.Lock()
	}
	if a.evicted {
		err = ErrEvicted
	}
	a.waiting, a.evicted = false, false
	return err
}
