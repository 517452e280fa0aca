package wait

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff paces the tries of whatever is repeated. Its bound doubles from First to Longest, and each pause lies at
// random in the upper half of that, so that those who failed together do not come back together.
type Backoff struct {
	First, Longest time.Duration

	bound time.Duration
}

// Next returns the next pause.
func (b *Backoff) Next() time.Duration {
	b.bound = min(max(2*b.bound, b.First), b.Longest)
	return b.bound - rand.N(b.bound/2+1)
}

// Sleep makes the next pause, and reports whether it passed before ctx ended.
func (b *Backoff) Sleep(ctx context.Context) bool { return Sleep(ctx, b.Next()) }

// Reset makes the next pause the first.
func (b *Backoff) Reset() { b.bound = 0 }

// Retry calls attempt until it succeeds or fails for good, or ctx ends. It returns the last attempt's error.
func (b Backoff) Retry(ctx context.Context, mayPass func(error) bool, attempt func() error) error {
	for {
		err := attempt()
		if err == nil || !mayPass(err) || !b.Sleep(ctx) {
			return err
		}
	}
}
