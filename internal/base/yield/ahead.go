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
	// longestStayBack, at each of its own pauses, keeps it going.
	longestStayBack = 40 * time.Millisecond
	// With more than fewCores the work that goes ahead finds one, and to stop the others would waste them.
	fewCores = 2
)

type aheadKey struct{}

// Ahead is Exempt for short work that others wait for. While that keeps calling Pause, the gate's bulk work stays back.
func (g *Gate) Ahead(ctx context.Context) context.Context {
	return context.WithValue(Exempt(ctx), aheadKey{}, g)
}

func noteAhead(ctx context.Context) {
	if g, ok := ctx.Value(aheadKey{}).(*Gate); ok && g.budget.cores.Load() <= fewCores {
		g.aheadUntil.Store(int64(g.now() + lead))
	}
}

// stayBack is not charged as work.
func (t *stretch) stayBack(ctx context.Context) {
	began := t.gate.now()
	if t.gate.aheadUntil.Load() <= int64(began) {
		return
	}
	defer delay.Begin(ctx, delay.Statements)()
	for {
		until := min(time.Duration(t.gate.aheadUntil.Load()), began+longestStayBack)
		if left := until - t.gate.now(); left <= 0 || !wait.Sleep(ctx, left) {
			break
		}
	}
	t.began.Add(int64(t.gate.now() - began))
}
