package meta

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// clock is the time since a term began, leaving out the stretches in which this
// process did not run. A meta that was paused or busy must not blame the nodes for it.
type clock struct{ elapsed atomic.Int64 }

func (c *clock) now() time.Duration { return time.Duration(c.elapsed.Load()) }

func (c *clock) advance(passed time.Duration) { c.elapsed.Add(int64(min(passed, 2*tickEvery))) }

// The usual lag is the median of so many, which one pause cannot raise.
const lagSamples = 9

// vitals is what one process's polls have shown in this term. They cost no call, and ask nothing of a node that is slow.
type vitals struct {
	poll  metarpc.Poll
	polls uint64
	// expires is by the term's clock, and heardAt by the chart's.
	expires, heardAt time.Duration
	answeredAt       time.Time
	// A node polls again once it has an answer and has rested, so the rest of the gap is a round trip through its link and its processor.
	lags [lagSamples]time.Duration // the latest first

	arrears arrears
}

func (v vitals) usualLag() time.Duration {
	slices.Sort(v.lags[:])
	return v.lags[lagSamples/2]
}

// chart keeps the vitals in memory. Only a changed verdict is written to the catalog.
type chart struct {
	mu sync.Mutex
	of map[topology.Lease]*vitals
	// listened is a clock that runs only while polls arrive, so a silence by it is one beside other nodes.
	listened time.Duration
	lastPoll time.Time
	// nodes and bar are those of the last diagnosis.
	nodes int
	bar   time.Duration
}

func (c *chart) entry(process topology.Lease) (_ *vitals, known bool) {
	if c.of == nil {
		c.of = map[topology.Lease]*vitals{}
	}
	if known = c.of[process] != nil; !known {
		c.of[process] = new(vitals)
	}
	return c.of[process], known
}

// polled renews a lease. It numbers the poll, and reports whether that was so late that the next should come soon.
func (c *chart) polled(poll metarpc.Poll, now time.Duration, at time.Time) (number uint64, suspect bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.listened, c.lastPoll = c.listened+min(at.Sub(c.lastPoll), tickEvery), at
	v, _ := c.entry(poll.Lease)
	v.poll, v.polls, v.heardAt, v.expires = poll, v.polls+1, c.listened, now+deadline.Lease(poll.Hold(), c.nodes)
	if v.answeredAt.IsZero() {
		return v.polls, false
	}
	copy(v.lags[1:], v.lags[:])
	v.lags[0], v.answeredAt = max(at.Sub(v.answeredAt)-poll.Rested, time.Microsecond), time.Time{} // 0 stands for none
	return v.polls, c.bar > 0 && v.lags[0] >= c.bar
}

func (c *chart) answered(process topology.Lease, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.of[process].answeredAt = at
}

// hungUp shortens a lease whose connection has closed under its latest poll. A node that lives polls again at once.
func (c *chart) hungUp(process topology.Lease, number uint64, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if v := c.of[process]; v.polls == number {
		v.expires = min(v.expires, now+time.Second+deadline.Leeway(c.nodes))
	}
}

// lastPollOf is zero for a process that has not polled in this term.
func (c *chart) lastPollOf(node placement.Node) metarpc.Poll {
	c.mu.Lock()
	defer c.mu.Unlock()
	if v := c.of[leaseOf(node)]; v != nil {
		return v.poll
	}
	return metarpc.Poll{}
}

func leaseOf(node placement.Node) topology.Lease {
	return topology.Lease{Node: node.ID, Incarnation: node.Incarnation}
}

// examine adds the vitals, and diagnoses. A live node that this term has not heard from starts with a whole lease.
func (c *chart) examine(e examination) map[placement.NodeID]health {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes = max(c.nodes, e.size)
	e.vitals, e.listened = map[placement.NodeID]vitals{}, c.listened
	for id, node := range e.nodes {
		v, known := c.entry(leaseOf(node))
		if !known && node.Live {
			v.expires = e.now + deadline.Lease(deadline.Poll, c.nodes)
		} else if !known {
			v.expires = e.now
		}
		if v.arrears == (arrears{}) {
			v.arrears = firstArrears(node, e.now)
		}
		e.vitals[id] = *v
	}
	verdicts, bar := diagnose(e)
	c.bar = bar
	for id, verdict := range verdicts {
		v := c.of[leaseOf(e.nodes[id])]
		if v.arrears = verdict.arrears; !verdict.live { // until it polls again
			v.expires = min(v.expires, e.now)
		}
	}
	return verdicts
}
