// Package scavenger holds a node's copies to the part of a link that nothing else needs. Like LEDBAT, it slows down
// when pings to the receivers take longer than they can, which shows a queue, and speeds up again when they don't.
package scavenger

import (
	"context"
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
)

const (
	// queueLimit is the delay that copies may add to a link.
	queueLimit = 5 * time.Millisecond
	// Of so many pings, this far apart, the quickest counts: a queue holds up all, and a busy processor only some.
	pings, pingEvery = 4, 10 * time.Millisecond
	// slowest, in bytes a second, makes copies end beside a job that fills the link. They begin at first.
	slowest, first   = 2 << 20, 16 << 20
	slowDown, growth = 0.7, 1.15
	// chunk is small, since it reaches the link at once.
	chunk = 64 << 10
)

// Scavenger paces all the copies that one node sends.
type Scavenger struct {
	limiter *rate.Limiter

	mu sync.Mutex
	// quickest has each receiver's best ping ever.
	quickest map[placement.NodeID]time.Duration
	// sent counts the bytes since the rate was last judged.
	sent     int
	judgedAt time.Time
	queued   bool
}

// New returns one that knows no link yet.
func New() *Scavenger {
	return &Scavenger{limiter: rate.NewLimiter(first, chunk), quickest: map[placement.NodeID]time.Duration{}}
}

// Watch adapts the pace to the link to a receiver, until ctx ends.
func (s *Scavenger) Watch(ctx context.Context, to placement.NodeID, ping func(context.Context) error) {
	for ctx.Err() == nil {
		best, late := time.Duration(math.MaxInt64), time.Duration(0)
		for range pings {
			began := time.Now()
			if ping(ctx) == nil {
				best = min(best, time.Since(began))
			}
			began = time.Now()
			wait.Sleep(ctx, pingEvery)
			late = max(late, time.Since(began)-pingEvery)
		}
		if best != math.MaxInt64 {
			s.judge(to, best, late, time.Now())
		}
	}
}

// judge takes a ping, and how late this process has woken meanwhile. A ping waits for a processor at both ends.
func (s *Scavenger) judge(to placement.NodeID, ping, late time.Duration, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if best, known := s.quickest[to]; !known || ping < best {
		s.quickest[to] = ping
	}
	s.queued = s.queued || ping-s.quickest[to] > queueLimit+2*late
	passed := now.Sub(s.judgedAt)
	if passed < pings*pingEvery {
		return // on another receiver's word
	}
	limit, achieved := float64(s.limiter.Limit()), float64(s.sent)/passed.Seconds()
	switch {
	case s.queued:
		limit = max(slowDown*min(limit, max(achieved, limit/2)), slowest)
	case achieved > limit/2: // a limit that does not bind would grow without end
		limit *= growth
	}
	s.limiter.SetLimitAt(now, rate.Limit(limit))
	s.limiter.SetBurstAt(now, max(chunk, int(limit*queueLimit.Seconds())))
	s.sent, s.judgedAt, s.queued = 0, now, false
}

// Reader paces a copy's stream.
func (s *Scavenger) Reader(ctx context.Context, stream io.Reader) io.Reader {
	return reader{s, ctx, stream}
}

type reader struct {
	*Scavenger
	ctx    context.Context
	stream io.Reader
}

func (r reader) Read(p []byte) (int, error) {
	n, err := r.stream.Read(p[:min(len(p), chunk)])
	r.mu.Lock()
	r.sent += n
	r.mu.Unlock()
	if err == nil {
		err = r.limiter.WaitN(r.ctx, n)
	}
	return n, err
}
