package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

func TestALostZoneIsRebuiltAndGetsItsReplicasBack(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 6, Zones: 3, Shards: 4, Memory: "256MiB"})
	c.sourceRows = 5000
	c.exec(1, c.source())
	c.exec(1, "SET GLOBAL replica_rebuild_seconds = 1")
	c.Kill("node-3", "node-6")
	c.insertRows(1)
	c.awaitReplicas(1, 3, 3, 0, 3, 3, 0)
	c.exec(1, "SET GLOBAL replica_rebuild_seconds = DEFAULT")
	c.Kill("node-2") // which would have stopped half of the shards
	c.exec(1, c.source())

	c.Launch("node-2", "node-3", "node-6")
	c.awaitReplicas(1, 2, 2, 2, 2, 2, 2)
	c.awaitRest(1)
	c.Kill("node-1", "node-4")
	c.verify(2)
}

func TestFiveReplicasGoOnAfterAPowerCutThatLeavesOneDownAndOneOld(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 4, Shards: 2, Memory: "256MiB"})
	c.sourceRows = 5000
	c.exec(1, c.source())
	c.fails(1, "SET GLOBAL replicas = 5", "5 replicas need as many nodes")
	c.fails(1, "SET GLOBAL replicas = 4", "3 or 5")
	c.addNodes(5)
	c.exec(1, "SET GLOBAL replicas = 5")
	require.Equal(t, []string{"5"}, c.lines(1, "SELECT @@replicas"))
	c.awaitReplicas(1, 2, 2, 2, 2, 2)
	c.awaitRest(1)
	c.fails(1, "DRAIN NODE 'node-5'", "4 nodes for 5 replicas")
	putOldBack := c.copyFolders("node-1")
	c.awaitRest(2)

	c.Kill("node-2", "node-3")
	c.insertRows(4) // which only node-4 will have
	c.exec(4, c.source())
	rest := []string{"node-1", "node-4", "node-5", "meta-1"}
	c.Pause(rest...)
	c.Kill(rest...)
	putOldBack()
	c.Restart("meta-1", "node-2", "node-3", "node-4")
	c.insertRows(2)
	c.verify(2)

	c.Launch("node-5")
	c.exec(2, "SET GLOBAL replicas = DEFAULT")
	c.awaitStatus(2, func(t *assert.CollectT, r health.Report) {
		replicas := 0
		for _, node := range r.Nodes {
			replicas += node.Replicas
		}
		require.Equal(t, 2*3, replicas)
		require.Empty(t, r.Unsafe)
	})
	c.verify(5)
}

// moveToAllShards is the manual's way to spread an old table over the shards that were added.
func (c *cluster) moveToAllShards(node int) {
	c.exec(node, "CREATE TABLE wider LIKE t")
	c.exec(node, "IMPORT INTO wider FROM TABLE t")
	c.exec(node, "RENAME TABLE t TO narrow, wider TO t")
	c.exec(node, "DROP TABLE narrow")
}

func TestShardsAreAddedUnderWritesThoughANodeIsLost(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 2})
	c.sourceRows = 5000
	loaded := c.source()
	c.exec(1, loaded)
	stop := c.keepInserting(1)
	c.Pause("node-3") // it holds its lease for some seconds, and so is given new shards
	c.exec(1, "SET GLOBAL shards = 7")
	require.Equal(t, []string{"7"}, c.lines(1, "SELECT @@shards"))
	c.fails(1, "SET GLOBAL shards = 6", "can only rise")
	c.exec(1, loaded+" WITH skip_loaded") // the record of it is still found
	c.exec(2, c.source())
	stop()

	c.moveToAllShards(1)
	c.exec(1, c.source())
	c.insertRows(2)
	c.Resume("node-3")
	c.verify(3)
	c.awaitReplicas(1, 7, 7, 7)
	c.awaitRest(1)
	c.Restart("meta-1", "node-1", "node-2", "node-3")
	c.verify(2)
}

func TestAClusterThatOutgrowsItsShardsAddsMore(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 1, Memory: "256MiB"})
	c.insertRows(1)
	c.addNodes(4)
	require.Eventually(t, func() bool { return c.lines(4, "SELECT @@shards")[0] == "48" }, patience, 100*time.Millisecond)
	c.awaitStatus(1, func(t *assert.CollectT, r health.Report) {
		for _, node := range r.Nodes {
			require.Equal(t, 36, node.Replicas, fmt.Sprint(r.Nodes))
		}
	})
	c.verify(4)
}
