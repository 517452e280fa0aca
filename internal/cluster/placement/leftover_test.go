package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// mostPartners is the most nodes that any one shares shards with.
func mostPartners(m *Map) (most int) {
	partners := map[NodeID]map[NodeID]bool{}
	for _, shard := range m.Shards {
		for _, id := range shard.Target {
			if partners[id] == nil {
				partners[id] = map[NodeID]bool{}
			}
			for _, other := range shard.Target {
				partners[id][other] = true
			}
			most = max(most, len(partners[id])-1)
		}
	}
	return most
}

// placedByBalancing places a map's shards as releases before 0.8.0 did, which left the nodes outside the groups to Plan.
func placedByBalancing(t *testing.T, m *Map) *Map {
	groups := newPlan(m).groups()
	for i := range m.Shards {
		group, turn := groups[i%len(groups)], i/len(groups)%DefaultCopies
		m.Shards[i] = Shard{Target: slices.Concat(group[turn:], group[:turn]), Born: true}
	}
	settle(t, m)
	return m
}

func TestNodesThatAreLeftOverHaveFewPartners(t *testing.T) {
	for _, size := range []struct{ nodes, machines, zones int }{
		{400, 400, 3}, {401, 401, 3}, {400, 400, 0}, {401, 401, 0}, {400, 100, 0}, {400, 400, 4}, {100, 100, 3}, {98, 98, 3}, {40, 40, 3}, {22, 22, 0}, {1000, 1000, 3},
	} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			m := &Map{Nodes: fleet(size.nodes, size.machines)}
			for id := range m.Nodes {
				if size.zones > 0 {
					edit(m, id, func(n *Node) { n.Zone = fmt.Sprint(int(id) % size.zones) })
				}
			}
			domains := newTopology(m)
			for _, target := range First(m.Nodes, 8*size.nodes) {
				require.True(t, domains.spread(target))
				m.Shards = append(m.Shards, Shard{Target: target, Replicas: target, Born: true})
			}
			c := count(m)
			t.Logf("%d partners at most, %d groups, replicas within %d, leaders within %d", mostPartners(m), len(c.groups), spread(m, c.holds), spread(m, c.leads))
			require.LessOrEqual(t, mostPartners(m), 8)
			require.LessOrEqual(t, spread(m, c.holds), 3, "a zone with one more node has fewer on each")
			require.LessOrEqual(t, spread(m, c.leads), 2)
			require.Empty(t, Plan(m))
		})
	}
}
