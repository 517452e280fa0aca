package replication

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// The data has lost writes that the Raft log no longer holds, as after WATERMARKS was deleted to get past a damaged log.
func TestLoneNodeKeepsDataThatIsOlderThanItsLog(t *testing.T) {
	c := loaded(t, 1)
	c.exec(1, "CREATE TABLE later (id INT PRIMARY KEY)")
	c.Stop("node-1")
	data, old := filepath.Join(c.Node(1).DataDir, "store", "data"), filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(old, os.DirFS(data)))
	c.Restart("node-1")
	c.exec(1, "INSERT INTO later VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9)")
	c.exec(1, "CREATE TABLE copied LIKE t")
	c.exec(1, "IMPORT INTO copied FROM TABLE t")
	c.verify(1)
	// A log is cut behind an import, to free its staged files.
	require.Eventually(t, func() bool { return len(c.glob(1, stagedFiles)) == 0 }, patience, 20*time.Millisecond)
	c.Stop("node-1")
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(old, data))

	c.Launch("node-1")
	c.requireLost()
	c.acceptLoss(1)
	for range 2 {
		c.Restart("node-1")
		c.verify(1)
		c.exec(1, "REPLACE INTO later VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9)")
	}
}

func TestAScrubThatFindsAllWholeEndsDamageThatHasPassed(t *testing.T) {
	c := loaded(t, 1)
	c.Stop("node-1")
	files := c.files(1, dataFiles)
	c.flip(files, inTheMiddle)
	c.Restart("node-1")
	_, err := c.DB(1).Exec("SELECT SUM(CRC32(code)), SUM(id) FROM t FORCE INDEX (PRIMARY)")
	require.ErrorContains(t, err, "is damaged")
	c.flip(files, inTheMiddle)
	c.Restart("node-1")
	c.awaitProblem(1, "has the damaged file")

	c.exec(1, "SET GLOBAL scrub_interval_seconds = 1")
	c.awaitRest(1)
	c.verify(1)
}

func TestALoadWhoseOnlyFilesAreDamagedBeforeTheLinkStopsNoOtherTable(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 1, Mutable: true})
	c.exec(1, "CREATE TABLE other (id INT PRIMARY KEY)")
	c.Hook("no-last-check-of-files") // as if the damage came just after it
	held := c.Hook("before-publish")
	c.exec(1, c.source()+" WITH detached")
	held.Reached()
	files := c.files(1, stagedFiles)
	c.flip(files, inTheFooter)
	held.Release()
	require.Eventually(t, func() bool {
		_, err := c.DB(1).Exec("SELECT COUNT(*) FROM t")
		return err != nil && strings.Contains(err.Error(), "is damaged")
	}, patience, 20*time.Millisecond)

	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		_, err := c.DB(1).ExecContext(ctx, "REPLACE INTO other VALUES (1)")
		cancel()
		require.NoError(t, err)
		c.Restart("node-1")
	}
	c.flip(files, inTheFooter)
	c.verify(1)
}
