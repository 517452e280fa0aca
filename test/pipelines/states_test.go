//go:build testhooks

package pipelines_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/virtual"
)

func TestARetryThatFailsSaysSo(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", tens(1))
		c.run(keyed, create)
		c.awaitFiles("1.csv|loaded")
		c.run("DELETE FROM t", "INSERT INTO t VALUES (12, 'rival')", "RETRY PIPELINE p FILE '$/1.csv'")
		c.awaitFiles("1.csv|failed")
		require.Contains(c, c.file("1.csv", "error"), "'12'")
		c.run("DELETE FROM t", "RETRY PIPELINE p")
		c.awaitFiles("1.csv|loaded")
		c.holds(10)
	})
}

func TestAFileThatGoesBackToAnEarlierEditionHasChanged(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.run(keyed, create+under("replace"))
		c.put("1.csv", "id,note\n1,old\n")
		c.awaitFiles("1.csv|loaded")
		c.put("1.csv", "id,note\n1,newer\n")
		c.awaitFiles("1.csv|failed")
		c.run("RETRY PIPELINE p FILE '$/1.csv'")
		c.await("SELECT note FROM t", "newer")
		c.put("1.csv", "id,note\n1,old\n")
		c.awaitFiles("1.csv|failed")
	})
}

func TestARetryWaitsForALocalFileThatIsBeingWritten(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		write := func(content string) { c.putLocal(cluster, "in/1.csv", content) }
		const state = "SELECT state FROM information_schema.pipeline_files"
		write("id,note\nbad,row\n")
		c.run("CREATE PIPELINE p AS IMPORT INTO t FROM 'file://in/*.csv'")
		c.await(state, "failed")
		whole := tens(1)
		write(whole[:20])
		c.run("RETRY PIPELINE p")
		for length := 20; length < len(whole); length += 20 {
			write(whole[:length])
			time.Sleep(time.Second)
			c.holds(0)
		}
		write(whole)
		c.await(state, "loaded")
		c.holds(10)
	})
}

func TestAFileThatAnotherImportTookLessOfIsNotCalledLoaded(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("whole.csv", tens(1))
		c.put("set.csv", tens(2))
		c.put("wide.csv", "id,note,charge\n1,a,30\n")
		c.put("skipped.csv", "id,note\n1,b\n")
		c.run(keyed, "IMPORT INTO t FROM '$/whole.csv'", "IMPORT INTO t SET note = 'other' FROM '$/set.csv'",
			"IMPORT INTO t FROM '$/wide.csv' WITH ignore_unknown_columns", "IMPORT INTO t FROM '$/skipped.csv'"+under("skip"),
			"ALTER TABLE t ADD charge INT", create+under("update")+", ignore_unknown_columns")
		c.awaitFiles("set.csv|failed", "skipped.csv|failed", "whole.csv|loaded", "wide.csv|failed")
		require.Contains(c, c.file("wide.csv", "error"), "with other columns")
		c.run("IMPORT INTO t FROM '$/s*.csv' WITH mark_loaded", "IMPORT INTO t FROM '$/wide.csv'"+under("update")+", reload", "RETRY PIPELINE p")
		c.await(unsettled, "0")
		require.Equal(c, []string{"30"}, c.run("SELECT charge FROM t WHERE id = 1"))
	})
}

func TestAFileIsKnownInAndOutOfItsPartitionAfterATruncate(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("day=5/a.csv", tens(1))
		c.put("b.csv", tens(2))
		c.run("ALTER TABLE t ADD day INT", create)
		c.awaitFiles("b.csv|loaded", "day=5/a.csv|loaded")
		c.run("TRUNCATE t")
		c.put("done/a.csv", tens(1))
		c.put("day=5/b.csv", tens(2))
		c.awaitFiles("b.csv|loaded", "day=5/a.csv|loaded", "day=5/b.csv|failed", "done/a.csv|failed")
		c.put("day=6/a.csv", tens(1))
		c.await("SELECT day, COUNT(*) FROM t GROUP BY day", "6|10")
	})
}

func TestFilesWithNoHeaderKeepTheirColumnsWhenOneIsMoved(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.run("DROP TABLE t", "CREATE TABLE t (kg INT, charge INT, twice INT)",
			"CREATE PIPELINE p AS IMPORT INTO t FROM '$/*.csv' WITH header = false", "ALTER TABLE t MODIFY charge INT FIRST")
		c.put("1.csv", "2,30,60\n")
		c.await("SELECT kg, charge, twice FROM t", "2|30|60")
		c.run("CREATE TABLE u LIKE t", "CREATE PIPELINE q AS IMPORT INTO u SET twice = 2 * charge FROM '$/*.csv' WITH header = false")
		c.await("SELECT kg, charge, twice FROM u", "30|2|4")
	})
}

func TestFilesWithNoHeaderMayLeaveOutWhatSetFills(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", "1\n")
		c.run("CREATE PIPELINE p AS IMPORT INTO t SET note = 'oslo' FROM '$/*.csv' WITH header = false")
		c.awaitFiles("1.csv|loaded")
		c.run("ALTER TABLE t ADD kg INT FIRST")
		c.put("2.csv", "2\n")
		c.await("SELECT * FROM t ORDER BY id", "NULL|1|oslo", "NULL|2|oslo")
	})
}

func (c *client) rebuild() {
	c.run("CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO old, fresh TO t")
}

// putLocal writes a file that has the present time, which the store's objects lack.
func (c *client) putLocal(cluster *virtual.Cluster, name, content string) {
	cluster.WriteFile(name, content)
	require.NoError(c, os.Chtimes(filepath.Join(cluster.Files, name), time.Now(), time.Now()))
}

const (
	createLocal = "CREATE PIPELINE p AS IMPORT INTO t FROM 'file://in/*.csv'"
	states      = "SELECT state FROM information_schema.pipeline_files ORDER BY url"
)

func TestAPipelineRepeatsNoFileOfATableThatAQueryRebuilt(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		c.putLocal(cluster, "in/1.csv", tens(1))
		c.putLocal(cluster, "history/2.csv", tens(2))
		c.run("IMPORT INTO t FROM 'file://history/2.csv'", createLocal)
		c.await(states, "loaded")
		c.rebuild()
		time.Sleep(idle)
		c.putLocal(cluster, "in/2-again.csv", tens(2))
		c.putLocal(cluster, "in/3-grown.csv", tens(1)+"99,more\n")
		c.putLocal(cluster, "in/4.csv", tens(4))
		c.await(states, "loaded", "failed", "failed", "loaded")
		c.holds(30)

		c.run("IMPORT INTO t FROM 'file://in/1.csv', 'file://history/2.csv' WITH mark_loaded", "RETRY PIPELINE p")
		c.await(states, "loaded", "failed", "failed", "loaded")
		c.holds(30)
	})
}

func TestAFileThatCameDuringARebuildLoads(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		c.putLocal(cluster, "in/1.csv", tens(1))
		c.run(createLocal)
		c.await(states, "loaded")
		c.run("PAUSE PIPELINE p")
		c.putLocal(cluster, "in/2.csv", tens(2))
		time.Sleep(idle)
		c.rebuild()
		c.run("RESUME PIPELINE p")
		c.await(states, "loaded", "loaded")
		c.holds(20)
	})
}
