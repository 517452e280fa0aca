package worker

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/plan"
)

// Somebody waits for a night, whereas an index build or a rewrite takes long anyway. So while a load is at work on a
// node, such migrations rest there, and leave it the cores, the disk and the link. See journal/loads-go-first.md.

const (
	// Migrations still run at the start of each frame, so that they keep moving and give back what they hold.
	// Frames follow the wall clock, so that the nodes which exchange their entries run together.
	precedenceFrame, migrationsPart = 200 * time.Millisecond, 25 * time.Millisecond
	// lookEvery is how often a node decides anew whether they rest.
	lookEvery = 10 * time.Millisecond
	// stillAfter is how long after its last step a load counts as held up by something else.
	stillAfter = 200 * time.Millisecond
	// A rewrite must catch up with the loads, which may never stop coming. So migrations rest for longestRest, and
	// from then on for one part in restShare of the time.
	longestRest, restShare = time.Minute, 8
)

// rank says whose work goes first.
type rank int

const (
	// unranked work is small or urgent, or only reads. It neither rests nor makes other work rest.
	unranked rank = iota
	rankLoad
	rankMigration
)

func (o Order) rank() rank {
	_, isSlice := o.Recipe.Input.Kind.(plan.ScanIndexed)
	_, onlyReads := o.Recipe.Input.Kind.(plan.OnlyRead)
	switch {
	case o.Batch || onlyReads || o.Recipe.Options.DryRun:
		return unranked
	case isSlice || o.Recipe.IsRewritePass():
		return rankMigration
	}
	return rankLoad
}

// precedence decides when one node's migrations rest. It is safe for concurrent use.
type precedence struct {
	// loadsAtWork reports whether some load would be quicker for it.
	loadsAtWork func() bool
	allowance   *rate.Limiter // of looks that end in a rest

	mu       sync.Mutex
	lookedAt time.Time
	resting  bool
}

func newPrecedence(loadsAtWork func() bool) *precedence {
	allowance := rate.NewLimiter(rate.Every(restShare*lookEvery), int(longestRest/lookEvery))
	return &precedence{loadsAtWork: loadsAtWork, allowance: allowance}
}

// giveWay is for a migration, between two steps.
func (p *precedence) giveWay(ctx context.Context) (rested bool) {
	if !p.mustRest() {
		return false
	}
	defer delay.Begin(ctx, delay.Loads)()
	for wait.Sleep(ctx, lookEvery) {
		if !p.mustRest() {
			break
		}
	}
	return true
}

func (p *precedence) mustRest() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); now.Sub(p.lookedAt) >= lookEvery {
		inFrame := time.Duration(now.UnixNano()) % precedenceFrame
		p.lookedAt, p.resting = now, inFrame >= migrationsPart && p.loadsAtWork() && p.allowance.Allow()
	}
	return p.resting
}

// loadsAtWork is that of precedence.
func (ps *pulses) loadsAtWork() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.byJob {
		if p.isLoadAtWork() {
			return true
		}
	}
	return false
}

// isLoadAtWork is false of a load that waits for memory, since a migration may have that.
func (p *pulse) isLoadAtWork() bool {
	stepped := p.loadSteppedAt.Load()
	if stepped == nil || p.delays.Waiting(delay.Memory)+p.delays.Waiting(delay.RateLimit) > 0 {
		return false
	}
	moves := time.Since(*stepped) < stillAfter && p.delays.Running() > p.delays.Waiting(delay.Input)
	return moves || p.delays.Waiting(delay.Replicas) > 0
}
