package replica_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/placement"
)

func TestAReplicaThatAwaitsItsCopyVotesAgainOnceItsLeaderIsGone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "before")
	c.read(1, 0)
	var asked, allowed atomic.Bool
	c.node(1).BeforeCopy(func(context.Context, int, []nodeID) error {
		if asked.Store(true); !allowed.Load() {
			return errors.New("not yet")
		}
		return nil
	})
	c.kill(2, 3)
	c.wipe(2, 3)
	c.start(2, 3)
	c.eventually(func(t *assert.CollectT) {
		require.True(t, asked.Load())
		require.Equal(t, []nodeID{1, 1}, []nodeID{c.node(2).Leader(0), c.node(3).Leader(0)})
	})
	c.isolate(1)
	c.eventually(func(t *assert.CollectT) { require.Zero(t, c.node(1).Leader(0)) })
	c.sever()
	allowed.Store(true)
	c.mustWrite(0, "after")
}

func TestACopyThatAMajorityComesToNeedLeavesTheLimit(t *testing.T) {
	c, _ := limitedCluster(t)
	c.kill(2)
	c.wipe(2)
	sent := func() int { return c.count(link{1, 2}, 0) + c.count(link{3, 2}, 0) }
	before := sent()
	c.start(2)
	c.eventually(func(t *assert.CollectT) { require.Greater(t, sent()-before, 15<<20) })
	c.kill(3)
	c.wipe(3)
	c.start(3)
	c.eventually(func(t *assert.CollectT) { require.NotZero(t, c.node(2).Leader(0)&c.node(3).Leader(0)) })
	c.isolate(3)
	c.mustWrite(0, "after")
}

func TestACopyThatAMajorityNeedsWaitsForNoOthersSlot(t *testing.T) {
	t.Parallel()
	const shards = 9
	c := newCluster(t, options{nodes: 4, shards: shards})
	var holding atomic.Int32
	c.node(1).BeforeCopy(func(ctx context.Context, _ int, _ []nodeID) error {
		if holding.Add(1) <= 4 {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	for shard := 1; shard < shards; shard++ {
		c.target(shard, 1, 2, 3)
	}
	c.converge()
	for shard := 1; shard < shards; shard++ {
		c.target(shard, 1, 2, 4)
	}
	c.eventually(func(t *assert.CollectT) { require.GreaterOrEqual(t, holding.Load(), int32(4)) })
	c.kill(2, 3)
	c.wipe(2, 3)
	c.start(2, 3)
	c.mustWrite(0, "after")
}

func TestAReplicaThatAwaitsItsCopyIsNotComparedWith(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{nodes: 5})
	c.mustWrite(0, "a")
	c.target(0, 1, 2, 3, 4, 5)
	c.converge()
	c.kill(4, 5)
	c.wipe(4, 5)
	for _, id := range c.running() {
		c.node(id).BeforeCopy(func(_ context.Context, _ int, holders []nodeID) error {
			if slices.Contains(holders, 4) || slices.Contains(holders, 5) {
				return errors.New("an empty replica does not answer")
			}
			return nil
		})
	}
	c.start(4, 5)
	c.eventually(func(t *assert.CollectT) {
		require.NotZero(t, c.node(4).machine.installed()+c.node(5).machine.installed())
	})
}

// replace moves the shard from node 3 to node 4, without node 2.
func (c *cluster) replace() {
	c.target(0, 1, 2, 4)
	c.eventually(func(t *assert.CollectT) {
		layout, _ := directory{c, 0}.Map()
		require.ElementsMatch(t, []nodeID{1, 2, 4}, layout.Shards[0].Replicas)
	})
}

func TestAReplicaThatStoppedCleanlyNeedsNoPeerThatJoinedMeanwhile(t *testing.T) {
	t.Parallel()
	compat.Reach(compat.Newest)
	c := newCluster(t, options{nodes: 4})
	c.mustWrite(0, "a")
	c.stop(2)
	c.replace()
	c.mustWrite(0, "b")
	c.kill(4)
	c.start(2)
	c.expect([]string{"a", "b"}, 1, 2)
	c.start(4)
	c.converge()
}

func TestAnAcceptedLossGoesOnFromAReplicaThatRanOnThroughAMove(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{nodes: 4})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 2)
	c.isolate(2)
	c.replace()
	c.kill(1, 3, 4)
	c.wipe(1, 4)
	c.refuses() // meanwhile what they had sent is lost
	c.update(func(m *placement.Map) {
		c.losses = map[int]placement.Acceptance{0: {At: 1, ConfIndex: m.Shards[0].ConfIndex}}
	})
	c.sever()
	c.start(1, 4)
	c.expect([]string{"a"}, 1, 2, 4)
}
