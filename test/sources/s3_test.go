package sources_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/shipments"
	"bulkhead/internal/source/flaky"
	"bulkhead/internal/testcluster"
)

// store is a cluster that reads from an S3 server through a faulty proxy.
type store struct {
	*testcluster.S3Server
	proxy   *flaky.Proxy
	cluster *testcluster.Cluster
}

func startStore(t testing.TB, options testcluster.Options) store {
	server := testcluster.S3(t)
	proxy := flaky.Start(t, server.Addr)
	options.Env = testcluster.S3Env(proxy.URL)
	return store{server, proxy, testcluster.Start(t, options)}
}

func isListing(r *http.Request) bool { return r.URL.Query().Has("list-type") }

func (c *client) await(id string, reached func(job map[string]string) bool) (job map[string]string) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		if job = c.job("SHOW IMPORT JOB %s", id); reached(job) {
			return job
		}
		require.True(c.t, job["state"] == "running" && time.Now().Before(deadline), "%v", job)
	}
}

func TestObjectStore(t *testing.T) {
	s := startStore(t, testcluster.Options{})
	for name, test := range map[string]func(*testing.T){
		"faults lose no row": s.testFaults, "changed objects fail": s.testChanges, "listing is cancelled": s.testCancel, "no credential shows": s.testCredentials,
	} {
		s.proxy.Set(flaky.Faults{})
		t.Run(name, test)
	}
}

func (s store) testFaults(t *testing.T) {
	const files, each, total = 1200, 10, 400_000
	for i := range files {
		s.WriteFile(fmt.Sprintf("faults/day=1/é +%%2F&[%d]#.csv", i), []byte(numbered(i*each, (i+1)*each)))
	}
	s.WriteFile("faults/large.csv", []byte(numbered(files*each, 300_000)))
	s.WriteFile("faults/packed.csv.gz", []byte(gzipped(t, numbered(300_000, total))))
	s.proxy.Set(flaky.Faults{Latency: 50 * time.Millisecond, SlowDownEvery: 7, CutEvery: 3})

	c := connect(t, s.cluster, notes)
	require.Equal(t, fmt.Sprint(files+2), c.load("s3://faults/**", "")["files"])
	require.Equal(t, []string{fmt.Sprintf("%d|%d", total, total*(total-1)/2)}, c.lines("SELECT COUNT(*), SUM(id) FROM t WHERE note = CONCAT('parcel ', id)"))
	counts := s.proxy.Counts()
	require.Greater(t, min(counts.Cuts, counts.SlowDowns), 100)
	require.Greater(t, counts.MostAtOnce, 20, "small files are asked for ahead")
}

func (s store) testChanges(t *testing.T) {
	c := connect(t, s.cluster, notes)
	path := filepath.Join(s.Dir, "changes/b.csv")
	for how, change := range map[string]func() error{
		"changed": func() error { return os.WriteFile(path, []byte(numbered(10, 15)), 0o600) },
		"deleted": func() error { return os.Remove(path) },
	} {
		s.WriteFile("changes/a.csv", []byte(numbered(0, 10)))
		s.WriteFile("changes/b.csv", []byte(numbered(10, 20)))
		once := sync.OnceValue(change)
		s.proxy.Set(flaky.Faults{Before: func(r *http.Request) {
			if !isListing(r) && once() != nil {
				t.Error(once())
			}
		}})
		c.refused(importOf("s3://changes/*.csv", "max_bad_rows = 100"), "s3://changes/b.csv was "+how+" after it was listed")
		c.requireCount(0)
	}
}

func (s store) testCancel(t *testing.T) {
	for i := range 1500 {
		s.WriteFile(fmt.Sprintf("slow/%06d.csv", i), []byte(numbered(i, i+1)))
	}
	// Every page but the first hangs until its request is given up.
	givenUp := make(chan struct{}, 100)
	s.proxy.Set(flaky.Faults{Before: func(r *http.Request) {
		if r.URL.Query().Has("start-after") {
			<-r.Context().Done()
			givenUp <- struct{}{}
		}
	}})
	c := connect(t, s.cluster, notes)
	id := c.load("s3://slow/*.csv", "detached")["job_id"]
	c.await(id, func(job map[string]string) bool { return job["files"] == "1000" })
	c.lines("CANCEL IMPORT JOB %s", id)
	require.Equal(t, "cancelled", c.job("SHOW IMPORT JOB %s", id)["state"])
	select {
	case <-givenUp:
	case <-time.After(10 * time.Second):
		t.Fatal("the listing goes on")
	}
	c.load("s3://slow/000007.csv", "")
	c.requireCount(1)
}

func (s store) testCredentials(t *testing.T) {
	c := connect(t, s.cluster, notes)
	url := s.WriteFile("locked/a.csv", []byte(numbered(0, 1)))
	s.proxy.Set(flaky.Faults{Before: func(r *http.Request) { r.Header.Set("Authorization", r.Header.Get("Authorization")+"0") }})
	said := []string{
		c.refused(importOf(url, ""), "403", "credentials").Message,
		c.refused(importOf("s3://id:"+testcluster.S3SecretKey+"@locked/a.csv", ""), "credentials").Message,
		c.refused(importOf(url+"?secret-access-key="+testcluster.S3SecretKey, ""), "credentials").Message,
		c.refused(importOf(url, "secret_key = '"+testcluster.S3SecretKey+"'"), "secret_key").Message,
		c.cluster.Log("node-1"), c.cluster.Log("node-2"), c.cluster.Log("node-3"), c.cluster.Log("meta-1"),
	}
	all := strings.Join(append(said, c.lines("SHOW IMPORT JOBS")...), "\n")
	require.NotContains(t, all, testcluster.S3SecretKey)
	require.NotContains(t, all, testcluster.S3AccessKey)
}

// BenchmarkLatency imports a night of small files with and without 50 ms to first byte.
func BenchmarkLatency(b *testing.B) {
	s := startStore(b, testcluster.Options{Memory: "4GiB", Shards: 48})
	_, err := shipments.Night{Number: 1, Rows: 10_000_000, Files: 4000}.Write(b.Context(), filepath.Join(s.Dir, "night"), shipments.Whole)
	require.NoError(b, err)
	for _, latency := range []time.Duration{0, 50 * time.Millisecond} {
		b.Run(latency.String(), func(b *testing.B) {
			s.proxy.Set(flaky.Faults{Latency: latency})
			for b.Loop() {
				c := connect(b, s.cluster, shipments.CreateTable)
				b.Log(c.job("IMPORT INTO shipments FROM 's3://night/*.csv'")["timeline"])
				c.lines("DROP TABLE shipments")
			}
		})
	}
}

// BenchmarkTinyFiles imports 80,000 files of ten rows with 50 ms to first byte, after cancelling a first try in mid-listing.
func BenchmarkTinyFiles(b *testing.B) {
	s := startStore(b, testcluster.Options{})
	for i := range 80_000 {
		s.WriteFile(fmt.Sprintf("tiny/part-%06d.csv", i), []byte(numbered(10*i, 10*i+10)))
	}
	s.proxy.Set(flaky.Faults{Latency: 50 * time.Millisecond})
	c := connect(b, s.cluster, notes)
	id := c.load("s3://tiny/*.csv", "detached")["job_id"]
	c.await(id, func(job map[string]string) bool { return job["files"] != "0" })
	start := time.Now()
	c.lines("CANCEL IMPORT JOB %s", id)
	cancel := time.Since(start)
	for b.Loop() {
		b.Log(connect(b, s.cluster, notes).load("s3://tiny/*.csv", "")["timeline"], s.proxy.Counts())
	}
	b.ReportMetric(cancel.Seconds()*1000, "ms/cancel")
}
