package imports

import (
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/plan"
)

// longestGulp is about a round trip of a listing.
const longestGulp = 250 * time.Millisecond

// gulps passes the tasks of a listing on many at a time. Dealt page by page, each task would take a call of its own, and
// on a fleet those leave the coordinator's core no time for the pages that most nodes are waiting for.
type gulps struct {
	// enough tasks need not wait for more.
	enough int
	pass   func(tasks []plan.Assignment)

	mu    wait.Mutex
	held  []plan.Assignment
	due   *time.Timer
	begun bool
}

// add lets the first tasks through at once, since the next page is a round trip away.
func (g *gulps) add(tasks []plan.Assignment, last bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch g.held = append(g.held, tasks...); {
	case last || !g.begun || len(g.held) >= g.enough:
		g.flush()
	case g.due == nil && len(g.held) > 0:
		g.due = time.AfterFunc(longestGulp, func() { g.add(nil, true) })
	}
}

func (g *gulps) flush() {
	if g.due != nil {
		g.due.Stop()
		g.due = nil
	}
	if len(g.held) > 0 {
		g.pass(g.held)
		g.held, g.begun = nil, true
	}
}
