package sources_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/test/testcluster"
)

func (c *client) path(name string) string { return strings.TrimPrefix(c.url(name), "file://") }

func TestTheSameBytesAreNotLoadedTwice(t *testing.T) {
	t.Parallel()
	const old = "in/a.csv"
	for name, test := range map[string]struct {
		change  func(c *client) error
		pattern string
		skipped bool
	}{
		"touched":       {func(c *client) error { return os.Chtimes(c.path(old), time.Time{}, time.Unix(1e9, 0)) }, "in/*", true},
		"written again": {func(c *client) error { return os.WriteFile(c.path(old), []byte(numbered(0, 5)), 0o600) }, "in/*", true},
		"renamed":       {func(c *client) error { return os.Rename(c.path(old), c.path("in/b.csv")) }, "in/*", false},
		"copied":        {func(c *client) error { return os.CopyFS(c.path("again"), os.DirFS(c.path("in"))) }, "again/*", false},
		"linked":        {func(c *client) error { return os.Symlink("in", c.path("latest")) }, "latest/*", false},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), generatedKey)
			c.load(c.write(old, numbered(0, 5)), "")
			require.NoError(t, test.change(c))
			url := c.url(test.pattern)
			c.refused(importOf(url, ""), "already loaded", "reload")
			if !test.skipped {
				c.refused(importOf(url, "skip_loaded"), "under another name", "reload", "mark_loaded")
				require.Equal(t, "0 files, 1 skipped, 0 ignored, 0 rows", fileCounts(c.load(url, "mark_loaded")))
			}
			require.Equal(t, "0 files, 1 skipped, 0 ignored, 0 rows", fileCounts(c.load(url, "skip_loaded")))
			c.requireCount(5)
			require.Equal(t, "5", c.load(url, "reload")["rows"])
		})
	}
}

func TestOneFileUnderTwoNamesOfAListingIsRefused(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	c.write("5.csv", numbered(0, 5))
	c.write("6.csv", numbered(5, 10))
	require.NoError(t, os.Symlink("5.csv", c.path("latest.csv")))
	c.refused(importOf(c.url("*.csv"), ""), "the same file", "reload")
	require.Equal(t, "10", c.load(c.url("?.csv"), "")["rows"])
}

func TestFilesWithoutRowsMayBeAlike(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	const nights = 20 // more than a digest keeps apart
	for night := range nights {
		c.write(fmt.Sprint(night, "/header.csv"), numbered(0, 0))
		c.write(fmt.Sprint(night, "/rows.csv"), numbered(night, night+1))
		c.load(c.url("*/*.csv"), "skip_loaded")
	}
	c.requireCount(nights)
}

func TestManyReloadsDoNotMakeATableForgetTheFirstLoad(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), generatedKey)
	url := c.write("a.csv", numbered(0, 1))
	for range 20 {
		c.load(url, "reload")
	}
	c.lines("DELETE FROM t WHERE k <> %s", c.lines("SELECT k FROM t ORDER BY k")[1])
	c.refused(importOf(url, ""), "already loaded")
}

func TestAFileWhoseRowsHaveOtherKeysIsNotLoadedTwice(t *testing.T) {
	t.Parallel()
	const byCode, numberedByCode = "(k INT PRIMARY KEY)", "(id INT AUTO_INCREMENT PRIMARY KEY, k INT NOT NULL UNIQUE)"
	for name, test := range map[string]struct{ table, value, first, between, second string }{
		"date_format":       {"(k DATE PRIMARY KEY)", "05/01/2027", "date_format = 'mdy'", "SELECT 1", "date_format = 'dmy'"},
		"decimal_separator": {"(k DECIMAL(9,3) PRIMARY KEY)", "1.250", "decimal_separator = '.'", "SELECT 1", "decimal_separator = ','"},
		"time_zone":         {"(k TIMESTAMP PRIMARY KEY)", "2027-01-05 10:00:00", "header", "SET time_zone = '+01:00'", "header"},
		"an updated key":    {byCode, "1", "header", "UPDATE t SET k = 2", "header"},
		"an upserted key":   {byCode, "1", "header", "INSERT INTO t VALUES (1) ON DUPLICATE KEY UPDATE k = 2", "header"},
		"another key":       {numberedByCode, "1", "header", "UPDATE t SET k = 2", "header"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t "+test.table)
			c.db.SetMaxOpenConns(1)
			url := c.write("a.csv", "k\n"+test.value+"\n")
			c.load(url, test.first)
			c.run(test.between)
			for _, more := range []string{"", ", dry_run", ", on_duplicate = 'replace'", ", on_duplicate = 'skip'"} {
				c.refused(importOf(url, test.second+more), "already loaded", "reload")
			}
			c.run("CREATE TABLE fresh LIKE t", copyToFresh, swapInFresh)
			c.refused(importOf(url, test.second), "already loaded", "reload")
			c.requireCount(1)
		})
	}
}

func TestADeletedNightLoadsAgain(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (at TIMESTAMP PRIMARY KEY, night INT)")
	c.db.SetMaxOpenConns(1)
	around := c.write("1.csv", "at,night\n2027-01-01,1\n2027-01-09,1\n")
	within := c.write("2.csv", "at,night\n2027-01-05,2\n")
	c.load(around, "")
	c.load(within, "")
	require.EqualValues(t, 1062, c.refused(importOf(around, "")).Number)

	c.run("DELETE FROM t WHERE night = 1", "ALTER TABLE t ADD note TEXT", "UPDATE t SET note = 'x'")
	c.load(around, "")
	c.run("DELETE FROM t WHERE night = 2", "SET time_zone = '+01:00'")
	c.load(within, "")
	c.requireCount(3)
}

func TestACopyIsNotMadeTwice(t *testing.T) {
	t.Parallel()
	for name, table := range map[string]string{"no key": keyless, "generated key": generatedKey} {
		t.Run(name, func(t *testing.T) {
			const again = "IMPORT INTO fresh (id) FROM TABLE t"
			c := connect(t, shared.Get(t), table, "CREATE TABLE fresh LIKE t", "INSERT INTO fresh (id) VALUES (0)")
			c.run(again, "INSERT INTO t (id) VALUES (1), (2)", again)
			c.refused(again, "already copied", "reload")
			c.run("DELETE FROM fresh WHERE id > 0", again, again+" WITH reload")
			require.Equal(t, []string{"5"}, c.lines("SELECT COUNT(*) FROM fresh"))
		})
	}
}

func TestANightIsNotLoadedTwiceByWayOfAnotherTable(t *testing.T) {
	t.Parallel()
	const fromStaging = "IMPORT INTO t FROM TABLE staging"
	c := connect(t, shared.Get(t), keyless, "CREATE TABLE staging LIKE t")
	stage := func(night int) {
		c.write(fmt.Sprint(night, "/header.csv"), numbered(0, 0))
		c.write(fmt.Sprint(night, "/rows.csv"), numbered(night, night+1))
		c.run("TRUNCATE staging", "IMPORT INTO staging FROM '"+c.url(fmt.Sprint(night, "/*"))+"' WITH label = 'staged'")
	}
	for night := range 2 {
		stage(night)
		c.run(fromStaging)
	}
	stage(1)
	c.refused(fromStaging, "already", "reload")
	c.refused(fromStaging+" WITH dry_run", "already", "reload")
	c.requireCount(2)
}

func TestAColumnThatWasUpdatedBeforeItJoinedAKeyNoticesNothing(t *testing.T) {
	t.Parallel()
	for name, statements := range map[string][]string{
		"an index": {"CREATE UNIQUE INDEX i ON t (id)"},
		"a copy":   {"CREATE TABLE fresh (id INT PRIMARY KEY, note TEXT)", copyToFresh, swapInFresh},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t (id INT NOT NULL, note TEXT)")
			url := c.write("a.csv", numbered(0, 2))
			c.load(url, "")
			c.run("UPDATE t SET id = id + 10")
			c.run(statements...)
			c.refused(importOf(url, ""), "already loaded", "reload")
		})
	}
}

func TestALabelFollowsItsRowsIntoACopy(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), generatedKey)
	night := importOf(c.write("a.csv", numbered(0, 2)), "label = 'night', replace_where = 'id >= 0'")
	first := c.job("%s", night)["job_id"]
	c.run("UPDATE t SET note = 'billed'")
	for range 2 {
		c.run("CREATE TABLE fresh LIKE t", copyToFresh+" WITH label = 'copy'", copyToFresh+" WITH label = 'copy'", swapInFresh, "DROP TABLE old")
		c.refused(night, "job "+first, "already loaded label 'night'")
	}
	require.Equal(t, []string{"billed", "billed"}, c.lines("SELECT note FROM t"))

	c.run("CREATE TABLE fresh (k INT, id INT, note VARCHAR(9) UNIQUE)")
	c.refused(copyToFresh, "Duplicate")
	c.run(swapInFresh, night)
}

// restore fills t as the lines of a dump would.
func (c *client) restore(statements ...string) {
	c.db.SetMaxOpenConns(1)
	c.run("SET @OLD_TIME_ZONE = @@TIME_ZONE", "SET UNIQUE_CHECKS = 0")
	c.run(statements...)
	c.run("SET UNIQUE_CHECKS = 1")
}

// writeAt writes a file whose time is so far from now.
func (c *client) writeAt(offset time.Duration, name, content string) string {
	url := c.write(name, content)
	require.NoError(c.t, os.Chtimes(c.path(name), time.Time{}, time.Now().Add(offset)))
	return url
}

func TestARestoredTableAsksAboutOlderFiles(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.restore(generatedKey, "INSERT INTO t (id) VALUES (1)")
	nightly := importOf(c.url("*.csv"), "skip_loaded")
	c.writeAt(time.Hour, "1.csv", numbered(1, 2)) // it was restored too
	c.refused(nightly, "restore", "reload", "mark_loaded")

	c.run("CREATE TABLE fresh LIKE t", copyToFresh, swapInFresh)
	dumped, missed := c.writeAt(-time.Hour, "1.csv", numbered(1, 2)), c.writeAt(-time.Hour, "2.csv", numbered(2, 3))
	c.refused(importOf(dumped, ""), "restore")
	later := c.writeAt(time.Hour, "3.csv", numbered(3, 4))
	c.refused(importOf(later, ""), "restore", "reload", "mark_loaded")
	c.load(later, "reload")
	c.writeAt(time.Hour, "1.csv", numbered(1, 2)) // touched
	for _, options := range []string{"", "skip_loaded", "dry_run"} {
		c.refused(importOf(dumped, options), "restore", "reload", "mark_loaded")
	}
	c.load(dumped, "mark_loaded")
	c.refused(importOf(c.writeAt(2*time.Hour, "1.csv", numbered(1, 2)), ""), "already loaded")
	c.run("DROP TABLE old", "CREATE TABLE fresh LIKE t", copyToFresh, swapInFresh)
	c.refused(nightly, missed)
	c.load(missed, "reload")
	c.writeAt(time.Hour, "4.csv", numbered(4, 5))
	c.run(nightly)
	require.Equal(t, []string{"1", "2", "3", "4"}, c.lines("SELECT id FROM t ORDER BY id"))
}

func TestARestoredTableTakesOlderFilesThatCannotBeInIt(t *testing.T) {
	t.Parallel()
	for name, dump := range map[string][]string{"no rows": {generatedKey}, "a key": {notes, "INSERT INTO t (id) VALUES (9)"}} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t))
			c.restore(dump...)
			for night := range 2 {
				url := c.writeAt(-time.Hour, fmt.Sprint(night, ".csv"), numbered(night, night+1))
				require.Equal(t, "1", c.load(url, "skip_loaded")["rows"])
			}
		})
	}
}

func TestSkipLoadedUndoesNoWriteAfterARestore(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.restore(notes, "INSERT INTO t VALUES (1, 'billed')")
	c.refused(importOf(c.writeAt(-time.Hour, "1.csv", numbered(1, 2)), "skip_loaded, on_duplicate = 'replace'"), "restore")
}

func TestObjectsWithoutAnETagAreKnownByTheirBytes(t *testing.T) {
	t.Parallel()
	store := testcluster.S3(t)
	c := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Env: testcluster.S3Env("http://" + store.Addr)}), keyless)
	put := func(id int, modified int64) string {
		url := store.WriteFile("bucket/a.csv", []byte(numbered(id, id+1)))
		require.NoError(t, os.Chtimes(store.Dir+"/bucket/a.csv", time.Time{}, time.Unix(modified, 0)))
		return url
	}
	c.load(put(1, 1e9), "")
	c.load(put(2, 1e9), "skip_loaded, reused_names")
	c.load(put(2, 1e9+60), "skip_loaded")
	require.Equal(t, []string{"1", "2"}, c.lines("SELECT id FROM t ORDER BY id"))
}

// The test tells the catalog what accept-loss would, so that the history itself stays whole.
// That ends the past of every table in the cluster, so no other test may run meanwhile.
func TestALostNightIsNotSkipped(t *testing.T) {
	c := connect(t, shared.Get(t), generatedKey)
	whole, lost := c.write("1.csv", numbered(0, 2)), c.write("2.csv", numbered(2, 4))
	c.load(whole, "")
	job, err := strconv.ParseUint(c.load(lost, "")["job_id"], 10, 64)
	require.NoError(t, err)
	c.run("DELETE FROM t WHERE id = 3")
	metas, _ := c.asMember()
	record, err := metas.Job(t.Context(), job)
	require.NoError(t, err)
	require.NoError(t, metas.AcceptDispute(t.Context(), record.Table, nil, evidence.LostJobs{Listed: []uint64{job}}))

	for range 2 {
		require.Equal(t, "1", c.load(whole, "skip_loaded")["skipped_files"])
		c.refused(importOf(lost, "skip_loaded"), "may have been lost", "reload")
		c.refused(importOf(lost, ""), "may have been lost")
		c.run("CREATE TABLE fresh LIKE t", copyToFresh, swapInFresh, "DROP TABLE old")
	}
	c.load(lost, "replace_where = 'id >= 2'")
	require.Equal(t, "2", c.load(c.url("*.csv"), "skip_loaded")["skipped_files"])
	c.requireCount(4)
}

// So many digests are written without being read, and are looked up by scans.
func TestOneLoadedFileIsFoundAmongThousands(t *testing.T) {
	t.Parallel()
	const files = 1500
	c := connect(t, shared.Get(t), keyless)
	for i := range files {
		c.write(fmt.Sprint(i, ".csv"), numbered(i, i+1))
	}
	all := c.url("*.csv")
	first := c.load(c.url("700.csv"), "")["job_id"]
	c.refused(importOf(all, ""), "700.csv")
	c.run("UNDO IMPORT JOB "+c.load(all, "reload")["job_id"], importOf(all, "skip_loaded"))
	c.refused(importOf(c.url("700.csv"), ""), "job "+first+" ")
	c.write("new.csv", numbered(files, files+1))
	require.Equal(t, "1 files, 1500 skipped, 0 ignored, 1 rows", fileCounts(c.load(all, "skip_loaded")))
}

func TestOneLoadedFileWhoseKeysHaveChangedIsFoundAmongThousands(t *testing.T) {
	t.Parallel()
	const files = 4096 // whose digests fill whole batches
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(200))")
	for i := range files {
		c.write(fmt.Sprint(i, ".csv"), numbered(i, i+1))
	}
	c.load(c.url("700.csv"), "")
	c.run("UPDATE t SET id = -id")
	c.refused(importOf(c.url("*.csv"), ""), "700.csv")
	c.requireCount(1)
}
