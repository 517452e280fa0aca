package sources_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const generatedKey = "CREATE TABLE t (k INT AUTO_INCREMENT PRIMARY KEY, id INT, note TEXT)"

func fileCounts(job map[string]string) string {
	return fmt.Sprintf("%s files, %s skipped, %s ignored, %s rows", job["files"], job["skipped_files"], job["ignored_files"], job["rows"])
}

func TestFileAmongOthersIsNotLoadedTwice(t *testing.T) {
	t.Parallel()
	for name, table := range map[string]string{"no key": keyless, "generated key": generatedKey} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), table)
			url, all := c.write("b.csv", numbered(0, 5)), c.url("*.csv")
			first := c.load(url, "")
			c.lines("CREATE INDEX by_id ON t (id)")
			c.write("a.csv", numbered(5, 7))
			c.write("c.csv", numbered(7, 10))
			c.refused(importOf(all, ""), url, "job "+first["job_id"], "skip_loaded")
			c.refused(importOf(all, "dry_run"), url)
			c.requireCount(5)

			require.Equal(t, "2 files, 1 skipped, 0 ignored, 5 rows", fileCounts(c.load(all, "skip_loaded, dry_run")))
			require.Equal(t, "2 files, 1 skipped, 0 ignored, 5 rows", fileCounts(c.load(all, "skip_loaded, expect_files = 3")))
			require.Equal(t, "0 files, 3 skipped, 0 ignored, 0 rows", fileCounts(c.load(all, "skip_loaded")))
			c.requireCount(10)
			c.write("b.csv", numbered(10, 16))
			require.Equal(t, "1 files, 2 skipped, 0 ignored, 6 rows", fileCounts(c.load(all, "skip_loaded, reused_names")))

			// Deleted rows do not come back by themselves, but can be asked for.
			c.lines("DELETE FROM t")
			require.Equal(t, "0", c.load(all, "skip_loaded")["rows"])
			require.Equal(t, "11", c.load(all, "")["rows"])
			c.lines("TRUNCATE t")
			require.Equal(t, "11", c.load(all, "skip_loaded")["rows"])
		})
	}
}

func TestFailedJobLoadedNothing(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, "INSERT INTO t VALUES (7, 'in the way')")
	c.write("a.csv", numbered(0, 5))
	c.write("b.csv", numbered(5, 10))
	c.refused(importOf(c.url("?.csv"), "skip_loaded"), "Duplicate")
	c.lines("DELETE FROM t WHERE id = 7")
	c.load(c.write("later.csv", numbered(10, 11)), "")
	require.Equal(t, "2 files, 1 skipped, 0 ignored, 10 rows", fileCounts(c.load(c.url("*.csv"), "skip_loaded")))
}

func TestRacingJobsSkipEachOthersFiles(t *testing.T) {
	c := connect(t, shared.Get(t), keyless)
	var group sync.WaitGroup
	for i := range 6 {
		for j := range 10 {
			c.write(fmt.Sprintf("%d-%d.tmp.csv", i, j), numbered(10*i+j, 10*i+j+3))
		}
	}
	for i, pattern := range []string{"0-*", "*", "?-1*", "*", "1-*", "?-?.tmp.csv"} {
		other := &client{db: c.cluster.Open(1+i%3, c.name)}
		group.Go(func() {
			_, err := other.query(importOf(c.url(pattern), "skip_loaded"))
			assert.NoError(t, err)
		})
	}
	group.Wait()
	c.requireCount(180)
}

func TestSkipLoadedAcrossASwapAndATakeover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c := connect(t, cluster, keyless, "CREATE TABLE fresh (id INT, note TEXT)")
	c.load(c.write("a.csv", numbered(0, 5)), "")
	c.write("b.csv", numbered(5, 7))

	listed, recorded := cluster.Hook("before-claim"), cluster.Hook("before-publish")
	id := c.load(c.url("*.csv"), "skip_loaded, detached")["job_id"]
	listed.Reached()
	c.lines("RENAME TABLE t TO old, fresh TO t")
	listed.Release()
	cluster.Kill(recorded.Reached())
	recorded.Release()

	c.db = cluster.Open(2, c.name)
	require.Eventually(t, func() bool { return c.job("SHOW IMPORT JOB %s", id)["state"] == "succeeded" }, time.Minute, 100*time.Millisecond)
	c.requireCount(7)
	require.Equal(t, "0 files, 2 skipped, 0 ignored, 0 rows", fileCounts(c.load(c.url("*.csv"), "skip_loaded")))
}

func TestWildcardsPassOverWhatWritersLeave(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	c.write("out/part-0.csv", numbered(0, 5))
	c.write("out/_1.csv", numbered(5, 6))
	for _, name := range []string{"_SUCCESS", ".part-0.csv.crc", "_temporary/0/part-0.csv"} {
		c.write("out/"+name, numbered(0, 5))
	}
	require.Equal(t, "2 files, 0 skipped, 3 ignored, 6 rows", fileCounts(c.load(c.url("out/**"), "")))
}

func TestUndoingAReloadLeavesTheFirstLoadRemembered(t *testing.T) {
	t.Parallel()
	for name, patterns := range map[string][2]string{"same files": {"a.csv", "a.csv"}, "more files": {"a.csv", "*.csv"}, "fewer files": {"*.csv", "a.csv"}} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), generatedKey)
			c.write("a.csv", numbered(0, 5))
			c.write("b.csv", numbered(5, 7))
			first := c.load(c.url(patterns[0]), "")
			last := c.lines("SELECT MAX(k) FROM t")[0]
			c.load(c.url(patterns[1]), "reload")
			c.load(c.url(patterns[1]), "reload")
			c.lines("DELETE FROM t WHERE k > %s", last)
			c.refused(importOf(c.url(patterns[1]), ""), "job "+first["job_id"])

			c.lines("INSERT INTO t (id) VALUES (-1)")
			c.lines("DELETE FROM t WHERE k <= %s", last)
			c.load(c.url(patterns[1]), "")
		})
	}
}

func TestACopyRemembersItsSourcesFiles(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), generatedKey)
	all := c.url("*.csv")
	c.load(c.write("a.csv", numbered(0, 2)), "")
	c.load(c.url("a.csv"), "reload")
	c.refused(importOf(c.write("b.csv", "id\nx\n"), ""), "b.csv")
	c.load(c.write("c.csv", numbered(2, 3)), "")
	c.write("b.csv", numbered(3, 4))
	for i := range 2 {
		c.lines("CREATE TABLE fresh (k BIGINT AUTO_INCREMENT PRIMARY KEY, id BIGINT, note TEXT)")
		c.lines("IMPORT INTO fresh FROM TABLE t")
		c.lines("RENAME TABLE t TO old%d, fresh TO t", i)
		c.lines("DROP TABLE old%d", i)
	}
	c.refused(importOf(c.url("c.csv"), ""), "skip_loaded")
	require.Equal(t, "1 files, 2 skipped, 0 ignored, 1 rows", fileCounts(c.load(all, "skip_loaded")))
	c.requireCount(6)

	c.lines("CREATE TABLE failed (k INT, id INT UNIQUE, note TEXT)")
	c.refused("IMPORT INTO failed FROM TABLE t", "Duplicate")
	require.Equal(t, "4", c.job("IMPORT INTO failed FROM '%s' WITH skip_loaded", all)["rows"])
}
