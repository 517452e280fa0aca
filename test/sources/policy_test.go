package sources_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"

	"bulkhead/test/testcluster"
)

func TestAWildcardDoesNotTakeARefusedListingForNoTable(t *testing.T) {
	t.Parallel()
	server := testcluster.S3(t)
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Addr})
	allowed := regexp.MustCompile(`day=5/|eu/|exports/|bricks/part-|athena/data/|random/x7/|tenants/42/`)
	policy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if allowed.MatchString(r.URL.Path+r.URL.Query().Get("prefix")) || strings.HasPrefix(r.URL.Path, "/bucket/open/") {
			forward.ServeHTTP(w, r)
		} else {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		}
	}))
	t.Cleanup(policy.Close)
	const part = "part-00000-4d7353f6-51c5-4f41-bfc8-659145292868.c000"
	for _, name := range []string{
		"open/_delta_log/_last_checkpoint", "open/day=5/a.parquet", "hidden/day=5/a.parquet", "hidden/" + deltaCommit(0),
		"eu/" + part + ".parquet", "sink/day=5/" + part + ".json", "exports/day=5/" + part + ".parquet", "bricks/part-00000-tid-7-a.csv",
		"ice/data/day=5/00000-0-4d7353f6-51c5-4f41-bfc8-659145292868.parquet", "random/x7/" + part + ".parquet",
		"athena/data/plain.parquet", "tenants/42/" + part + ".parquet", "tenants/42/_SUCCESS",
	} {
		server.WriteFile("bucket/"+name, []byte(parquetOf(t, []pricedRow{{1, 5}})))
	}
	server.WriteFile("bucket/athena/data/qT3vYw/20270105_010203_00042_k2x9p.parquet", []byte(parquetOf(t, []struct {
		ID    int64 `parquet:"id,id(1)"`
		Price int64 `parquet:"price,id(2)"`
	}{{1, 5}})))
	server.WriteFile("bucket/athena/data/rows.avro", []byte(avroWith(t, `{"name": "id", "type": "int", "field-id": 1}`, map[string]any{"id": 1})))
	for folder, option := range map[string]parquet.WriterOption{
		"rust": parquet.CreatedBy("delta-rs", "py-1.0.2", "0"), "hudi": parquet.KeyValueMetadata("hoodie_min_record_key", "1"),
	} {
		var file bytes.Buffer
		require.NoError(t, parquet.Write(&file, []pricedRow{{1, 5}}, option))
		server.WriteFile("bucket/exports/"+folder+"/a.parquet", file.Bytes())
	}
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Mutable: true, Env: testcluster.S3Env(policy.URL)})
	c := connect(t, cluster, "CREATE TABLE t (id INT, price INT)")
	c.db.SetMaxOpenConns(1)
	c.refused(importOf("s3://bucket/open/day=5/*", ""), "a Delta table")
	c.refused(importOf("s3://bucket/ice/data/day=5/*", ""), "an Iceberg table")
	c.refused(importOf("s3://bucket/hidden/day=5/*", ""), "may not list s3://bucket/hidden/_delta_log/")
	c.refused(importOf("s3://bucket/sink/day=5/*", ""), "a Spark streaming sink")
	c.refused(importOf("s3://bucket/bricks/part-*.csv", ""), "a Databricks write")
	c.refused(importOf("s3://bucket/random/x7/*", ""), "may not list s3://bucket/random/_delta_log/")
	c.refused(importOf("s3://bucket/athena/data/**.parquet", ""), "k2x9p.parquet is marked")
	c.refused("IMPORT INTO t FROM 's3://bucket/eu/*', 's3://bucket/athena/data/*.avro'", "rows.avro is marked")
	c.refused(importOf("s3://bucket/exports/rust/*", ""), "a.parquet is marked")
	c.refused(importOf("s3://bucket/exports/hudi/*", ""), "a.parquet is marked")
	require.Empty(t, c.lines("SELECT * FROM t"))

	c.load("s3://bucket/hidden/day=5/a.parquet", "")
	c.load("s3://bucket/tenants/42/part-*.parquet", "reload")
	c.load("s3://bucket/eu/*", "reload")
	c.load("s3://bucket/exports/day=5/*", "reload")
	require.Contains(t, strings.Join(c.lines("SHOW WARNINGS"), ""), "may not look for a table's log")
	out, err := exec.Command(testcluster.Binary(t), "import", "t", "s3://bucket/exports/day=5/*", "--with", "reload",
		"--dir", cluster.Local.Dir(), "--database", c.lines("SELECT DATABASE()")[0]).CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Contains(t, string(out), "Warning: the nodes may not look for a table's log")

	for guard, pattern := range map[string]string{"no-path-of-a-hidden-lake": "random/x7/*", "no-mark-of-a-hidden-lake": "athena/data/**.parquet"} {
		hook := cluster.Hook(guard)
		c.load("s3://bucket/"+pattern, "reload")
		hook.Release()
	}
}

func avroWith(t *testing.T, fields string, records ...map[string]any) string {
	var file bytes.Buffer
	w, err := ocf.NewWriter(&file, avro.MustParse(`{"type": "record", "name": "r", "fields": [`+fields+`]}`))
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, w.Encode(record))
	}
	require.NoError(t, w.Close())
	return file.String()
}
