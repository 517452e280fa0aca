package replication

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/volatile"
	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

func TestLeadersAreReplacedUnderWrites(t *testing.T) {
	c := start(t, testcluster.Options{})
	stop := c.keepInserting(1)
	c.Kill("node-2")
	c.insertRows(1)
	t.Log("slowest insert across a kill:", stop())

	stop = c.keepInserting(1)
	c.Restart("node-2")
	c.awaitRest(1)
	c.insertRows(2)
	t.Log("slowest insert across a restart:", stop())

	stop = c.keepInserting(1)
	c.Pause("node-3")
	c.insertRows(1)
	t.Log("slowest insert across a pause:", stop())
	c.Resume("node-3")
	c.verify(3)
}

func TestEachNodeInTurnLosesItsDisk(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.exec(1, c.source())
	for node := 1; node <= 3; node++ {
		other := node%3 + 1
		stop := c.keepInserting(other)
		c.Wipe(c.Node(node).Name)
		c.Restart(c.Node(node).Name)
		c.awaitRest(other)
		stop()
	}
	c.verify(1)
}

// Nodes 1 and 2 confirm rows while node 3 is paused. Then node 1 dies, and node 2 goes back in time.
func TestOldDiskWaitsForTheNodeThatRemembers(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.Stop("node-2")
	disk, old := c.Node(2).DataDir, t.TempDir()
	require.NoError(t, os.CopyFS(old, os.DirFS(disk)))
	c.Restart("node-2")
	c.awaitRest(1)

	c.Pause("node-3")
	c.insertRows(1)
	c.Freeze("node-2") // or it may record a cutoff, and the shards that node 3 has whole then rightly go on
	c.Kill("node-1")
	c.Wipe("node-2")
	require.NoError(t, os.CopyFS(disk, os.DirFS(old)))
	c.Resume("node-3")
	c.Launch("node-2")
	c.awaitStatus(3, func(t *assert.CollectT, r health.Report) {
		require.Contains(t, r.Problems, "node-2, shard 0: it has restarted, and waits for [node-1] to return or be given up")
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	require.Error(t, c.DB(3).QueryRowContext(ctx, "SELECT COUNT(*) FROM t").Scan(new(int)))

	c.Restart("node-1")
	c.awaitRest(3)
	c.verify(2)
}

// As above, but node 2 comes back on its current disk. The hook leaves it no time to cut node 1 off.
func TestOneOfTwoNodesThatCrashedTogetherIsEnough(t *testing.T) {
	c := start(t, testcluster.Options{Hooks: true})
	c.Hook("before-cutoff", "node-2")
	c.awaitRest(1)
	c.Pause("node-3")
	c.insertRows(1)
	c.Kill("node-1", "node-2")
	c.Resume("node-3")
	c.Restart("node-2")
	c.insertRows(3)
	c.verify(3)

	c.Restart("node-1")
	c.awaitRest(3)
	c.verify(1)
}

func TestAWaitingNodeKeepsItsMarksThroughACleanStop(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.insertRows(1)
	c.awaitRest(1)
	c.Pause(threeNodes...)
	c.Kill(threeNodes...)
	c.Restart("node-2")
	c.Stop("node-2")
	c.Restart("node-2", "node-3")
	c.verify(3)
}

// Any member that starts on a machine clears away the marks of clusters that were deleted.
func TestMarksOutlastAFolderThatIsAwayWhileAnotherMemberStarts(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 1})
	c.insertRows(1)
	c.Kill("node-2")
	disk := c.Node(2).DataDir
	require.NoError(t, os.Rename(disk, disk+".away"))
	c.Restart("node-3")
	require.NoError(t, os.Rename(disk+".away", disk))
	marks := volatile.Machine.Open(filepath.Join(disk, "store", "raft"))
	defer marks.Close()
	require.NotEmpty(t, marks.Read())
}

func TestAnOldDiskGetsNoMarkFromARestart(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 1})
	c.awaitRest(1)
	putBack := c.snapshotFolders("node-2")
	c.Pause("node-3")
	c.insertRows(1)
	c.Freeze("node-2")
	c.Kill("node-1")
	putBack()
	c.Resume("node-3")
	for range 2 {
		c.awaitProblem(2, "waits for [node-1]")
		c.Kill("node-2")
		marks := volatile.Machine.Open(filepath.Join(c.Node(2).DataDir, "store", "raft"))
		require.Equal(t, make([]byte, 32), marks.Read())
		marks.Close()
		c.Launch("node-2")
	}
}

func TestLastNodeCarriesOnOnceTheOthersAreGivenUp(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.exec(1, c.source())
	c.insertRows(3)
	c.awaitRest(3)
	c.verify(3)
	c.Kill("node-1", "node-2")
	db := c.DB(3)
	for _, name := range []string{"node-1", "node-2"} {
		require.EventuallyWithT(t, func(t *assert.CollectT) { // refused until its lease has run out
			_, err := db.Exec("GIVE UP NODE ?", name)
			require.NoError(t, err)
		}, patience, 200*time.Millisecond)
	}
	c.awaitReplicas(3, 0, 0, 12)
	c.insertRows(3)
	c.verify(3)
}

func TestAllDisksEmptyIsAnErrorNotAnEmptyTable(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.insertRows(1)
	c.Wipe("node-1", "node-2", "node-3")
	c.Launch("node-1", "node-2", "node-3")
	db := c.DB(1)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		err := db.QueryRow("SELECT COUNT(*) FROM t").Scan(new(int))
		assert.Error(t, err)
		require.ErrorContains(collect, err, "is lost")
	}, patience, 200*time.Millisecond)
}

func TestStatusSaysThatImportsLackRoom(t *testing.T) {
	c := start(t, testcluster.Options{Hooks: true})
	c.Hook("disk-full", "node-2")
	second := c.Hook("disk-full", "node-3")
	c.awaitStatus(1, func(t *assert.CollectT, r health.Report) { require.Contains(t, fmt.Sprint(r.Problems), "lack of room") })
	second.Release()
	c.awaitStatus(1, func(t *assert.CollectT, r health.Report) {
		require.NotContains(t, fmt.Sprint(r.Problems), "lack of room")
	})
}

func TestFullDiskLagsAndThenCatchesUp(t *testing.T) {
	c := start(t, testcluster.Options{Hooks: true})
	stop := c.keepInserting(1)
	full := c.Hook("disk-full", "node-3")
	c.exec(1, c.source())
	t.Log("slowest insert:", stop())
	c.verify(1)

	full.Release()
	c.awaitStatus(1, func(t *assert.CollectT, r health.Report) { require.Empty(t, r.Problems) })
	c.Kill("node-1")
	c.verify(3)
}
