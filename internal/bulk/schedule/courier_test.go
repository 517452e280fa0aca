package schedule

import (
	"maps"
	"slices"
	"time"

	"bulkhead/internal/cluster/placement"
)

// courier stands for Work and for package worklist in the model of a night.
type courier struct {
	*night
	slots int
	// begin starts an attempt on its machine, and succeeded hears of each unit's one result.
	begin     func(*trial)
	succeeded func(unit int)

	// inbox has the messages that wait for the coordinator's core.
	inbox    []func()
	messages int
	desks    []desk
	trials   map[Attempt]*trial
}

// trial is an attempt as its node sees it.
type trial struct {
	Attempt
	began                    time.Time
	hasSlot, stopped, spares bool
}

type desk struct {
	waiting    []*trial
	running    int
	news       []func()
	reportedAt time.Duration
	asked      bool
}

func (n *night) newCourier(slots int) *courier {
	if !n.oneByOne {
		n.DealAhead(reportEvery(n.nodes))
	}
	return &courier{night: n, slots: slots, desks: make([]desk, n.nodes+1), trials: map[Attempt]*trial{}, succeeded: func(int) {}}
}

func (c *courier) message(arrive func()) {
	if c.messages++; c.coordinated {
		c.inbox = append(c.inbox, arrive)
	} else {
		arrive()
	}
}

// step gives the coordinator's core so many seconds.
func (c *courier) step(seconds float64) {
	if c.elapsed%tick == 0 {
		c.withdraw(c.Recall(c.now())...)
		c.send(c.Start(c.now()))
	}
	for node := range c.desks {
		if c.elapsed-c.desks[node].reportedAt >= c.lag {
			c.report(placement.NodeID(node))
		}
	}
	for ; seconds > 0 && len(c.inbox) > 0; seconds -= messageSeconds {
		arrive := c.inbox[0]
		c.inbox = c.inbox[1:]
		arrive()
	}
}

func (c *courier) send(attempts []Attempt) {
	lists := map[placement.NodeID][]*trial{}
	for _, a := range attempts {
		c.trials[a] = &trial{Attempt: a, spares: c.sparesOwner(a, c.now())}
		lists[a.Node] = append(lists[a.Node], c.trials[a])
	}
	for _, node := range slices.Sorted(maps.Keys(lists)) {
		c.message(func() {
			c.desks[node].waiting = append(c.desks[node].waiting, lists[node]...)
			c.desks[node].asked = false
			c.advance(node)
		})
	}
}

func (c *courier) withdraw(attempts ...Attempt) {
	for _, a := range attempts {
		t := c.trials[a]
		delete(c.trials, a)
		c.message(func() {
			t.stopped = true
			c.vacate(t)
		})
	}
}

func (c *courier) advance(node placement.NodeID) {
	d := &c.desks[node]
	for d.waiting = slices.DeleteFunc(d.waiting, func(t *trial) bool { return t.stopped }); len(d.waiting) > 0 && d.running < c.slots; d.waiting = d.waiting[1:] {
		t := d.waiting[0]
		t.began, t.hasSlot, d.running = c.now(), true, d.running+1
		c.begin(t)
	}
}

func (c *courier) vacate(t *trial) {
	if t.hasSlot {
		t.hasSlot = false
		c.desks[t.Node].running--
	}
	c.advance(t.Node)
}

// note is for an attempt that has been released, or has ended.
func (c *courier) note(t *trial, ended bool) {
	d, at, freed := &c.desks[t.Node], c.now(), t.hasSlot
	d.news = append(d.news, func() {
		if c.trials[t.Attempt] != t {
			return
		}
		if c.Confirm(t.Attempt, t.began); !ended {
			c.Release(t.Attempt, at)
			return
		}
		for _, rival := range c.Succeed(t.Attempt, at) {
			c.Drop(rival, at)
			c.withdraw(rival)
		}
		c.succeeded(t.Unit)
	})
	if c.vacate(t); c.oneByOne || len(d.waiting) == 0 && (freed && !d.asked || d.running == 0) {
		d.asked = d.running < c.slots
		c.report(t.Node)
	}
}

func (c *courier) report(node placement.NodeID) {
	d := &c.desks[node]
	news := d.news
	if len(news) == 0 {
		return
	}
	d.news, d.reportedAt = nil, c.elapsed
	c.message(func() {
		for _, learn := range news {
			learn()
		}
		c.send(c.StartOn(node, c.now()))
	})
}
