package gateway

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/wait"
)

// turnstile bounds how many statements a node works on at once. After a fault thousands may wait. If all ran together,
// their stacks would fill the memory, and each would take so long that it made further work.
type turnstile struct {
	turns chan struct{}
	// cutOff and busy say that the metas or the processors are what all statements wait for.
	cutOff, busy func() bool
}

// longestTurn is when a statement stops counting, unless all are held up. It probably waits for a lock, a shard or a
// job, and must not keep out the others.
const longestTurn = time.Second

// longestBusyTurn allows for processors that a job keeps busy.
const longestBusyTurn = 5 * time.Second

func newTurnstile(cutOff func() bool) turnstile {
	const perCore = 128
	return turnstile{make(chan struct{}, perCore*runtime.GOMAXPROCS(0)), cutOff, processorsAreBusy}
}

func processorsAreBusy() bool {
	const perCore = 4
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return int(runnable[0].Value.Uint64()) > perCore*runtime.GOMAXPROCS(0)
}

// enter lets statements in as they came. One whose ctx ends goes on at once, and so fails as any that is killed does.
// So does one that would have given up on the metas by now.
func (t turnstile) enter(ctx context.Context) (leave func()) {
	if !t.await(ctx) {
		return func() {}
	}
	var ended atomic.Bool
	end := func() {
		if !ended.Swap(true) {
			<-t.turns
		}
	}
	over := time.AfterFunc(longestTurn, func() {
		for began := time.Now(); !ended.Load() && (t.cutOff() || time.Since(began) < longestBusyTurn && t.busy()); {
			time.Sleep(rand.N(2 * longestTurn)) // apart, or they would make each other look busy
		}
		end()
	})
	return func() {
		over.Stop()
		end()
	}
}

func (t turnstile) await(ctx context.Context) bool {
	select {
	case t.turns <- struct{}{}:
		return true
	default:
	}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer time.AfterFunc(deadline.Call, func() {
		for !t.cutOff() && wait.Sleep(ctx, deadline.Call) {
		}
		giveUp()
	}).Stop()
	select {
	case t.turns <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
