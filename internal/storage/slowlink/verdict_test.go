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
		Nodes:  map[placement.NodeID]placement.Node{1: {Live: true, Machine: "a"}, 2: {Live: true}, 3: {Live: true}, 4: {Live: true}},
		Shards: []placement.Shard{{Replicas: ids{1, 2, 3}}, {Replicas: ids{3, 2, 1}}, {Replicas: ids{4, 1, 2}}, {Replicas: ids{2, 3, 4}}},
	}
	require.Equal(t, []pair{{2, 3}, {2, 4}}, standIns(layout, 1))
	require.Empty(t, standIns(layout, 2), "3 is on its machine")
	layout.Nodes[4] = placement.Node{}
	require.Empty(t, standIns(layout, 1))
}
