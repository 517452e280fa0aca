package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// store has each replica take so many bytes of disks of the given sizes, and lets the shares and the plan settle.
func store(t *testing.T, m *Map, perReplica uint64, sizes ...uint64) (copied int) {
	for rounds := 0; ; rounds++ {
		require.Less(t, rounds, 10, "the shares never settle")
		disks, holds, changed := map[NodeID]Disk{}, count(m).holds, false
		for i, size := range sizes {
			used := uint64(holds[NodeID(i+1)]) * perReplica
			require.LessOrEqual(t, used, size, "node %d is full", i+1)
			disks[NodeID(i+1)] = Disk{Device: uint64(i), Used: used, Free: size - used}
		}
		for id, share := range Shares(m, disks) {
			changed = changed || share != m.Nodes[id].Share
			edit(m, id, func(n *Node) { n.Share = share })
		}
		for id, intake := range Intakes(m, disks) {
			changed = changed || intake != m.Nodes[id].Intake
			edit(m, id, func(n *Node) { n.Intake = intake })
		}
		moved := settle(t, m)
		if copied += moved; !changed && moved == 0 {
			return copied
		}
	}
}

func TestSmallDisksDoNotSetTheCapacity(t *testing.T) {
	m, sizes := firstMap(6, 6, 48), []uint64{3000, 3000, 3000, 15000, 15000, 15000}
	require.Zero(t, store(t, m, 40, sizes...), "with room on all, the work stays even")
	copied := 0
	for perReplica := uint64(40); 3*48*perReplica < 54000*8/10; perReplica += 5 {
		copied += store(t, m, perReplica, sizes...)
	}
	holds := count(m).holds
	require.Equal(t, 3*24-holds[1]-holds[2]-holds[3], copied, "no replica has moved twice")

	store(t, m, 10, sizes...)
	require.Zero(t, spread(m, count(m).holds), "once the tables are dropped")
}

func TestLikeDisksMoveNothingAsTheyFill(t *testing.T) {
	m := firstMap(6, 6, 48)
	for perReplica := uint64(1); perReplica <= 100; perReplica++ {
		require.Zero(t, store(t, m, perReplica, 2400, 2400, 2400, 2400, 2400, 2400), perReplica)
	}
}

func TestADiskIsNotRelievedOntoOnesThatAreNearlyAsFull(t *testing.T) {
	m := firstMap(6, 6, 48)
	require.Zero(t, store(t, m, 75, 2000, 2400, 2400, 2400, 2400, 2400))
}

func TestAShardThatLacksAReplicaIsNotMovedForRoom(t *testing.T) {
	m := zonedMap(48, 2, 2, 2)
	for _, id := range []NodeID{5, 6} {
		edit(m, id, func(n *Node) { n.Live = false })
	}
	require.Zero(t, store(t, m, 75, 2000, 9000, 9000, 9000))
}

func TestCopiesThatAreUnderWayMakeRoomForNoMore(t *testing.T) {
	m := zonedMap(48, 2, 2, 2)
	whole, disks := slices.Clone(m.Shards), map[NodeID]Disk{}
	loseZone(m, "zone-2", true)
	for id := NodeID(1); id <= 4; id++ {
		disks[id] = Disk{Device: uint64(id), Used: 24 * 100, Free: 1500}
	}
	for range 3 {
		for id, intake := range Intakes(m, disks) {
			edit(m, id, func(n *Node) { n.Intake = intake })
		}
		require.Equal(t, 4*(29-24), begin(t, m, whole))
	}
}

func TestNodesThatShareADiskShareItsRoom(t *testing.T) {
	m := firstMap(4, 4, 48)
	shared := Disk{Used: 360, Free: 100}
	shares := Shares(m, map[NodeID]Disk{1: shared, 2: shared, 3: {1, 360, 2000}, 4: {2, 360, 2000}})
	require.InDelta(t, 0.5*(360+100/2)/480, float64(shares[1])/wholeCopy, 0.001)
	require.Zero(t, shares[3])
	require.Nil(t, Shares(m, map[NodeID]Disk{1: shared}), "the others have yet to tell")
}

func loseZone(m *Map, zone string, lost bool) {
	for id, node := range m.Nodes {
		if node.Zone == zone {
			edit(m, id, func(n *Node) { n.Live, n.Away = !lost, lost })
		}
	}
}

func TestALostZoneIsRebuiltInTheOthersAndGetsItsReplicasBack(t *testing.T) {
	m := zonedMap(96, 4, 4, 4)
	loseZone(m, "zone-1", true)
	require.Equal(t, 96, settle(t, m))
	requireZones(t, m, 2)
	require.Zero(t, spread(m, count(m).holds))

	edit(m, 5, func(n *Node) { n.Live, n.Away = true, false })
	settle(t, m)
	require.Equal(t, 32, count(m).holds[5], "the first to return gets only its share")

	loseZone(m, "zone-1", false)
	settle(t, m)
	requireZones(t, m, 3)
	require.Zero(t, spread(m, count(m).holds))
}

func TestALostZoneIsRebuiltOnlyAsFarAsThereIsRoom(t *testing.T) {
	m := zonedMap(48, 2, 2, 2)
	loseZone(m, "zone-2", true)
	for id := NodeID(1); id <= 4; id++ {
		edit(m, id, func(n *Node) { n.Share = 30 * wholeCopy / 48 })
	}
	require.Equal(t, 4*(30-24), settle(t, m))
}

func TestAnOvertaxedNodeTakesALostReplicaIfNoOtherCan(t *testing.T) {
	for nodes, taken := range map[int]int{4: 12, 5: 0} {
		m := firstMap(nodes, nodes, 12)
		edit(m, 1, func(n *Node) { n.Overtaxed = true })
		settle(t, m)
		require.Zero(t, count(m).holds[1])

		edit(m, 2, func(n *Node) { n.Live, n.Away = false, true })
		settle(t, m)
		require.Zero(t, count(m).holds[2], "of %d nodes", nodes)
		require.Equal(t, taken, count(m).holds[1], "of %d nodes", nodes)
	}
}
