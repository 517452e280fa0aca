package replication

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/volatile"
	"bulkhead/test/testcluster"
)

var threeNodes = []string{"node-1", "node-2", "node-3"}

// copyFolders stops the nodes to copy their folders, and returns the function that starts them on those copies.
func (c *cluster) copyFolders(names ...string) (putBack func()) {
	c.Stop(names...)
	defer c.Restart(names...)
	return c.copyStill(names)
}

// snapshotFolders is copyFolders for nodes that run on, in the same terms.
func (c *cluster) snapshotFolders(names ...string) (putBack func()) {
	c.Freeze(names...)
	defer c.Resume(names...)
	return c.copyStill(names)
}

func (c *cluster) copyStill(names []string) (putBack func()) {
	copies := c.t.TempDir()
	for _, name := range names {
		require.NoError(c.t, os.CopyFS(filepath.Join(copies, name), os.DirFS(c.Member(name).DataDir)))
	}
	return func() {
		c.Wipe(names...)
		for _, name := range names {
			require.NoError(c.t, os.Rename(filepath.Join(copies, name), c.Member(name).DataDir))
		}
		c.Launch(names...)
	}
}

// awaitRecords waits until each node has begun and ended a record of how far its logs have come.
func (c *cluster) awaitRecords(names ...string) {
	for _, name := range names {
		begins := c.Hook("before-recording-logs", name)
		begins.Reached()
		ends := c.Hook("after-recording-logs", name)
		begins.Release()
		ends.Reached()
		ends.Release()
	}
}

// countOrLoss waits until the nodes either count the rows, or say that a shard is lost.
func (c *cluster) countOrLoss() (rows int, lost error) {
	db := c.DB(1)
	require.Eventually(c.t, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), patience)
		defer cancel()
		lost = db.QueryRowContext(ctx, "SELECT COUNT(*) FROM t").Scan(&rows)
		return lost == nil || strings.Contains(lost.Error(), "is lost")
	}, 2*patience, 100*time.Millisecond)
	return rows, lost
}

func TestOldCopiesOfAllOfAShardsNodesAreRefused(t *testing.T) {
	for _, names := range [][]string{threeNodes[:1], threeNodes} {
		t.Run(fmt.Sprint(len(names)), func(t *testing.T) {
			c := start(t, testcluster.Options{Nodes: len(names), Shards: 2, Hooks: true})
			c.insertRows(1)
			putBack := c.copyFolders(names...)
			c.insertRows(1)
			c.awaitRecords(names...)
			c.Restart(names...) // a crash is no old copy
			c.verify(1)

			putBack()
			rows, lost := c.countOrLoss()
			require.Error(t, lost, "%d of 120 rows are served", rows)
			c.awaitRecords(names...)
			c.Kill(names...)
			c.Launch(names...)
			_, lost = c.countOrLoss()
			require.Error(t, lost, "a restart has forgotten the loss")

			c.Kill(names...)
			for _, name := range names {
				require.NoError(t, os.Remove(filepath.Join(c.Member(name).DataDir, "catalog.json")))
			}
			c.Launch(names...)
			_, lost = c.countOrLoss()
			require.Error(t, lost, "a missing note has accepted the loss")

			c.acceptLoss(1)
			c.awaitRecords(names...)
			c.Restart(names...)
			rows, lost = c.countOrLoss()
			require.NoError(t, lost, "the operator has accepted the loss")
			require.Equal(t, 60, rows)
		})
	}
}

func TestOldCopiesFromBeforeAMoveCanBeAccepted(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 4})
	c.insertRows(1)
	putBack := c.copyFolders(threeNodes...)
	c.addNodes(4)
	c.awaitReplicas(1, 3, 3, 3, 3)
	c.awaitRest(1)
	c.Wipe("node-4")
	putBack()
	c.Launch("node-4")
	_, lost := c.countOrLoss()
	require.Error(t, lost)

	all := []string{"node-1", "node-2", "node-3", "node-4"}
	c.acceptLoss(1)
	c.awaitRest(1)
	c.insertRows(4)
	c.Restart(all...)
	c.verify(1)
}

func TestAStoreThatDoesNotOpenKeepsTheOnlyCurrentLogBesideAnOldCopy(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 1})
	c.insertRows(1)
	putBack := c.copyFolders("node-2")
	c.awaitRest(1)
	c.Kill("node-3")
	c.insertRows(1)
	c.Kill("node-1")
	putBack()
	c.Restart("node-2", "node-3")
	c.awaitProblem(2, "waits for [node-1]")
	c.flip(c.glob(1, manifestFiles), atStart)
	c.Launch("node-1")
	c.awaitRebuilt(3, 1)
	c.verify(3)
}

func TestANodeWhoseLogDoesNotOpenKeepsTheOnlyCurrentDataBesideAnOldCopy(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 1, Hooks: true})
	c.insertRows(1)
	putOldBack := c.copyFolders("node-2")
	c.awaitRest(1)
	c.Kill("node-3")
	c.insertRows(1)
	c.awaitRecords("node-1")
	c.Kill("node-1", "node-2")
	current := filepath.Join(t.TempDir(), "current")
	require.NoError(t, os.CopyFS(current, os.DirFS(c.Node(2).DataDir)))
	putOldBack()
	c.Restart("node-2", "node-3")
	c.flip(c.glob(1, "store/raft/log/MANIFEST-*"), atStart)
	c.Launch("node-1")
	c.awaitLog("node-1", "it has confirmed writes that the others lack")
	require.NotContains(t, c.Log("node-1"), "discarded the damaged store")

	c.Wipe("node-2")
	require.NoError(t, os.Rename(current, c.Node(2).DataDir))
	c.Restart("node-2")
	c.awaitRebuilt(3, 1)
	c.verify(3)
}

func TestAStartOnEmptyDisksDoesNotExcuseOldCopies(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 2, Hooks: true})
	c.insertRows(1)
	putBack := c.copyFolders(threeNodes...)
	c.insertRows(1)
	c.awaitRecords(threeNodes...)
	c.Wipe(threeNodes...)
	c.Launch(threeNodes...)
	_, lost := c.countOrLoss()
	require.Error(t, lost)
	c.awaitRecords(threeNodes...)

	putBack()
	rows, lost := c.countOrLoss()
	require.Error(t, lost, "%d of 120 rows are served", rows)
}

// The hook stands for the 2 s between two records.
func TestCopiesOfAllOfAShardsNodesThatAreOnlyAMomentOldAreRefused(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 2, Hooks: true})
	for _, name := range threeNodes {
		c.Hook("before-recording-logs", name).Reached()
	}
	c.insertRows(1)
	putBack := c.copyFolders(threeNodes...)
	c.insertRows(1)
	putBack()
	rows, lost := c.countOrLoss()
	require.Error(t, lost, "%d of 120 rows are served", rows)
}

// cutPower kills nodes together, and empties what their machines kept in memory.
func (c *cluster) cutPower(names ...string) {
	c.Kill(names...)
	for _, name := range names {
		dir := c.Member(name).DataDir
		for _, marks := range []*volatile.File{volatile.Machine.Open(dir), volatile.Machine.Open(filepath.Join(dir, "store", "raft"))} {
			require.NoError(c.t, marks.Clear())
			marks.Close()
		}
	}
}

// The hooks hold back all that follows a commit's confirmation.
func TestTheLastStatementBeforeAPowerCutIsMissed(t *testing.T) {
	for _, metas := range []int{1, 3} {
		t.Run(fmt.Sprint(metas, " metas"), func(t *testing.T) {
			c := start(t, testcluster.Options{Metas: metas, Shards: 1, Hooks: true})
			c.Hook("before-recording-logs", threeNodes...)
			c.Hook("before-telling-all-metas", threeNodes...)
			c.insertRows(1)
			c.awaitRest(1)
			putBack := c.snapshotFolders(threeNodes...)
			c.exec(1, "DELETE FROM t LIMIT 1")
			c.cutPower(threeNodes...)
			c.Kill("meta-1") // its marks outlast that
			c.Launch("meta-1")
			putBack()
			rows, lost := c.countOrLoss()
			require.Error(t, lost, "%d rows are served, of which one was deleted", rows)

			c.acceptLoss(1)
			c.insertRows(1)
			c.cutPower(threeNodes...)
			c.Restart(threeNodes...)
			c.verify(1)
		})
	}
}

// The hook keeps the catalog's record of the lost writes, as a restart within 2 s does.
func TestAcceptedOldCopiesStayAcceptedOnceTheyHaveServed(t *testing.T) {
	for _, names := range [][]string{threeNodes[:1], threeNodes} {
		t.Run(fmt.Sprint(len(names)), func(t *testing.T) {
			c := start(t, testcluster.Options{Nodes: len(names), Shards: 1, Hooks: true})
			c.insertRows(1)
			putBack, copied := c.copyFolders(names...), maps.Clone(c.inserted)
			for range 3 { // more entries, and more terms, than the copies will reach
				c.insertRows(1)
				c.Restart(names...)
				c.verify(1)
			}
			c.awaitRecords(names...)
			putBack()
			_, lost := c.countOrLoss()
			require.Error(t, lost)

			c.Hook("before-recording-logs", names...)
			c.acceptLoss(1)
			c.inserted = copied
			c.insertRows(1)
			c.Restart(names...)
			c.verify(1)
		})
	}
}

func TestADiskThatReturnsAfterItsLossWasAcceptedCatchesUp(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 1, Hooks: true})
	c.insertRows(1)
	putOldBack, copied := c.copyFolders(threeNodes...), maps.Clone(c.inserted)
	for range 3 {
		c.insertRows(1)
	}
	c.awaitRest(1)
	putOwnBack := c.copyFolders("node-1")
	c.awaitRest(1)
	c.awaitRecords(threeNodes...)
	putOldBack()
	c.requireLost()
	c.acceptLoss(1)
	c.inserted = copied
	c.insertRows(2)

	putOwnBack()
	c.awaitRest(2)
	require.Len(t, c.setAside(1), 1)
	require.Empty(t, c.setAside(2))
	c.Kill("node-3")
	c.insertRows(2)
	c.Wipe("node-2")
	c.Restart("node-2", "node-3")
	c.verify(1)
}

func TestTwoEmptyDisksDoNotExcuseAThirdThatLagged(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 1, Hooks: true})
	c.insertRows(1)
	c.awaitRest(1)
	c.exec(1, "CHECK TABLE t") // so that every replica has applied them
	c.Kill("node-3")
	lagging := maps.Clone(c.inserted)
	c.insertRows(1)
	c.awaitRecords("node-1", "node-2")
	c.Wipe("node-1", "node-2")
	c.Launch(threeNodes...)
	rows, lost := c.countOrLoss()
	require.Error(t, lost, "%d of 120 rows are served", rows)

	c.Wipe("node-1", "node-2")
	c.Kill("node-3")
	c.flip(c.glob(3, "catalog.json"), atStart)
	c.Launch(threeNodes...)
	_, lost = c.countOrLoss()
	require.Error(t, lost, "a damaged note has accepted the loss")

	c.acceptLoss(1)
	c.inserted = lagging
	c.verify(1)
}

// The catalog remembers only a table's last load, and that one has no row for the shard.
func TestTheLastLoadsBeforeAPowerCutAreMissed(t *testing.T) {
	for name, options := range map[string]string{"ticks": "", "inline jobs": "", "staged jobs": " WITH on_duplicate = 'replace'"} {
		t.Run(name, func(t *testing.T) {
			c := start(t, testcluster.Options{Shards: 90, Hooks: true}) // too few for a lone batch to prefer a tick
			c.exec(1, "CREATE TABLE batches (id INT PRIMARY KEY)")
			if name == "ticks" {
				c.Hook("always-group")
			}
			c.Hook("before-recording-logs", threeNodes...)
			c.Hook("before-telling-all-metas", threeNodes...)
			putBack := c.snapshotFolders(threeNodes...)
			const loads = 8
			for id := range loads {
				c.exec(1, "IMPORT INTO batches FROM '"+c.WriteFile(fmt.Sprint(id, ".csv"), fmt.Appendf(nil, "id\n%d\n", id))+"'"+options)
			}
			c.cutPower(threeNodes...)
			putBack()
			c.requireLost()
			for id := range loads {
				c.fails(1, fmt.Sprint("SELECT id FROM batches WHERE id = ", id), "is lost")
			}
		})
	}
}
