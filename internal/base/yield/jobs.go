package yield

import (
	"context"
	"time"
)

// Jobs give way to statements, and upkeep gives way to jobs.

const (
	// A job counts as being at work for jobEcho times as long as it has run, but for at most longestEcho after it last
	// did. So the gaps between the steps of a large job count too, and a small job holds up next to nothing.
	jobEcho, longestEcho = 4, 2 * time.Second
)

// EnterJob is Enter for the work of a job.
func (g *Gate) EnterJob(ctx context.Context) context.Context { return g.enter(ctx, job) }

// noteJob takes a stretch of a job's work. Of two calls at once one may be lost, which only ends the echo sooner.
func (g *Gate) noteJob(ran time.Duration) {
	now := g.now()
	until := max(time.Duration(g.jobsUntil.Load()), now) + jobEcho*min(ran, mostCharge)
	g.jobsUntil.Store(int64(min(until, now+longestEcho)))
}

// JobsAtWork reports whether jobs keep busy the node whose gate ctx has entered. One that only waits does not.
func JobsAtWork(ctx context.Context) bool {
	t, entered := ctx.Value(stretchKey{}).(*stretch)
	return entered && int64(t.gate.now()) < t.gate.jobsUntil.Load()
}
