package sources_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// The nodes' environment names no store, so any request that forgot the profile would fail.
func TestEveryStatementWithAURLTakesAProfile(t *testing.T) {
	t.Parallel()
	server, config := testcluster.S3(t), filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.WriteFile(config, fmt.Appendf(nil, "[profile partner-a]\nendpoint_url = http://%s\naws_access_key_id = %s\naws_secret_access_key = %s\n",
		server.Addr, testcluster.S3AccessKey, testcluster.S3SecretKey), 0o600))
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3, Env: []string{"AWS_CONFIG_FILE=" + config, "AWS_SECRET_ACCESS_KEY=wrong"}})
	db := cluster.Open(1, cluster.NewDatabase())
	run := func(statement string) []string {
		t.Helper()
		result, err := testcluster.Query(t.Context(), db, statement)
		require.NoError(t, err, statement)
		return result.Lines("|", "")
	}
	server.WriteFile("drop/a.csv", []byte(numbered(0, 100)))
	server.WriteFile("drop/b.csv", []byte(numbered(100, 200_000)))
	server.WriteFile("drop/list.txt", []byte("s3://drop/c.data\n"))
	server.WriteFile("drop/c.data", []byte(numbered(200_000, 200_100)))
	run(notes)
	run("CREATE TABLE exported LIKE t")
	statements := []string{
		"IMPORT INTO t FROM 's3://drop/a.csv' WITH label = 'a', %s",
		"IMPORT INTO t FROM 's3://drop/a.csv' WITH label = 'a', %s",
		"IMPORT INTO t FROM 's3://drop/*.csv' WITH skip_loaded, %s",
		"IMPORT INTO t FROM 's3://drop/list.txt' WITH manifest, format = 'csv', %s",
		"EXPORT INTO 's3://drop/out' FROM TABLE t WITH format = 'parquet', %s",
		"IMPORT INTO exported FROM 's3://drop/out/*' WITH replace_where = 'id >= 0', %s",
		"BACKUP TABLE t TO 's3://drop/backups' WITH %s",
		"BACKUP TABLE t TO 's3://drop/backups' WITH %s",
		"RESTORE TABLE t AS restored FROM 's3://drop/backups' WITH dry_run, %s",
		"RESTORE TABLE t AS restored FROM 's3://drop/backups' WITH %s",
		"SHOW BACKUPS IN 's3://drop/backups' WITH %s",
		"DROP BACKUPS IN 's3://drop/backups' BEFORE NOW() - INTERVAL 1 DAY WITH %s",
	}
	server.WriteFile("drop/in/d.csv", []byte(numbered(0, 7)))
	run("CREATE TABLE piped LIKE t")
	statements = append(statements, "CREATE PIPELINE p AS IMPORT INTO piped FROM 's3://drop/in/*.csv' WITH %s",
		"CREATE CHANGEFEED f FOR TABLE piped INTO 's3://drop/feed' WITH every_seconds = 1, initial_scan = false, %s")
	for _, statement := range statements {
		_, err := db.Exec(fmt.Sprintf(statement, "profile = 'partner-b'"))
		require.ErrorContains(t, err, "no profile 'partner-b'", statement)
		run(fmt.Sprintf(statement, "profile = 'partner-a'"))
	}
	require.Equal(t, slices.Repeat([]string{"200100"}, 3), run("SELECT COUNT(*) FROM t UNION ALL SELECT COUNT(*) FROM exported UNION ALL SELECT COUNT(*) FROM restored"))
	require.Contains(t, run("SHOW BACKUPS IN 's3://drop/backups' WITH profile = 'partner-a'")[1], "incremental")
	server.WriteFile("drop/in/e.csv", []byte(numbered(7, 9)))
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(server.Dir, "drop/feed/0000000001/_SUCCESS"))
		return err == nil && run("SELECT COUNT(*) FROM piped")[0] == "9"
	}, time.Minute, 50*time.Millisecond)
	_, err := db.Exec("IMPORT INTO t FROM 'file://a.csv' WITH profile = 'partner-a'")
	require.ErrorContains(t, err, "only for s3://")
}
