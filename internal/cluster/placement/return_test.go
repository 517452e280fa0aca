package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// begin applies plans, and starts their moves without ending any. It returns how many copies are under way.
func begin(t *testing.T, m *Map, whole []Shard) int {
	before := slices.Clone(m.Shards)
	settle(t, m)
	copying := 0
	for i, shard := range m.Shards {
		members := slices.DeleteFunc(slices.Clone(before[i].Replicas), func(id NodeID) bool {
			return !slices.Contains(whole[i].Replicas, id) && !slices.Contains(shard.Target, id)
		})
		for _, id := range shard.Target {
			if !slices.Contains(members, id) {
				members = append(members, id)
			}
		}
		m.Shards[i].Replicas = members
		copying += len(members) - len(shard.Target)
	}
	return copying
}

// bringBack returns the lost nodes in a random order, and calls plan after every few.
func bringBack(m *Map, seed uint64, plan func()) {
	lost := slices.DeleteFunc(m.SortedNodes(), func(n Node) bool { return n.Live })
	for few := range slices.Chunk(rand.New(rand.NewPCG(seed, 0)).Perm(len(lost)), 10) {
		for _, i := range few {
			edit(m, lost[i].ID, func(n *Node) { n.Live, n.Away = true, false })
		}
		plan()
	}
}

func TestAZoneThatReturnsDuringItsRebuildKeepsItsReplicas(t *testing.T) {
	m := placedByBalancing(t, zonedMap(800, 134, 133, 133))
	whole := slices.Clone(m.Shards)
	loseZone(m, "zone-1", true)
	require.Equal(t, 800, begin(t, m, whole))
	bringBack(m, 1, func() { begin(t, m, whole) })
	require.Less(t, begin(t, m, whole), 24, "a few that were passed on for balance stay so")
	requireZones(t, m, 3)
}

// How many copies go on depends on the order of the return: 13 to 211 of the 800, in 24 orders.
func TestAZoneThatReturnsToANewMapInAnyOrderKeepsMostOfItsReplicas(t *testing.T) {
	const orders = 6
	copies := 0
	for seed := range uint64(orders) {
		m := zonedMap(800, 134, 133, 133)
		whole := slices.Clone(m.Shards)
		loseZone(m, "zone-1", true)
		require.Equal(t, 800, begin(t, m, whole))
		bringBack(m, 1+seed, func() { begin(t, m, whole) })
		copies += begin(t, m, whole)
		requireZones(t, m, 3)
	}
	require.Less(t, copies/orders, 800/8)
}

func TestAZoneThatReturnsAfterItsRebuildCostsAboutOneCopyOfEachShard(t *testing.T) {
	m := zonedMap(800, 134, 133, 133)
	loseZone(m, "zone-1", true)
	require.Equal(t, 800, settle(t, m))
	whole := slices.Clone(m.Shards)
	bringBack(m, 1, func() { begin(t, m, whole) })
	require.Less(t, begin(t, m, whole), 840)
}
