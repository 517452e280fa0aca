package source

import (
	"context"
	"sync"
	"sync/atomic"
)

// defaultMemory stands in for a Config.Memory of 0.
const defaultMemory = 4 << 30

// Readers share one in sharedPart of Config.Memory.
const sharedPart = 4

// Lease is one reader's part of the memory that a node's readers share for
// unusually large needs: long rows, compression windows and Parquet pages.
// Many readers that meet such files take turns, so the node's budget holds.
type Lease struct {
	sources *Sources
	mu      sync.Mutex // a file may be decompressed ahead of its rows
	held    int64
}

// NewLease returns a lease that holds nothing.
func (s *Sources) NewLease() *Lease { return &Lease{sources: s} }

// Limit is all the memory that there is to share.
func (l *Lease) Limit() int64 { return l.sources.sharedSize }

// Ceiling is what the one reader that holds all of Limit may really use, if it cannot do with less.
func (l *Lease) Ceiling() int64 { return l.Limit() * sharedPart }

type waitsKey struct{}

// CountingWaits returns a context whose readers count in waiting while they wait for their leases.
func CountingWaits(ctx context.Context, waiting *atomic.Int64) context.Context {
	return context.WithValue(ctx, waitsKey{}, waiting)
}

// Grow waits until the lease holds n more bytes, or all that there is.
func (l *Lease) Grow(ctx context.Context, n int64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	want := min(l.held+n, l.Limit())
	if want == l.held || l.sources.shared.TryAcquire(want-l.held) { // which fails behind a waiter, even for nothing
		l.held = want
		return nil
	}
	l.release() // two readers that waited while holding could wait for each other
	if waiting, ok := ctx.Value(waitsKey{}).(*atomic.Int64); ok {
		waiting.Add(1)
		defer waiting.Add(-1)
	}
	if err := l.sources.shared.Acquire(ctx, want); err != nil {
		return err
	}
	l.held = want
	return nil
}

// Release gives back all that the lease holds.
func (l *Lease) Release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.release()
}

func (l *Lease) release() {
	if l.held > 0 {
		l.sources.shared.Release(l.held)
		l.held = 0
	}
}
