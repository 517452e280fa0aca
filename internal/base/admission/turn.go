package admission

import (
	"context"
	"time"
)

// Turn is one piece of work at a Queue.
type Turn struct {
	queue    *Queue
	standing Standing
	// called is nil unless it has had to wait. It gets nil at its turn, or the refusal.
	called chan error

	// The queue's mutex guards the rest.
	// since is when it entered the line, and then when its turn began.
	since time.Time
	// users are its statement, and what that has left running.
	users int
	// counts is set while it is among the queue's turns, between older and newer.
	counts, hasBegun bool
	older, newer     *Turn
	// isAside keeps its end from showing that the queue's work moves.
	isAside bool
}

func (q *Queue) begin(t *Turn, now time.Time) {
	t.since, t.counts, t.hasBegun, t.older = now, true, true, q.last
	if q.last == nil {
		q.first = t
	} else {
		q.last.newer = t
	}
	q.last = t
	q.running++
}

func (q *Queue) free(t *Turn) {
	if !t.counts {
		return
	}
	if t.older == nil {
		q.first = t.newer
	} else {
		t.older.newer = t.newer
	}
	if t.newer == nil {
		q.last = t.older
	} else {
		t.newer.older = t.older
	}
	t.counts, t.older, t.newer = false, nil, nil
	q.running--
}

// MustWait reports whether the work is in line, and so must Await its turn.
func (t *Turn) MustWait() bool { return t.called != nil }

// Await returns nil once the turn has come, or else ErrOverloaded or ctx's error.
func (t *Turn) Await(ctx context.Context) error {
	if !t.MustWait() {
		return nil
	}
	select {
	case err := <-t.called:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// End says that the work's client has its answer, or that it has left without one.
func (t *Turn) End(abandoned bool) {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if abandoned && t.called != nil {
		q.recent.at(now).abandoned++
	}
	t.users--
	if !t.hasBegun {
		q.leaveLine(t)
		return
	} else if t.users > 0 || t.isAside {
		return
	}
	q.endedAt = now
	if t.since.After(q.newestEnded) {
		q.newestEnded = t.since
	}
	q.free(t)
	q.call(now)
}

type turnKey struct{}

// With returns the context of the turn's work.
func (t *Turn) With(ctx context.Context) context.Context {
	return context.WithValue(ctx, turnKey{}, t)
}

// MarkBegun is for work that has done what a refusal would not take back, such as a commit.
func MarkBegun(ctx context.Context) {
	if t, ok := ctx.Value(turnKey{}).(*Turn); ok {
		t.queue.mu.Lock()
		defer t.queue.mu.Unlock()
		t.standing = max(t.standing, Begun)
	}
}

// MayRefuse reports whether work that has had its turn may still be given ErrOverloaded.
func MayRefuse(ctx context.Context) bool {
	t, ok := ctx.Value(turnKey{}).(*Turn)
	if !ok {
		return true
	}
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	return t.standing == New
}

// Prolong has ctx's turn, if it has one, count until done is called. It is for what goes on after the client's answer.
func Prolong(ctx context.Context) (done func()) {
	t, ok := ctx.Value(turnKey{}).(*Turn)
	if !ok {
		return func() {}
	}
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.users++
	return func() { t.End(false) }
}

// Pass gives to a context the turn of another, and nothing else that the other keeps alive.
func Pass(to, from context.Context) context.Context {
	return context.WithValue(to, turnKey{}, from.Value(turnKey{}))
}

// StepAside gives up ctx's turn, if it has one. It is for work that has found that it must wait for long.
func StepAside(ctx context.Context) {
	t, ok := ctx.Value(turnKey{}).(*Turn)
	if !ok {
		return
	}
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.isAside = true
	t.queue.free(t)
	t.queue.call(time.Now())
}
