package slowlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/placement"
)

func TestOnlyItsOwnLinkCondemnsANode(t *testing.T) {
	const quick, sluggish, slow = time.Millisecond, slowEcho / 3, slowEcho
	type times = []time.Duration
	require.True(t, timings{times{slow, slow}, times{quick}, quick}.slow())
	for name, r := range map[string]timings{
		"healthy":                    {times{quick, quick}, times{quick}, quick},
		"a starved processor":        {times{slow, slow}, times{quick}, sluggish},
		"a crowded network":          {times{slow, slow}, times{sluggish}, quick},
		"one slow or cut-off peer":   {times{slow, quick}, times{quick}, quick},
		"a shard with two slow ones": {times{slow, slow, slow}, times{quick, slow}, quick},
	} {
		require.False(t, r.slow(), name)
	}
}

func TestANodeThatAShardNeedsHasNoStandIns(t *testing.T) {
	type ids = []placement.NodeID
	layout := &placement.Map{
		Nodes:  map[placement.NodeID]placement.Node{1: {Live: true}, 2: {Live: true}, 3: {Live: true}, 4: {Live: true}},
		Shards: []placement.Shard{{Replicas: ids{1, 2, 3}}, {Replicas: ids{3, 2, 1}}, {Replicas: ids{4, 1, 2}}, {Replicas: ids{2, 3, 4}}},
	}
	require.Equal(t, []pair{{2, 3}, {2, 4}}, standIns(layout, 1))
	layout.Nodes[4] = placement.Node{}
	require.Empty(t, standIns(layout, 1))
}
