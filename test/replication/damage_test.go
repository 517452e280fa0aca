package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

const (
	dataFiles = "store/data/*.sst"
	logFiles  = "store/raft/log/*.sst"
	// Opening a store reads only the ends of a load's files.
	atStart, inTheMiddle, inTheFooter = 0.01, 0.5, 0.999999
	// A run's filters follow its pages. A conflict check reads them all, but a page only if they say that it may have a key.
	inTheFilters = 0.9
)

// loaded returns a cluster whose every node has linked an import, and read none of it.
func loaded(t *testing.T, nodes int) *cluster {
	return loadedWith(t, testcluster.Options{Nodes: nodes, Shards: 3})
}

func loadedWith(t *testing.T, options testcluster.Options) *cluster {
	c := start(t, options)
	c.exec(1, c.source())
	for node := 1; node <= options.Nodes; node++ {
		// The store has the files before they are linked. Their staged names go only after that.
		linked := func() bool {
			return len(c.files(node, dataFiles)) == 2*3 && len(c.glob(node, "store/raft/files/*/*")) == 0
		}
		require.Eventually(t, linked, patience, 20*time.Millisecond)
	}
	return c
}

// files lists those of a node's files that have several blocks.
func (c *cluster) files(node int, pattern string) []string {
	return slices.DeleteFunc(c.glob(node, pattern), func(path string) bool { return size(path) < 128<<10 })
}

// flip changes one bit in each file, as a disk would: their times stay.
func (c *cluster) flip(paths []string, where float64) {
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		c.flipAt(path, int64(where*float64(size(path))), 4)
	}
}

func (c *cluster) flipAt(path string, at int64, bit byte) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(c.t, err)
	info, err := f.Stat()
	require.NoError(c.t, err)
	b := []byte{0}
	_, err = f.ReadAt(b, at)
	require.NoError(c.t, err)
	_, err = f.WriteAt([]byte{b[0] ^ bit}, at)
	require.NoError(c.t, errors.Join(err, f.Close(), os.Chtimes(path, time.Time{}, info.ModTime())))
}

func (c *cluster) awaitLog(member, text string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return strings.Contains(c.Log(member), text) }, patience, 20*time.Millisecond, text)
}

// awaitRebuilt waits until the nodes have each been rebuilt once, and the cluster is well.
func (c *cluster) awaitRebuilt(via int, nodes ...int) {
	c.t.Helper()
	began := time.Now()
	c.awaitStatus(via, func(t *assert.CollectT, r health.Report) {
		require.Empty(t, r.Problems)
		for i, node := range r.Nodes {
			require.Equal(t, slices.Contains(nodes, i+1), !node.RebuiltAt.IsZero(), node.Name)
		}
	})
	c.t.Log("rebuilt after", time.Since(began))
	for _, node := range nodes {
		require.Equal(c.t, 1, strings.Count(c.Log(c.Node(node).Name), "discarded the damaged store"))
	}
}

func (c *cluster) awaitProblem(via int, text string) {
	c.t.Helper()
	c.awaitStatus(via, func(t *assert.CollectT, r health.Report) {
		require.Contains(t, strings.Join(r.Problems, "\n"), text)
		require.False(t, r.SafeToRestart)
	})
}

// aimAtNode1 holds a job's step on the other nodes until node 1 has met its damage. The scheduler might give them every shard.
func (c *cluster) aimAtNode1(hook string) {
	held := c.Hook(hook, "node-2", "node-3")
	log, ctx := c.Local.LogFile(c.Node(1)), c.t.Context()
	var watching sync.WaitGroup
	c.t.Cleanup(watching.Wait)
	watching.Go(func() {
		defer held.Release()
		for deadline := time.Now().Add(patience); wait.Sleep(ctx, 20*time.Millisecond); {
			text, err := os.ReadFile(log)
			if !assert.NoError(c.t, err) || bytes.Contains(text, []byte("a file of the store is damaged")) ||
				!assert.True(c.t, time.Now().Before(deadline), "the job never met the damage") {
				return
			}
		}
	})
}

// Each statement but the last goes through the damaged node itself, which must let it finish.
func TestWhoeverMeetsAFlippedBitIsServedAndTheNodeIsRebuilt(t *testing.T) {
	t.Parallel()
	jobSteps := map[string]string{
		"a conflict check":                       "before-conflict-check",
		"a conflict check that finds duplicates": "before-conflict-check",
		"an index build":                         "before-index-scan",
	}
	for name, meet := range map[string]func(*cluster){
		"an aggregate": func(c *cluster) {
			var sum int
			require.NoError(c.t, c.DB(1).QueryRow("SELECT SUM(id - ?) + SLEEP(1) FROM t WHERE id >= ?", firstImported, firstImported).Scan(&sum))
			require.Equal(c.t, c.imported*(c.imported-1)/2, sum)
		},
		"a scan": func(c *cluster) {
			var id int
			require.NoError(c.t, c.DB(1).QueryRow("SELECT id FROM t WHERE id >= ? ORDER BY id LIMIT 1 OFFSET ?", firstImported, c.imported-1).Scan(&id))
			require.Equal(c.t, firstImported+c.imported-1, id)
		},
		"CHECK TABLE":      func(c *cluster) { c.check(1) },
		"a conflict check": func(c *cluster) { c.exec(1, c.source()) },
		"a conflict check that finds duplicates": func(c *cluster) {
			c.imported = 0 // the same rows again, so that the filters send it to every page
			_, err := c.DB(1).Exec(c.source() + " WITH label = 'again'")
			require.Equal(c.t, 1062, testcluster.ErrorCode(err), "%v", err)
		},
		"an index build": func(c *cluster) { c.exec(1, "CREATE UNIQUE INDEX again ON t (code, id)") },
		"applying the log": func(c *cluster) {
			for from := 0; from < c.imported; from += 20_000 {
				c.exec(2, "UPDATE t SET code = CONCAT(code, '+') WHERE id % 100 = 0 AND id - ? BETWEEN ? AND ?", firstImported, from, from+19_999)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			step, isJob := jobSteps[name]
			c, where := loadedWith(t, testcluster.Options{Nodes: 3, Shards: 3, Hooks: isJob}), inTheMiddle
			if isJob {
				c.aimAtNode1(step)
			}
			if name == "a conflict check" {
				where = inTheFilters
			}
			c.flip(c.files(1, dataFiles), where)
			stop := c.keepInserting(2)
			meet(c)
			c.awaitRebuilt(2, 1)
			t.Log("slowest insert:", stop())
			c.Kill("node-2")
			c.verify(1)
		})
	}
}

func TestADamagedLeaderSendsNoSnapshotAndWaitsForTheNodeThatNeedsOne(t *testing.T) {
	c := loaded(t, 3)
	c.flip(c.files(1, dataFiles), inTheMiddle)
	c.Wipe("node-3")
	c.Restart("node-3")
	c.awaitRebuilt(2, 1)
	c.Kill("node-2")
	c.verify(3)
}

func TestTwoDamagedNodesWaitForTheGoodOneAndGoInTurn(t *testing.T) {
	c := loaded(t, 3)
	c.Pause("node-3")
	c.flip(c.files(1, dataFiles), inTheMiddle)
	c.flip(c.files(2, dataFiles), inTheMiddle)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	require.Error(t, c.DB(1).QueryRowContext(ctx, "SELECT MAX(code) FROM t WHERE id > 0").Scan(new(string)))
	c.awaitProblem(1, "is not rebuilt yet: for shard 0, node-3 does not answer")
	c.Resume("node-3")
	c.awaitRebuilt(3, 1, 2)
	c.Kill("node-3")
	c.verify(1)
}

// Nobody has read the other two copies, so only reading them through saves the first.
func TestNothingIsDiscardedWhileEveryCopyIsDamaged(t *testing.T) {
	c := loaded(t, 3)
	for node := 1; node <= 3; node++ {
		c.flip(c.files(node, dataFiles), inTheMiddle)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, c.DB(1).QueryRowContext(ctx, "SELECT MAX(code) FROM t WHERE id > 0").Scan(new(string)))
	c.awaitProblem(1, "no other node has a good copy")
	for node := 1; node <= 3; node++ {
		require.NotContains(t, c.Log(c.Node(node).Name), "restarts itself")
	}
}

func TestALoneDamagedNodeServesTheRestAndKeepsItsFiles(t *testing.T) {
	c := loaded(t, 1)
	files := c.files(1, dataFiles)
	c.flip(files, inTheMiddle)
	for range 2 {
		require.ErrorContains(t, c.DB(1).QueryRow("SELECT MAX(code) FROM t WHERE id > 0").Scan(new(string)), "a file on node-1 is damaged")
		c.Restart("node-1")
		c.awaitProblem(1, "no other node has a good copy")
	}
	require.Equal(t, files, c.files(1, dataFiles))
	c.exec(1, "DROP TABLE t")
	c.exec(1, "CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(64) NOT NULL, UNIQUE KEY (code))")
	c.imported = 0
	c.exec(1, c.source())
	c.verify(1)
}

// metAtStart has the files whose first block a node reads as it starts, and whether its store opens with a flipped bit there.
var metAtStart = map[string]struct {
	files func(c *cluster, node int) []string
	opens bool
}{
	"data files": {func(c *cluster, node int) []string { return c.files(node, dataFiles) }, true},
	"manifest":   {func(c *cluster, node int) []string { return c.glob(node, manifestFiles) }, false},
}

func TestStoresDamagedAtTheStartAreRebuiltAfterEveryNodeHasStopped(t *testing.T) {
	t.Parallel()
	for name, harm := range metAtStart {
		for _, damaged := range [][]int{{1}, {1, 2}} {
			t.Run(fmt.Sprint(name, damaged), func(t *testing.T) {
				c := loaded(t, 3)
				c.Kill("node-1", "node-2", "node-3")
				for _, node := range damaged {
					c.flip(harm.files(c, node), atStart)
				}
				c.Launch("node-1", "node-2", "node-3")
				c.awaitRebuilt(3, damaged...)
				require.Equal(t, !harm.opens, strings.Contains(c.Log("node-1"), "cannot open the store"))
				c.Kill("node-3")
				c.verify(1)
			})
		}
	}
}

// Only the two damaged nodes' logs have the last rows and the last import.
func TestStoresThatDoNotOpenPassTheirLogsToTheNodeThatLags(t *testing.T) {
	c := loaded(t, 3)
	c.Kill("node-3")
	c.insertRows(1)
	c.exec(1, c.source())
	c.Kill("node-1", "node-2")
	for node := 1; node <= 2; node++ {
		c.flip(c.glob(node, manifestFiles), atStart)
	}
	c.Launch("node-1", "node-2", "node-3")
	c.awaitRebuilt(3, 1, 2)
	c.Kill("node-3")
	c.verify(1)
}

// The others have long waited for it, and been asked to serve meanwhile. That is no sign of a stuck log.
func TestAStoreDamagedAtTheStartIsRebuiltWhenItsNodeStartsLast(t *testing.T) {
	t.Parallel()
	for name, harm := range metAtStart {
		t.Run(name, func(t *testing.T) {
			c := loaded(t, 3)
			c.cutPower(threeNodes...)
			c.flip(harm.files(c, 1), atStart)
			c.Launch("node-2", "node-3")
			c.awaitProblem(2, "waits for [node-1]")
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			require.Error(t, c.DB(2).QueryRowContext(ctx, "SELECT COUNT(*) FROM t").Scan(new(int)))
			c.Launch("node-1")
			c.awaitRebuilt(3, 1)
			c.verify(1)
		})
	}
}

// Node 1 meets the damage when it sends node 3 what that has missed, and again as it starts.
func TestAFlippedBitInARaftLog(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 3})
	c.exec(1, "CREATE TABLE blobs (id INT PRIMARY KEY, data MEDIUMBLOB)")
	c.Kill("node-3")
	random, data, rows := rand.NewChaCha8([32]byte{}), make([]byte, 64<<10), 0
	for ; rows < 100 || len(c.files(1, logFiles)) == 0; rows++ {
		_, _ = random.Read(data)
		c.exec(1, "INSERT INTO blobs VALUES (?, ?)", rows, data)
	}
	for _, where := range []float64{0.1, 0.3, 0.5, 0.7, 0.9} { // some are in the shard that it leads
		c.flip(c.files(1, logFiles), where)
	}
	c.Restart("node-3")
	c.awaitRebuilt(2, 1)
	c.Kill("node-2")
	var size int
	require.NoError(t, c.DB(1).QueryRow("SELECT SUM(LENGTH(data)) FROM blobs").Scan(&size))
	require.Equal(t, rows*len(data), size)
}
