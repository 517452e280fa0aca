// Package notary has the rule by which the nodes vouch for the catalog.
//
// Metas that have all restarted cannot tell that their disks are old. So nothing is confirmed at a revision until most
// replicas of some shard have noted it, and a catalog in doubt serves nobody until most replicas of every shard have
// said what they have seen. Those two sets of nodes always meet.
package notary

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

const (
	// Hedge is how long a note is left to one group of nodes, before the next is asked too.
	Hedge = 250 * time.Millisecond
	// mostGroups are asked in one try.
	mostGroups = 3
)

// ErrUnnoted says that the note may be tried again.
var ErrUnnoted = fault.New(fault.Unavailable, "too few nodes have noted the catalog's revision")

// Note has one node take a note, and reports whether its disk has it.
type Note func(context.Context, placement.NodeID) (saved bool, err error)

// Gather returns once most of a group have a note. It begins with a group of the node near, which may be 0.
// Where no disks will take the note, memory does, since full disks must not stop DROP TABLE.
func Gather(ctx context.Context, m *placement.Map, near placement.NodeID, note Note) error {
	type answer struct {
		node  placement.NodeID
		saved bool
		err   error
	}
	ctx, cancel := context.WithCancel(wire.Urgent(ctx))
	defer cancel()
	groups := choose(m, near)
	answers := make(chan answer, len(slices.Concat(groups...)))
	asked, saved, seen := nodeSet{}, nodeSet{}, nodeSet{}
	hedge := time.NewTicker(Hedge)
	defer hedge.Stop()
	next, pending := 0, 0
	askNext := func() {
		for _, node := range groups[next] {
			if !asked[node] && (node == near || m.Nodes[node].Live) {
				asked[node], pending = true, pending+1
				go func() {
					saved, err := note(ctx, node)
					answers <- answer{node, saved, err}
				}()
			}
		}
		next++
	}
	for pending > 0 || next < len(groups) {
		if pending == 0 {
			askNext()
			continue
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-hedge.C:
			if next < len(groups) {
				askNext()
			}
		case a := <-answers:
			pending--
			seen[a.node], saved[a.node] = a.err == nil, a.err == nil && a.saved
			if slices.ContainsFunc(groups, saved.hasMostOf) {
				return nil
			}
		}
	}
	if slices.ContainsFunc(groups, seen.hasMostOf) {
		return nil
	}
	return ErrUnnoted
}

type nodeSet map[placement.NodeID]bool

func (s nodeSet) hasMostOf(group []placement.NodeID) bool {
	return most(group, func(node placement.NodeID) bool { return s[node] })
}

func most(group []placement.NodeID, test func(placement.NodeID) bool) bool {
	count := 0
	for _, node := range group {
		if test(node) {
			count++
		}
	}
	return 2*count > len(group)
}

// choose returns the replicas of some shards that have a majority. If none has, no row can be written,
// and any one node may note what the operator does to mend that.
func choose(m *placement.Map, near placement.NodeID) (groups [][]placement.NodeID) {
	live := func(node placement.NodeID) bool { return node == near || m.Nodes[node].Live }
	own := slices.IndexFunc(m.Shards, func(s placement.Shard) bool {
		return slices.Contains(s.Replicas, near) && most(s.Replicas, live)
	})
	if own >= 0 {
		groups = append(groups, m.Shards[own].Replicas)
	}
	first := rand.N(len(m.Shards) + 1)
	for i := 0; i < len(m.Shards) && len(groups) < mostGroups; i++ {
		if replicas := m.Shards[(first+i)%len(m.Shards)].Replicas; most(replicas, live) {
			groups = append(groups, replicas)
		}
	}
	if len(groups) > 0 {
		return groups
	}
	if near != 0 {
		groups = append(groups, []placement.NodeID{near})
	}
	for node := range m.Nodes {
		if node != near && live(node) && len(groups) < mostGroups {
			groups = append(groups, []placement.NodeID{node})
		}
	}
	return groups
}

// Awaited returns those of the silent nodes that could have the only notes of a revision. The blank ones have lost theirs.
func Awaited(m *placement.Map, silent, blank []string) (awaited []string) {
	vouches := func(node placement.NodeID) bool {
		return !slices.Contains(silent, m.Nodes[node].Name) && !slices.Contains(blank, m.Nodes[node].Name)
	}
	for _, shard := range m.Shards {
		if most(shard.Replicas, vouches) {
			continue
		}
		for _, node := range shard.Replicas {
			if name := m.Nodes[node].Name; slices.Contains(silent, name) {
				awaited = append(awaited, name)
			}
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}
