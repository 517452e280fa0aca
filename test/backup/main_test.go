// Package backup_test tries BACKUP, RESTORE and EXPORT on real clusters.
package backup_test

import (
	"database/sql"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// shared is for tests that set no hook and break no node.
var shared testcluster.Shared

func TestMain(m *testing.M) { shared.Main(m) }

const patience = 3 * time.Minute

// client runs statements in one database, and fails its test on an error that it does not expect.
type client struct {
	*testcluster.Cluster
	t        *testing.T
	db       *sql.DB
	database string
}

func connect(t *testing.T, cluster *testcluster.Cluster) client {
	return client{Cluster: cluster, t: t}.in(1, cluster.NewDatabase())
}

func (c client) in(node int, database string) client {
	c.db, c.database = c.Open(node, database), database
	return c
}

// spell puts the database's name in the place of each $db.
func (c client) spell(statement string) string {
	return strings.ReplaceAll(statement, "$db", c.database)
}

func (c client) do(statements ...string) (last testcluster.Result) {
	c.t.Helper()
	for _, statement := range statements {
		var err error
		last, err = testcluster.Query(c.t.Context(), c.db, c.spell(statement))
		require.NoError(c.t, err, "%.200s", statement)
	}
	return last
}

func (c client) lines(statement string) []string { return c.do(statement).Lines("|", "<null>") }

func (c client) row(statement string) map[string]string { return c.do(statement).Records("")[0] }

func (c client) refuses(statement, message string) {
	c.t.Helper()
	_, err := testcluster.Query(c.t.Context(), c.db, c.spell(statement))
	require.ErrorContains(c.t, err, message, statement)
}

// await returns a detached job's row once it has ended.
func (c client) await(job map[string]string) map[string]string {
	for deadline := time.Now().Add(patience); job["state"] == "running"; time.Sleep(20 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "the job does not end: %v", job)
		job = c.row("SHOW IMPORT JOB " + job["job_id"])
	}
	return job
}

func (c client) succeeds(job map[string]string) {
	c.t.Helper()
	job = c.await(job)
	require.Equal(c.t, "succeeded", job["state"], job["error"])
}

func (c client) rowsOf(table string) []string {
	return slices.Sorted(slices.Values(c.lines("SELECT * FROM " + table)))
}

// contents has the definition and the rows of each table, which must pass its check.
func (c client) contents() map[string][]string {
	all := map[string][]string{}
	for _, table := range c.lines("SHOW TABLES") {
		require.Equal(c.t, "OK", c.row("CHECK TABLE " + table)["Msg_text"])
		all[table] = append(c.lines("SHOW CREATE TABLE "+table), c.rowsOf(table)...)
	}
	return all
}

// files lists the paths below a folder of the file root.
func (c client) files(folder string) (paths []string) {
	_ = filepath.WalkDir(filepath.Join(c.Local.FileRoot, c.spell(folder)), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() { // a job may be removing them
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// night is a CSV file with some ids, and a code and a weight for each.
func night(from, to int) []byte {
	text := []byte("id,code,kg\n")
	for id := from; id < to; id++ {
		text = fmt.Appendf(text, "%d,AB-%d,%d.5\n", id, id*7919, id%1000)
	}
	return text
}

const parcels = "(id BIGINT PRIMARY KEY, code VARCHAR(20) UNIQUE, kg DECIMAL(8,2), KEY (kg))"
