// Package yield makes bulk work leave some threads to statements.
//
// Go has no priorities. A statement is a dozen short hops between goroutines,
// and with every thread busy each hop waits out somebody's time slice. So while a
// node serves statements, its bulk goroutines pay for the time that they run
// from a bucket, which lets about one of them run for each core. The node's
// other threads then stay free. The kernel would let a bulk thread finish its time
// slice before it ran one of those, so bulk work also offers its core at each pause.
// Nothing is held while it runs, so a goroutine that blocks holds up no other.
// If the machine falls behind all the same, bulk work rests for part of the time (duty.go).
package yield

import (
	"context"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/wait"

	"golang.org/x/time/rate"
)

const (
	// share is how many bulk goroutines run at once for each core. Receiving
	// files, the kernel and the garbage collector come on top.
	share = 0.75
	// extra keeps a small node's core busy, since time in which a goroutine had no core is charged too.
	extra = 0.5
	// offerEvery is the most often that a goroutine offers its core.
	offerEvery = 300 * time.Microsecond
	// lately is how long after a statement the next is expected.
	lately = time.Second
	// A stretch of work is not worth a pause below leastCharge. Above mostCharge it was mostly waiting.
	leastCharge = 2 * time.Millisecond
	mostCharge  = 25 * time.Millisecond
)

// Gate is one node's bucket.
type Gate struct {
	bucket *rate.Limiter // of microseconds
	budget budget
	meter  meter
	duty   duty
	born   time.Time
	// busyUntil, like all times here, counts from born, so that setting the clock changes nothing.
	busyUntil  atomic.Int64
	jobsUntil  atomic.Int64
	aheadUntil atomic.Int64
	preceding  atomic.Int64
}

// NewGate returns a gate for one core, which is open until there is a statement.
func NewGate() *Gate {
	g := &Gate{born: time.Now(), bucket: rate.NewLimiter(0, int(mostCharge.Microseconds()))}
	g.budget.bucket, g.meter.used = rate.NewLimiter(0, int(mostCharge.Microseconds())), processorTime
	g.SetCores(1, 2)
	return g
}

// SetCores says how many cores the node has to itself, and how many threads Go runs. Half of those stay free.
func (g *Gate) SetCores(cores, threads int) {
	running := min(share*float64(max(cores, 1))+extra, float64(threads)/2)
	g.bucket.SetLimit(rate.Limit(running * float64(time.Second.Microseconds())))
	g.meter.setThreads(threads)
	g.budget.cores.Store(int64(max(cores, 1)))
	g.budget.adjust()
}

// Statement notes that the node is serving one.
func (g *Gate) Statement() { g.busyUntil.Store(int64(g.now() + lately)) }

func (g *Gate) now() time.Duration { return time.Since(g.born) }

func (g *Gate) servesStatements() bool { return int64(g.now()) < g.busyUntil.Load() }

// BesideStatements reports whether ctx is bulk work on a node that serves statements.
func BesideStatements(ctx context.Context) bool {
	t, entered := ctx.Value(stretchKey{}).(*stretch)
	return entered && t.gate.servesStatements()
}

// class is whose work a stretch is.
type class uint8

const (
	other class = iota
	job
	upkeep
)

// stretch is the work since a goroutine last paid.
type stretch struct {
	gate *Gate
	// resumed is when it last stopped staying back.
	began, offered, resumed atomic.Int64
	class                   class
}

type stretchKey struct{}

// Enter returns the context for one goroutine of bulk work.
func (g *Gate) Enter(ctx context.Context) context.Context { return g.enter(ctx, other) }

func (g *Gate) enter(ctx context.Context, class class) context.Context {
	t := &stretch{gate: g, class: class}
	t.began.Store(int64(g.now()))
	t.resumed.Store(int64(g.now()))
	return context.WithValue(ctx, stretchKey{}, t)
}

// Fork returns the context for another goroutine of the same work. That must
// pause on no other context, or each would be charged for the other's waiting.
func Fork(ctx context.Context) context.Context {
	if t, ok := ctx.Value(stretchKey{}).(*stretch); ok {
		return t.gate.enter(ctx, t.class)
	}
	return ctx
}

// Exempt returns the context for work that never waits, since it is no more than a large statement's, or since
// statements would only get slower meanwhile.
func Exempt(ctx context.Context) context.Context { return context.WithValue(ctx, stretchKey{}, nil) }

// Waiting keeps the time until ended is called from being charged as work.
func Waiting(ctx context.Context) (ended func()) {
	t, ok := ctx.Value(stretchKey{}).(*stretch)
	if !ok {
		return func() {}
	}
	began := t.began.Load()
	ran := int64(t.gate.now()) - began
	return func() { t.began.CompareAndSwap(began, int64(t.gate.now())-ran) } // unless it has paid meanwhile
}

type progressKey struct{}

// WithProgress returns a context whose every Pause calls moved, from any goroutine.
func WithProgress(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, progressKey{}, moved)
}

type restKey struct{}

// WithRest returns a context whose every Pause calls rest, from any goroutine. That may wait, and reports whether it
// has. Such time is not charged to the bucket, which the work that goes first needs.
func WithRest(ctx context.Context, rest func(context.Context) bool) context.Context {
	return context.WithValue(ctx, restKey{}, rest)
}

// Pause is the one call that a long loop owes, after about each millisecond of work. It counts that work as progress
// of the job that ctx belongs to, waits if ctx is bulk work that has had its share, and returns the cause if ctx has
// ended. A loop that only waits or retries must not call it, or it would keep a stuck job alive.
func Pause(ctx context.Context) error {
	if moved, ok := ctx.Value(progressKey{}).(func()); ok {
		moved()
	}
	if t, ok := ctx.Value(stretchKey{}).(*stretch); ok {
		t.stayBack(ctx)
		t.pay(ctx)
		if rest, ok := ctx.Value(restKey{}).(func(context.Context) bool); ok && rest(ctx) {
			t.began.Store(int64(t.gate.now()))
		}
	} else {
		noteAhead(ctx)
	}
	return context.Cause(ctx)
}

func (t *stretch) pay(ctx context.Context) {
	now := t.gate.now()
	ran := now - time.Duration(t.began.Load())
	busy := int64(now) < t.gate.busyUntil.Load()
	if busy && now-time.Duration(t.offered.Load()) > offerEvery {
		offerCore()
		back := t.gate.now()
		t.offered.Store(int64(back + min(back-now, mostCharge))) // it keeps the core for as long as others have had it
	}
	if busy {
		if rest := t.gate.duty.rest(); rest > 0 {
			giveWay(ctx, rest)
			t.began.Store(int64(t.gate.now()))
		}
	}
	if ran < leastCharge {
		return
	}
	if t.class == job {
		t.gate.noteJob(ran)
	}
	if budgeted := t.class == upkeep && (busy || int64(now) < t.gate.jobsUntil.Load()); busy || budgeted {
		due := int(t.gate.meter.charge(ran).Microseconds())
		var debt time.Duration
		if busy {
			debt = t.gate.bucket.ReserveN(time.Now(), due).Delay()
		}
		if budgeted {
			debt = max(debt, t.gate.budget.bucket.ReserveN(time.Now(), due).Delay())
		}
		if debt > 0 {
			giveWay(ctx, debt)
		}
	}
	t.began.Store(int64(t.gate.now()))
}

func giveWay(ctx context.Context, length time.Duration) {
	defer delay.Begin(ctx, delay.Statements)()
	wait.Sleep(ctx, length)
}
