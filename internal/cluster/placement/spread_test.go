package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMachinesThatAreAddedAtOnceGetTheirReplicas(t *testing.T) {
	for added := 1; added <= 4; added++ {
		m := firstMap(3, 1, 12)
		for i := range added {
			edit(m, NodeID(4+i), func(n *Node) { n.Machine, n.Live = fmt.Sprint("new-", i), true })
		}
		settle(t, m)
		for _, shard := range m.Shards {
			require.Equal(t, min(1+added, DefaultCopies), machinesOf(m, shard.Target))
		}
	}
}

func TestNodeIsDrainedThoughItsShardsCannotYetBeSpread(t *testing.T) {
	m := firstMap(4, 1, 12)
	edit(m, 5, func(n *Node) { n.Machine = "down" })
	edit(m, 6, func(n *Node) { n.Machine = "down too" })
	edit(m, 1, func(n *Node) { n.Draining = true })
	settle(t, m)
	require.Zero(t, count(m).holds[1])
}

// zonedMap places shards on nodes that each have a machine of their own, in zones of the given sizes.
func zonedMap(shards int, sizes ...int) *Map {
	m := &Map{Nodes: map[NodeID]Node{}}
	for zone, size := range sizes {
		for machine := range size {
			edit(m, NodeID(len(m.Nodes)+1), func(n *Node) {
				n.Live, n.Zone, n.Machine = true, fmt.Sprint("zone-", zone), fmt.Sprint("rack-", machine)
			})
		}
	}
	for _, target := range First(m.Nodes, shards) {
		m.Shards = append(m.Shards, Shard{Target: target, Replicas: target, Born: true})
	}
	return m
}

func domainsOf(m *Map, ids []NodeID) (zones, machines int) {
	inZone, onMachine := map[string]bool{}, map[string]bool{}
	for _, id := range ids {
		inZone[m.Nodes[id].Zone], onMachine[m.Nodes[id].Zone+"/"+m.Nodes[id].Machine] = true, true
	}
	return len(inZone), len(onMachine)
}

func requireZones(t require.TestingT, m *Map, want int) {
	for _, shard := range m.Shards {
		zones, _ := domainsOf(m, shard.Target)
		require.Equal(t, want, zones, shard.Target)
	}
}

func TestFirstMapIsEvenOverZones(t *testing.T) {
	for _, sizes := range [][]int{{1, 1, 1}, {3, 3}, {133, 133, 133}, {134, 133, 133}, {6, 6, 6, 6}} {
		m := zonedMap(3192, sizes...)
		requireZones(t, m, min(DefaultCopies, len(sizes)))
		require.LessOrEqual(t, spread(m, count(m).holds), 2, sizes)
		require.LessOrEqual(t, len(count(m).groups), len(m.Nodes)/3+24, sizes)
	}
}

func TestZonesCountOnlyOnceEveryNodeHasOne(t *testing.T) {
	m := firstMap(9, 9, 72)
	for id := NodeID(1); id <= 9; id++ {
		require.Zero(t, settle(t, m), "%d nodes have a zone", id-1)
		edit(m, id, func(n *Node) { n.Zone = fmt.Sprint((id - 1) / 3) })
		require.Len(t, WithoutZone(m.Nodes), int(9-id))
	}
	require.Equal(t, 2*72, settle(t, m), "each shard began within one zone")
	requireZones(t, m, DefaultCopies)
}

func TestNodeWithoutAZoneTakesNoReplicaFromThoseThatHaveOne(t *testing.T) {
	m := zonedMap(48, 2, 2, 2)
	edit(m, 7, func(n *Node) { n.Live, n.Name, n.Machine = true, "forgetful", "new" })
	edit(m, 1, func(n *Node) { n.Draining = true })
	settle(t, m)
	require.Equal(t, []string{"forgetful"}, WithoutZone(m.Nodes))
	require.Zero(t, count(m).holds[7])
	require.Zero(t, count(m).holds[1])
	requireZones(t, m, DefaultCopies)
}

func TestAnyHistoryEndsApartByZoneAndThenByMachine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := zonedMap(rapid.IntRange(1, 40).Draw(t, "shards"), rapid.SliceOfN(rapid.IntRange(1, 4), 1, 4).Draw(t, "zones")...)
		for range rapid.IntRange(1, 8).Draw(t, "events") {
			id := NodeID(rapid.IntRange(2, len(m.Nodes)+1).Draw(t, "node"))
			_, known := m.Nodes[id]
			edit(m, id, func(n *Node) {
				switch {
				case !known:
					n.Live, n.Zone = true, fmt.Sprint("zone-", rapid.IntRange(0, 3).Draw(t, "zone"))
					n.Machine = fmt.Sprint("rack-", rapid.IntRange(0, 2).Draw(t, "machine"))
				case rapid.Bool().Draw(t, "drained"):
					n.Draining = true
				default:
					n.Live, n.GivenUp = false, true
				}
			})
			settle(t, m)
		}
		open := slices.Collect(maps.Keys(m.Addrs(Node.Eligible)))
		if len(open) < DefaultCopies {
			return
		}
		allZones, allMachines := domainsOf(m, open)
		for _, shard := range m.Shards {
			zones, machines := domainsOf(m, shard.Target)
			require.Len(t, shard.Target, DefaultCopies)
			require.Subset(t, open, shard.Target)
			require.Equal(t, [2]int{min(DefaultCopies, allZones), min(DefaultCopies, allMachines)}, [2]int{zones, machines})
		}
	})
}
