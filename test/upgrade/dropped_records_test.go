package upgrade

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestARewriteKeepsTheRecordsOfOldJobs(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, beforeOrigins)
	const copying = "IMPORT INTO t FROM TABLE staging WITH label = 'night'"
	f.run("CREATE TABLE t"+givesKeys, "CREATE TABLE staging"+givesKeys, "INSERT INTO staging (id) VALUES (1)", copying,
		"DELETE FROM staging", "INSERT INTO staging (id) VALUES (2)")
	f.upgrade()

	f.isRefused(copying, "other rows since")
	f.run("ALTER TABLE t MODIFY hub DECIMAL(9,1)", "ALTER TABLE staging MODIFY hub DECIMAL(9,1)")
	f.isRefused(copying, "other rows since")
}

func TestARewriteKeepsTheDoubtOfATouchedFile(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "0592e59")
	upsert := "IMPORT INTO t" + f.from("a.csv", 0, 5) + " WITH skip_loaded, on_duplicate = 'replace'"
	f.run("CREATE TABLE t"+givesKeys, upsert, "UPDATE t SET note = 'mended'")
	f.upgrade()

	require.NoError(t, os.Chtimes(strings.TrimPrefix(f.URL("a.csv"), "file://"), time.Time{}, time.Now().Add(time.Hour)))
	f.isRefused(upsert, "before 0.6.0")
	f.run("ALTER TABLE t MODIFY hub DECIMAL(9,1)")
	f.isRefused(upsert, "before 0.6.0")
}

func TestARestoreDoubtsTheKeysOfATableThatReplacedAnOlderOne(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "3d70618c")
	night := "IMPORT INTO t" + f.from("a.csv", 0, 5)
	f.run("CREATE TABLE t"+givesKeys, night, "IMPORT INTO t"+f.from("b.csv", 10, 15), "DELETE FROM t WHERE id < 10")
	f.upgradeTo(testcluster.Release(t, beforeOrigins))
	place := "'" + f.URL("backups") + "'"
	f.run("CREATE TABLE fresh LIKE t", "IMPORT INTO fresh FROM TABLE t", "RENAME TABLE t TO old, fresh TO t", "BACKUP TABLE t TO "+place)
	f.upgrade()

	f.isRefused(night, "already loaded")
	f.run("DROP TABLE t", "RESTORE TABLE "+f.run("SELECT DATABASE() AS d")["d"]+".t FROM "+place)
	f.isRefused(night, "already loaded")
}

func TestABatchMeetsTheOldFilesThatACopyBringsWhileItWaits(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Hooks: true, Binary: testcluster.Release(t, beforeOrigins)})
	f := feeder{&rolling{Cluster: c, t: t}}
	renamed := f.from("b.csv", 0, 5)
	f.run("CREATE TABLE old (id INT, note TEXT)", "IMPORT INTO old"+f.from("a.csv", 0, 5))
	f.upgradeTo(testcluster.HookedBinary(t))
	f.run("CREATE TABLE t LIKE old")

	c.Hook("always-group")
	queued, ended, db := c.Hook("before-group"), make(chan error), c.DB(1)
	go func() {
		_, err := db.Exec("IMPORT INTO t" + renamed)
		ended <- err
	}()
	queued.Reached()
	f.run("IMPORT INTO t FROM TABLE old")
	queued.Release()
	require.ErrorContains(t, <-ended, "already loaded")
}

func TestAFileOfTheLastReleaseIsKnownInAnotherOrderUnderItsName(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	night := "IMPORT INTO t" + f.from("a.csv", 0, 100)
	f.run("CREATE TABLE t"+givesKeys, night, "UPDATE t SET id = id + 500")
	f.upgrade()

	f.WriteFile("a.csv", append(idsFrom(50, 100), idsFrom(0, 50)[len("id,note\n"):]...))
	f.isRefused(night, "under other keys")
	f.run("DELETE FROM t")
	f.isRefused(night+" WITH skip_loaded", "grown or changed")
}
