//go:build testhooks

package pipelines_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

// idle is long enough for a pipeline to do whatever it would.
const idle = 15 * time.Second

const create = "CREATE PIPELINE p AS IMPORT INTO t FROM '$/**.csv'"

func onVirtualClock(t *testing.T, config virtual.Config, play func(c *client, cluster *virtual.Cluster)) {
	t.Parallel()
	virtual.Test(t, config, func(t *testing.T, cluster *virtual.Cluster) {
		c := &client{T: t, db: cluster.Nodes[0].DB(""), top: "s3://files/in/"}
		c.put = func(name, content string) {
			cluster.WriteFile("upload", content)
			path := filepath.Join(cluster.Files, "in", name)
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.Rename(filepath.Join(cluster.Files, "upload"), path))
		}
		c.run("CREATE DATABASE d")
		c.db = cluster.Nodes[0].DB("d")
		c.run(notes)
		play(c, cluster)
	})
}

func TestStatements(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		for _, option := range []string{"replace_where = 'id > 1'", "reload", "mark_loaded", "label = 'a'", "expect_files = 1", "dry_run"} {
			c.refused(create+" WITH "+option, "takes no option "+strings.Fields(option)[0])
		}
		c.refused(create+" ALSO INTO t FROM '$/b'", "ALSO INTO")
		c.refused("CREATE PIPELINE p AS IMPORT INTO t FROM TABLE t", "FROM TABLE")
		c.refused("CREATE PIPELINE p AS IMPORT INTO t (none) FROM '$/*'", "none")
		c.refused("CREATE PIPELINE p AS IMPORT INTO t FROM '$/'", "must name one bucket")
		c.refused(create+" WITH poll_seconds = 0", "poll_seconds")
		c.refused(create+" WITH colour = 1", "no such option")
		c.refused("RETRY PIPELINE p", "Unknown pipeline")

		c.put("1.csv", tens(1))
		const body = " AS IMPORT INTO t (id, @n) SET note = SOURCE_FILE() FROM '$/*.csv' WHERE id % 2 = 0 WITH poll_seconds = 2"
		c.run("CREATE PIPELINE p" + body + " ; ")
		c.await("SELECT note, COUNT(*) FROM t GROUP BY note", "$/1.csv|5")
		require.Equal(c, "CREATE PIPELINE `p`"+body, strings.Split(c.run("SHOW CREATE PIPELINE p")[0], "|")[1])
		c.refused("RETRY PIPELINE p FILE '$/2.csv'", "no such file")

		c.run("PAUSE PIPELINE p")
		c.put("2.csv", tens(2))
		c.run("CREATE OR REPLACE PIPELINE p AS IMPORT INTO t FROM '$/*.csv'")
		time.Sleep(idle)
		require.Subset(c, c.status(), map[string]string{"state": "paused", "files_loaded": "1"})
		c.holds(5)
		c.run("TRUNCATE t", "RESUME PIPELINE p")
		c.awaitFiles("1.csv|loaded", "2.csv|loaded")
		c.holds(10)

		c.run("DROP PIPELINE p", create)
		c.awaitFiles("1.csv|loaded", "2.csv|loaded")
		c.holds(20) // the table has had the second, and nothing remembers the first
		require.Equal(c, []string{"t"}, c.run("SELECT table_name FROM information_schema.tables WHERE table_schema = 'd'"))
	})
}

func TestNoFileIsLoadedAgainExceptByName(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		for i := 1; i <= 3; i++ {
			c.put(fmt.Sprint(i, ".csv"), tens(i))
		}
		c.run(create)
		all := []string{"1.csv|loaded", "2.csv|loaded", "3.csv|loaded"}
		stays := func(rows int, statements ...string) {
			c.Helper()
			c.run(append(statements, "RETRY PIPELINE p", "PAUSE PIPELINE p", "RESUME PIPELINE p")...)
			time.Sleep(idle)
			c.awaitFiles(all...)
			c.holds(rows)
		}
		stays(30)
		c.run("RETRY PIPELINE p FILE '$/1.csv'")
		c.awaitFiles("1.csv|failed", all[1], all[2])
		require.Contains(c, c.file("1.csv", "error"), "already loaded")
		stays(30)
		stays(20, "UNDO IMPORT JOB "+c.file("2.csv", "job_id"))
		stays(30, "RETRY PIPELINE p FILE '$/2.csv'")
		stays(20, "UNDO IMPORT JOB "+c.file("2.csv", "job_id"))
		stays(0, "TRUNCATE t")
		stays(10, "RETRY PIPELINE p FILE '$/3.csv'")
		stays(0, "CREATE TABLE u LIKE t", "RENAME TABLE t TO old, u TO t")

		c.put("4.csv", tens(4))
		c.put("3.csv", tens(5))
		all = []string{"1.csv|loaded", "2.csv|loaded", "3.csv|failed", "4.csv|loaded"}
		stays(10)
		require.Contains(c, c.file("3.csv", "error"), "has changed since it was loaded")
		c.put("3.csv", tens(3))
		all[2] = "3.csv|loaded"
		stays(10)
	})
}

func TestAFileThatTheTableHasHadIsNeverLoaded(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		for i, name := range []string{"kept", "deleted", "undone"} {
			c.put(name+".csv", tens(i))
			c.put("copy/"+name+".csv", tens(i))
		}
		c.run("IMPORT INTO t FROM '$/kept.csv'", "IMPORT INTO t FROM '$/deleted.csv'", "DELETE FROM t WHERE id >= 10")
		job, _, _ := strings.Cut(c.run("IMPORT INTO t FROM '$/undone.csv'")[0], "|")
		c.run("UNDO IMPORT JOB "+job, create)
		c.awaitFiles("copy/deleted.csv|failed", "copy/kept.csv|failed", "copy/undone.csv|failed", "deleted.csv|loaded", "kept.csv|loaded", "undone.csv|failed")
		c.holds(10)
		require.Equal(c, "NULL", c.file("kept.csv", "job_id"))

		for i := range 8 { // all in one poll
			c.put(fmt.Sprint("twin/", i, ".csv"), tens(7))
		}
		c.await("SELECT state, COUNT(*) FROM information_schema.pipeline_files WHERE url LIKE '%twin%' GROUP BY state ORDER BY state", "failed|7", "loaded|1")
		c.holds(20)
	})
}

func TestAMovedFileIsKnownAfterItsTableHasForgottenIt(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", tens(1))
		c.put("2.csv", tens(2))
		c.run("IMPORT INTO t FROM '$/1.csv'", create)
		c.awaitFiles("1.csv|loaded", "2.csv|loaded")
		c.run("CREATE TABLE u LIKE t", "INSERT INTO u SELECT * FROM t", "RENAME TABLE t TO old, u TO t")
		c.put("done/1.csv", tens(1))
		c.awaitFiles("1.csv|loaded", "2.csv|loaded", "done/1.csv|failed")
		c.holds(20)
		require.Contains(c, c.file("done/1.csv", "error"), "$/1.csv")

		defer testhook.Set("always-group")()
		c.run("TRUNCATE t", "RETRY PIPELINE p")
		c.put("done/2.csv", tens(2))
		c.awaitFiles("1.csv|loaded", "2.csv|loaded", "done/1.csv|failed", "done/2.csv|failed")
		c.holds(0)
		c.run("RETRY PIPELINE p FILE '$/done/2.csv'")
		c.await("SELECT COUNT(*) FROM t", "10")
	})
}

func TestOnlyAFileWithNoRowsLoadsWhenItChanges(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", "")
		c.put("2.csv", "id,note\n")
		c.put("3.csv", "id,note\n")
		c.run("IMPORT INTO t FROM '$/3.csv'", create)
		c.awaitFiles("1.csv|loaded", "2.csv|loaded", "3.csv|loaded")
		c.put("3.csv", tens(9))
		c.put("1.csv", tens(1))
		c.put("2.csv", tens(2))
		c.await("SELECT COUNT(*) FROM t", "30")

		c.run(strings.Replace(create, "CREATE", "CREATE OR REPLACE", 1) + " WITH reused_names")
		c.put("1.csv", tens(3))
		c.put("2.csv", tens(2)+"99,more\n")
		c.awaitFiles("1.csv|failed", "2.csv|failed", "3.csv|loaded")
		c.run("RETRY PIPELINE p")
		time.Sleep(idle)
		c.holds(30)
		c.run("RETRY PIPELINE p FILE '$/1.csv'")
		c.awaitFiles("1.csv|loaded", "2.csv|failed", "3.csv|loaded")
		c.holds(40)
	})
}

func TestWhatIsNotAFilesFaultFailsNoneAndIsShown(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		c.run("CREATE PIPELINE p AS IMPORT INTO t (id, note) FROM '$/**.csv'")
		files := 0
		hindered := func(mention string, begin, end func()) {
			c.Helper()
			begin()
			files++
			c.put(fmt.Sprint(files, ".csv"), tens(files))
			c.awaitError(mention)
			require.Subset(c, c.status(), map[string]string{"state": "running", "files_failed": "0"})
			end()
			c.await("SELECT COUNT(*) FROM t", fmt.Sprint(10*files))
			c.awaitError("NULL")
		}
		run := func(statement string) func() { return func() { c.run(statement) } }
		time.Sleep(time.Second)
		hindered("doesn't exist", run("RENAME TABLE t TO u"), run("RENAME TABLE u TO t"))
		hindered("note", run("ALTER TABLE t RENAME COLUMN note TO memo"), run("ALTER TABLE t RENAME COLUMN memo TO note"))
		hindered("no answer", func() { cluster.StallObjects("in", true, time.Minute) }, func() {})
		var release func()
		hindered("see SHOW IMPORT JOB", func() { release = testhook.Set("before-publish") }, func() { release() })
		hindered("still waiting", func() { cluster.StallObjects("in", false, 150*time.Second) }, func() {})
		c.holds(10 * files)
	})
}

func TestAFileWaitsForItsExport(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		const name = "part-0-tid-1-bulkhead.csv"
		c.put(name, tens(1))
		c.run(create)
		c.awaitError("uncommitted")
		c.holds(0)
		c.put("_SUCCESS", "")
		c.awaitFiles(name + "|loaded")
	})
}

func TestAReplacedPipelineDropsTheWaitingFilesThatItDoesNotMatch(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		cluster.StallObjects("in/wrong", false, 5*time.Second)
		c.put("wrong/1.csv", tens(1))
		c.put("right/2.csv", tens(2))
		c.run(create)
		c.awaitFiles("right/2.csv|loaded", "wrong/1.csv|waiting")
		c.run("CREATE OR REPLACE PIPELINE p AS IMPORT INTO t FROM '$/right/*.csv', '$/other/*.csv'")
		c.put("other/3.csv", tens(3))
		time.Sleep(idle)
		c.awaitFiles("other/3.csv|loaded", "right/2.csv|loaded")
		require.Equal(c, "0", c.status()["files_waiting"])
		c.holds(20)
	})
}

func TestAnOutageDoesNotChangeWhichCorrectionWins(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		c.run("ALTER TABLE t ADD PRIMARY KEY (id)", "ALTER TABLE t ADD n INT", create+" WITH on_duplicate = 'replace'")
		cluster.StallObjects("in/slow", false, 20*time.Second)
		c.put("slow/1.csv", "id,note,n\n1,earlier,1\n2,own,2\n")
		time.Sleep(3 * time.Second)
		c.put("quick/2.csv", "id,note\n1,later\n")
		time.Sleep(3 * time.Second)
		c.run("PAUSE PIPELINE p")
		c.put("../fix.csv", "id,note\n9,nine\n")
		c.run("IMPORT INTO t FROM 's3://files/fix.csv' WITH replace_where = 'id = 9'", "RESUME PIPELINE p")
		c.awaitFiles("quick/2.csv|loaded", "slow/1.csv|loaded")
		require.Equal(c, []string{"NULL|later", "2|own"}, c.run("SELECT n, note FROM t WHERE id < 9 ORDER BY id"))
	})
}

func TestACorrectionThatIsHeldUpWhileItsTableIsRestoredKeepsItsPlace(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		c.run("ALTER TABLE t ADD PRIMARY KEY (id)", create+" WITH on_duplicate = 'replace'")
		cluster.StallObjects("in/slow", false, 20*time.Second)
		c.put("slow/1.csv", "id,note\n1,earlier\n2,own\n")
		time.Sleep(3 * time.Second)
		c.put("quick/2.csv", "id,note\n1,later\n")
		time.Sleep(3 * time.Second)
		c.run("PAUSE PIPELINE p", "BACKUP TABLE t TO 's3://files/backup'", "DROP TABLE t", "RESTORE TABLE t FROM 's3://files/backup'", "RESUME PIPELINE p")
		c.awaitFiles("quick/2.csv|loaded", "slow/1.csv|loaded")
		require.Equal(c, []string{"later", "own"}, c.run("SELECT note FROM t ORDER BY id"))
	})
}

func TestAnOutageDoesNotChangeWhichFileIsSkipped(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		c.run("ALTER TABLE t ADD PRIMARY KEY (id)", create+" WITH on_duplicate = 'skip'")
		cluster.StallObjects("in/slow", false, 100*time.Second)
		for i, folder := range []string{"slow", "bad", "quick"} {
			c.put(folder+"/1.csv", fmt.Sprintf("id,note\n1,%s\n%s,own\n", folder, []string{"2", "x", "3"}[i]))
			time.Sleep(2 * time.Second)
		}
		c.awaitFiles("bad/1.csv|failed", "quick/1.csv|loaded", "slow/1.csv|loaded")
		require.Equal(c, []string{"slow", "own", "own"}, c.run("SELECT note FROM t ORDER BY id"))
	})
}

func TestUnderSkipOnlyFilesThatShareAKeyTakeTurns(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		const files, keys = 60, 150
		random, first, seen := rand.New(rand.NewPCG(1, 2)), map[int]int{}, map[int]bool{}
		var free []string
		for i := range files {
			content, ids := "id,note\n", random.Perm(keys)[:3]
			if i%10 == 9 {
				content += "too,many,fields\n"
				ids = nil
			} else if !slices.ContainsFunc(ids, func(id int) bool { return seen[id] }) {
				free = append(free, fmt.Sprint(i))
			}
			for _, id := range ids {
				content += fmt.Sprintf("k%d,%d\n", id, i)
				if !seen[id] {
					first[id], seen[id] = i, true
				}
			}
			if i%2 == 0 { // which the table does not tell from lower case
				content = strings.ReplaceAll(content, "k", "K")
			}
			c.put(fmt.Sprintf("%02d.csv", i), content)
		}
		release := testhook.Set("before-noting-files")
		c.run("DROP TABLE t", "CREATE TABLE t (id VARCHAR(9) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, note INT)", create+" WITH on_duplicate = 'skip'")
		time.Sleep(idle)
		// Until an outcome is noted, only those go that share no key with an earlier file.
		require.ElementsMatch(c, free, c.run("SELECT DISTINCT note FROM t"))
		release()
		c.await("SELECT COUNT(*) FROM information_schema.pipeline_files WHERE state = 'waiting'", "0")
		var want []string
		for id, file := range first {
			want = append(want, fmt.Sprintf("k%d|%d", id, file))
		}
		require.ElementsMatch(c, want, c.run("SELECT LOWER(id), note FROM t"))
	})
}

// The first file can be read for its keys, but is not to be loaded before its export has ended.
func TestUnderSkipNoFilePassesOneThatIsSetBack(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("a/part-0-tid-1-bulkhead.csv", "id,note\n1,earlier\n")
		c.put("b.csv", "id,note\n1,later\n2,later\n")
		c.put("c.csv", "id,note\n2,last\n3,last\n")
		c.run("ALTER TABLE t ADD PRIMARY KEY (id)", create+" WITH on_duplicate = 'skip'")
		c.awaitError("uncommitted")
		time.Sleep(idle)
		c.holds(0)
		c.put("a/_SUCCESS", "")
		c.await("SELECT note FROM t ORDER BY id", "earlier", "later", "last")
		c.awaitError("NULL")
	})
}

func TestAManifestsFilesLoadTogetherAndOnce(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		for i := 1; i <= 5; i++ {
			c.put(fmt.Sprint("parts/", i, ".csv"), tens(i))
		}
		c.put("parts/copy.csv", tens(1))
		c.put("parts/bad.csv", tens(9)+"x,y\n")
		c.put("a.list", "parts/1.csv\nparts/2.csv\n")
		c.put("b.list", "parts/3.csv\nparts/4.csv\nparts/bad.csv\n")
		c.put("c.list", "parts/6.csv\n")
		c.run("CREATE PIPELINE p AS IMPORT INTO t FROM '$/*.list' WITH manifest")
		c.awaitFiles("a.list|loaded", "b.list|failed", "c.list|waiting")
		c.awaitError("6.csv, which does not exist")
		require.Equal(c, "20", c.file("a.list", "`rows`"))
		require.Contains(c, c.file("b.list", "error"), "bad.csv")
		c.put("parts/6.csv", tens(6))
		c.put("b.list", "parts/3.csv\n")
		c.awaitFiles("a.list|loaded", "b.list|loaded", "c.list|loaded")
		c.holds(40)

		c.run("TRUNCATE t")
		c.put("a.list", "parts/1.csv\nparts/2.csv\nparts/5.csv\n")
		c.put("d.list", "parts/4.csv\n")
		c.put("e.list", "parts/5.csv\nparts/copy.csv\n")
		c.awaitFiles("a.list|failed", "b.list|loaded", "c.list|loaded", "d.list|loaded", "e.list|failed")
		require.Contains(c, c.file("e.list", "error"), "as part of $/a.list")
		c.holds(10)
		c.run("RETRY PIPELINE p FILE '$/e.list'")
		c.await("SELECT COUNT(*) FROM t", "30")
		c.run("UNDO IMPORT JOB " + c.file("e.list", "job_id"))
		c.holds(10)

		c.run("TRUNCATE t", "CREATE OR REPLACE PIPELINE p AS IMPORT INTO t FROM '$/parts/*.csv'")
		c.await("SELECT state, COUNT(*) FROM information_schema.pipeline_files WHERE url LIKE '%.csv' GROUP BY state", "failed|8")
		c.holds(0)
	})
}

func TestARareButPromptPollIsNoTrouble(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", tens(1))
		c.run(create + " WITH poll_seconds = 3600")
		time.Sleep(130 * time.Second)
		c.await("SELECT state FROM information_schema.pipeline_files WHERE pipeline_name = 'P'", "loaded")
		require.Equal(c, "NULL", c.status()["error"])
	})
}

func TestTheLaterCorrectionWins(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		const files = 40
		for i := range files {
			c.put(fmt.Sprintf("%02d.csv", i), fmt.Sprintf("id,note\n1,%d\n%d,own\n", i, 100+i))
		}
		c.run("ALTER TABLE t ADD PRIMARY KEY (id)", create+" WITH on_duplicate = 'replace'")
		c.await("SELECT COUNT(*) FROM t", fmt.Sprint(files+1))
		require.Equal(c, []string{fmt.Sprint(files - 1)}, c.run("SELECT note FROM t WHERE id = 1"))
	})
}

func TestAClustersBackupHasTheHistory(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", tens(1))
		c.put("2.csv", "bad\n1\n")
		c.run(create)
		c.awaitFiles("1.csv|loaded", "2.csv|failed")
		c.run("TRUNCATE t", "BACKUP CLUSTER TO 's3://files/backup'")
		c.put("3.csv", tens(3))
		c.await("SELECT COUNT(*) FROM t", "10")
		c.run("BACKUP CLUSTER TO 's3://files/backup'", "RESTORE DATABASE d AS e FROM 's3://files/backup'", "DROP DATABASE e", "DROP DATABASE d")
		c.put("4.csv", tens(4))
		c.run("RESTORE CLUSTER FROM 's3://files/backup'", "USE d")
		require.Subset(c, c.status(), map[string]string{"state": "paused", "files_loaded": "2", "files_failed": "1"})
		c.run("RESUME PIPELINE p")
		c.awaitFiles("1.csv|loaded", "2.csv|failed", "3.csv|loaded", "4.csv|loaded")
		time.Sleep(idle)
		c.holds(20)
	})
}

func TestPrivileges(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		as := func(user string) *client {
			return &client{T: c.T, db: cluster.Nodes[1].DBAs(user, "", "d"), top: c.top}
		}
		c.run("ALTER TABLE t ADD PRIMARY KEY (id)", "INSERT INTO t VALUES (25, 'secret')", "CREATE USER ann, bob",
			"GRANT INSERT, LOCK TABLES ON d.* TO ann, bob")
		ann, bob := as("ann"), as("bob")
		ann.refused(create, "FILE")
		c.run("GRANT FILE ON *.* TO ann")
		ann.run(create)
		c.put("1.csv", tens(1))
		c.put("2.csv", tens(2))
		ann.awaitFiles("1.csv|loaded", "2.csv|failed")
		require.Contains(c, ann.file("2.csv", "error"), "'25'")

		require.Empty(c, bob.run("SELECT * FROM information_schema.pipeline_files"))
		bob.refused("RETRY PIPELINE p", "SUPER")
		c.run("GRANT PROCESS ON *.* TO bob")
		require.NotContains(c, bob.file("2.csv", "error"), "'25'")

		c.run("REVOKE FILE ON *.* FROM ann", "DELETE FROM t WHERE id = 25", "RETRY PIPELINE p")
		c.put("3.csv", tens(3))
		c.awaitError("FILE")
		time.Sleep(idle)
		c.holds(10)
		c.run("GRANT FILE ON *.* TO ann")
		c.awaitFiles("1.csv|loaded", "2.csv|loaded", "3.csv|loaded")
		c.holds(30)
	})
}
