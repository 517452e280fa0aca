package sources_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source/flaky"
	"bulkhead/test/testcluster"
)

func TestSeveralURLsAreOneImport(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	c.write("oslo/a.csv", numbered(0, 3))
	c.write("oslo/_SUCCESS", "")
	c.write("bergen/_SUCCESS", "")
	fix := c.write("bergen/a.csv", "id,note\n2,fixed\n3,new\n")
	both := c.url("oslo/*") + "', '" + c.url("bergen/*")

	c.refused(importOf(both+"', '"+c.url("bodo/*"), ""), "no file matches", "bodo")
	c.refused(importOf(both, ""), "oslo/a.csv, line 4", "bergen/a.csv, line 2")
	c.refused(importOf(both, "expect_files = 3"), "matches 2 files")
	require.NotContains(t, c.refused(importOf(both+"', 's3://key:hunter2@b/a.csv", ""), "credentials").Message, "hunter2")
	c.requireCount(0)

	const options = "on_duplicate = 'replace', label = 'n'"
	job := c.load(both+"', '"+fix, options)
	require.Equal(t, []string{"2", "2", "1"}, []string{job["files"], job["ignored_files"], job["duplicate_rows"]})
	require.Equal(t, []string{"fixed"}, c.lines("SELECT note FROM t WHERE id = 2"), "the later URL wins")
	require.Equal(t, "1", c.load(both+"', '"+fix, options)["attached"])
	c.refused(importOf(both, options), "label")
}

func TestAManifestNamesExactlyItsFiles(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	first, second := c.write("n/b*.csv", numbered(0, 2)), c.write("n/a.csv", "id,note\n1,later\n")
	c.write("n/bad.csv", "id,note\nx,y\n")
	redshift := func(length int) string {
		return fmt.Sprintf(`{"entries": [{"url": %q, "mandatory": true}, {"url": %q, "meta": {"content_length": %d}}]}`, first, second, length)
	}
	for _, manifest := range []string{
		first + "\n" + second + "\n",
		"\ufeffb*.csv \r\n\r\n./a.csv\r\n" + first,
		strings.TrimPrefix(first, "file://") + "\nfile://" + c.name + "/n/a.csv",
		redshift(16),
	} {
		require.Equal(t, "2", c.load(c.write("n/manifest", manifest), "manifest, on_duplicate = 'replace', expect_files = 2")["files"])
		require.Equal(t, []string{"0|parcel 0", "1|later"}, c.lines("SELECT * FROM t ORDER BY id"))
		require.Equal(t, "2", c.load(c.url("n/manifest"), "manifest, skip_loaded")["skipped_files"])
		c.lines("TRUNCATE t")
	}
	for manifest, refusal := range map[string]string{
		"a.csv\ngone.csv": "gone.csv, which does not exist", "*.csv": "does not exist", "\n": "names no file", "{}": "names no file",
		redshift(17): "has 16 bytes", redshift(16)[:99]: "cannot be read", "\x1f\x8b\x00": "not text", "../n": "is a folder",
		"../../../elsewhere.csv": "outside --file-root", "ftp://host/a.csv": "must start with", "bad.csv": "bad.csv, line 2",
	} {
		c.refused(importOf(c.write("n/manifest", manifest), "manifest"), refusal)
	}
	c.requireCount(0)
}

func TestAManifestInAnObjectStore(t *testing.T) {
	t.Parallel()
	const files = 2400
	s := startStore(t, testcluster.Options{Hooks: true})
	c := connect(t, s.cluster, notes)
	var dense, sparse []string
	for i := range files {
		url := s.WriteFile(fmt.Sprintf("named/é %04d.csv", i), []byte(numbered(i, i+1)))
		if i%2 == 0 {
			dense = append(dense, url)
		} else if i%1100 == 1 {
			sparse = append(sparse, url)
		}
	}
	manifest := func(name string, urls ...string) string {
		return s.WriteFile("lists/"+name, []byte(strings.Join(urls, "\n")))
	}
	var listings atomic.Int64
	s.proxy.Set(flaky.Faults{Before: func(r *http.Request) {
		if isListing(r) {
			listings.Add(1)
		}
	}})
	require.Equal(t, fmt.Sprint(len(dense)), c.load(manifest("dense", dense...), "manifest")["rows"])
	require.Less(t, listings.Load(), int64(10))

	s.proxy.Set(flaky.Faults{SlowDownEvery: 3, CutEvery: 3})
	c.refused(importOf(manifest("gone", append(sparse, "s3://named/é 1200.cs")...), "manifest"), "1200.cs, which does not exist")
	c.refused(importOf(manifest("local", c.write("a.csv", numbered(-1, 0))), "manifest"), "may not name the local file")

	// The plan fixes the files, so a coordinator that takes over does not read the manifest again.
	claimed := s.cluster.Hook("after-claim")
	id := c.load(manifest("sparse", sparse...)+"', '"+c.write("manifest", "a.csv"), "manifest, detached")["job_id"]
	coordinator := claimed.Reached()
	manifest("sparse", "s3://named/gone.csv")
	s.cluster.Kill(coordinator)
	claimed.Release()
	c.db = s.cluster.Open(2, c.name)
	c.await(id, func(job map[string]string) bool { return job["state"] == "succeeded" })
	c.requireCount(len(dense) + len(sparse) + 1)
}

// BenchmarkManifest compares a manifest with a wildcard over the same objects, behind 20 ms of latency.
func BenchmarkManifest(b *testing.B) {
	s := startStore(b, testcluster.Options{})
	s.proxy.Set(flaky.Faults{Latency: 20 * time.Millisecond})
	for _, files := range []int{2, 8000} {
		var urls []string
		for i := range files {
			urls = append(urls, s.WriteFile(fmt.Sprintf("timed/%d/%05d.csv", files, i), []byte(numbered(10*i, 10*i+10))))
		}
		manifest := s.WriteFile(fmt.Sprint("timed/manifest", files), []byte(strings.Join(urls, "\n")))
		for _, from := range [][2]string{{fmt.Sprintf("s3://timed/%d/*.csv", files), "manifest = false"}, {manifest, "manifest"}} {
			b.Run(fmt.Sprint(files, " files, ", from[1]), func(b *testing.B) {
				for b.Loop() {
					connect(b, s.cluster, notes).load(from[0], from[1])
				}
			})
		}
	}
}
