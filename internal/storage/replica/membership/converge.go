package membership

import (
	"slices"

	"bulkhead/internal/cluster/placement"
)

// Action is one kind of step towards a shard's target.
type Action int

const (
	None Action = iota
	AddLearner
	Promote
	Remove
	BeginSwap
	EndSwap
	HandOver // the leadership
)

// Step is the leader's next move. Next is the membership after a change.
type Step struct {
	Action Action
	Member ID
	Next   Config
}

// Group is a shard as its leader sees it.
type Group struct {
	Leader ID
	Config Config
	Target []placement.NodeID
	Nodes  map[placement.NodeID]placement.Node
	// Fit reports whether a member answers, is trusted and keeps up.
	Fit func(ID) bool
	// Relief are the members that could serve, if only slowly, while the leader cannot at all.
	Relief []ID
}

// Converge returns one step. A replica moves as: add a learner, let it catch up, swap it for
// the old voter. So the shard never has fewer good copies than before, nor more votes on one machine.
func (g Group) Converge() Step {
	if g.Config.Leaving != 0 {
		return g.endSwap()
	}
	if len(g.Target) == 0 {
		return Step{}
	}
	for _, next := range []func() Step{g.shed, g.grow, g.HandOver} {
		if step := next(); step.Action != None {
			return step
		}
	}
	return Step{}
}

// RecordedRemoval returns the step after c, if the catalog shows that it was committed and removed a member.
func (c Config) RecordedRemoval(place placement.Shard) Step {
	gone := slices.DeleteFunc(c.Members(), func(id ID) bool { return slices.Contains(place.Replicas, id.Node()) })
	switch {
	case place.ConfIndex != c.Version+1 || len(gone) != 1:
		return Step{}
	case gone[0] == c.Leaving:
		return Step{EndSwap, gone[0], c.without(gone[0])}
	}
	return Step{Remove, gone[0], c.without(gone[0])}
}

func (g Group) wanted(id ID) bool { return slices.Contains(g.Target, id.Node()) }

func (g Group) shed() Step {
	for _, id := range g.Config.Learners {
		if !g.wanted(id) {
			return Step{Remove, id, g.Config.without(id)}
		}
	}
	if len(g.Config.Voters) <= len(g.Target) {
		return Step{}
	}
	extra := slices.DeleteFunc(slices.Clone(g.Config.Voters), func(id ID) bool { return g.wanted(id) || id == g.Leader })
	for _, id := range extra {
		if next := g.Config.without(id); !g.Fit(id) && next.Majority(g.Fit) {
			return Step{Remove, id, next}
		}
	}
	for _, id := range extra {
		if next := g.Config.without(id); !slices.ContainsFunc(next.Voters, func(id ID) bool { return !g.Fit(id) }) {
			return Step{Remove, id, next}
		}
	}
	return Step{}
}

func (g Group) grow() Step {
	for _, node := range g.Target {
		id := g.Config.On(node)
		next := g.Config.without(id)
		switch {
		case id == 0 && g.Nodes[node].Live:
			id = NewID(node, next.Version)
			next.Learners = append(next.Learners, id)
			return Step{AddLearner, id, next}
		case slices.Contains(g.Config.Learners, id) && g.Fit(id):
			next.Voters = append(next.Voters, id)
			if old := g.replacedBy(id); old != 0 {
				next.Joining, next.Leaving = id, old
				return Step{BeginSwap, id, next}
			}
			if !g.awaitsPartner(id) {
				return Step{Promote, id, next}
			}
		}
	}
	return Step{}
}

// awaitsPartner holds a fourth voter back until the fifth can follow at once. Four bear no more faults than three,
// and two of them may share a zone.
func (g Group) awaitsPartner(learner ID) bool {
	isReady := func(id ID) bool { return id != learner && g.Fit(id) }
	return len(g.Config.Voters) == placement.DefaultCopies && len(g.Target) == placement.MostCopies &&
		!slices.ContainsFunc(g.Config.Learners, isReady)
}

// replacedBy picks the voter that makes way for a new one, or 0 if the shard needs all. It
// prefers one whose machine or zone would have two, then one that is not fit, then one that does not lead.
func (g Group) replacedBy(joining ID) (leaving ID) {
	if len(g.Config.Voters) < len(g.Target) {
		return 0
	}
	best := -1
	for _, id := range g.Config.Voters {
		score := 0
		machine, zone := g.shares(id, joining, placement.Node.SameMachine), g.shares(id, joining, placement.Node.SameZone)
		for _, reason := range []bool{machine, zone, !g.Fit(id), id != g.Leader} {
			if score *= 2; reason {
				score++
			}
		}
		if !g.wanted(id) && score > best {
			leaving, best = id, score
		}
	}
	return leaving
}

// shares reports whether a voter fails together with another, or with the one that joins.
func (g Group) shares(id, joining ID, together func(a, b placement.Node) bool) bool {
	return slices.ContainsFunc(append(except(g.Config.Voters, id), joining), func(other ID) bool {
		return together(g.Nodes[other.Node()], g.Nodes[id.Node()])
	})
}

// endSwap comes before any other step. A leader that is leaving first hands over.
func (g Group) endSwap() Step {
	if leaving := g.Config.Leaving; leaving != g.Leader {
		return Step{EndSwap, leaving, g.Config.without(leaving)}
	}
	if step := g.HandOver(); step.Action != None {
		return step
	}
	for _, id := range g.Config.After() {
		if g.Fit(id) {
			return Step{Action: HandOver, Member: id}
		}
	}
	return Step{}
}

// HandOver moves the leadership to the first target, or away from a leader that cannot keep it.
func (g Group) HandOver() Step {
	leaving := !g.wanted(g.Leader) || !g.Fit(g.Leader) || !g.Nodes[g.Leader.Node()].Prompt()
	for i, node := range g.Target {
		id := g.Config.On(node)
		switch {
		case !leaving && (i > 0 || id == g.Leader):
			return Step{}
		case id != g.Leader && slices.Contains(g.Config.Voters, id) && g.Fit(id) && g.Nodes[node].Prompt():
			return Step{Action: HandOver, Member: id}
		}
	}
	// A damaged leader sends no snapshot, so no target would ever be ready for it.
	for _, id := range g.Config.Voters {
		if !g.Fit(g.Leader) && g.Fit(id) && g.Nodes[id.Node()].Live {
			return Step{Action: HandOver, Member: id}
		}
	}
	for _, id := range g.Relief {
		if slices.Contains(g.Config.Voters, id) && g.Nodes[id.Node()].Live {
			return Step{Action: HandOver, Member: id}
		}
	}
	return Step{}
}
