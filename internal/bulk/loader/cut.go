package loader

import "time"

// A tick that runs out of time loads nothing. So each is cut to what the last ones have shown to fit well within that.

const (
	// longestTick outlasts the loss of a zone.
	longestTick = 30 * time.Second
	// A tick should take leastAim, unless a light one takes over half of that.
	leastAim = 3 * time.Second
	// mostGrowth also divides the load of a tick that has run out of time.
	mostGrowth = 4
)

func (s *Service) tickLimit() time.Duration { return min(longestTick, s.StallLimit()/2) }

// cut is the load that a table's next tick may have. Loads are parts of the largest tick.
type cut struct {
	load float64
	// Up to lightLoad, the rows are not what takes the time. It never changes.
	lightLoad float64
	// light is the time of the last light tick. Each pays that for its shards and its slowest node, so less load would only pay it more often.
	light time.Duration
}

// newCut takes the Cost of the largest tick. One node's memory bounds that, so in a large cluster it brings each little.
func newCut(room int64, nodes int) cut {
	const leastLight, mostLight, lightPerNode = 1.0 / 16, 1.0 / 2, 128 << 10
	light := leastLight
	if nodes >= leastRelayed {
		light = min(max(float64(nodes)*lightPerNode/float64(room), leastLight), mostLight)
	}
	return cut{load: min(mostGrowth*light, 1), lightLoad: light}
}

// note takes the load and the time of a tick that was staged in time.
func (c *cut) note(load float64, took, limit time.Duration) {
	if load <= c.lightLoad {
		c.light = took
	}
	aim := min(max(leastAim, 2*c.light), limit/2)
	fits := load * min(float64(aim)/float64(max(took, 1)), mostGrowth)
	switch {
	case took <= aim:
		c.load = min(max(c.load, fits), 1)
	case load > c.lightLoad:
		c.load = min(c.load, max(fits, c.lightLoad))
	case c.load <= c.lightLoad: // or it has only waited out an outage
		c.load = min(c.load, fits)
	}
}

func (c *cut) noteTimeout(load float64) { c.load = min(c.load, load) / mostGrowth }

// load is the part of the largest tick that some batches take.
func (l *line) load(members []*member) float64 {
	var cost int64
	for _, m := range members {
		cost += m.Routed.Cost
	}
	return l.loadOf(cost, len(members))
}

func (l *line) loadOf(cost int64, members int) float64 {
	return max(float64(cost)/float64(l.room), float64(members)/mostMembers)
}

// fitting returns the first of some batches, and as many more as the next tick may have.
func (l *line) fitting(members []*member) []*member {
	var cost int64
	for i, m := range members {
		if cost += m.Routed.Cost; i > 0 && l.loadOf(cost, i+1) > l.cut.load {
			return members[:i]
		}
	}
	return members
}
