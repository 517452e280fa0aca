package backup_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestAJobThatTheStoreHasCannotBeCancelled(t *testing.T) {
	c := withHooks(t)
	for _, statement := range []string{"BACKUP TABLE keyed TO 'file://b'", "EXPORT INTO 'file://e' FROM TABLE keyed"} {
		written := c.Hook("after-manifest")
		job := c.row(statement + " WITH detached")
		written.Reached()
		c.refuses("CANCEL IMPORT JOB "+job["job_id"], "already being published")
		written.Release()
		c.succeeds(job)
	}
}

func TestAnImportGoesByTheListOfAnExportsFiles(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t "+parcels, "CREATE TABLE back LIKE t", "IMPORT INTO t FROM '"+c.WriteFile(c.database+".csv", night(0, 900))+"'",
		"EXPORT INTO 'file://$db' FROM TABLE t")
	const load = "IMPORT INTO back FROM 'file://$db/*'"
	files, aside := c.files("$db"), filepath.Join(c.Local.FileRoot, c.database+".aside")
	for path, refusal := range map[string]string{files[0]: "is uncommitted", files[1]: "is missing from its export"} {
		require.NoError(t, os.Rename(path, aside))
		c.refuses(load, refusal)
		require.NoError(t, os.Rename(aside, path))
	}
	// A coordinator that was paused may write its marker after another has finished.
	c.WriteFile(c.database+"/_started_"+strings.Split(filepath.Base(files[1]), "-")[4], nil)
	c.do("IMPORT INTO back FROM 'file://$db/part-00000-*' WITH dry_run", load)
	require.Equal(t, c.rowsOf("t"), c.rowsOf("back"))
	require.NoError(t, os.Truncate(files[0], 0)) // as 0.6.0 wrote it
	c.do("TRUNCATE back", load)
	require.Equal(t, c.rowsOf("t"), c.rowsOf("back"))
}

func TestAnExportWithAFileCutShortDoesNotImport(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t "+parcels, "CREATE TABLE back LIKE t", "IMPORT INTO t FROM '"+c.WriteFile(c.database+".csv", night(0, 900))+"'")
	for i, options := range []string{"format = csv", "format = jsonl", "compression = gzip", "compression = zstd", "format = parquet"} {
		for j, where := range []string{"", "WHERE id = 1"} {
			folder := fmt.Sprint("$db/", i, "-", j)
			c.do("EXPORT INTO 'file://" + folder + "' FROM TABLE t " + where + " WITH " + options)
			files := c.files(folder)
			last := files[len(files)-1]
			info, err := os.Stat(last)
			require.NoError(t, err)
			for _, size := range []int64{info.Size() - 2, 0} {
				require.NoError(t, os.Truncate(last, size))
				c.refuses("IMPORT INTO back FROM 'file://"+folder+"/*'", filepath.Base(last))
			}
		}
	}
}

func TestAJobReadsNoTableThatGotItsNameAfterARevoke(t *testing.T) {
	c := withHooks(t)
	c.do("CREATE USER clerk IDENTIFIED BY 'secret'", "GRANT FILE ON *.* TO clerk", "GRANT INSERT ON $db.* TO clerk", "CREATE TABLE other LIKE keyed")
	clerk := c.as("clerk", "secret")
	for _, statement := range []string{"EXPORT INTO 'file://out' FROM TABLE other", "BACKUP TABLE other TO 'file://out'"} {
		c.do("GRANT SELECT ON $db.other TO clerk")
		held := c.Hook("before-snapshot")
		job := clerk.row(statement + " WITH detached")
		held.Reached()
		c.do("REVOKE SELECT ON $db.other FROM clerk", "RENAME TABLE other TO aside, keyed TO other, aside TO keyed")
		held.Release()
		require.Equal(t, "failed", c.await(job)["state"])
		require.Empty(t, c.files("out"))
	}
}

// The store takes each job's last file, says that it has not, and from then on neither lists nor removes.
func TestAJobWhoseLastFileHasArrivedSucceeds(t *testing.T) {
	t.Parallel()
	c, failing := withLastFileUnanswered(t, func(r *http.Request) bool { return r.Method == http.MethodDelete || r.URL.Query().Has("list-type") })
	for _, statement := range []string{"BACKUP TABLE t TO 's3://backups/b'", "BACKUP TABLE t TO 's3://backups/b'", "EXPORT INTO 's3://backups/e' FROM TABLE t"} {
		c.do(statement)
		require.True(t, failing.Swap(false))
	}
	require.Len(t, c.lines("SHOW BACKUPS IN 's3://backups/b'"), 2)
	c.do("RESTORE TABLE $db.t AS $db.back FROM 's3://backups/b'")
	require.Equal(t, c.rowsOf("t"), c.rowsOf("back"))
}

func TestABackupThatHasFailedIsNotListed(t *testing.T) {
	t.Parallel()
	var withdrawals atomic.Int64
	c, failing := withLastFileUnanswered(t, func(r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, ".withdrawn") {
			withdrawals.Add(1)
		}
		return true
	})
	c.refuses("BACKUP TABLE t TO 's3://backups/b'", "AccessDenied")
	require.Eventually(t, func() bool { return withdrawals.Load() > 0 }, time.Minute, 10*time.Millisecond)
	failing.Store(false)
	require.Empty(t, c.lines("SHOW BACKUPS IN 's3://backups/b'"))
}

// withLastFileUnanswered returns a client with a table t. Its store begins failing, and so to refuse some requests, with the reply to a job's last file.
func withLastFileUnanswered(t *testing.T, refuses func(*http.Request) bool) (_ client, failing *atomic.Bool) {
	store, failing := testcluster.S3(t), new(atomic.Bool)
	store.WriteFile("backups/first", nil)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: store.Addr})
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && (strings.HasSuffix(r.URL.Path, ".json") || strings.HasSuffix(r.URL.Path, "_SUCCESS")) {
			proxy.ServeHTTP(httptest.NewRecorder(), r)
			failing.Store(true)
		} else if !failing.Load() || !refuses(r) {
			proxy.ServeHTTP(w, r)
			return
		}
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	}))
	t.Cleanup(link.Close)
	c := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Shards: 1, Env: testcluster.S3Env(link.URL)}))
	c.do("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
	return c, failing
}
