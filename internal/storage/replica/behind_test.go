package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
	"bulkhead/internal/storage/replica/raftlog"
)

func TestApplyingStopsWhileManyLogsTrailAndResumesInSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards = 24
		var l logsFirst
		runsAtOnce := func() (runs int) {
			for runs < shards && l.begin(time.Second, 2*time.Second) {
				runs++
			}
			for range runs {
				l.end()
			}
			return runs
		}
		for shard := range shards / 4 {
			require.Equal(t, shards, runsAtOnce())
			l.noteTrailing(shard, shards, time.Second)
		}
		require.Zero(t, runsAtOnce())
		time.Sleep(time.Second)
		for _, want := range []int{1, 2, 4, 8, 16, shards} {
			require.Equal(t, want, runsAtOnce())
			time.Sleep(2 * time.Second)
		}
	})
}

// groupAmong is a replica of a shard that the three nodes should lead in their order.
func groupAmong(t *testing.T, own placement.NodeID, nodes ...placement.Node) *group {
	layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{}, Shards: []placement.Shard{{Target: []placement.NodeID{1, 2, 3}}}}
	g := &group{host: &Host{config: Config{Node: own}}, log: new(raftlog.Log), verdict: membership.Verdict{ID: membership.NewID(own, 0)}}
	for i, node := range nodes {
		layout.Nodes[placement.NodeID(i+1)] = node
		g.log.Config.Voters = append(g.log.Config.Voters, membership.NewID(placement.NodeID(i+1), 0))
	}
	g.host.layout.Store(layout)
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(g.verdict.ID), ElectionTick: electionTicks, HeartbeatTick: 1, Storage: raft.NewMemoryStorage(), MaxInflightMsgs: 1, Logger: raftLogger{},
	})
	require.NoError(t, err)
	return g
}

var promptNode, slowNode, lostNode = placement.Node{Live: true}, placement.Node{Live: true, Slow: true}, placement.Node{}

func TestASlowNodeSucceedsALeaderOnlyIfNoOtherCan(t *testing.T) {
	succeeds := func(own placement.NodeID, nodes ...placement.Node) bool {
		g := groupAmong(t, own, nodes...)
		return g.successor(g.host.layout.Load(), membership.NewID(1, 0))
	}
	require.False(t, succeeds(2, promptNode, slowNode, promptNode))
	require.True(t, succeeds(3, promptNode, slowNode, promptNode))
	require.True(t, succeeds(2, promptNode, slowNode, slowNode))
	require.True(t, succeeds(3, promptNode, lostNode, slowNode))
}

func TestOnlyAPromptLeaderThatNeedsASlowNodeWaitsLongerForIt(t *testing.T) {
	require.True(t, groupAmong(t, 1, promptNode, slowNode, lostNode).needsSlowNode())
	require.False(t, groupAmong(t, 1, promptNode, slowNode, promptNode).needsSlowNode())
	require.False(t, groupAmong(t, 1, promptNode, lostNode, lostNode).needsSlowNode())
	require.False(t, groupAmong(t, 1, slowNode, promptNode, lostNode).needsSlowNode())
}
