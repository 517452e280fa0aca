// Package delay measures what a job waits for on one node, so that the job can say why it is slow.
package delay

import (
	"context"
	"sync"
	"time"
)

// Cause is something that bulk work waits for.
type Cause int

// The causes.
const (
	Input Cause = iota
	Peers
	Replicas
	Memory
	RateLimit
	Statements
	Loads
	causes
)

func (c Cause) String() string {
	return [causes]string{
		"its input files", "data from other nodes", "the replicas' disks and links", "memory", "bulk_rate_limit", "statements, which go first",
		"imports, which go first",
	}[c]
}

// Name is the cause as one word, for logs.
func (c Cause) Name() string {
	return [causes]string{"input", "peers", "replicas", "memory", "rate_limit", "statements", "loads"}[c]
}

// Totals are a job's on one node.
type Totals struct {
	// Busy is the time in which it had any work there.
	Busy time.Duration
	// Wanted is the processor time that the work could have used, and Lost the parts of that in which it waited instead.
	Wanted time.Duration
	Lost   [causes]time.Duration
}

// Ledger adds up Totals. A wait costs nothing while other calls keep all cores busy. It is safe for concurrent use.
type Ledger struct {
	mu      sync.Mutex
	cores   int
	running int
	waiting [causes]int
	since   time.Time
	totals  Totals
}

type ledgerKey struct{}

// Run counts a call until ended is called. Its waits must use the context that is returned.
func (l *Ledger) Run(ctx context.Context, cores int) (_ context.Context, ended func()) {
	l.change(func() { l.running, l.cores = l.running+1, cores })
	return context.WithValue(ctx, ledgerKey{}, l), func() { l.change(func() { l.running-- }) }
}

// Begin counts a wait until ended is called. It does nothing outside a job.
func Begin(ctx context.Context, cause Cause) (ended func()) {
	l, ok := ctx.Value(ledgerKey{}).(*Ledger)
	if !ok {
		return func() {}
	}
	l.change(func() { l.waiting[cause]++ })
	return func() { l.change(func() { l.waiting[cause]-- }) }
}

// Totals returns those up to now.
func (l *Ledger) Totals() (totals Totals) {
	l.change(func() { totals = l.totals })
	return totals
}

// Running counts the calls that are under way.
func (l *Ledger) Running() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.running
}

// Waiting counts the waits for a cause that are under way.
func (l *Ledger) Waiting(cause Cause) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.waiting[cause]
}

// change books the time since the last change, and then makes one.
func (l *Ledger) change(apply func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.running > 0 {
		l.book(now.Sub(l.since))
	}
	l.since = now
	apply()
}

func (l *Ledger) book(elapsed time.Duration) {
	waits := 0
	for _, n := range l.waiting {
		waits += n
	}
	wanted := min(l.running, l.cores)
	// A call can have several waits at once, so there may be more waits than calls.
	idle := wanted - min(max(l.running-waits, 0), wanted)
	l.totals.Busy += elapsed
	l.totals.Wanted += elapsed * time.Duration(wanted)
	for cause, n := range l.waiting {
		if n > 0 {
			l.totals.Lost[cause] += elapsed * time.Duration(idle*n) / time.Duration(waits)
		}
	}
}
