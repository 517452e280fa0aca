package admission

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
)

// ErrOverloaded refuses work of which nothing has been done.
var ErrOverloaded = fault.New(fault.Unavailable,
	"this node is overloaded, and has not begun the statement: send it again after a pause").Because(fault.Overloaded)

// lookEvery is how often a queue that has a line looks at it.
const lookEvery = 100 * time.Millisecond

// Config describes one class of work.
type Config struct {
	Name string
	// Turns is how much of it runs at once.
	Turns int
	// A line that grows is overload once its first has waited for Patience. Even in one that does not, nothing waits for Longest.
	Patience, Longest time.Duration
	// Target is the expected wait past which work is refused during overload.
	Target time.Duration
	// A turn lapses if its work waits for something of its own, such as a lock, and so must not keep others out. That is
	// so once work has ended that began Grace later, or none at all has for Quiet. It is taken to be so after LongestTurn.
	Grace, Quiet, LongestTurn time.Duration
	// AllWait, if set, reports whether all work waits for one thing, so that more would not help. A turn of that age then stays.
	AllWait func(age time.Duration) bool
}

// Standing is how a piece of work enters.
type Standing int

const (
	// New work may be refused.
	New Standing = iota
	// Begun work is part of something that a refusal would waste. It waits in line, but is never refused.
	Begun
	// Urgent work frees what others wait for. It counts, but never waits.
	Urgent
)

// Queue is safe for concurrent use.
type Queue struct {
	config Config

	mu sync.Mutex
	// running counts the turns that are taken, of which first is the oldest and last the newest.
	running     int
	first, last *Turn
	// line is oldest first, and refusable counts those in it that are New.
	line      []*Turn
	refusable int
	// lineSince is when the line was last empty, and looking is set while a look at it is due.
	lineSince time.Time
	looking   bool
	// endedAt is when work last ended, and newestEnded when the newest of that had begun.
	endedAt, newestEnded time.Time
	recent               flow
	// overloadedUntil moves on with each refusal.
	overloadedUntil time.Time
	refused         uint64
}

// NewQueue returns an empty queue.
func NewQueue(config Config) *Queue { return &Queue{config: config} }

// Enter gives work a turn or a place in line, or refuses it with ErrOverloaded. The caller must End what it gets.
func (q *Queue) Enter(standing Standing) (*Turn, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if standing == Urgent || q.running < q.config.Turns && len(q.line) == 0 {
		t := &Turn{queue: q, users: 1, standing: standing}
		q.begin(t, now)
		return t, nil
	}
	if standing == New && now.Before(q.overloadedUntil) && q.isTooLong(len(q.line), q.refusable, now) {
		q.noteRefusal(now)
		return nil, ErrOverloaded
	}
	t := &Turn{queue: q, users: 1, standing: standing, since: now, called: make(chan error, 1)}
	if len(q.line) == 0 {
		q.lineSince = now
	}
	q.line = append(q.line, t)
	q.countRefusable(t, 1)
	q.recent.at(now).came++
	if !q.looking {
		q.looking = true
		time.AfterFunc(lookEvery, q.look)
	}
	return t, nil
}

func (q *Queue) countRefusable(t *Turn, change int) {
	if t.standing == New {
		q.refusable += change
	}
}

// isTooLong reports whether New work would wait longer than the target behind a line. A short line keeps the turns
// filled, and a few places are kept from Begun work, so that long transactions cannot starve all others.
func (q *Queue) isTooLong(length, refusable int, now time.Time) bool {
	expected := time.Duration(float64(length) / max(q.recent.servedPerSecond(now), 1) * float64(time.Second))
	return expected > q.config.Target && length >= q.config.Turns/4 && refusable >= max(q.config.Turns/8, 1)
}

func (q *Queue) noteRefusal(now time.Time) {
	if now.After(q.overloadedUntil) {
		slog.Warn("overloaded, so refusing what would wait too long", "queue", q.config.Name, "waiting", len(q.line))
	}
	q.refused++
	q.overloadedUntil = now.Add(q.config.Patience / 2)
}

// CountRefusal is for work that has had its turn, and has then been refused by a queue further on.
func (q *Queue) CountRefusal() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.refused++
}

// call gives the free turns to the first in line.
func (q *Queue) call(now time.Time) {
	for q.running < q.config.Turns && len(q.line) > 0 {
		t := q.line[0]
		q.line[0], q.line = nil, q.line[1:]
		q.countRefusable(t, -1)
		q.recent.at(now).served++
		q.begin(t, now)
		t.called <- nil
	}
}

// look lets turns lapse and finds overload, for as long as there is a line. Without one, neither matters.
func (q *Queue) look() {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	for q.first != nil && q.hasLapsed(q.first, now) {
		q.free(q.first)
	}
	q.call(now)
	q.shed(now, q.isOverloaded(now))
	q.looking = len(q.line) > 0
	if q.looking {
		time.AfterFunc(lookEvery, q.look)
	}
}

func (q *Queue) hasLapsed(t *Turn, now time.Time) bool {
	c, age := &q.config, now.Sub(t.since)
	isOvertaken, isQuiet := q.newestEnded.Sub(t.since) >= c.Grace, now.Sub(q.endedAt) >= c.Quiet
	return age >= c.Grace && (isOvertaken || isQuiet || age >= c.LongestTurn) && (c.AllWait == nil || !c.AllWait(age))
}

// isOverloaded tells a line that will not clear from one that will. That of a fixed number of clients does not grow.
// Nor does that of clients who leave early, but then the turns go to work that nobody waits for.
func (q *Queue) isOverloaded(now time.Time) bool {
	if len(q.line) == 0 || now.Sub(q.lineSince) < q.config.Patience {
		return false
	}
	lately, few := q.recent.sum(now), q.config.Turns/8
	grows := lately.came > lately.served+lately.served/8+few
	return grows && now.Sub(q.line[0].since) >= q.config.Patience || lately.abandoned > lately.served/8+few
}

// shed refuses those that have waited longest, and at the onset of overload all that would not now be let in.
func (q *Queue) shed(now time.Time, isOverloaded bool) {
	if len(q.line) == 0 || !isOverloaded && now.Sub(q.line[0].since) < q.config.Longest {
		return
	}
	kept, refusable := q.line[:0], 0
	for _, t := range q.line {
		isLate := now.Sub(t.since) >= q.config.Longest
		if t.standing == New && (isLate || isOverloaded && q.isTooLong(len(kept), refusable, now)) {
			q.noteRefusal(now)
			t.called <- ErrOverloaded
			continue
		} else if now.Sub(t.since) >= max(q.config.Longest, deadline.Call) { // it goes on, and fails if those ahead have
			q.begin(t, now)
			t.called <- nil
			continue
		} else if t.standing == New {
			refusable++
		}
		kept = append(kept, t)
	}
	clear(q.line[len(kept):])
	q.line, q.refusable = kept, refusable
}

// leaveLine is for work that has ended without its turn. It is not in line if it was refused.
func (q *Queue) leaveLine(t *Turn) {
	if at := slices.Index(q.line, t); at >= 0 {
		q.line = slices.Delete(q.line, at, at+1)
		q.countRefusable(t, -1)
	}
}

// State is a queue at one moment.
type State struct {
	Name             string
	Running, Waiting int
	// Refused counts from the start.
	Refused uint64
}

// State is for metrics.
func (q *Queue) State() State {
	q.mu.Lock()
	defer q.mu.Unlock()
	return State{q.config.Name, q.running, len(q.line), q.refused}
}
