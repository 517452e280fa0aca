package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"bulkhead/internal/cluster/placement"
)

// Copy is a replica as it describes itself to a node that would discard its own.
type Copy struct {
	// Its log has the entries after Base up to Last, and knows those up to Commit as committed.
	Base, Commit uint64
	Last         Position
	Version      uint64 // of its members
	// Lagging says that it is catching up, or cannot write its log.
	Lagging bool
	// Waiting says that it has not taken part since it started, so that its disk may be an old copy.
	Waiting bool
	// Damaged says that its data could not be read or changed.
	Damaged bool
}

// Redundancy asks whether a node can discard its replica of a shard. Until it has, it answers nobody who asks the same.
type Redundancy struct {
	Self   placement.NodeID
	Place  placement.Shard
	Nodes  map[placement.NodeID]placement.Node
	Copies map[placement.NodeID]Copy // of the others that answered
	// Stopped is where the node's own log ends, if that can be read and has stopped growing.
	Stopped *Position
	// Reached is where it ended before the others were asked, if it is still growing.
	Reached *Position
	// Recorded is how far the catalog says that it held the committed log. It is known even if the log cannot be read.
	Recorded Position
	// LogOnly says that it runs its log without its data, and so serves nobody.
	LogOnly bool
	// LogRuns says that its log can still be passed on.
	LogRuns bool
	// Base is its own Copy.Base, if it runs.
	Base uint64
}

// strands reports whether a replica lacks entries that no log has any more, and that no whole store could send it.
// Whether to go on without those writes is then the operator's choice.
func (s Redundancy) strands(lagging placement.NodeID) bool {
	last := s.Copies[lagging].Last.Index
	return s.LogOnly && last < s.Base && !slices.ContainsFunc(s.Place.Replicas, func(node placement.NodeID) bool {
		c, answered := s.Copies[node]
		return node != s.Self && node != lagging && (!answered || !c.Damaged || c.Base <= last)
	})
}

// Check returns nil if no confirmed write would be lost, and a whole copy is there to rebuild from.
//
// A confirmed write is in a majority's logs, and so in another if all the others have kept theirs.
// Or else one log that is as advanced as the node's own has all that this has, as in an election.
func (s Redundancy) Check() error {
	var others []Copy
	var doubt error
	var base uint64
	var discounted string
	end := cmp.Or(s.Stopped, s.Reached)
	for _, node := range s.Place.Replicas {
		switch c, answered := s.Copies[node]; {
		case node == s.Self:
		// Two that have no data cannot take a snapshot, so each would wait for ever for the other to get in step.
		case !answered && s.Nodes[node].GivenUp, s.LogOnly && c.Damaged && (c.Last.Index == 0 || c.Lagging):
			discounted = s.Nodes[node].Name
		case !answered:
			doubt = fmt.Errorf("%s does not answer", s.Nodes[node].Name)
		case c.Lagging && s.strands(node):
			doubt = fmt.Errorf("%s lacks confirmed writes that only damaged stores still have, so this will not end by itself", s.Nodes[node].Name)
		case c.Last.Index == 0 || c.Lagging || c.Version > s.Place.ConfIndex:
			doubt = fmt.Errorf("%s is not in step", s.Nodes[node].Name)
		case s.Stopped != nil && !c.Damaged && c.Last.Compare(*s.Stopped) >= 0:
			return nil
		default:
			others, base = append(others, c), max(base, c.Base)
			if c.Waiting && s.LogRuns && end != nil {
				discounted = s.Nodes[node].Name
			}
		}
	}
	if doubt != nil {
		return doubt
	}
	// A write that was confirmed with a discounted node may be on this disk alone.
	if discounted != "" && (end == nil || !slices.ContainsFunc(others, func(c Copy) bool { return c.Last.Compare(*end) >= 0 })) {
		return fmt.Errorf("it may have writes that only %s had too", discounted)
	}
	if len(others) > 0 && !slices.ContainsFunc(others, func(c Copy) bool { return !c.Waiting || c.Last.Covers(s.Recorded) }) {
		return errors.New("it has confirmed writes that the others lack, so one of them has started from an old copy")
	}
	for _, c := range others {
		if !c.Damaged && c.Commit >= base { // it can catch up from a log, and needs no damaged replica's snapshot
			return nil
		}
	}
	return errors.New("no other node has a good copy")
}
