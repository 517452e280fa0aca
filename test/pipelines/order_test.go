//go:build testhooks

package pipelines_test

import (
	"fmt"
	"strconv"
	"strings"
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

func TestAnUndoTakesNoRowThatARetriedFileHasLeftOut(t *testing.T) {
	inEachMode(t, []string{"alone", "tick"}, func(c *client, _ *virtual.Cluster, mode string) {
		if mode == "tick" {
			defer testhook.Set("always-group")()
		}
		undo := func(name string) string { return "UNDO IMPORT JOB " + c.file(name, "job_id") }
		c.failAndPass("replace")
		c.put("4.csv", "id,note\n1,last\n")
		c.put("5.csv", "id,note\n5,other\n")
		c.await("SELECT note FROM t ORDER BY id", "last", "other")
		c.run("RETRY PIPELINE p")
		c.await(unsettled, "0")
		c.run(undo("5.csv"), undo("4.csv"))
		c.refused(undo("3.csv"), "job "+c.file("1.csv", "job_id")+", which counts as earlier")
		require.Equal(c, []string{"later"}, c.run("SELECT note FROM t WHERE id = 1"))
		c.run(undo("1.csv"), undo("3.csv"), "RETRY PIPELINE p FILE '$/1.csv'")
		c.await("SELECT note FROM t WHERE id = 1", "first")
	})
}

// The first has too many keys to list.
func TestAnUndoTakesNoRowThatAnOvertakenImportHasLeftOut(t *testing.T) {
	inEachMode(t, []string{"8000", "1"}, func(c *client, cluster *virtual.Cluster, count string) {
		rows, _ := strconv.Atoi(count)
		for _, name := range []string{"night", "fix"} {
			content := []string{"id,note"}
			for id := range rows {
				content = append(content, fmt.Sprint(id, ",", name))
			}
			c.put(name+"/1.csv", strings.Join(content, "\n"))
		}
		c.run(keyed)
		cluster.StallObjects("in/night", false, 10*time.Second)
		night := make(chan error, 1)
		go func() {
			_, err := c.query("IMPORT INTO t FROM '$/night/*.csv'" + under("replace"))
			night <- err
		}()
		time.Sleep(time.Second)
		fix, _, _ := strings.Cut(c.run("IMPORT INTO t FROM '$/fix/*.csv'" + under("replace"))[0], "|")
		require.Empty(c, night)
		require.NoError(c, <-night)
		c.refused("UNDO IMPORT JOB "+fix, "which counts as earlier")
		c.holds(rows)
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
	inEachMode(t, []string{"replace", "update"}, func(c *client, _ *virtual.Cluster, mode string) {
		c.put("0.csv", "id,note\n2,apart\n")
		c.put("1.csv", "id,note\n1,first\n")
		for i := range 12 { // more than a lane has room for
			c.put(fmt.Sprintf("2/%02d.csv", i), tens(i+1))
		}
		c.put("3.csv", "id,note\n1,later\n3,later\n")
		c.put("4.csv", "id,note\n3,last\n")
		c.run(keyed, "IMPORT INTO t FROM '$/3.csv'"+under(mode), create+under(mode))
		c.await("SELECT state, COUNT(*) FROM information_schema.pipeline_files GROUP BY 1 ORDER BY 1", "failed|1", "loaded|15")
		require.Contains(c, c.file("1.csv", "error"), "the later file $/3.csv")
		require.Equal(c, []string{"later", "apart", "last"}, c.run("SELECT note FROM t WHERE id < 10 ORDER BY id"))
		c.run("RETRY PIPELINE p FILE '$/1.csv'")
		c.await("SELECT note FROM t WHERE id = 1", "first")
	})
}

func TestAWaitingFileLeavesALaterOneAloneThatSkipLoadedWouldNotPassOver(t *testing.T) {
	inEachMode(t, []string{"sent again", "picked", "rebuilt"}, func(c *client, cluster *virtual.Cluster, mode string) {
		if mode == "sent again" { // an object would keep its ETag
			c.top = "file://in/"
			c.put = func(name, content string) { c.putLocal(cluster, "in/"+name, content) }
		}
		c.put("1.csv", "id,note\n1,first\n")
		c.put("2.csv", "id,note\n1,later\n2,later\n")
		statement := "IMPORT INTO t FROM '$/2.csv'"
		if mode == "picked" {
			statement += " WHERE id = 1"
		}
		c.run(keyed, statement+under("replace"))
		switch mode {
		case "sent again":
			time.Sleep(idle)
			c.put("2.csv", "id,note\n1,later\n2,later\n")
		case "rebuilt":
			c.run("CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO old, fresh TO t")
		}
		c.run(create + under("replace"))
		c.await("SELECT COUNT(*) FROM information_schema.pipeline_files WHERE state <> 'waiting'", "2")
		require.Equal(c, []string{"later"}, c.run("SELECT note FROM t WHERE id = 1"))
		require.Contains(c, c.run("SELECT error FROM information_schema.pipeline_files ORDER BY url")[0], "the later file")
	})
}

func TestAHeldUpFileLeavesALaterOneAloneThatIsImportedMeanwhile(t *testing.T) {
	inEachMode(t, []string{"replace", "update"}, func(c *client, cluster *virtual.Cluster, mode string) {
		cluster.StallObjects("in/1", false, 20*time.Second)
		c.put("0.csv", "id,note\n3,quick\n")
		c.put("1/1.csv", "id,note\n2,slow\n")
		c.put("2.csv", "id,note\n1,first\n")
		c.put("3.csv", "id,note\n1,later\n")
		c.run(keyed, create+under(mode))
		c.awaitFiles("0.csv|loaded", "1/1.csv|waiting", "2.csv|waiting", "3.csv|waiting")
		c.run("IMPORT INTO t FROM '$/3.csv'" + under(mode))
		c.awaitFiles("0.csv|loaded", "1/1.csv|loaded", "2.csv|failed", "3.csv|loaded")
		require.Equal(c, []string{"later"}, c.run("SELECT note FROM t WHERE id = 1"))
	})
}

func TestARetriedFileLeavesALaterOneAloneThatFailedAndWasImported(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", "id,note\n1,earlier\n")
		c.put("2.csv", "id,note\n1,later\n")
		c.run("DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(2))", create+under("update"))
		c.awaitFiles("1.csv|failed", "2.csv|failed")
		c.run("ALTER TABLE t MODIFY note VARCHAR(50)", "IMPORT INTO t FROM '$/2.csv'"+under("update"), "RETRY PIPELINE p FILE '$/1.csv'")
		c.awaitFiles("1.csv|failed", "2.csv|failed")
		require.Equal(c, []string{"later"}, c.run("SELECT note FROM t"))
	})
}

func TestAHeldUpFileLeavesALaterOneAloneThatNoPollHasFound(t *testing.T) {
	inEachMode(t, []string{"imported", "running", "manifest", "local"}, func(c *client, cluster *virtual.Cluster, mode string) {
		if mode == "local" {
			c.top = "file://in/"
			c.put = func(name, content string) { c.putLocal(cluster, "in/"+name, content) }
		}
		c.put("0.csv", "id,note\n1,first\n")
		c.put("1.csv", "id,note\n1,second\n")
		time.Sleep(idle)
		release := testhook.Set("before-noting-files")
		c.run(keyed, create+under("replace")+", poll_seconds = 600")
		c.await("SELECT note FROM t", "first")
		c.put("2/2.csv", "id,note\n1,later\n")
		statement := "IMPORT INTO t FROM '$/2/*.csv'" + under("replace")
		if mode == "manifest" {
			cluster.WriteFile("lists/list.txt", "s3://files/in/2/2.csv\n")
			statement = "IMPORT INTO t FROM 's3://files/lists/list.txt'" + under("replace") + ", manifest"
		}
		if mode == "running" || mode == "manifest" {
			cluster.StallObjects("in/2", false, 10*time.Second)
			statement += ", detached"
		}
		c.run(statement)
		release()
		c.await("SELECT state FROM information_schema.pipeline_files WHERE url LIKE '%/1.csv'", "failed")
		require.Equal(c, []string{"later"}, c.run("SELECT note FROM t"))
	})
}

func TestAWaitingFileLeavesALaterOneAloneThatIsImportedDuringItsSurvey(t *testing.T) {
	t.Parallel()
	// The other import is sent before the file's turn or during its poll, and is published before the look-up or after it.
	for _, c := range []struct {
		mode, path      string
		sentAfter, slow time.Duration
	}{
		{"replace", "job", 0, 3 * time.Second}, {"replace", "job", time.Second, 2 * time.Second}, {"replace", "job", time.Second, 0},
		{"replace", "always-group", 0, 3 * time.Second}, {"replace", "always-group", time.Second, 2 * time.Second},
		{"update", "job", time.Second, 2 * time.Second}, {"update", "job", time.Second, 0},
	} {
		t.Run(fmt.Sprint(c.mode, c.path, c.sentAfter, c.slow), func(t *testing.T) {
			onVirtualClock(t, virtual.Config{}, func(k *client, cluster *virtual.Cluster) {
				testhook.Set(c.path)
				k.put("0.csv", "id,note\n1,first\n")
				k.put("1.csv", "id,note\n1,earlier\n")
				k.put("2/2.csv", "id,note\n1,later\n")
				k.put("other/x.txt", "id,note\n3,other\n")
				release := testhook.Set("before-noting-files")
				k.run(keyed, create+under(c.mode)+", poll_seconds = 600")
				k.await("SELECT note FROM t", "first")
				k.run("IMPORT INTO t FROM '$/other/x.txt' WITH format = 'csv'") // after which a survey polls
				cluster.StallObjects("in/2", false, c.sentAfter+c.slow)
				cluster.StallObjects("in", true, 2*time.Second)
				time.AfterFunc(100*time.Millisecond, release)
				time.Sleep(c.sentAfter)
				k.run("IMPORT INTO t FROM '$/2/2.csv'" + under(c.mode))
				k.await("SELECT COUNT(*) FROM information_schema.pipeline_files WHERE state = 'waiting'", "0")
				require.Equal(k, []string{"later"}, k.run("SELECT note FROM t WHERE id = 1"))
			})
		})
	}
}

func TestFilesLoadBesideImportsByManifestOfWhichOneAlwaysRuns(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		c.run(keyed, create+under("replace"))
		for i := range 40 {
			cluster.WriteFile(fmt.Sprintf("feed%d/rows.csv", i), fmt.Sprintf("id,note\n%d,fed\n", 10+i))
			cluster.WriteFile("lists/"+fmt.Sprint(i), fmt.Sprintf("s3://files/feed%d/rows.csv\n", i))
			cluster.StallObjects(fmt.Sprint("feed", i), false, time.Second)
			c.run(fmt.Sprintf("IMPORT INTO t FROM 's3://files/lists/%d' WITH manifest, detached", i))
			if i == 2 {
				c.put("1.csv", "id,note\n1,piped\n")
			}
			time.Sleep(time.Second / 4)
		}
		require.Equal(c, []string{"piped"}, c.run("SELECT note FROM t WHERE id = 1"))
	})
}

func TestAWaitingFileLeavesACopyOfALaterOneAlone(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		c.put("1.csv", "id,note\n1,earlier\n")
		c.put("2.csv", "id,note\n1,later\n")
		cluster.WriteFile("elsewhere/2.csv", "id,note\n1,later\n")
		c.run(keyed, "IMPORT INTO t FROM 's3://files/elsewhere/2.csv'", create+under("replace"))
		c.await("SELECT COUNT(*) FROM information_schema.pipeline_files WHERE state <> 'waiting'", "2")
		note := c.run("SELECT note FROM t")[0]
		knownbug.Open(c.T, "pipeline-overwrites-a-copy-of-a-later-file", func() error {
			if note == "later" {
				return nil
			}
			return fmt.Errorf("the row is of the %s file", note)
		})
	})
}
