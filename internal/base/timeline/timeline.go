// Package timeline records when a member took each step of a large job, and how busy its machine was meanwhile.
// It becomes one line of the member's log, so the logs of a fleet together show where a job's seconds went.
package timeline

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// worthLogging is how long a job must have kept a member at work.
	worthLogging = time.Second
	// mostSpans bounds those that are listed for one step.
	mostSpans = 64
)

// Timeline is one job's on one member. It records nothing until Watch, so small jobs pay nothing for it.
// Its zero value is ready, and it is safe for concurrent use.
type Timeline struct {
	mu     sync.Mutex
	began  time.Time
	closed bool
	steps  map[string]*step
	sampler
}

// step has times in milliseconds, from the timeline's beginning.
type step struct {
	Count int   `json:"count"`
	Total int64 `json:"total_ms"`
	Last  int64 `json:"last_end_ms"`
	// Spans are the beginning and end of those that ended first.
	Spans [][2]int64 `json:"spans_ms"`
}

type contextKey struct{}

// Attach returns a context under which Begin and Watch use t.
func (t *Timeline) Attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, contextKey{}, t)
}

// Watch starts the recording, for a job that may prove large. A repeat does nothing.
func Watch(ctx context.Context) {
	t, ok := ctx.Value(contextKey{}).(*Timeline)
	if !ok {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.steps == nil && !t.closed {
		t.began, t.steps = time.Now(), map[string]*step{}
		t.sample()
	}
}

// Begin records a step, which lasts until ended is called. It does nothing outside a job that is watched.
func Begin(ctx context.Context, name string) (ended func()) {
	t, ok := ctx.Value(contextKey{}).(*Timeline)
	if !ok {
		return func() {}
	}
	began := time.Now()
	return func() { t.add(name, began) }
}

func (t *Timeline) add(name string, began time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.steps == nil {
		return
	}
	s := t.steps[name]
	if s == nil {
		s = new(step)
		t.steps[name] = s
	}
	from, to := began.Sub(t.began).Milliseconds(), time.Since(t.began).Milliseconds()
	if s.Count, s.Total, s.Last = s.Count+1, s.Total+to-from, to; len(s.Spans) < mostSpans {
		s.Spans = append(s.Spans, [2]int64{from, to})
	}
}

// Close ends the recording, and logs it if it is long enough.
func (t *Timeline) Close(log *slog.Logger, role string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed = true; t.steps == nil {
		return
	}
	t.timer.Stop()
	var last int64
	for _, s := range t.steps {
		last = max(last, s.Last)
	}
	if last >= worthLogging.Milliseconds() {
		t.samples = append(t.samples, t.measure(t.began))
		log.Info("timeline", "log", "timeline", "role", role, "began_unix_ms", t.began.UnixMilli(), "steps", t.steps, "load", t.columns())
	}
	t.steps = nil
}
