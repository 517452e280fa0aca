package worker

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/plan"
)

// rateLimit is a node's bulk_rate_limit. Jobs take turns at it, so one with many tasks does not starve the others.
type rateLimit struct {
	// setting is in bytes a second, and 0 for no limit.
	setting func() int64
	// memory is what the tasks of one share may hold while there is a limit.
	memory int64

	mu      sync.Mutex
	limiter *rate.Limiter
}

const (
	// jobTurn is short enough that a job with little to do hardly waits, and that a change of the limit is felt at once.
	jobTurn = 10 * time.Millisecond
	// unclaimedTurn is for all the jobs that read ahead of their claim. They hold no table, so no other job waits for them.
	unclaimedTurn = jobTurn / 4
	// leastBurst lets a few small writes through at once, however low the limit is.
	leastBurst = 32 << 10
)

func newRateLimit(setting func() int64, memory int64) *rateLimit {
	return &rateLimit{setting: setting, memory: memory, limiter: rate.NewLimiter(rate.Inf, leastBurst)}
}

// share is a place in the round of turns. Its tasks use it one at a time.
type share struct {
	*rateLimit
	turn  time.Duration
	taken *semaphore.Weighted
	// held is the memory of its tasks.
	held *semaphore.Weighted
}

func (r *rateLimit) newShare(turn time.Duration) *share {
	return &share{r, turn, semaphore.NewWeighted(1), semaphore.NewWeighted(r.memory)}
}

// begin waits until a task may take its memory. Under a limit tasks mostly wait, and one job's would otherwise
// keep all of the node's memory for so long that no other job got to take a turn.
func (s *share) begin(ctx context.Context, memory int64) (end func(), _ error) {
	if s.setting() <= 0 {
		return func() {}, nil
	}
	defer delay.Begin(ctx, delay.RateLimit)()
	defer yield.Waiting(ctx)()
	memory = min(memory, s.memory)
	return func() { s.held.Release(memory) }, s.held.Acquire(ctx, memory)
}

// admit holds bytes to the limit, and calls moved after each turn.
func (s *share) admit(ctx context.Context, bytes int, moved func()) error {
	for limit := s.setting(); bytes > 0 && limit > 0; limit = s.setting() {
		step := min(bytes, bytesIn(s.turn, limit))
		if err := s.takeTurn(ctx, step, limit); err != nil {
			return err
		}
		bytes -= step
		moved()
	}
	return ctx.Err()
}

func bytesIn(turn time.Duration, limit int64) int { return max(int(turn.Seconds()*float64(limit)), 1) }

func (s *share) takeTurn(ctx context.Context, bytes int, limit int64) error {
	defer delay.Begin(ctx, delay.RateLimit)()
	defer yield.Waiting(ctx)()
	if err := s.taken.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.taken.Release(1)
	wait.Sleep(ctx, s.reserve(bytes, limit))
	return ctx.Err()
}

// reserve returns how long some bytes must wait. The burst makes up for timers that fire late.
func (r *rateLimit) reserve(bytes int, limit int64) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.limiter.SetLimit(rate.Limit(limit))
	r.limiter.SetBurst(max(bytesIn(2*jobTurn, limit), leastBurst))
	return r.limiter.ReserveN(time.Now(), bytes).Delay()
}

// shareFor gives no limit to a rewrite's pass that writers wait for. The limit is there to spare them.
func (w *Worker) shareFor(recipe *plan.Recipe) *share {
	if recipe.IsUrgentPass() {
		return newRateLimit(func() int64 { return 0 }, 0).newShare(jobTurn)
	}
	return w.limit.newShare(jobTurn)
}

// PaceBatch holds a batch that this node reads for a tick to its rate limit. All of those have the turns of one job.
func (w *Worker) PaceBatch(ctx context.Context, bytes int, moved func()) error {
	return w.batches.admit(ctx, bytes, moved)
}

// pace counts bytes as progress of the job, and holds them to the node's rate limit.
func (s *session) pace(ctx context.Context, bytes int) error { return s.paceBy(ctx, s.share, bytes) }

// shareOf returns the share that a task's input counts against.
func (s *session) shareOf(order Order) *share {
	if order.Version == 0 {
		return s.unclaimed
	}
	return s.share
}

func (s *session) paceBy(ctx context.Context, share *share, bytes int) error {
	s.advance(uint64(bytes))
	return share.admit(ctx, bytes, func() { s.advance(1) })
}
