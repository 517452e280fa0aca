package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFiveReplicasLeaveNoZoneAMajority(t *testing.T) {
	for _, sizes := range [][]int{{2, 2, 2}, {2, 2, 1}, {10, 10, 10}, {3, 3, 3, 3, 3}} {
		m := zonedMap(240, sizes...)
		m.Scale.Copies = 5
		settle(t, m)
		for _, shard := range m.Shards {
			inZone := map[string]int{}
			for _, id := range shard.Target {
				inZone[m.Nodes[id].Zone]++
				require.LessOrEqual(t, inZone[m.Nodes[id].Zone], 2, sizes)
			}
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(shard.Target))), 5, sizes)
		}
		require.LessOrEqual(t, spread(m, count(m).holds), 2, sizes)

		m.Scale.Copies = 3
		settle(t, m)
		require.Len(t, m.Shards[0].Target, 3)
		requireZones(t, m, 3)
	}
}

func TestAGrownClusterSpreadsOldAndNewTablesEvenly(t *testing.T) {
	m := firstMap(3, 3, 48)
	for id := NodeID(4); id <= 200; id++ {
		edit(m, id, func(n *Node) {
			n.Live, n.Machine, n.Cores, n.Addr = true, fmt.Sprint("new", id), 8, fmt.Sprint("host", id, ":1")
		})
		if id == 24 {
			require.Zero(t, m.Outgrown(3), "each node still has two shards to build")
		}
	}
	settle(t, m)
	wanted := m.Outgrown(3)
	require.Greater(t, wanted, 1500)
	m.Scale = Scale{Sizes: []int{48}, Wanted: wanted}
	for _, target := range Added(m, wanted) {
		m.Shards = append(m.Shards, Shard{Target: target, Replicas: target, Born: true})
	}
	require.Zero(t, settle(t, m), "the new shards are born in their places")
	require.Zero(t, m.Outgrown(3))
	require.LessOrEqual(t, spread(m, count(m).holds), 1)
	require.LessOrEqual(t, spread(m, count(m).leads), 2)

	for id := NodeID(1); id <= 40; id++ {
		edit(m, id, func(n *Node) { n.Draining = true })
	}
	settle(t, m)
	old := &Map{Nodes: m.Nodes, Shards: m.Shards[:48]}
	require.Equal(t, 1, spread(old, count(old).holds), "no node has two replicas of an old table while another has none")
}

func TestAClusterKeepsTheShardsThatItWasMadeWith(t *testing.T) {
	require.Zero(t, firstMap(9, 9, 2).Outgrown(9))
	require.NotZero(t, firstMap(9, 9, 2).Outgrown(4))
}

func TestNoShardIsAddedUntilItCanHaveAllItsReplicas(t *testing.T) {
	m := firstMap(3, 3, 2)
	require.Len(t, Added(m, 4)[0], 3)
	for id := NodeID(2); id <= 3; id++ {
		edit(m, id, func(n *Node) { n.Live = false })
		require.Nil(t, Added(m, 4))
	}
	require.Len(t, Added(firstMap(1, 1, 2), 4), 2)
}
