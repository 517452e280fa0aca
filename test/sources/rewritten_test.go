package sources_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestAFileWithOtherPermissionsIsStillLoaded(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	url := c.write("a.csv", "id,note\n1,a\n")
	c.load(url, "")
	require.NoError(t, os.Chmod(strings.TrimPrefix(url, "file://"), 0o444))
	c.load(url, "skip_loaded")
	c.refused(importOf(url, ""), "already loaded")
	c.requireCount(1)
}

// rewrite keeps a file's modification time.
func (c *client) rewrite(url, text string) {
	path := strings.TrimPrefix(url, "file://")
	before, err := os.Stat(path)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(path, []byte(text), 0o600))
	require.NoError(c.t, os.Chtimes(path, before.ModTime(), before.ModTime()))
}

func TestAFileRewrittenWithItsSizeAndTimeIsNotSkipped(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	const rows = 500_000 // of several tasks
	c.write("a.csv", "id,note\n1,a\n")
	url := c.write("b.csv", numbered(0, rows))
	c.load(c.url("*.csv"), "")

	c.rewrite(url, strings.Replace(numbered(0, rows), "parcel 250000", "pallet 250000", 1))
	c.refused(importOf(c.url("*.csv"), "skip_loaded"), "b.csv", "grown or changed")

	c.rewrite(url, numbered(0, rows))
	require.Equal(t, "0 files, 2 skipped, 0 ignored, 0 rows", fileCounts(c.load(c.url("*.csv"), "skip_loaded")), "its first bytes are back")
	c.refused(importOf(url, ""), "already loaded")
}

func TestAListingWhoseOnlyFileWasRewrittenIsNew(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	url := c.write("a.csv", "id,note\n1,a\n")
	c.load(url, "")
	c.rewrite(url, "id,note\n2,b\n")
	c.load(url, "reused_names")
	require.Equal(t, []string{"1", "2"}, c.lines("SELECT id FROM t ORDER BY id"))
	c.refused(importOf(url, ""), "already loaded")
}

func TestARunningImportTellsARewriteFromAChmod(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Hooks: true})
	c := connect(t, cluster, keyless)
	url := c.write("a.csv", "id,note\n1,a\n")
	during := func(change func()) (job map[string]string) {
		claimed := cluster.Hook("after-reading-files")
		id := c.load(url, "detached")["job_id"]
		claimed.Reached()
		change()
		claimed.Release()
		require.Eventually(t, func() bool {
			job = c.job("SHOW IMPORT JOB %s", id)
			return job["finished"] != null
		}, time.Minute, 50*time.Millisecond)
		return job
	}

	job := during(func() { c.rewrite(url, "id,note\n2,b\n") })
	require.Equal(t, "failed", job["state"])
	require.Contains(t, job["error"], "a.csv was changed after it was listed")
	c.requireCount(0)

	job = during(func() { require.NoError(t, os.Chmod(strings.TrimPrefix(url, "file://"), 0o444)) })
	require.Equal(t, "succeeded", job["state"])
	c.requireCount(1)
}

func TestALinkToAnotherFileOfTheSameTickIsNew(t *testing.T) {
	t.Parallel()
	const batches = 10 // so that some are changed within one tick of the kernel's clock
	c := connect(t, shared.Get(t), keyless)
	var paths []string
	for i := range batches {
		paths = append(paths, strings.TrimPrefix(c.write(fmt.Sprint(i, "/rows.csv"), numbered(i, i+1)), "file://"))
	}
	for _, path := range paths {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
	}
	link := strings.TrimPrefix(c.url("current"), "file://")
	for i := range batches {
		require.NoError(t, os.Symlink(fmt.Sprint(i), link))
		c.load(c.url("current/rows.csv"), "skip_loaded, reused_names")
		require.NoError(t, os.Remove(link))
	}
	c.requireCount(batches)
}
