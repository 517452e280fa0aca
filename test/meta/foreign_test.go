package meta

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/test/testcluster"
)

// restartAll gives the metas' log a later term.
func (c *cluster) restartAll(times int) {
	for range times {
		c.Kill(c.names...)
		c.Launch(c.names...)
		c.awaitSafe()
	}
}

func (c *cluster) awaitLog(name, text string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return strings.Contains(c.Log(name), text) }, patience, 20*time.Millisecond, "%s never logs %q", name, text)
}

// loseDisks starts the metas on empty folders, on which they found another cluster. It returns how to put one disk back.
func (c *cluster) loseDisks() (restore func()) {
	c.mustWrite()
	elected, _ := c.awaitSafe()
	c.Kill(c.names...)
	restore = c.copyDisks(elected)
	c.Wipe(c.names...)
	c.Local.Founded = false
	c.restartAll(4)
	return restore
}

func TestDiskThatIsBroughtBackWinsOverEmptyMetas(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	restore := c.loseDisks()
	c.Kill(c.names...)
	restore()
	c.Launch(c.names...)
	c.requireWhole()
}

func TestDiskIsKeptBesideRunningMetasOfAnotherCluster(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.loseDisks()()
	c.Launch(c.names...)
	c.await("it refuses to join", func(metas []catalog.MetaStatus) bool {
		return slices.ContainsFunc(metas, func(m catalog.MetaStatus) bool { return m.Foreign })
	})
	c.restartAll(1)
	c.requireWhole()
}

func TestNewestDiskIsKeptBesideOldCopiesThatHaveRunSince(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	restoreOld := c.oldCopies(c.names...)
	c.NewDatabase() // so that the node refuses them
	elected, others := c.awaitSafe()
	c.Kill(c.names...)
	restoreNewest := c.copyDisks(elected)
	restoreOld()
	c.restartAll(5)

	c.Kill(c.names...)
	restoreNewest()
	c.Launch(c.names...)
	c.awaitLog(elected, "holds another catalog")
	c.Wipe(others...)
	c.Launch(others...)
	c.requireWhole()
}

func TestJoiningMetaKeepsItsCopyUntilItHasANewOne(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 3, Nodes: 1, Shards: 2, Hooks: true})
	c.Kill("meta-3")
	c.mustWrite()
	c.Kill("meta-1", "meta-2")
	holds := map[string]*testcluster.Hook{"meta-1": c.Hook("before-etcd", "meta-1"), "meta-2": c.Hook("before-etcd", "meta-2")}
	first := c.Hook("before-etcd", "meta-1", "meta-2")
	c.Launch(c.names...)
	founder := first.Reached()
	c.Kill("meta-3") // so that the other one with the write is admitted first
	holds[founder].Release()
	delete(holds, founder)
	for _, second := range holds {
		second.Reached()
	}

	c.Kill(c.names...)
	c.Wipe(founder)
	first.Release()
	c.Launch(c.names...)
	c.requireWhole()
}

func TestNewNodeRefusesACatalogThatTheOthersKnowIsOld(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 1, Nodes: 3, Shards: 2})
	c.exec("CREATE TABLE test.t (id INT PRIMARY KEY)")
	restore := c.oldCopies(c.names...)
	for node := 1; node <= 3; node++ {
		_, err := c.DB(node).Exec("INSERT INTO t VALUES (?)", node)
		require.NoError(t, err)
	}
	c.Wipe("node-3")
	restore()
	c.Launch("meta-1", "node-3")
	c.awaitLog("node-3", "the catalog is behind")
}

func TestSecondCatalogOfMetasThatWereGivenUpIsKept(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Stop("node-1")
	c.Kill("meta-1")
	c.mustWrite()
	c.mustWrite() // which tells both that the first is committed
	c.Pause("meta-2", "meta-3")
	c.Launch("meta-1")
	c.giveUp("meta-2")
	c.mustChange("give-up-meta", "meta-3", "--yes", "--silent-nodes-are-off")
	c.await("the last one goes on alone", func(metas []catalog.MetaStatus) bool { return metas[0].Elected })
	c.Stop("meta-2", "meta-3")
	c.Launch("meta-2")
	c.awaitLog("meta-2", "holds another catalog")
}

// snapshotDisk is copyDisks for a meta that runs on, in the same era.
func (c *cluster) snapshotDisk(name string) (restore func()) {
	c.Freeze(name)
	defer c.Resume(name)
	return c.copyDisks(name)
}

// The hook holds the note that a node takes once a second.
func TestCatalogThatIsOnlyAMomentOldIsNoticed(t *testing.T) {
	for _, statement := range []string{"INSERT INTO test.t VALUES (1)", "CREATE DATABASE later", "DROP TABLE test.t"} {
		for _, noter := range []string{"its own disk", "another node"} {
			t.Run(statement+", noted by "+noter, func(t *testing.T) {
				t.Parallel()
				c := startWith(t, testcluster.Options{Metas: 1, Nodes: 3, Shards: 2, Hooks: true})
				nodes := []string{"node-1", "node-2", "node-3"}
				c.exec("CREATE TABLE test.t (id INT PRIMARY KEY)")
				for _, node := range nodes {
					idle := c.Hook("before-idle-note", node)
					c.mustWrite()
					idle.Reached()
				}
				restore := c.snapshotDisk("meta-1")

				if noter == "another node" {
					c.Hook("before-durable-note", "node-1")
				}
				c.mustWrite()
				c.exec(statement)
				c.Kill(nodes...)
				restore()
				c.Launch(append(nodes, "meta-1")...)
				var noted int
				require.Eventually(t, func() bool {
					noted = slices.IndexFunc(nodes, func(node string) bool { return strings.Contains(c.Log(node), "the catalog is behind") })
					return noted >= 0
				}, patience, 20*time.Millisecond)
				require.ErrorContains(t, c.Local.Await(t.Context(), c.Member(nodes[noted])), "the catalog is behind")
			})
		}
	}
}

func TestNodeThatHasSeenLessRefusesACatalogThatAnotherHasRefused(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 1, Nodes: 2, Shards: 2})
	c.Kill("node-2")
	restore := c.snapshotDisk("meta-1")
	c.exec("CREATE DATABASE later")
	for range 100 { // more than the metas will write by themselves
		c.mustWrite()
	}
	c.exec("CREATE DATABASE latest")
	c.Kill("node-1", "meta-1")
	putNewestBack := c.copyDisks("meta-1")
	restore()
	c.Launch("meta-1", "node-1")
	require.ErrorContains(t, c.Local.Await(t.Context(), c.Member("node-1")), "the catalog is behind")
	c.Kill("meta-1")
	c.Launch("meta-1")
	c.Launch("node-2")
	require.ErrorContains(t, c.Local.Await(t.Context(), c.Member("node-2")), "which node-1 has seen")

	putNewestBack()
	c.Restart("meta-1", "node-1", "node-2")
	c.requireWhole()
}

func TestRunningNodesAreAskedBeforeAnOldCatalogServes(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	restore := c.snapshotDisk("meta-1")
	c.exec("CREATE DATABASE later")
	restore()
	c.Launch("meta-1")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		err := c.touch() // as a node that has seen less
		assert.Error(t, err)
		require.ErrorContains(collect, err, "which node-1 has seen")
	}, patience, time.Millisecond)
}
