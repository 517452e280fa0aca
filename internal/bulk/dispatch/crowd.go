package dispatch

import (
	"bulkhead/internal/cluster/placement"
)

// crowd is nodes that far outnumber the processors that they share, and so take turns. All at
// once, they would each run cold, keep their timers and Raft groups awake, and miss deadlines.
type crowd struct {
	placement.Crowd
	running int // attempts
	next    int // in Nodes
}

// findCrowds maps the nodes that are in one.
func (r *run[R]) findCrowds() {
	r.crowds, r.crowdOf = nil, map[placement.NodeID]*crowd{}
	for _, found := range r.layout.Crowds() {
		c := &crowd{Crowd: found}
		r.crowds = append(r.crowds, c)
		for _, id := range c.Nodes {
			r.crowdOf[id] = c
			c.running += r.queue.host(id).busy
		}
	}
}

// hasTurn lets an overdue unit give up its turn, so that hung nodes cannot keep them all.
func (r *run[R]) hasTurn(c *crowd, node placement.Node) bool {
	return c.running < c.Turns*max(r.slots(node), 1)+len(r.queue.overdue)
}

// passTurns hands out the crowd's free turns, to work of the nodes' own before that of other machines.
func (r *run[R]) passTurns(c *crowd) {
	if r.Stay {
		r.goRound(c, func(node placement.Node) bool { return r.queue.unattended(node.ID) && r.startOwn(node) })
	}
	r.goRound(c, r.startOwn)
	r.goRound(c, r.startAsGuest)
}

// goRound offers turns until none is free, or every node has declined one.
func (r *run[R]) goRound(c *crowd, start func(placement.Node) bool) {
	for declined := 0; declined < len(c.Nodes); declined++ {
		node := r.layout.Nodes[c.Nodes[c.next]]
		if !r.hasTurn(c, node) {
			return
		}
		if c.next = (c.next + 1) % len(c.Nodes); start(node) {
			declined = -1
		}
	}
}
