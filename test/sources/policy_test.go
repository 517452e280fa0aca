package sources_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
	"bulkhead/test/testcluster"
)

func TestAWildcardDoesNotTakeARefusedListingForNoTable(t *testing.T) {
	t.Parallel()
	server := testcluster.S3(t)
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Addr})
	policy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wanted := r.URL.Path + r.URL.Query().Get("prefix"); strings.Contains(wanted, "day=5/") || strings.HasPrefix(r.URL.Path, "/bucket/open/") {
			forward.ServeHTTP(w, r)
		} else {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		}
	}))
	t.Cleanup(policy.Close)
	for _, name := range []string{
		"open/_delta_log/_last_checkpoint", "open/day=5/a.parquet", "closed/day=5/a.parquet", "hidden/day=5/a.parquet",
		"ice/data/day=5/00000-0-4d7353f6-51c5-4f41-bfc8-659145292868.parquet",
	} {
		server.WriteFile("bucket/"+name, []byte(parquetOf(t, []pricedRow{{1, 5}})))
	}
	c := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Env: testcluster.S3Env(policy.URL)}), "CREATE TABLE t (id INT, price INT)")
	c.db.SetMaxOpenConns(1)
	c.refused(importOf("s3://bucket/open/day=5/*", ""), "a Delta table")
	c.refused(importOf("s3://bucket/ice/data/day=5/*", ""), "an Iceberg table")
	c.load("s3://bucket/closed/day=5/*", "")
	require.Contains(t, strings.Join(c.lines("SHOW WARNINGS"), ""), "may not look for a table's log")

	t.Run("a Delta log that may not be read either", func(t *testing.T) {
		server.WriteFile("bucket/hidden/"+deltaCommit(0), []byte(`{"remove": {"path": "day=5/a.parquet"}}`))
		knownbug.Open(t, "a wildcard loads a Delta table whose log is hidden", func() error {
			if _, err := c.query(importOf("s3://bucket/hidden/day=5/*", "reload")); err == nil {
				return errors.New("a removed file was loaded")
			}
			return nil
		})
	})
}
