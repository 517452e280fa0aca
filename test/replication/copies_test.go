package replication

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

// oneShard returns a loaded cluster, the node that is meant to lead its only shard, and the other two.
func oneShard(t *testing.T) (c *cluster, leader int, followers []int) {
	c = start(t, testcluster.Options{Shards: 1})
	c.sourceRows = 35_000
	c.exec(1, c.source())
	for node := 1; node <= 3; node++ {
		require.Eventually(t, func() bool { return len(c.files(node, dataFiles)) == 2 }, patience, 20*time.Millisecond)
		if strings.Contains(c.Log(c.Node(node).Name), `"id":1,`) {
			leader = node
		} else {
			followers = append(followers, node)
		}
	}
	return c, leader, followers
}

func (c *cluster) awaitLead(node int) {
	c.awaitStatus(node, func(t *assert.CollectT, r health.Report) {
		require.True(t, slices.ContainsFunc(r.Nodes, func(n health.Node) bool { return n.Name == c.Node(node).Name && n.Leads == 1 }))
	})
}

// replaceDisk has a node copy its shards from their leaders.
func (c *cluster) replaceDisk(node int) {
	c.Wipe(c.Node(node).Name)
	c.Restart(c.Node(node).Name)
	c.awaitRest(node)
}

func TestAWrongReplicaAndItsCopyOutvoteNobody(t *testing.T) {
	c, wrong, followers := oneShard(t)
	copied, right := followers[0], followers[1]
	c.loseRun(wrong, 0)
	c.awaitLead(wrong)
	c.replaceDisk(copied)
	c.Restart(c.Node(copied).Name) // it must remember where its data came from
	c.awaitRest(copied)

	found := c.checkTable(right)
	require.Contains(t, found, c.Node(wrong).Name+" differed")
	require.Contains(t, found, checkedOK)
	rebuilt := []int{wrong}
	if strings.Contains(found, c.Node(copied).Name+" differed") { // after a chance election it is a copy of the right one
		rebuilt = append(rebuilt, copied)
	}
	c.awaitRebuilt(right, rebuilt...)
	require.NotContains(t, c.Log(c.Node(right).Name), "no longer serves")
	c.Kill(c.Node(right).Name)
	c.verify(wrong)
}

// lostBeforeLineages takes the rows from some replicas, and makes all stores those of release 0.3.0, which recorded no copies.
func (c *cluster) lostBeforeLineages(wrong ...int) {
	for _, node := range wrong {
		c.loseRun(node, 0)
	}
	c.forgetLineages()
}

func (c *cluster) forgetLineages() {
	for node := 1; node <= 3; node++ {
		c.editStore(node, func(db *pebble.DB) error { return db.Set(mvcc.Bare([]byte("\xFF\x01")), []byte{2}, pebble.Sync) })
	}
}

func TestACopyFromBeforeLineagesOutvotesNobody(t *testing.T) {
	c, _, _ := oneShard(t)
	c.lostBeforeLineages(1, 2)
	c.scrubOften()
	c.awaitStatus(3, func(t *assert.CollectT, r health.Report) {
		require.Equal(t, []string{"the replicas of shard 0 differ in test.t, and none has a majority"}, r.Problems)
	})
	require.NotContains(t, c.Log("node-3"), "no longer serves")

	require.Contains(t, c.checkTable(3), checkedOK)
	c.awaitRebuilt(3, 1, 2)
	c.Kill("node-3")
	c.verify(1)
}

func TestALoneWrongReplicaFromBeforeLineagesIsOutvoted(t *testing.T) {
	c, _, _ := oneShard(t)
	c.lostBeforeLineages(1)
	c.scrubOften()
	c.awaitRebuilt(3, 1)
	c.Kill("node-3")
	c.verify(1)
}

// loseLastWrite takes the newest versions out of a node's store.
func (c *cluster) loseLastWrite(node int) {
	c.editStore(node, func(db *pebble.DB) error {
		iter, err := db.NewIter(&pebble.IterOptions{UpperBound: mvcc.Bare([]byte{0, 1})}) // the first shard
		require.NoError(c.t, err)
		written := map[mvcc.Timestamp][][]byte{}
		for more := iter.First(); more; more = iter.Next() {
			_, at := mvcc.Decode(iter.Key())
			written[at] = append(written[at], slices.Clone(iter.Key()))
		}
		for _, key := range written[slices.Max(slices.Collect(maps.Keys(written)))] {
			require.NoError(c.t, db.Delete(key, pebble.Sync))
		}
		return iter.Close()
	})
}

func TestACopyFromBeforeLineagesThatLacksADeleteOutvotesNobody(t *testing.T) {
	c, _, _ := oneShard(t)
	c.exec(1, "DELETE FROM t WHERE id = ?", firstImported)
	require.Equal(t, checkedOK, c.checkTable(3)) // so every replica has applied it
	c.loseLastWrite(1)
	c.loseLastWrite(2)
	c.forgetLineages()
	require.NotContains(t, c.checkTable(3), "node-3 differed")
	c.requireDisputed()

	c.Wipe("node-1", "node-2") // the operator knows which is right
	c.Restart("node-1", "node-2")
	c.awaitRest(3)
	c.acceptLoss(3)
	require.Equal(t, c.imported-1, c.count(1))
}

// A quarantine empties the whole node, and so would take the rows of t with it.
func TestACopyFromBeforeLineagesDoesNotOutvoteInOneTableWhoHasMoreOfAnother(t *testing.T) {
	c, _, _ := oneShard(t)
	c.exec(1, "CREATE TABLE rates (id INT PRIMARY KEY, v INT)")
	c.exec(1, "INSERT INTO rates VALUES (1, 1)")
	c.exec(1, "UPDATE rates SET v = 2")
	c.exec(1, "CHECK TABLE rates") // so every replica has applied it
	c.loseLastWrite(1)
	c.loseLastWrite(2)
	c.lostBeforeLineages(1, 2)

	found, err := testcluster.Query(t.Context(), c.DB(3), "CHECK TABLE rates")
	require.NoError(t, err)
	require.Contains(t, strings.Join(found.Lines(" ", ""), "\n"), "none has a majority")
	require.Contains(t, c.checkTable(3), checkedOK)
	c.awaitRebuilt(3, 1, 2)
	c.Kill("node-3")
	c.verify(1)
}

func TestADamagedNodeIsKeptWhileItHasRowsThatACopyAndItsSourceLack(t *testing.T) {
	c, _, _ := oneShard(t)
	c.lostBeforeLineages(1, 2)
	c.flip(c.glob(3, manifestFiles), inTheMiddle)
	c.scrubOften()
	c.awaitProblem(1, "is not rebuilt yet: it has more entries than the other replicas")
	c.exec(1, "DROP TABLE t")
	c.awaitRebuilt(1, 3)
}

// Release 0.4 raised the format of older stores and noted no lineages, so these are as it leaves them.
func TestACopyFromBeforeLineagesOutvotesNobodyAfterTheNextRelease(t *testing.T) {
	c, _, _ := oneShard(t)
	c.loseRun(1, 0)
	c.loseRun(2, 0)
	found := c.checkTable(3)
	require.NotContains(t, found, "node-3 differed")
	require.Contains(t, found, checkedOK)
	c.awaitRebuilt(3, 1, 2)
	c.Kill("node-3")
	c.verify(1)
}

// disputeWithoutAnIndex leaves the rows on node 3 alone, with nothing to show that it is right.
func disputeWithoutAnIndex(t *testing.T) *cluster {
	c, _, _ := oneShard(t)
	c.exec(1, "ALTER TABLE t DROP INDEX code")
	c.lostBeforeLineages(1, 2)
	require.Contains(t, c.checkTable(3), "error Corrupt")
	return c
}

func TestAWrongReplicaAndItsCopyAnswerNothingWithoutAnIndex(t *testing.T) {
	c := disputeWithoutAnIndex(t)
	c.Restart(threeNodes...)
	c.awaitRest(3)
	c.requireDisputed()

	c.acceptLoss(3)
	require.Equal(t, c.imported, c.count(3))
	c.awaitRebuilt(3, 1, 2)
	require.NotContains(t, c.Log("node-3"), "no longer serves")
	require.Len(t, c.setAside(1), 1)
	c.Kill("node-3")
	c.verify(1)
}

func TestADisputeEndsByItselfOnceTheWrongReplicasAreReplaced(t *testing.T) {
	c := disputeWithoutAnIndex(t)
	c.Wipe("node-1", "node-2")
	c.Restart("node-1", "node-2")
	c.awaitStatus(3, func(t *assert.CollectT, r health.Report) { require.Empty(t, r.Problems) })
	c.verify(1)
}

func TestADisputeOutlastsTheLossOfTheFullestReplica(t *testing.T) {
	c := disputeWithoutAnIndex(t)
	c.replaceDisk(3)
	require.Contains(t, c.checkTable(3), "error Corrupt")
	c.requireDisputed()
}

func TestACopyThatWasFoundRightVotesAgain(t *testing.T) {
	c, leader, followers := oneShard(t)
	c.awaitLead(leader)
	c.replaceDisk(followers[0])
	c.scrubOften()
	c.awaitScrubbed()
	c.loseRun(followers[1], 0)
	c.awaitRebuilt(leader, followers[1])
	c.verify(followers[1])
}

// A move copies all three new replicas from one, and deletes the two that could have contradicted it.
func TestAWrongReplicaIsNotMoved(t *testing.T) {
	c, wrong, _ := oneShard(t)
	c.loseRun(wrong, 0)
	c.awaitLead(wrong)
	c.addNodes(6)
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		c.exec(4, "DRAIN NODE ?", name)
	}
	c.awaitReplicas(4, 0, 0, 0, 1, 1, 1)
	c.verify(4)
}

func TestADisputedShardStaysUntilItsTableIsGone(t *testing.T) {
	c, leader, followers := oneShard(t)
	c.loseRun(leader, 0)
	c.loseRun(followers[0], 1)
	c.addNodes(4)
	c.exec(4, "DRAIN NODE ?", c.Node(followers[1]).Name)
	c.awaitProblem(4, "the replicas of shard 0 differ in test.t, and none has a majority")
	require.NotContains(t, c.Log("node-4"), "installed a snapshot")
	c.exec(4, "DROP TABLE t")
	c.awaitLog("node-4", "installed a snapshot")
}
