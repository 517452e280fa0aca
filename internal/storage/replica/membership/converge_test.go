package membership_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

// From any three nodes to any other three, with at most one dead, the steps end on the
// target, and the shard never has fewer good voters than it began with.
func TestConvergeReachesTheTargetWithoutLosingCopies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		six := []nodeID{1, 2, 3, 4, 5, 6}
		target := rapid.Permutation(six).Draw(t, "target")
		dead := rapid.SampledFrom([]nodeID{0, 2, 3}).Draw(t, "dead")
		g := membership.Group{
			Leader: 1, Config: voters(0, 1, 2, 3), Nodes: map[nodeID]placement.Node{},
			Target: slices.DeleteFunc(target, func(id nodeID) bool { return id == dead })[:3],
			Fit:    func(id membership.ID) bool { return id.Node() != dead },
		}
		for _, id := range six {
			g.Nodes[id] = placement.Node{Live: id != dead}
		}
		good := func() int {
			return len(slices.DeleteFunc(slices.Clone(g.Config.Voters), func(id membership.ID) bool { return !g.Fit(id) }))
		}
		before := good()
		for steps := 0; ; steps++ {
			step := g.Converge()
			if step.Action == membership.None {
				break
			} else if step.Action == membership.HandOver {
				g.Leader = step.Member
			} else {
				require.Equal(t, g.Config.Version+1, step.Next.Version)
				g.Config = step.Next
			}
			require.Contains(t, g.Config.Voters, g.Leader)
			require.GreaterOrEqual(t, good(), before)
			require.Less(t, steps, 15)
		}
		require.ElementsMatch(t, g.Target, membership.Nodes(g.Config.Members()))
		require.Equal(t, g.Target[0], g.Leader.Node())
	})
}

func TestLearnerIsNotPromotedBeforeItCatchesUp(t *testing.T) {
	learner := membership.NewID(4, 1)
	g := membership.Group{
		Leader: 1, Target: []nodeID{1, 2, 4},
		Config: membership.Config{Version: 1, Voters: []membership.ID{1, 2, 3}, Learners: []membership.ID{learner}},
		Nodes:  map[nodeID]placement.Node{1: {Live: true}, 2: {Live: true}, 3: {Live: true}, 4: {Live: true}},
		Fit:    func(id membership.ID) bool { return id != learner },
	}
	require.Equal(t, membership.None, g.Converge().Action)
}

func TestSlowNodeGivesUpLeadingAndDoesNotGetItBack(t *testing.T) {
	g := membership.Group{
		Leader: 1, Target: []nodeID{1, 2, 3}, Config: voters(0, 1, 2, 3),
		Nodes: map[nodeID]placement.Node{1: {Live: true, Slow: true}, 2: {Live: true}, 3: {Live: true}},
		Fit:   func(membership.ID) bool { return true },
	}
	require.Equal(t, membership.Step{Action: membership.HandOver, Member: 2}, g.Converge())
	g.Leader = 2
	require.Equal(t, membership.None, g.Converge().Action)
}

func TestLeaderThatCannotServeHandsOverToASlowNode(t *testing.T) {
	g := membership.Group{
		Leader: 1, Target: []nodeID{1, 2, 3}, Config: voters(0, 1, 2, 3),
		Nodes: map[nodeID]placement.Node{1: {Live: true}, 2: {Live: true}, 3: {Live: true, Slow: true}},
		Fit:   func(membership.ID) bool { return false },
	}
	require.Equal(t, membership.None, g.Converge().Action)
	g.Relief = []membership.ID{3}
	require.Equal(t, membership.Step{Action: membership.HandOver, Member: 3}, g.Converge())
}

func TestOnlyTheNextRemovalIsTakenFromTheCatalog(t *testing.T) {
	config := voters(5, 1, 2, 3, 4)
	recorded := func(version uint64, replicas ...nodeID) membership.Step {
		return config.RecordedRemoval(placement.Shard{ConfIndex: version, Replicas: replicas})
	}
	require.Equal(t, membership.Remove, recorded(6, 1, 2, 4).Action)
	require.Equal(t, []nodeID{1, 2, 4}, membership.Nodes(recorded(6, 1, 2, 4).Next.Voters))
	require.Zero(t, recorded(4, 1, 2, 4), "an earlier one")
	require.Zero(t, recorded(7, 1, 2, 4), "the steps between are unknown")
	require.Zero(t, recorded(6, 1, 2, 3, 4, 5), "a new learner")
}

func TestAFourthVoterWaitsUntilTheFifthCanFollow(t *testing.T) {
	ready := false
	g := membership.Group{
		Leader: 1, Target: []nodeID{1, 2, 3, 4, 5}, Nodes: map[nodeID]placement.Node{1: {Live: true}},
		Config: membership.Config{Version: 2, Voters: []membership.ID{1, 2, 3}, Learners: []membership.ID{4, 5}},
		Fit:    func(id membership.ID) bool { return id != 5 || ready },
	}
	require.Equal(t, membership.None, g.Converge().Action)
	ready = true
	for range 2 {
		g.Config = g.Converge().Next
	}
	require.Len(t, g.Config.Voters, 5)
}
