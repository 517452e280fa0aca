package loader

import (
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
)

const (
	// After mostFailures of its ticks, or once they have taken longestTrying, a batch goes back to its gateway.
	// That may know a better loader.
	mostFailures, longestTrying = 3, 5 * time.Second
	// A batch that a migration holds up for shownAfter becomes a job, so that it can be seen and cancelled. That costs
	// far more than to wait, so it does not if more than fewWaiting do.
	shownAfter, fewWaiting = 3 * time.Second, 8
)

// member is a batch at its loader. It belongs to its line, or to the tick that it is aboard.
type member struct {
	batch
	*reply
	arrivedAt, heldAt time.Time
	// failures counts its ticks that have failed, and wasted is their time.
	failures int
	wasted   time.Duration
	// isUrgent is set if it has missed a tick, and so should wait for no more company.
	isUrgent bool
	// behind is a tick that has one of its keys, until that has ended.
	behind *claims
	// fetched and isUnfetched are the outcome of a fetch from a tardy gateway. Service.mu guards them.
	fetched     []part
	isUnfetched bool
}

// reply outlives its member, for repeats of the call. Its answer and doubt are set once answered is closed.
type reply struct {
	callers    atomic.Int32
	answer     Answer
	doubt      error
	isAnswered bool
	answered   chan struct{}
}

func (m *member) sentAt() time.Time   { return m.arrivedAt.Add(-m.Age) }
func (m *member) routedAt() time.Time { return m.arrivedAt.Add(-m.RoutedAge) }

func (m *member) end(answer Answer, doubt error) {
	if !m.isAnswered {
		m.answer, m.doubt, m.isAnswered = answer, doubt, true
		close(m.answered)
	}
}

func (m *member) sendAway(outcome Outcome) { m.end(Answer{Outcome: outcome}, nil) }

func (m *member) publish(job catalog.Job) { m.end(Answer{Outcome: Published, Job: &job}, nil) }

// holdUp notes that a migration is in its way, and in that of some others.
func (m *member) holdUp(others int) {
	if m.isUrgent = true; m.heldAt.IsZero() {
		m.heldAt = time.Now()
	} else if held := time.Since(m.heldAt); held > m.Patience || held > shownAfter && others < fewWaiting {
		m.sendAway(Queue)
	}
}

// followSuccessor reports whether it has been sent on to a faster loader.
func (m *member) followSuccessor(s *Service) bool {
	successor := s.successions.of(m.Table, s.Node)
	if successor == 0 || m.Insists {
		return false
	}
	m.end(Answer{Outcome: moved, Successor: successor}, nil)
	return true
}

// fail notes that its tick has failed after some time.
func (m *member) fail(cause error, took time.Duration) {
	m.failures, m.wasted = m.failures+1, m.wasted+took
	switch {
	case fault.Is(cause, fault.SchemaChanged):
		m.sendAway(Queue)
	case !isPassing(cause):
		m.sendAway(Alone)
	case m.failures >= mostFailures || m.wasted > longestTrying:
		m.end(unluckyFor(cause), nil)
	}
}

// refuse takes the catalog's reason.
func (m *member) refuse(reason error) {
	if fault.Is(reason, fault.Fenced) { // an earlier tick may have published it
		m.end(Answer{}, reason)
	} else {
		m.sendAway(m.outcomeOfRefusal())
	}
}

// outdate is for a row that a writer has changed since the lookup. A job guards its keys before it reads their rows,
// so no writer can keep that from ending.
func (m *member) outdate() {
	if m.WasOutdated {
		m.sendAway(Alone)
	} else {
		m.sendAway(outdated)
	}
}
