package memory

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/wait"
)

const (
	// long is the least that a piece of work must allocate to take a turn.
	long = 512 << 10
	// longestTurn is how long one turn holds up other work. Whoever has it may be waiting for that, by way of a lock.
	longestTurn = 2 * time.Second
)

// turns is work that has begun, by the bytes that it holds.
type turns struct {
	sync.Mutex
	taken int
	held  []*turn
	ended chan struct{} // nil if nobody waits
}

type turn struct {
	bytes int
	began time.Time
}

// A proposal waits for its own applying, so they take their turns apart.
var steps, proposals turns

// TakeTurn comes before work that holds copies of long values for a moment, and waits for no other node.
//
// Such work runs side by side while the bytes fit beside the live heap, whoever holds that. Otherwise it runs one piece at a time.
// So the store's share of the memory is what statements and jobs leave. It is never refused, since a log must be applied.
func TakeTurn(bytes int) (done func()) { return steps.take(bytes) }

// SeizeTurn is TakeTurn for work that must not wait. Other work waits for it all the same.
func SeizeTurn(bytes int) (done func()) {
	if bytes < long {
		return func() {}
	}
	steps.Lock()
	defer steps.Unlock()
	return steps.hold(bytes)
}

// TakeTurnToRead is for a client's read, which holds no lock. Reads wait one behind another,
// so the log waits for none of those that queue here.
func TakeTurnToRead(ctx context.Context, bytes int) (done func(), err error) {
	return steps.takeInLine(ctx, reads, bytes)
}

var reads = make(chan struct{}, 1)

func (t *turns) takeInLine(ctx context.Context, line chan struct{}, bytes int) (done func(), err error) {
	select {
	case line <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	defer func() { <-line }()
	return t.take(bytes), nil
}

// TakeTurnToPropose is for a command that is kept until Raft has applied it.
func TakeTurnToPropose(bytes int) (done func()) { return proposals.take(bytes) }

// holdBack comes before new work that will take a good part of the memory, on other nodes too. It waits a while for the
// heap to shrink, since that may hold what other nodes have sent, which takes no turn while it is queued.
func holdBack(ctx context.Context, bytes int64) {
	const look = 50 * time.Millisecond
	if bytes < debug.SetMemoryLimit(-1)/garbageShare {
		return
	}
	for deadline := time.Now().Add(longestTurn); !fits(int(bytes)) && time.Now().Before(deadline) && wait.Sleep(ctx, look); {
		runtime.GC()
	}
}

// fits reports whether so many bytes leave the collector its slack.
func fits(bytes int) bool {
	samples := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[1].Value.Uint64()+uint64(bytes) < samples[0].Value.Uint64()/4*3
}

func (t *turns) take(bytes int) (done func()) {
	if bytes < long {
		return func() {}
	}
	t.Lock()
	for began := time.Now(); t.taken > 0 && !fits(t.taken+bytes); t.Lock() {
		left := longestTurn - min(time.Since(began), t.ageOfLast(bytes))
		if left <= 0 {
			break
		}
		if t.ended == nil {
			t.ended = make(chan struct{})
		}
		ended := t.ended
		t.Unlock()
		select {
		case <-ended:
		case <-time.After(left):
		}
	}
	done = t.hold(bytes)
	taken := t.taken
	t.Unlock()
	MakeRoom(taken)
	return done
}

// hold begins a turn, and needs the lock.
func (t *turns) hold(bytes int) (done func()) {
	own := &turn{bytes, time.Now()}
	t.held = append(t.held, own)
	t.taken += bytes
	return func() {
		t.Lock()
		defer t.Unlock()
		t.taken -= bytes
		t.held = slices.DeleteFunc(t.held, func(other *turn) bool { return other == own })
		if t.ended != nil {
			close(t.ended)
			t.ended = nil
		}
	}
}

// ageOfLast is the time in which the latest turns have come to hold so many bytes. Work waits for those as well as for
// its own time, or on a busy machine all that queued together would run together.
func (t *turns) ageOfLast(bytes int) time.Duration {
	for _, other := range slices.Backward(t.held) {
		bytes -= other.bytes
		if bytes <= 0 {
			return time.Since(other.began)
		}
	}
	return longestTurn
}
