package meta

import (
	"slices"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

const ms = time.Millisecond

type polls struct {
	chart
	nodes  map[placement.NodeID]placement.Node
	rested time.Duration
}

// round has each node poll so many times with its lag, and returns the nodes that are then slow.
func (p *polls) round(times int, lags ...time.Duration) (slow []placement.NodeID) {
	if p.nodes == nil {
		p.nodes = map[placement.NodeID]placement.Node{}
	}
	for i, lag := range lags {
		id, now := placement.NodeID(i+1), time.Now()
		p.nodes[id] = placement.Node{ID: id, Live: true, Slow: p.nodes[id].Slow}
		for n := 0; n < times && lag > 0; n++ {
			poll := metarpc.Poll{Lease: topology.Lease{Node: id}, Rested: p.rested}
			p.polled(poll, 0, now)
			p.answered(poll.Lease, now)
			p.polled(poll, 0, now.Add(lag))
		}
	}
	for id, verdict := range p.examine(examination{nodes: p.nodes, jobRuns: true}) {
		p.nodes[id] = placement.Node{ID: id, Live: true, Slow: verdict.slow}
		if verdict.slow {
			slow = append(slow, id)
		}
	}
	return slow
}

func TestANodeIsSlowOnlyBesideAllOthers(t *testing.T) {
	second := []placement.NodeID{2}
	require.Equal(t, second, new(polls).round(5, ms, 300*ms, ms))
	require.Equal(t, second, new(polls).round(5, 100*ms, 700*ms, 50*ms), "on a busy machine")
	require.Empty(t, new(polls).round(4, ms, time.Minute, ms), "a few pauses")
	require.Empty(t, new(polls).round(9, ms, 100*ms, ms), "too little to matter")
	require.Empty(t, new(polls).round(9, 300*ms, 900*ms, 200*ms), "all are slow")
	require.Empty(t, new(polls).round(9, time.Second), "it is alone")

	p := new(polls)
	p.round(9, ms, ms, ms)
	p.round(1, 500*ms, 500*ms, 500*ms)
	require.Empty(t, p.round(9, 0, 500*ms, 0), "all have slowed down, and one polls more often")
}

func TestASlowNodeDoesNotExcuseAnother(t *testing.T) {
	require.ElementsMatch(t, []placement.NodeID{2, 4}, new(polls).round(9, ms, 300*ms, ms, 400*ms, ms))
	require.Empty(t, new(polls).round(9, 200*ms, 700*ms, 100*ms, 700*ms, 50*ms), "a crowded machine")
}

func TestHalfOfTheNodesCanBeSlow(t *testing.T) {
	const s = time.Second
	require.ElementsMatch(t, []placement.NodeID{3, 4}, new(polls).round(9, ms, ms, s, s))
	require.ElementsMatch(t, []placement.NodeID{4, 5, 6}, new(polls).round(9, ms, ms, ms, s, s, s))
	require.Empty(t, new(polls).round(9, 20*ms, 50*ms, 90*ms, s, s, s), "a crowded machine")
	require.Empty(t, new(polls).round(9, ms, ms, ms, 200*ms, 200*ms, 200*ms), "half have work")
	require.Empty(t, new(polls).round(9, ms, ms, s, s, s, s), "the meta's own zone may be behind the slow link")
}

func TestAVerdictOfSlownessDoesNotFlutter(t *testing.T) {
	p := new(polls)
	require.NotEmpty(t, p.round(9, ms, 160*ms, ms))
	require.NotEmpty(t, p.round(9, ms, 140*ms, ms))
	require.NotEmpty(t, p.round(1, time.Second, 140*ms, ms), "another's one pause")
	require.Empty(t, p.round(5, ms, ms, ms))
}

// during returns a job's cluster with a node for each letter, which names its zone. Capitals have been silent for 1 s.
func during(zones string) examination {
	e := examination{
		nodes: map[placement.NodeID]placement.Node{}, vitals: map[placement.NodeID]vitals{},
		listened: time.Minute, rebuildAfter: time.Minute, jobRuns: true,
	}
	for i, letter := range zones {
		id, v := placement.NodeID(i+1), vitals{poll: metarpc.Poll{Brief: true}, expires: time.Second, heardAt: e.listened}
		if unicode.IsUpper(letter) {
			v.heardAt -= time.Second
		}
		e.nodes[id], e.vitals[id] = placement.Node{ID: id, Live: true, Zone: string(unicode.ToLower(letter))}, v
	}
	return e
}

func lapsed(e examination) (nodes int) {
	verdicts, _ := diagnose(e)
	for _, verdict := range verdicts {
		if !verdict.live {
			nodes++
		}
	}
	return nodes
}

func TestOnlyAWholeZoneLosesItsLeasesEarly(t *testing.T) {
	require.Equal(t, 2, lapsed(during("aabbCC")))
	require.Zero(t, lapsed(during("aabbCCc")), "one of its nodes is heard")
	require.Zero(t, lapsed(during("abC")), "one node may only pause")
	require.Zero(t, lapsed(during("aaBBCC")), "the meta may be the one that is cut off")

	idle := during("aabbCC")
	idle.jobRuns = false
	require.Zero(t, lapsed(idle))

	crowded := during("aabbCC")
	for id, v := range crowded.vitals {
		v.lags[0] = 200 * ms
		crowded.vitals[id] = v
	}
	require.Zero(t, lapsed(crowded))
}

func TestANodesOwnWordOnItsLinkMakesItSlow(t *testing.T) {
	e := during("abc")
	e.vitals[2] = vitals{poll: metarpc.Poll{SlowLink: true}, expires: time.Second}
	verdicts, _ := diagnose(e)
	require.Equal(t, map[placement.NodeID]health{1: {live: true}, 2: {live: true, slow: true}, 3: {live: true}}, verdicts)
}

// On 400 nodes a rest is longer than manyLag. Those that had yet to outlive a few were called slow, which changed the map again.
func TestARestAfterAChangeOfTheMapIsNoLag(t *testing.T) {
	const nodes, rest = 400, 400 * ms
	p := &polls{rested: rest}
	require.Empty(t, p.round(9, slices.Repeat([]time.Duration{rest + ms}, nodes)...))
	p.rested = 0
	require.Empty(t, p.round(5, slices.Repeat([]time.Duration{ms}, nodes*2/3)...))
	p.rested = rest
	require.Len(t, p.round(5, rest+time.Second), 1, "one that is late besides")
}
