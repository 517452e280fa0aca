// Package wait has the small ways of waiting that the standard library lacks.
package wait

import (
	"context"
	"math"
	"time"
)

// Sleep reports whether the time passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Every calls do after each pause, until ctx ends. Between calls it holds no goroutine, which matters to a crowd of waiters.
func Every(ctx context.Context, pause func() time.Duration, do func()) {
	var timer *time.Timer
	timer = time.AfterFunc(math.MaxInt64, func() { // which must not fire before timer is set
		if ctx.Err() == nil {
			do()
			timer.Reset(pause())
		}
	})
	timer.Reset(pause())
	context.AfterFunc(ctx, func() { timer.Stop() })
}

// Nudge wakes the one receiver of a channel that has room for one, without blocking.
func Nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Until returns a context that also ends when done is closed.
func Until(ctx context.Context, done <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-done:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
