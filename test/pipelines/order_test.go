//go:build testhooks

package pipelines_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/knownbug"
	"bulkhead/test/virtual"
)

const (
	keyed     = "ALTER TABLE t ADD PRIMARY KEY (id)"
	unsettled = "SELECT COUNT(*) FROM information_schema.pipeline_files WHERE state <> 'loaded'"
)

func under(mode string) string { return " WITH on_duplicate = '" + mode + "'" }

func inEachMode(t *testing.T, modes []string, play func(c *client, cluster *virtual.Cluster, mode string)) {
	t.Parallel()
	for _, mode := range modes {
		t.Run(mode, func(t *testing.T) {
			onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) { play(c, cluster, mode) })
		})
	}
}

// All objects have one time, so their names decide. The listing of the earlier is the slower, at the start and after a pause.
func TestTheQuickerListingDoesNotDecideTheOrder(t *testing.T) {
	inEachMode(t, []string{"replace", "update", "skip"}, func(c *client, cluster *virtual.Cluster, mode string) {
		start := "CREATE PIPELINE p AS IMPORT INTO t FROM '$/a/*.csv', '$/b/*.csv'" + under(mode)
		c.run(keyed)
		for id := range 2 {
			for _, folder := range []string{"a", "b"} {
				c.put(fmt.Sprintf("%s/%d.csv", folder, id), fmt.Sprintf("id,note\n%d,%s\n", id, folder))
			}
			cluster.StallObjects("in/a", true, 4*time.Second)
			c.run(start)
			c.await("SELECT COUNT(*) FROM information_schema.pipeline_files WHERE state = 'loaded'", fmt.Sprint(2+2*id))
			want := map[bool]string{true: "a", false: "b"}[mode == "skip"]
			require.Equal(c, []string{want}, c.run(fmt.Sprint("SELECT note FROM t WHERE id = ", id)))
			time.Sleep(idle)
			c.run("PAUSE PIPELINE p")
			start = "RESUME PIPELINE p"
		}
	})
}

func TestUndoOfACorrectionBringsBackTheEarlierFilesRow(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		cluster.StallObjects("in/0", false, 5*time.Second)
		c.put("0/1.csv", "id,note\n7,night\n")
		c.put("2.csv", "id,note\n7,fix\n")
		c.run(keyed, create+under("replace"))
		c.awaitFiles("0/1.csv|loaded", "2.csv|loaded")
		c.run("UNDO IMPORT JOB " + c.file("2.csv", "job_id"))
		require.Equal(c, []string{"night"}, c.run("SELECT note FROM t"))
	})
}

func TestAFileTakesTheUniqueValueThatTheOneBeforeFrees(t *testing.T) {
	inEachMode(t, []string{"replace", "update"}, func(c *client, _ *virtual.Cluster, mode string) {
		const pairs = 15
		c.run(keyed, "ALTER TABLE t ADD UNIQUE (note)")
		for i := range pairs {
			c.run(fmt.Sprintf("INSERT INTO t VALUES (%d, 'wanted %[1]d')", i))
			c.put(fmt.Sprintf("%02da.csv", i), fmt.Sprintf("id,note\n%d,other %[1]d\n", i))
			c.put(fmt.Sprintf("%02db.csv", i), fmt.Sprintf("id,note\n%d,wanted %d\n", 100+i, i))
		}
		release := testhook.Set("before-noting-files")
		c.run(create + under(mode))
		time.Sleep(idle)
		// Until the outcome of the first is noted, no other may be tried.
		require.Equal(c, []string{"0"}, c.run("SELECT id FROM t WHERE id >= 100 OR note LIKE 'other%'"))
		release()
		c.await("SELECT COUNT(*) FROM t", fmt.Sprint(2*pairs))
		c.await(unsettled, "0")
	})
}

// failAndPass has 1.csv and 2.csv fail for the table's sake. Then 3.csv loads, with a key of the first.
func (c *client) failAndPass(mode string) {
	c.run("DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(5))")
	c.put("1.csv", "id,note\n1,first\n2,far too long\n")
	c.put("2.csv", "id,note\n3,far too long\n")
	c.put("3.csv", "id,note\n1,later\n")
	c.run(create + under(mode))
	c.awaitFiles("1.csv|failed", "2.csv|failed", "3.csv|loaded")
	c.run("ALTER TABLE t MODIFY note VARCHAR(50)")
}

func TestARetriedFileLeavesLaterCorrectionsAlone(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.failAndPass("replace")
		c.run("RETRY PIPELINE p")
		c.await(unsettled, "0")
		require.Equal(c, []string{"later", "far too long", "far too long"}, c.run("SELECT note FROM t ORDER BY id"))
	})
}

func TestARetriedFileIsRefusedIfNoRowShowsThatALaterOneHasItsKey(t *testing.T) {
	inEachMode(t, []string{"replace", "update", "skip"}, func(c *client, _ *virtual.Cluster, mode string) {
		c.failAndPass(mode)
		if mode == "replace" {
			c.run("BACKUP TABLE t TO 's3://files/backup'", "DROP TABLE t", "RESTORE TABLE t FROM 's3://files/backup'")
		}
		c.run("RETRY PIPELINE p")
		c.awaitFiles("1.csv|failed", "2.csv|loaded", "3.csv|loaded")
		require.Contains(c, c.file("1.csv", "error"), "the later file $/3.csv")
		require.Equal(c, []string{"1|later", "3|far too long"}, c.run("SELECT * FROM t ORDER BY id"))
		c.run("RETRY PIPELINE p FILE '$/1.csv'")
		c.await(unsettled, "0")
		c.holds(3)
	})
}

func TestRetriedFilesKeepTheirOrder(t *testing.T) {
	inEachMode(t, []string{"replace", "update"}, func(c *client, _ *virtual.Cluster, mode string) {
		c.run("DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(2))", create+under(mode))
		c.put("b.csv", "id,note\n1,earlier\n")
		c.awaitFiles("b.csv|failed")
		c.put("a.csv", "id,note\n1,later\n")
		c.awaitFiles("a.csv|failed", "b.csv|failed")
		c.run("ALTER TABLE t MODIFY note VARCHAR(50)", "RETRY PIPELINE p")
		c.await(unsettled, "0")
		require.Equal(c, []string{"later"}, c.run("SELECT note FROM t"))
	})
}

func TestFilesThatWaitWhenOrderBeginsToMatterJoinTheLine(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		cluster.StallObjects("in/0", false, 10*time.Second)
		c.put("0/1.csv", "id,note\n1,earlier\n")
		c.run(keyed, create)
		c.awaitFiles("0/1.csv|waiting")
		c.run("PAUSE PIPELINE p")
		c.put("2.csv", "id,note\n1,later\n")
		c.run("CREATE OR REPLACE PIPELINE p AS IMPORT INTO t FROM '$/**.csv'"+under("replace"), "RESUME PIPELINE p")
		c.awaitFiles("0/1.csv|loaded", "2.csv|loaded")
		require.Equal(c, []string{"later"}, c.run("SELECT note FROM t"))
	})
}

func TestUndoOfACorrectionBringsBackTheRowOfAFileThatWasRetriedAfterIt(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.failAndPass("replace")
		c.run("RETRY PIPELINE p")
		c.await(unsettled, "0")
		knownbug.Open(c.T, "undo-after-a-retry-loses-the-retried-files-row", func() error {
			_, refusal := c.query("UNDO IMPORT JOB " + c.file("3.csv", "job_id"))
			if refusal == nil && len(c.run("SELECT note FROM t WHERE id = 1")) == 0 {
				return fmt.Errorf("1.csv is %s without its first row", c.file("1.csv", "state"))
			}
			return nil
		})
	})
}

func TestAFileThatFailedBeforeOrderMatteredLeavesLaterOnesAlone(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		cluster.StallObjects("in/0", false, 10*time.Second)
		c.put("0/1.csv", "id,note\n1,earlier\n")
		c.put("2.csv", "id,note\n1,later\n")
		c.run(keyed, create)
		c.awaitFiles("0/1.csv|failed", "2.csv|loaded")
		c.run("CREATE OR REPLACE PIPELINE p AS IMPORT INTO t FROM '$/**.csv'"+under("replace"), "RETRY PIPELINE p")
		c.awaitFiles("0/1.csv|failed", "2.csv|loaded")
		require.Contains(c, c.file("0/1.csv", "error"), "the later file $/2.csv")
		require.Equal(c, []string{"later"}, c.run("SELECT note FROM t"))
	})
}

func TestARetriedFileLeavesALaterOneAloneThatAnotherImportLoaded(t *testing.T) {
	inEachMode(t, []string{"replace", "update"}, func(c *client, _ *virtual.Cluster, mode string) {
		c.put("1.csv", "id,note\n1,first\n2,far too long\n")
		c.put("2.csv", "id,note\n3,far too long\n")
		c.put("3.csv", "id,note\n1,later\n")
		c.run("DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(5))", "IMPORT INTO t FROM '$/3.csv'"+under(mode), create+under(mode))
		c.awaitFiles("1.csv|failed", "2.csv|failed", "3.csv|loaded")
		c.run("ALTER TABLE t MODIFY note VARCHAR(50)", "RETRY PIPELINE p")
		c.awaitFiles("1.csv|failed", "2.csv|loaded", "3.csv|loaded")
		require.Equal(c, []string{"1|later", "3|far too long"}, c.run("SELECT * FROM t ORDER BY id"))
	})
}

func TestAWaitingFileLeavesALaterOneAloneThatAnotherImportLoaded(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", "id,note\n1,first\n")
		c.put("2.csv", "id,note\n1,later\n")
		c.run(keyed, "IMPORT INTO t FROM '$/2.csv'"+under("replace"), create+under("replace"))
		c.await("SELECT COUNT(*) FROM information_schema.pipeline_files WHERE state <> 'waiting'", "2")
		knownbug.Open(c.T, "pipeline-overwrites-a-later-file-of-another-import", func() error {
			if note := c.run("SELECT note FROM t")[0]; note != "later" {
				return fmt.Errorf("the row is %s, and 2.csv is %s", note, c.file("2.csv", "state"))
			}
			return nil
		})
	})
}
