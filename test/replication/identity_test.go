package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

func TestReplacedNodeThatWakesEnds(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 3})
	c.insertRows(1)
	c.Pause("node-3")
	twin := c.StartTwin("node-3", "")
	twin.AwaitLog(`"msg":"serving"`)
	c.awaitRest(1)
	c.Pause("node-2")
	c.insertRows(1)

	c.Kill("node-1")
	twin.Kill()
	c.Resume("node-2", "node-3")
	require.Eventually(t, func() bool {
		pid, err := c.Local.Running(c.Node(3))
		return err == nil && pid == 0
	}, patience, 20*time.Millisecond)
	require.Contains(t, c.Log("node-3"), "this node has been replaced")
	c.Restart("node-1", "node-3")
	c.awaitRest(2)
	c.verify(2)
}

func TestSecondNodeOfOneNameWaitsForTheFirstToStop(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 3})
	twin := c.StartTwin("node-3", "")
	twin.AwaitLog("another node of this name is running")
	c.insertRows(3)
	c.Stop("node-3")
	twin.AwaitLog(`"msg":"serving"`)
	c.awaitRest(1)
	c.verify(1)
}

func TestDeadNodeIsDownThoughAnotherHasItsAddress(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 3})
	c.Wipe("node-3")
	c.StartTwin("node-4", c.Node(3).Listen).AwaitLog(`"msg":"serving"`)
	c.awaitStatus(1, func(t *assert.CollectT, r health.Report) {
		require.Len(t, r.Nodes, 4)
		require.Equal(t, health.Down, r.Nodes[2].State)
		require.NotEqual(t, health.Down, r.Nodes[3].State)
	})
}
