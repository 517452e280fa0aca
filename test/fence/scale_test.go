package fence

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/test/testcluster"
)

const (
	addIndex = "CREATE UNIQUE INDEX by_ref ON t (ref)"
	refused  = "verification failed"
)

// indexDuringListing holds S3's answer to the import's listing until a unique index has been added.
func indexDuringListing(t *testing.T, guardsOut ...string) (f *fixture, job map[string]string, listings int32, err error) {
	s3 := testcluster.S3(t)
	var lists atomic.Int32
	var patternPrefix atomic.Value
	listing, indexed := make(chan struct{}), make(chan struct{})
	began := sync.OnceFunc(func() { close(listing) })
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s3.Addr})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("list-type") {
			// The first is the pattern's. Those with other prefixes look for the log of a table format.
			prefix := r.URL.Query().Get("prefix")
			if patternPrefix.CompareAndSwap(nil, prefix) || patternPrefix.Load() == prefix {
				lists.Add(1)
			}
			began()
			<-indexed
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)

	f = start(t, testcluster.Options{Env: testcluster.S3Env(proxy.URL), Mutable: len(guardsOut) > 0}, 5000)
	for _, guard := range guardsOut {
		f.Hook(guard)
	}
	pattern := f.write(20, func(name string, content []byte) string { return s3.WriteFile("freight/"+name, content) })
	wait := f.background("IMPORT INTO t FROM '" + pattern + "'")
	select {
	case <-listing:
	case <-time.After(time.Minute):
		require.FailNow(t, "the import never listed")
	}
	_, err = f.DB(2).Exec(addIndex)
	close(indexed)
	require.NoError(t, err)
	job, err = wait()
	return f, job, lists.Load(), err
}

func TestIndexAddedDuringListing(t *testing.T) {
	f, job, listings, err := indexDuringListing(t)
	require.NoError(t, err)
	require.Equal(t, "1", job["replans"])
	require.EqualValues(t, 1, listings, "the re-plan uses the same listing")
	f.requireLoaded()
	f.requireSorted("by_ref", "ref", byRef)
	_, err = f.db.Exec("INSERT INTO t VALUES (-1, 'new', ?, 0)", f.rows[0].ref)
	requireCode(t, 1062, err)
}

func TestIndexAddedDuringListingWithNoGenerationCompare(t *testing.T) {
	f, _, _, err := indexDuringListing(t, "no-generation-compare")
	require.ErrorContains(t, err, refused)
	require.ErrorContains(t, err, "by_ref")
	f.requireEmptyAndFree()
}

func TestIndexChangeAfterTheClaim(t *testing.T) {
	f := start(t, testcluster.Options{}, 5000)
	held := f.Hook("after-claim")
	wait := f.background("IMPORT INTO t FROM '" + f.write(20, f.WriteFile) + "'")
	held.Reached()
	err := f.impatient(addIndex)
	requireCode(t, 1205, err)
	require.ErrorContains(t, err, "job 1")

	patient := make(chan error)
	go func() {
		_, err := f.db.Exec(addIndex)
		patient <- err
	}()
	held.Release()
	_, err = wait()
	require.NoError(t, err)
	require.NoError(t, <-patient)
	f.requireLoaded()
	f.requireSorted("by_ref", "ref", byRef)
}

// manyRuns gives each node's sorts 64 KiB and three readers. The rows' refs alone are
// 8 MB, and all entries 30 MB, so the import's four shards spill thousands of runs.
func manyRuns(t *testing.T) (f *fixture, statement string) {
	f = start(t, testcluster.Options{}, 200_000)
	f.exec("SET GLOBAL bulk_sort_memory = 65536")
	f.exec("SET GLOBAL bulk_max_open_runs = 3")
	return f, "IMPORT INTO t FROM '" + f.write(100, f.WriteFile) + "'"
}

func TestThousandsOfRuns(t *testing.T) {
	f, statement := manyRuns(t)
	f.exec(statement)
	f.exec(addIndex)
	f.requireLoaded()
	f.requireSorted("by_ref", "ref", byRef)
}

func TestThousandsOfRunsWithLateReaders(t *testing.T) {
	f, statement := manyRuns(t)
	late := f.Hook("late-readers")
	_, err := f.job(statement)
	require.ErrorContains(t, err, refused)
	f.requireEmptyAndFree()

	late.Release()
	f.exec(statement)
	f.Hook("late-readers")
	_, err = f.db.Exec(addIndex)
	require.ErrorContains(t, err, refused)
	f.exec(fmt.Sprintf("INSERT INTO t VALUES (-1, 'new', '%s', 0)", f.rows[0].ref)) // no trace of the index is left
}

// replanned plans an import under one worker count and runs it under another.
func replanned(f *fixture, planned, run int) (map[string]string, error) {
	f.exec(fmt.Sprint("SET GLOBAL bulk_workers = ", planned))
	held := f.Hook("after-claim")
	wait := f.background("IMPORT INTO t FROM '" + f.write(200, f.WriteFile) + "'")
	held.Reached()
	f.exec(fmt.Sprint("SET GLOBAL bulk_workers = ", run))
	held.Release()
	return wait()
}

func TestWorkerCountChangesOnlyTheSpeed(t *testing.T) {
	for _, c := range [][2]int{{1, 64}, {64, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			f := start(t, testcluster.Options{}, 100_000)
			job, err := replanned(f, c[0], c[1])
			require.NoError(t, err)
			f.requireLoaded()
			bound, err := strconv.Atoi(job["file_bound"])
			require.NoError(t, err)
			require.Equal(t, 4*3, bound, "a file for each shard and index")
			require.Equal(t, job["file_bound"], job["output_files"])
		})
	}
}

func TestFilesCutPerWorker(t *testing.T) {
	f := start(t, testcluster.Options{}, 100_000)
	f.Hook("files-per-worker")
	_, err := replanned(f, 1, 64)
	require.ErrorContains(t, err, "but its plan allows 12")
	f.requireEmptyAndFree()
}

func TestDamagedFilesAreNotPublished(t *testing.T) {
	inlineAndStaged(t, func(t *testing.T, options testcluster.Options) {
		f := start(t, options, 5000)
		statement := "IMPORT INTO t FROM '" + f.write(100, f.WriteFile) + "'"
		for _, hooks := range [][]string{
			{"damage-drop"}, {"damage-double"}, {"damage-alter"}, {"damage-wrong-row"}, {"damage-task"},
			{"damage-rows", "damage-drop"}, {"damage-rows", "damage-double"}, {"damage-rows", "damage-wrong-row"},
		} {
			var set []*testcluster.Hook
			for _, hook := range hooks {
				set = append(set, f.Hook(hook))
			}
			_, err := f.job(statement)
			require.ErrorContains(t, err, refused, hooks)
			f.requireEmptyAndFree()
			for _, hook := range set {
				hook.Release()
			}
		}
		f.exec(statement)
		f.requireLoaded()
	})
}

func TestIndexAddedWhileTheImportReadsAhead(t *testing.T) {
	s3 := testcluster.S3(t)
	f := start(t, testcluster.Options{Env: testcluster.S3Env("http://" + s3.Addr)}, 60_000)
	held := f.Hook("before-claim", "node-1")
	wait := f.background("IMPORT INTO t FROM '" + f.write(1200, func(name string, content []byte) string { return s3.WriteFile("freight/"+name, content) }) + "'")
	held.Reached()
	require.Eventually(t, func() bool {
		job, err := f.job("SHOW IMPORT JOB 1")
		return err == nil && job["rows"] == "60000"
	}, time.Minute, 20*time.Millisecond, "every row is read before the claim")
	_, err := f.DB(2).Exec(addIndex)
	require.NoError(t, err)
	held.Release()
	job, err := wait()
	require.NoError(t, err)
	require.Equal(t, "1", job["replans"])
	f.requireLoaded()
	f.requireSorted("by_ref", "ref", byRef)
}

func TestOtherNodesBuildForThoseThatAreBehind(t *testing.T) {
	// With few rows, the files are those that a holder would put into the log entry itself.
	for _, rows := range []int{1000, 300_000} {
		t.Run(strconv.Itoa(rows), func(t *testing.T) {
			f := start(t, testcluster.Options{Nodes: 6, Shards: 48, Arrange: func(m *local.Member) { m.Machine = m.Name }}, rows)
			f.exec("SET GLOBAL bulk_workers = 2")
			behind := f.Hook("before-build", "node-1", "node-2", "node-3", "node-4", "node-5")
			prepared := f.Hook("after-foreign-prepare", "node-6")
			load := f.background("IMPORT INTO t FROM '" + f.write(10, f.WriteFile) + "'")
			prepared.Reached()
			f.Kill("node-6")
			behind.Release()
			_, err := load()
			require.NoError(t, err)
			f.requireLoaded()
		})
	}
}

// The code of a character outside ASCII may hold the byte that ends a key.
func TestCollatedKeysOfAnyCharacters(t *testing.T) {
	f := start(t, testcluster.Options{}, 0)
	f.exec(`CREATE TABLE names (name VARCHAR(8) COLLATE utf8mb4_bin PRIMARY KEY, other VARCHAR(8) COLLATE utf8mb4_bin, n INT, KEY by_other (other, n))`)
	text := []byte("name,other,n\n")
	for r := rune(0x100); r < 0x900; r++ {
		text = fmt.Appendf(text, "%ca,%[1]cb,%[1]d\n", r)
	}
	f.exec("IMPORT INTO names FROM '" + f.WriteFile("names.csv", text) + "'")
	f.exec("CREATE UNIQUE INDEX by_both ON names (other, name)")
	var ignored, verdict string
	require.NoError(t, f.db.QueryRow("CHECK TABLE names").Scan(&ignored, &ignored, &ignored, &verdict))
	require.Equal(t, "OK", verdict)
	var n int
	require.NoError(t, f.db.QueryRow("SELECT n FROM names WHERE other = 'āb'").Scan(&n))
	require.Equal(t, 0x101, n)
}
