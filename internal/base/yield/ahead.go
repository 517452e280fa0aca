package yield

import (
	"context"
	"time"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/wait"
)

// A night keeps several threads busy for each core, so on a node of one core any other goroutine gets about an eighth
// of it. That is too little for a tick, which hundreds of batches and nodes may be waiting for.

const (
	// lead is how long bulk work stays back after each pause of work that goes ahead. So that work holds nothing while it waits.
	lead = 10 * time.Millisecond
	// It runs for leastRun after longestStayBack, which keeps it going. A call that is shorter is never held up.
	longestStayBack, leastRun = 100 * time.Millisecond, 4 * time.Millisecond
	// With more than fewCores the work that goes ahead finds one, and to stop the others would waste them.
	fewCores = 2
)

type aheadKey struct{}

// Ahead is Exempt for short work that others wait for. While that keeps calling Pause, the gate's bulk work stays back.
func (g *Gate) Ahead(ctx context.Context) context.Context {
	return context.WithValue(Exempt(ctx), aheadKey{}, g)
}

// Precede keeps the gate's bulk work back until ended is called. It is for work that goes ahead and never waits, which on
// a crowded core may not even get to its next Pause within the lead.
func (g *Gate) Precede() (ended func()) {
	if g.budget.cores.Load() > fewCores {
		return func() {}
	}
	g.preceding.Add(1)
	return func() { g.preceding.Add(-1) }
}

// aheadFor returns how much longer bulk work should stay back, as far as can be told now.
func (g *Gate) aheadFor() time.Duration {
	if g.preceding.Load() > 0 {
		return lead
	}
	return time.Duration(g.aheadUntil.Load()) - g.now()
}

func noteAhead(ctx context.Context) {
	if g, ok := ctx.Value(aheadKey{}).(*Gate); ok && g.budget.cores.Load() <= fewCores {
		g.aheadUntil.Store(int64(g.now() + lead))
	}
}

// stayBack is not charged as work.
func (t *stretch) stayBack(ctx context.Context) {
	began := t.gate.now()
	if t.gate.aheadFor() <= 0 || began-time.Duration(t.resumed.Load()) < leastRun {
		return
	}
	defer delay.Begin(ctx, delay.Statements)()
	for {
		if left := min(t.gate.aheadFor(), began+longestStayBack-t.gate.now()); left <= 0 || !wait.Sleep(ctx, left) {
			break
		}
	}
	t.resumed.Store(int64(t.gate.now()))
	t.began.Add(int64(t.gate.now() - began))
}
