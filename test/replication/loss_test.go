package replication

import (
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

func (c *cluster) lines(node int, statement string) []string {
	c.t.Helper()
	result, err := testcluster.Query(c.t.Context(), c.DB(node), statement)
	require.NoError(c.t, err)
	return result.Lines(" ", "-")
}

func (c *cluster) acceptLoss(node int) {
	c.t.Helper()
	require.NotEmpty(c.t, c.lines(node, "ACCEPT LOSS"))
}

func (c *cluster) count(node int) (rows int) {
	c.t.Helper()
	require.NoError(c.t, c.DB(node).QueryRow("SELECT COUNT(*) FROM t").Scan(&rows))
	return rows
}

func (c *cluster) fails(node int, statement, message string) {
	c.t.Helper()
	_, err := testcluster.Query(c.t.Context(), c.DB(node), statement)
	require.ErrorContains(c.t, err, message, statement)
}

func (c *cluster) requireLost() {
	c.t.Helper()
	rows, lost := c.countOrLoss()
	require.Error(c.t, lost, "%d rows are served", rows)
}

// requireDisputed tries every way to t's rows, and that other tables go on.
func (c *cluster) requireDisputed() {
	c.t.Helper()
	c.exec(1, "CREATE TABLE other LIKE t")
	c.exec(1, "INSERT INTO other VALUES (1, 'a')")
	file := c.WriteFile("one.csv", []byte("id,code\n1,a\n"))
	for i, statement := range []string{
		"SELECT COUNT(*) FROM t", "SELECT * FROM t", "SELECT * FROM t WHERE id = 1", "SELECT * FROM t ORDER BY LENGTH(code) LIMIT 1",
		"SELECT * FROM other JOIN t USING (id)", "INSERT INTO t VALUES (1, 'a')", "REPLACE INTO t VALUES (1, 'a')",
		"UPDATE t SET code = 'b' WHERE id = 1", "DELETE FROM t WHERE id > 0", "CREATE INDEX i ON t (code, id)",
		"IMPORT INTO t FROM '" + file + "'", "IMPORT INTO t FROM '" + file + "' WITH dry_run", "IMPORT INTO other FROM TABLE t",
	} {
		c.fails(1+i%3, statement, "table test.t is in dispute")
	}
	c.awaitStatus(1, func(t *assert.CollectT, r health.Report) {
		require.Equal(t, []string{"test.t"}, r.StoppedTables)
		require.False(t, r.Healthy)
	})
}

func (c *cluster) setAside(node int) []string {
	folders, err := filepath.Glob(filepath.Join(c.Node(node).DataDir, "store-set-aside-*"))
	require.NoError(c.t, err)
	return folders
}

func (c *cluster) giveUp(through int, names ...string) {
	c.t.Helper()
	db := c.DB(through)
	for _, name := range names {
		require.EventuallyWithT(c.t, func(t *assert.CollectT) { // it is refused until the node's lease has run out
			_, err := db.Exec("GIVE UP NODE ?", name)
			require.NoError(t, err)
		}, patience, 200*time.Millisecond)
	}
}

// loseANight gives up the only two nodes that have the second of two imports. The hook keeps them from recording
// their logs, as if they had died just after it.
func loseANight(t *testing.T) (c *cluster, first, second string) {
	c = start(t, testcluster.Options{Shards: 2, Hooks: true})
	c.sourceRows = 1000
	first, second = c.source(), c.source()
	c.exec(1, first+" WITH label = 'first'")
	c.check(1) // so that every replica has it
	c.Kill("node-1")
	for _, name := range threeNodes[1:] {
		c.Hook("before-recording-logs", name).Reached()
	}
	c.exec(2, second+" WITH label = 'second'")
	c.Kill("node-2", "node-3")
	c.Restart("node-1")
	c.giveUp(1, "node-2", "node-3")
	c.requireLost()
	c.awaitProblem(1, "2 shards have lost confirmed data")
	return c, first, second
}

func TestALostNightIsNamedAndNoLongerVouchedFor(t *testing.T) {
	c, first, second := loseANight(t)
	require.Equal(t, []string{"test.t 0,1 - 2"}, c.lines(1, "SHOW LOSSES"))
	c.fails(1, second+" WITH label = 'second'", "is lost")

	c.acceptLoss(1)
	require.Empty(t, c.lines(1, "SHOW LOSSES"))
	require.Equal(t, 1000, c.count(1))
	c.exec(1, first+" WITH label = 'first'")
	c.fails(1, second+" WITH label = 'second'", "its rows may have been lost")
	c.fails(1, second+" WITH skip_loaded, on_duplicate = 'replace'", "reload")
	c.exec(1, second+" WITH label = 'again', reload")
	c.exec(1, second+" WITH skip_loaded")
	c.Restart("node-1")
	c.verify(1)
}

func TestANodeThatWasGivenUpCanBringALostNightBack(t *testing.T) {
	c, _, _ := loseANight(t)
	c.exec(1, "TAKE BACK NODE 'node-2'")
	c.Restart("node-2")
	c.awaitReplicas(1, 2, 2, 0)
	c.verify(1)
	c.fails(1, "TAKE BACK NODE 'node-3'", "every shard has gone on without")
}

func TestAGiveUpDoesNotAcceptTheLossOfRecordedWrites(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 2, Hooks: true})
	c.Kill("node-1")
	c.insertRows(2)
	c.awaitRecords("node-2", "node-3")
	c.Pause("node-3")
	c.Wipe("node-2")
	c.Restart("node-1", "node-2")
	c.giveUp(1, "node-3")
	c.requireLost()

	// The node that was given up hears of it, and must keep its disk.
	c.Resume("node-3")
	c.awaitRecords("node-3")
	c.requireLost()
	c.exec(1, "TAKE BACK NODE 'node-3'")
	c.Restart("node-3")
	c.awaitRest(1)
	c.verify(1)
}

func TestAfterAWholeGroupIsLostTheIndexesMatchTheRowsThatAreLeft(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 6, Shards: 4, Hooks: true})
	var group []string
	survivor := 0
	for node := 1; node <= 6; node++ {
		name := c.Node(node).Name
		if log := c.Log(name); strings.Contains(log, `"id":1,`) || strings.Contains(log, `"id":2,`) || strings.Contains(log, `"id":3,`) {
			group = append(group, name)
		} else {
			survivor = node
		}
	}
	c.sourceRows = 1000
	night := c.source()
	c.exec(1, night)
	c.Wipe(group...)
	c.giveUp(survivor, group...)
	c.fails(survivor, "SELECT COUNT(*) FROM t", "is lost")

	// The statement is cut short once the shards serve again.
	name := c.Node(survivor).Name
	held := c.Hook("before-mending-tables", name)
	db := c.DB(survivor)
	go func() { _, _ = db.Exec("ACCEPT LOSS") }()
	held.Reached()
	c.Kill(name)
	held.Release()
	c.Restart(name)
	c.fails(survivor, "INSERT INTO t VALUES (1, 'a')", "its index code may not match its rows")

	c.acceptLoss(survivor)
	require.InDelta(t, 500, c.count(survivor), 100)
	c.check(survivor)
	for _, code := range c.lines(survivor, "SELECT code FROM t LIMIT 30") {
		c.fails(survivor, "INSERT INTO t VALUES (1, '"+code+"')", "Duplicate entry")
	}
	c.exec(survivor, night+" WITH reload, on_duplicate = 'replace'")
	c.awaitRest(survivor)
	c.verify(survivor)
}

// The shard has logged more since the loss than the returning disk ever did, so their logs alone show no fork.
func TestAStoreThatWasSetAsideStillHasTheLostRows(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 2, Hooks: true})
	c.sourceRows = 1000
	putOldBack := c.copyFolders(threeNodes...)
	c.exec(1, c.source())
	c.insertRows(1)
	c.check(1)
	putOwnBack := c.copyFolders("node-1")
	c.awaitRest(1)
	putMetaBack := c.copyFolders("meta-1")
	c.awaitRecords(threeNodes...)
	putOldBack()
	c.requireLost()
	c.acceptLoss(1)
	c.exec(1, "CREATE TABLE later (id INT PRIMARY KEY)")
	for id := range 300 {
		c.exec(1, "INSERT INTO later VALUES (?)", id)
	}
	putOwnBack()
	c.awaitRest(2)
	require.Zero(t, c.count(1))
	c.awaitStatus(2, func(t *assert.CollectT, r health.Report) { require.Equal(t, c.setAside(1), r.Nodes[0].SetAside) })
	require.Len(t, c.setAside(1), 1)

	kept := filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.Rename(c.setAside(1)[0], kept))
	c.Wipe(threeNodes...)
	putMetaBack()
	require.NoError(t, os.MkdirAll(c.Node(1).DataDir, 0o700))
	require.NoError(t, os.Rename(kept, filepath.Join(c.Node(1).DataDir, "store")))
	c.Restart(threeNodes...)
	c.lines(1, "ACCEPT LOSS") // the elections after the copy are all that it can lack
	c.verify(1)
}

// The hook stands for the 2 s between two records.
func TestASurvivorThatWasAwayIsNotTakenToHaveTheLastWrites(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 2, Hooks: true})
	for _, name := range threeNodes[1:] {
		c.Hook("before-recording-logs", name).Reached()
	}
	c.Kill("node-1")
	c.insertRows(2)
	c.awaitLog("node-2", "recorded which nodes are cut off")
	c.Pause("node-2", "node-3")
	c.Kill("node-2", "node-3")
	c.Restart("node-1")
	c.giveUp(1, "node-2", "node-3")
	c.requireLost()
	c.acceptLoss(1)
	c.Restart("node-1")
	require.Zero(t, c.count(1))
}

// Lost rows leave no deletions, so a feed that went on would keep them for ever.
func TestAChangefeedFailsAfterALossIsAccepted(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 2, Hooks: true})
	c.exec(1, "CREATE CHANGEFEED f FOR TABLE t INTO 'file://feed' WITH every_seconds = 1")
	awaitFeed := func(wanted string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			assert.Regexp(collect, wanted, c.lines(1, "SHOW CHANGEFEEDS")[0])
		}, time.Minute, 50*time.Millisecond)
	}
	awaitFeed("^f running 1 ")
	putOldBack := c.copyFolders(threeNodes...)
	c.exec(1, "INSERT INTO t VALUES (1, 'a')")
	awaitFeed("^f running 2 ")
	c.awaitRecords(threeNodes...)
	putOldBack()
	c.requireLost()
	c.acceptLoss(1)
	awaitFeed("^f paused 2 ")
	c.exec(1, "RESUME CHANGEFEED f")
	awaitFeed("^f failed 2 .*a loss of data has been accepted")
}
