package worker

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/plan"
)

// Somebody waits for a night, whereas an index build or a rewrite takes long anyway. So while a load is at work on a
// node, such migrations rest there, and leave it the cores, the memory and the disk. See journal/loads-go-first.md.

const (
	// A job neither rests nor makes others rest until it has read and written largeJob bytes on the node.
	largeJob = 16 << 20
	// A call that has begun runs on for shortCall, since most then end and give back their memory.
	shortCall = 3 * time.Second
	// A longer one runs at the start of each frame, since it may hold something that a load needs.
	// Frames follow the wall clock, so that the nodes which exchange their entries run together.
	precedenceFrame, migrationsPart = 200 * time.Millisecond, 25 * time.Millisecond
	// lookEvery is how often a node decides anew who rests.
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
	_, onlyReads := o.Recipe.Input.Kind.(plan.OnlyRead)
	switch {
	case o.Batch || onlyReads || o.Recipe.Options.DryRun:
		return unranked
	case o.Recipe.IsSlice() || o.Recipe.IsRewritePass():
		return rankMigration
	}
	return rankLoad
}

// afterLoads is for the calls that do most of a migration's work.
func afterLoads[Req interface{ rank() rank }, Resp any](
	handle func(*session, context.Context, Req) (Resp, error),
) func(*session, context.Context, Req) (Resp, error) {
	return func(s *session, ctx context.Context, req Req) (Resp, error) {
		if req.rank() == rankMigration && s.isLarge("large-migrations") {
			ctx = yield.Fork(s.precedence.admit(ctx)) // so that its wait is not charged as work
		}
		return handle(s, ctx, req)
	}
}

func (p *pulse) isLarge(hook string) bool { return p.work.Load() >= largeJob || testhook.On(hook) }

// demand is what loads ask of migrations.
type demand int

const (
	carryOn demand = iota
	// rest stops long calls too.
	rest
	// finish is for a load that waits for memory, which the calls under way may have.
	finish
)

// precedence decides when one node's migrations rest. It is safe for concurrent use.
type precedence struct {
	askLoads  func() demand
	allowance *rate.Limiter // of looks that grant a demand

	mu       sync.Mutex
	lookedAt time.Time
	granted  demand
}

func newPrecedence(askLoads func() demand) *precedence {
	allowance := rate.NewLimiter(rate.Every(restShare*lookEvery), int(longestRest/lookEvery))
	return &precedence{askLoads: askLoads, allowance: allowance}
}

// admit waits until a migration's call may begin, and returns its context.
func (p *precedence) admit(ctx context.Context) context.Context {
	restWhile(ctx, func() bool { return p.demand() != carryOn })
	began := time.Now()
	mustRest := func() bool {
		now := time.Now()
		inFrame := time.Duration(now.UnixNano()) % precedenceFrame
		return now.Sub(began) >= shortCall && inFrame >= migrationsPart && p.demand() == rest
	}
	return yield.WithRest(ctx, func(ctx context.Context) bool { return restWhile(ctx, mustRest) })
}

func restWhile(ctx context.Context, must func() bool) (rested bool) {
	if !must() {
		return false
	}
	defer delay.Begin(ctx, delay.Loads)()
	for again := true; again; {
		again = wait.Sleep(ctx, lookEvery) && must()
	}
	return true
}

func (p *precedence) demand() demand {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.lookedAt) < lookEvery {
		return p.granted
	}
	p.lookedAt, p.granted = time.Now(), p.askLoads()
	if p.granted != carryOn && !p.allowance.Allow() {
		p.granted = carryOn
	}
	return p.granted
}

// demand is the greatest that a load has.
func (ps *pulses) demand() (most demand) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.byJob {
		most = max(most, p.demand())
	}
	return most
}

// demand asks for nothing if the load would be no quicker for it.
func (p *pulse) demand() demand {
	stepped, withoutInput := p.loadSteppedAt.Load(), p.delays.Waiting(delay.Input)
	switch {
	case stepped == nil || !p.isLarge("large-loads") || p.delays.Waiting(delay.RateLimit) > 0:
		return carryOn
	case withoutInput > 0 && withoutInput+p.delays.Waiting(delay.Memory) >= p.delays.Running():
		return carryOn
	case p.delays.Waiting(delay.Memory) > 0:
		return finish
	case time.Since(*stepped) < stillAfter || p.delays.Waiting(delay.Replicas) > 0:
		return rest
	}
	return carryOn
}
