package worker

import (
	"context"
	"sync"
	"time"
)

// leastLull is longer than a node that has more to do goes without a task.
const leastLull = 25 * time.Millisecond

// lulls tells when a session has run out of tasks. It is safe for concurrent use.
type lulls struct {
	mu      sync.Mutex
	running int
	// changes counts the tasks' beginnings and ends.
	changes int
	// next is closed by the next lull. It is nil during one, and before the first task.
	next chan struct{}
}

// during notes that a task runs, until ended is called.
func (l *lulls) during() (ended func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.running, l.changes = l.running+1, l.changes+1; l.next == nil {
		l.next = make(chan struct{})
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.running, l.changes = l.running-1, l.changes+1; l.running == 0 {
			changes := l.changes
			time.AfterFunc(leastLull, func() { l.beginUnlessChanged(changes) })
		}
	}
}

func (l *lulls) beginUnlessChanged(changes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.changes == changes {
		close(l.next)
		l.next = nil
	}
}

// coming returns a channel that the next lull closes, or nil during one.
func (l *lulls) coming() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.next
}

// await returns in a lull, or once patience or ctx has ended.
func (l *lulls) await(ctx context.Context, patience time.Duration) {
	if lull := l.coming(); lull != nil {
		select {
		case <-lull:
		case <-time.After(patience):
		case <-ctx.Done():
		}
	}
}
