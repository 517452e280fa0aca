package source

import (
	"context"
	"slices"
	"sync"

	"bulkhead/internal/base/delay"
)

// defaultMemory stands in for a Config.Memory of 0.
const defaultMemory = 4 << 30

// Readers share one in sharedPart of Config.Memory.
const sharedPart = 4

// Lease is one reader's part of the memory that a node's readers share for
// unusually large needs: long rows, compression windows and Parquet pages.
// Many readers that meet such files take turns, so the node's budget holds.
type Lease struct {
	shared *sharedMemory
	mu     sync.Mutex // a file may be decompressed ahead of its rows
	held   int64      // guarded by shared.mu
}

// NewLease returns a lease that holds nothing.
func (s *Sources) NewLease() *Lease { return &Lease{shared: s.shared} }

// Limit is all the memory that there is to share.
func (l *Lease) Limit() int64 { return l.shared.size }

// Ceiling is what the one reader that holds all of Limit may really use, if it cannot do with less.
func (l *Lease) Ceiling() int64 { return l.Limit() * sharedPart }

// Grow waits until the lease holds n more bytes, or all that there is. It keeps what it has meanwhile.
func (l *Lease) Grow(ctx context.Context, n int64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.shared.ask(l, n)
	select {
	case <-r.granted:
		return nil
	default:
	}
	defer delay.Begin(ctx, delay.Memory)()
	select {
	case <-r.granted:
		return nil
	case <-ctx.Done():
		l.shared.withdraw(r)
		return ctx.Err()
	}
}

// Release gives back all that the lease holds.
func (l *Lease) Release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := l.shared
	m.mu.Lock()
	defer m.mu.Unlock()
	m.free, l.held = m.free+l.held, 0
	if m.debtor == l {
		m.debtor = nil
	}
	m.serve()
}

// sharedMemory is what the leases take from. Readers that wait while they hold some could wait for each
// other, so one of them at a time may run into debt. Nobody else gets any until that is paid back.
type sharedMemory struct {
	size int64

	mu     sync.Mutex
	free   int64
	debtor *Lease
	// waiting has those that hold some ahead of those that hold none.
	waiting []*request
}

type request struct {
	lease   *Lease
	more    int64
	granted chan struct{}
}

func (m *sharedMemory) ask(l *Lease, n int64) *request {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := &request{l, min(n, m.size-l.held), make(chan struct{})}
	if r.more == 0 || m.debtor == l {
		m.grant(r)
		return r
	}
	place := len(m.waiting)
	for l.held > 0 && place > 0 && m.waiting[place-1].lease.held == 0 {
		place--
	}
	m.waiting = slices.Insert(m.waiting, place, r)
	m.serve()
	return r
}

func (m *sharedMemory) withdraw(r *request) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting = slices.DeleteFunc(m.waiting, func(other *request) bool { return other == r })
	m.serve()
}

// serve grants requests in their order, as far as it can.
func (m *sharedMemory) serve() {
	if m.free >= 0 {
		m.debtor = nil
	}
	for len(m.waiting) > 0 {
		r := m.waiting[0]
		if r.more > m.free {
			if r.lease.held == 0 || m.debtor != nil {
				return
			}
			m.debtor = r.lease
		}
		m.waiting = slices.Delete(m.waiting, 0, 1)
		m.grant(r)
	}
}

func (m *sharedMemory) grant(r *request) {
	m.free, r.lease.held = m.free-r.more, r.lease.held+r.more
	close(r.granted)
}
