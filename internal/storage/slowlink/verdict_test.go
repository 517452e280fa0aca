package slowlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/placement"
)

func TestOnlyItsOwnLinkCondemnsANode(t *testing.T) {
	const quick, sluggish, slow = 2 * time.Millisecond, slowEcho / 3, slowEcho // quick is 1 Gbit/s
	const mbit = 1e6 / 8
	require.True(t, timings{slow, quick, quick, 100 * mbit}.slow())
	require.True(t, timings{lostEcho, sluggish, sluggish, mbit}.slow())
	for name, r := range map[string]timings{
		"healthy":                    {quick, quick, quick, 0},
		"slower, but fast enough":    {sluggish, quick / 10, quick / 10, 0},
		"as fast, but full":          {lostEcho, quick, quick, 900 * mbit},
		"a starved processor":        {slow, quick, sluggish, 0},
		"a crowded network":          {slow, sluggish, quick, 0},
		"a shard with two slow ones": {lostEcho, lostEcho, quick, 0},
	} {
		require.False(t, r.slow(), name)
	}
}

func TestALinkThatIsOnlyLessFullStaysAsideForTheJob(t *testing.T) {
	verdict := timings{own: lostEcho, others: 2 * time.Millisecond}
	require.False(t, verdict.outdatedBy(slowEcho/2, true))
	require.True(t, verdict.outdatedBy(slowEcho/2, false))
	require.True(t, verdict.outdatedBy(3*time.Millisecond, true))
	require.False(t, verdict.outdatedBy(slowEcho, false))
}

func TestANodeThatAShardNeedsHasNoStandIns(t *testing.T) {
	type ids = []placement.NodeID
	layout := &placement.Map{
		Nodes:  map[placement.NodeID]placement.Node{1: {Live: true, Addr: "a:1"}, 2: {Live: true}, 3: {Live: true}, 4: {Live: true}},
		Shards: []placement.Shard{{Replicas: ids{1, 2, 3}}, {Replicas: ids{3, 2, 1}}, {Replicas: ids{4, 1, 2}}, {Replicas: ids{2, 3, 4}}},
	}
	require.Equal(t, []pair{{2, 3}, {2, 4}}, standIns(layout, 1))
	require.Empty(t, standIns(layout, 2), "3 is on its machine")
	layout.Nodes[4] = placement.Node{}
	require.Empty(t, standIns(layout, 1))
}

func TestOneNodeWatchesAMachinesLink(t *testing.T) {
	node := func(machine, addr string) placement.Node {
		return placement.Node{Live: true, Machine: machine, Addr: addr}
	}
	layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{
		1: node("a", "x:1"), 2: node("a", "x:2"), 3: node("a", "x:3"), 4: node("a", "y:1"), 5: node("b", "z:1"), 6: node("c", "w:1"),
	}}
	for id := range placement.NodeID(3) {
		layout.Shards = append(layout.Shards, placement.Shard{Replicas: []placement.NodeID{id + 2, 5, 6}})
	}
	require.EqualValues(t, 2, prober(layout, 3), "1 has no shards, and so no peers to ask")
	require.EqualValues(t, 4, prober(layout, 4), "another host in the rack")
	layout.Nodes[2] = placement.Node{Machine: "a", Addr: "x:2"}
	require.EqualValues(t, 3, prober(layout, 3))
}
