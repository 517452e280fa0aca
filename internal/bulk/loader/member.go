package loader

import (
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// After mostFailures of its ticks, or after one if it has waited for longestTrying, a batch goes back to its gateway.
// That may know a better loader.
const mostFailures, longestTrying = 3, 5 * time.Second

// member is a batch at its loader. Its answer and doubt are set once answered is closed.
type member struct {
	Batch
	rows    []row
	hasLeft atomic.Bool

	// ticket is that of its rows, once it has boarded a tick.
	ticket            mvcc.Timestamp
	failures          int
	arrivedAt, heldAt time.Time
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
	return &member{Batch: batch, rows: rows, arrivedAt: time.Now(), answered: make(chan struct{})}, err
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

// carryOver reports whether its rows are those of a table's generation too, and then makes it a batch of that.
func (m *member) carryOver(to *schema.Table) bool {
	if m.Generation == to.Generation {
		return true
	} else if m.isJob() || m.Shape != ShapeOf(to) {
		return false
	}
	m.Generation, m.Member.Record.Generation = to.Generation, to.Generation
	m.Files.Attempt.KeysNotice = false // the key may be gone
	return true
}

// holdUp notes that a migration is in its way.
func (m *member) holdUp() {
	if m.heldAt.IsZero() {
		m.heldAt = time.Now()
	} else if time.Since(m.heldAt) > m.Patience {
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
	case m.failures >= mostFailures || time.Since(m.arrivedAt) > longestTrying:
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
