package loader

import (
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
)

const (
	// mostFailures of its ticks send a batch back to its gateway, which may know a better loader.
	mostFailures = 3
	// longestHoldUp is how long a batch waits for a migration before it becomes a job, which users can see and cancel.
	longestHoldUp = time.Second
)

// member is a batch at its loader. Its answer and doubt are set once answered is closed.
type member struct {
	Batch
	rows    []row
	hasLeft atomic.Bool

	// ticket is that of its rows, once it has boarded a tick.
	ticket   mvcc.Timestamp
	failures int
	heldAt   time.Time
	// isUrgent is set if it has missed a tick, and so should wait for no more company.
	isUrgent bool
	// wasOutdated is set once a writer has changed a row between its lookup and its staging.
	wasOutdated bool

	answer     Answer
	doubt      error
	isAnswered bool
	answered   chan struct{}
}

func newMember(batch Batch) (*member, error) {
	rows, err := batch.Rows.split()
	return &member{Batch: batch, rows: rows, answered: make(chan struct{})}, err
}

func (m *member) isJob() bool { return m.Member.Record == nil }

func (m *member) corrects() bool { return m.OnDuplicate != "" }

func (m *member) replaces() bool { return m.OnDuplicate == plan.Replace }

func (m *member) end(answer Answer, doubt error) {
	if !m.isAnswered {
		m.answer, m.doubt, m.isAnswered = answer, doubt, true
		close(m.answered)
	}
}

func (m *member) sendAway(outcome Outcome) { m.end(Answer{Outcome: outcome}, nil) }

func (m *member) publish(job catalog.Job) { m.end(Answer{Outcome: Published, Job: &job}, nil) }

// holdUp notes that a migration is in its way.
func (m *member) holdUp() {
	if m.heldAt.IsZero() {
		m.heldAt = time.Now()
	} else if time.Since(m.heldAt) > longestHoldUp {
		m.sendAway(Queue)
	}
}

// fail notes that its tick has failed. A failure that may be due to a member would strike the next too.
func (m *member) fail(cause error) {
	m.failures++
	switch {
	case fault.Is(cause, fault.SchemaChanged):
		m.sendAway(Queue)
	case !fault.Is(cause, fault.Unavailable, fault.NotLeader, fault.Fenced, fault.Conflict, fault.TooOld):
		m.sendAway(Alone)
	case m.failures >= mostFailures:
		m.sendAway(Failed)
	}
}

// refuse takes the catalog's reason.
func (m *member) refuse(reason error) {
	switch {
	case fault.Is(reason, fault.Fenced): // an earlier tick may have published it
		m.end(Answer{}, reason)
	case m.isJob():
		m.sendAway(Alone)
	default:
		m.sendAway(Queue)
	}
}
