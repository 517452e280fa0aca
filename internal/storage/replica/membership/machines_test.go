package membership_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

func TestAnyOneMachineMayGoAtEveryStepOfAMove(t *testing.T) {
	anyOneMayGo(t, func(_ nodeID, machine string) placement.Node { return placement.Node{Live: true, Machine: machine} })
}

func TestAnyOneZoneMayGoAtEveryStepOfAMove(t *testing.T) {
	anyOneMayGo(t, func(id nodeID, zone string) placement.Node {
		return placement.Node{Live: true, Zone: zone, Machine: fmt.Sprint(id)}
	})
}

// anyOneMayGo moves a shard among ten nodes, of which each two fail together.
func anyOneMayGo(t *testing.T, node func(id nodeID, domain string) placement.Node) {
	const machines = 5
	rapid.Check(t, func(t *rapid.T) {
		g := membership.Group{Leader: 1, Config: voters(0, 1, 2, 3), Nodes: map[nodeID]placement.Node{}}
		for id := range nodeID(2 * machines) {
			g.Nodes[id+1] = node(id, fmt.Sprint(id%machines))
		}
		for range 3 { // the target may change halfway
			g.Target = nil
			for _, machine := range rapid.Permutation([]nodeID{1, 2, 3, 4, 5}).Draw(t, "machines")[:3] {
				g.Target = append(g.Target, machine+rapid.SampledFrom([]nodeID{0, machines}).Draw(t, "second"))
			}
			for range rapid.IntRange(1, 20).Draw(t, "steps") {
				copying := rapid.SampledFrom(append(g.Config.Learners, 0)).Draw(t, "still copying")
				g.Fit = func(id membership.ID) bool { return id != copying }
				switch step := g.Converge(); step.Action {
				case membership.None:
				case membership.HandOver:
					g.Leader = step.Member
				default:
					g.Config = step.Next
				}
				for lost := range nodeID(machines) {
					survives := func(id membership.ID) bool { return (id.Node()-1)%machines != lost }
					require.True(t, g.Config.Majority(survives), "%+v without domain %d", g.Config, lost)
				}
			}
		}
	})
}

func TestMoveEndsThoughOnlyTheNewReplicaIsFit(t *testing.T) {
	learner := membership.NewID(4, 1)
	g := membership.Group{
		Leader: 1, Target: []nodeID{1, 2, 4},
		Config: membership.Config{Version: 1, Voters: []membership.ID{1, 2, 3}, Learners: []membership.ID{learner}},
		Nodes:  map[nodeID]placement.Node{1: {Live: true}, 2: {Live: true}, 3: {Live: true}, 4: {Live: true}},
		Fit:    func(id membership.ID) bool { return id == learner },
	}
	for step := g.Converge(); step.Action != membership.None && step.Action != membership.HandOver; step = g.Converge() {
		g.Config = step.Next
	}
	require.ElementsMatch(t, g.Target, membership.Nodes(g.Config.Members()))
}
