package replication

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

func TestWriteThatMeetsDamageOnALoneNodeStopsNoShard(t *testing.T) {
	c := loaded(t, 1)
	c.exec(1, "SET GLOBAL version_retention_seconds = 1")
	c.exec(1, "CREATE TABLE other (id INT PRIMARY KEY)")
	c.Stop("node-1")
	c.flip(c.files(1, dataFiles), inTheMiddle)
	c.Restart("node-1")

	_, err := c.DB(1).Exec(insertOnEveryPage())
	require.ErrorContains(t, err, "a file on node-1 is damaged")
	c.exec(1, "INSERT INTO other VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9)")

	c.exec(1, "DROP TABLE t")
	c.awaitRest(1)
}

func TestDamagedNodeIsRebuiltThoughAnotherWasGivenUp(t *testing.T) {
	c := loaded(t, 3)
	c.Stop("node-1")
	c.flip(c.files(1, dataFiles), inTheMiddle)
	c.Restart("node-1")
	c.awaitRest(3)
	c.Kill("node-2")
	c.exec(3, "SET GLOBAL scrub_interval_seconds = 1")
	c.awaitProblem(3, "node-2 does not answer")
	db := c.DB(3)
	require.Eventually(t, func() bool {
		_, err := db.Exec("GIVE UP NODE 'node-2'")
		return err == nil
	}, patience, time.Second)
	c.awaitLog("node-1", "discarded the damaged store")
	c.awaitStatus(3, func(t *assert.CollectT, r health.Report) {
		require.Equal(t, len(r.Shards), r.Count(health.Whole), r.Problems)
		require.Contains(t, r.Unsafe, "has only 2 of 3 replicas")
		require.Empty(t, r.Problems) // which that reason would hide
	})
	c.verify(3)
}

func TestLoneNodeRefusesAFolderThatLacksAnIndex(t *testing.T) {
	c := loaded(t, 1)
	c.Stop("node-1")
	old := filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(old, os.DirFS(c.Node(1).DataDir)))
	c.Restart("node-1")
	c.exec(1, "CREATE UNIQUE INDEX both_columns ON t (code, id)")
	c.Restart("node-1") // a crash just after the build is no old copy
	c.verify(1)

	c.Wipe("node-1")
	require.NoError(t, os.Rename(old, c.Node(1).DataDir))
	c.Launch("node-1")
	c.requireLost()
	c.acceptLoss(1)
	c.verify(1)
}

func TestWriteThatMeetsDamageOnEveryReplicaStopsNoShard(t *testing.T) {
	c := loaded(t, 3)
	c.damageEveryReplica()
	c.writeIntoDamage(func() {})
}

// A leader that meets the damage hands over, while the write is already being offered to its heir.
func TestWriteThatReachesAnHeirBeforeItLeadsStopsNoShard(t *testing.T) {
	c := loadedWith(t, testcluster.Options{Nodes: 3, Shards: 3, Hooks: true})
	c.damageEveryReplica()
	c.awaitRest(1)
	held := c.Hook("after-rehearsal")
	c.writeIntoDamage(func() {
		time.Sleep(2 * time.Second) // for the leaders to change
		held.Release()
		time.Sleep(time.Second) // for a write that was held to be logged
	})
}

func (c *cluster) damageEveryReplica() {
	c.exec(1, "SET GLOBAL version_retention_seconds = 1")
	c.exec(1, "CREATE TABLE other (id INT PRIMARY KEY)")
	c.Stop("node-1", "node-2", "node-3")
	for node := 1; node <= 3; node++ {
		c.flip(c.files(node, dataFiles), inTheMiddle)
	}
	c.Restart("node-1", "node-2", "node-3")
}

// writeIntoDamage calls onceMet when every node has met its damage, and then requires that all shards go on.
func (c *cluster) writeIntoDamage(onceMet func()) {
	ctx, giveUp := context.WithCancel(c.t.Context())
	defer giveUp()
	db, outcome := c.DB(1), make(chan error, 1)
	go func() {
		_, err := db.ExecContext(ctx, insertOnEveryPage())
		outcome <- err
	}()
	for node := 1; node <= 3; node++ {
		c.awaitLog(c.Node(node).Name, "a file of the store is damaged")
	}
	onceMet()
	giveUp() // it would look for a whole replica for a minute
	require.Error(c.t, <-outcome)
	c.exec(1, "INSERT INTO other VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9)")

	c.exec(1, "DROP TABLE t")
	c.awaitRest(1)
}

func insertOnEveryPage() string {
	var rows []string
	for id := range 4096 { // whose codes lie on every page of the index
		rows = append(rows, fmt.Sprintf("(%d, '%03x-')", id, id))
	}
	return "INSERT INTO t VALUES " + strings.Join(rows, ",")
}
