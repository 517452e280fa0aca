package feeds_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
	"bulkhead/test/unmet"
)

// onS3 starts a cluster of processes beside a real S3 server.
func onS3(t *testing.T, options testcluster.Options) (client, *testcluster.Cluster) {
	t.Parallel()
	server := testcluster.S3(t)
	dir := filepath.Join(server.Dir, "feeds")
	require.NoError(t, os.Mkdir(dir, 0o700))
	options.Env = testcluster.S3Env("http://" + server.Addr)
	cluster := testcluster.Start(t, options)
	return client{t, cluster.DB(1), "s3://feeds/", dir}, cluster
}

// The query is the manual's.
func TestDuckDBGetsTheTableFromTheStepsOfEachFormat(t *testing.T) {
	if _, err := exec.LookPath("duckdb"); err != nil {
		unmet.Skip(t, "duckdb is not installed")
	}
	c, cluster := onS3(t, testcluster.Options{Shards: 4})
	c.do("CREATE TABLE t (id BIGINT PRIMARY KEY, night INT NOT NULL, code VARCHAR(600) NOT NULL, kg DECIMAL(8,2) NOT NULL DEFAULT 1.25, day DATE)")
	readers := map[string]string{
		"parquet": "read_parquet(getvariable('files'), filename = true, union_by_name = true)",
		"csv":     "read_csv(getvariable('files'), filename = true, union_by_name = true, all_varchar = true)",
		"jsonl":   "read_json(getvariable('files'), filename = true, union_by_name = true, sample_size = -1)",
	}
	var feeds []feed
	for format := range readers {
		compression := map[string]string{"parquet": "snappy", "csv": "gzip", "jsonl": "zstd"}[format]
		c.do(fmt.Sprintf("CREATE CHANGEFEED `%s` FOR TABLE t INTO '$%[1]s' WITH format = '%[1]s', compression = '%s', every_seconds = 1", format, compression))
		feeds = append(feeds, feed{client: c, name: format})
	}
	for _, statement := range []string{
		"IMPORT INTO t (id, night, code) FROM '" + cluster.WriteFile("1.csv", []byte(night(1, 0, 24_000, 500))) + "'",
		`INSERT INTO t VALUES (-1, 2, 'a, "b"', -0.5, '2027-01-05'), (-2, 2, 'c', 3, NULL)`,
		"DELETE FROM t WHERE id = -2 OR id % 3 = 0",
		"UPDATE t SET kg = 7.75 WHERE id BETWEEN 5 AND 500",
	} {
		c.do(statement)
		for _, f := range feeds {
			f.catchUp()
		}
	}
	wanted := c.do("SELECT COUNT(*), SUM(id), SUM(LENGTH(code)), SUM(kg), MAX(day) FROM t").Lines("|", "")[0]
	for format, reader := range readers {
		folder := filepath.Join(c.dir, format)
		night, _ := filepath.Glob(filepath.Join(folder, "0000000002", "changes-*"))
		require.GreaterOrEqual(t, len(night), 4, "each shard writes its part of a large step")
		out, err := exec.Command("duckdb", "-list", "-noheader", "-c", fmt.Sprintf(`
			SET VARIABLE files = (SELECT list(replace(filename, '_SUCCESS', name))
				FROM (SELECT filename, unnest(json_keys(content, 'files')) AS name FROM read_text('%s/*/_SUCCESS')));
			SELECT COUNT(*), SUM(id::BIGINT), SUM(LENGTH(code)), SUM(kg::DECIMAL(8,2)), MAX(day::DATE) FROM (
				SELECT * FROM %s QUALIFY row_number() OVER (PARTITION BY id ORDER BY filename DESC) = 1 AND _op = 'upsert')`, folder, reader)).CombinedOutput()
		require.NoError(t, err, "%s: %s", format, out)
		require.Equal(t, wanted, strings.TrimSpace(string(out)), format)
	}
}

func TestANodeThatWakesAfterItWasReplacedAltersNoStep(t *testing.T) {
	c, cluster := onS3(t, testcluster.Options{Hooks: true, Shards: 3})
	c.do("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 0)")
	f := c.create("f", "t", "")
	for _, hook := range []string{"before-feed-gathered-file", "before-feed-decision", "before-feed-marker"} {
		f.changes()
		owner := f.status()["node"]
		f.db = cluster.DB(1 + int(owner[len(owner)-1]-'0')%3)
		scan := cluster.Hook("before-feed-scan") // so that no look which finds nothing is what reaches the hook
		f.do("UPDATE t SET v = v + 1")
		scan.Reached()
		held := cluster.Hook(hook, owner)
		scan.Release()
		held.Reached()
		cluster.Freeze(owner)
		held.Release()
		f.do("UPDATE t SET v = v + 10")
		f.changes()
		f.gives("SELECT * FROM t")

		cluster.Resume(owner)
		require.Eventually(t, func() bool {
			_, err := cluster.DB(int(owner[len(owner)-1] - '0')).Exec("UPDATE t SET v = v + 100")
			return err == nil
		}, patience, 100*time.Millisecond)
		f.changes()
		f.gives("SELECT * FROM t")
		f.awaitTidy()
	}

	// What such a node may leave for a while is no part of an import.
	step := filepath.Join(f.Dir, "0000000001")
	listed, _ := filepath.Glob(filepath.Join(step, "changes-*"))
	stray := strings.Replace(listed[0], "changes-1-", "changes-0-", 1)
	require.NoError(t, os.WriteFile(stray, []byte(`{"id":7,"v":7,"_op":"upsert"}`+"\n"), 0o600))
	f.do("CREATE TABLE steps (id INT PRIMARY KEY, v INT, _op VARCHAR(6))", "IMPORT INTO steps FROM '$f/0000000001/*'")
	require.Equal(t, []string{"1|0|upsert"}, f.do("SELECT * FROM steps").Lines("|", ""))
}

func TestARestoredFeedIsPausedAndThenFails(t *testing.T) {
	c, _ := onS3(t, testcluster.Options{Nodes: 1, Shards: 2})
	c.do("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
	f := c.create("f", "t", "")
	f.changes()
	c.do("BACKUP CLUSTER TO '$backups'", "DROP DATABASE "+testcluster.Database, "RESTORE CLUSTER FROM '$backups'", "USE "+testcluster.Database)
	require.Equal(t, "paused", f.status()["state"])
	c.do("INSERT INTO t VALUES (2)", "RESUME CHANGEFEED f")
	f.fails("restored")
	require.Empty(t, f.read())
}
