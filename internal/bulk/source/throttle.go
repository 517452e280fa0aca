package source

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// While a store refuses, a node tries one request after each pause, which doubles from the least to the most.
const leastPause, mostPause = 20 * time.Millisecond, 160 * time.Millisecond

// shedAfter is how long a store may take none of a node's requests before the node suspects its own open ones.
const shedAfter = 2 * time.Second

// Once the oldest request has had stuckAfter refusals, the store may be refusing only its key. Others are then tried too.
const stuckAfter = 24

// throttle queues a node's reads while the store asks it to slow down. Were each to back off by itself, a reader
// would wait out the longest pause among its files while the store had room. The oldest request
// goes first, since it is needed first, and each that is served lets two more go.
type throttle struct {
	mu      sync.Mutex
	tickets uint64
	queue   []waiter // by ticket
	// timer is set while there is a queue.
	timer  *time.Timer
	pause  time.Duration
	served time.Time
	// open has the downloads that hold a reply.
	open sync.Map
}

type waiter struct {
	ticket   uint64
	refusals int
	come     chan struct{}
}

// do sends a request until the store takes it, or has taken none of the node's for retryFor.
func (t *throttle) do(ctx context.Context, address string, request func() error) error {
	t.mu.Lock()
	t.tickets++
	ticket, start, wait := t.tickets, time.Now(), len(t.queue) > 0
	t.mu.Unlock()
	for refusals := 0; ; refusals++ {
		if wait || refusals > 0 {
			if err := t.await(ctx, ticket, refusals); err != nil {
				return err
			}
		}
		err := request()
		if !refusalIn(err).slowDown() {
			t.pass(err == nil)
			return err
		}
		t.mu.Lock()
		starved := min(time.Since(start), time.Since(t.served))
		t.mu.Unlock()
		if starved > retryFor {
			t.pass(false)
			return describe(address, err)
		} else if starved > shedAfter {
			for d := range t.open.Range {
				d.(*download).shed()
			}
		}
	}
}

func (t *throttle) await(ctx context.Context, ticket uint64, refusals int) error {
	mine := waiter{ticket, refusals, make(chan struct{})}
	t.mu.Lock()
	at, _ := slices.BinarySearchFunc(t.queue, ticket, func(other waiter, ticket uint64) int { return int(other.ticket - ticket) })
	if t.queue = slices.Insert(t.queue, at, mine); t.timer == nil {
		t.probeLater()
	}
	t.mu.Unlock()
	select {
	case <-mine.come:
		return nil
	case <-ctx.Done():
		t.mu.Lock()
		defer t.mu.Unlock()
		t.queue = slices.DeleteFunc(t.queue, func(other waiter) bool { return other == mine })
		return ctx.Err()
	}
}

func (t *throttle) probeLater() {
	t.pause = min(max(2*t.pause, leastPause), mostPause)
	t.timer = time.AfterFunc(t.pause/2+rand.N(t.pause), func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.timer = nil
		if t.release(1); len(t.queue) > 0 {
			t.probeLater()
		}
	})
}

// pass follows a request that is done with the queue.
func (t *throttle) pass(served bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if served {
		t.pause, t.served = 0, time.Now()
	}
	t.release(2)
}

func (t *throttle) release(n int) {
	n = min(n, len(t.queue))
	isStuck := n > 0 && t.queue[0].refusals >= stuckAfter
	for _, next := range t.queue[:n] {
		close(next.come)
	}
	t.queue = slices.Delete(t.queue, 0, n)
	for ; isStuck && n > 0 && len(t.queue) > 0; n-- {
		other := slices.MinFunc(t.queue, func(a, b waiter) int { return a.refusals - b.refusals })
		close(other.come)
		t.queue = slices.DeleteFunc(t.queue, func(w waiter) bool { return w == other })
	}
}
