// Package pipelines_test has pipelines follow a real S3 server, and a store on the virtual clock under faults.
package pipelines_test

import (
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// notes has no key that would notice a row which is loaded twice.
const notes = "CREATE TABLE t (id INT, note VARCHAR(200))"

// client has a database, and a folder in a store.
type client struct {
	*testing.T
	db *sql.DB
	// top is the folder's URL, with its last slash.
	top string
	put func(name, content string)
}

func (c *client) query(statement string) (testcluster.Result, error) {
	return testcluster.Query(c.Context(), c.db, strings.ReplaceAll(statement, "$/", c.top))
}

// run takes $/ for the folder, also in what it returns.
func (c *client) run(statements ...string) (lines []string) {
	c.Helper()
	for _, statement := range statements {
		result, err := c.query(statement)
		require.NoError(c, err, statement)
		lines = c.linesOf(result)
	}
	return lines
}

func (c *client) linesOf(result testcluster.Result) []string {
	lines := result.Lines("|", "NULL")
	for i := range lines {
		lines[i] = strings.ReplaceAll(lines[i], c.top, "$/")
	}
	return lines
}

func (c *client) refused(statement, mention string) {
	c.Helper()
	_, err := c.query(statement)
	require.ErrorContains(c, err, mention, statement)
}

// await repeats a query until it gives some lines, and returns how long that took.
func (c *client) await(statement string, want ...string) time.Duration {
	c.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		result, err := c.query(statement)
		if err == nil && slices.Equal(c.linesOf(result), want) {
			return time.Since(began)
		} else if time.Since(began) > 3*time.Minute {
			shown := append(c.run("SHOW PIPELINES"), c.run("SELECT * FROM information_schema.pipeline_files WHERE state <> 'loaded' LIMIT 9")...)
			require.NoError(c, err, shown)
			require.Equal(c, want, c.linesOf(result), "%s\n%s", statement, shown)
		}
	}
}

// awaitFiles takes each file's name and state.
func (c *client) awaitFiles(want ...string) {
	c.Helper()
	c.await("SELECT SUBSTRING(url, 1 + LENGTH('$/')), state FROM information_schema.pipeline_files WHERE database_name = DATABASE() ORDER BY url", want...)
}

func (c *client) file(name, column string) string {
	c.Helper()
	return c.run("SELECT " + column + " FROM information_schema.pipeline_files WHERE database_name = DATABASE() AND url = '$/" + name + "'")[0]
}

func (c *client) status() map[string]string {
	c.Helper()
	result, err := c.query("SHOW PIPELINES")
	require.NoError(c, err)
	require.Len(c, result.Rows, 1)
	return result.Records("NULL")[0]
}

func (c *client) awaitError(mention string) {
	c.Helper()
	for began := time.Now(); !strings.Contains(c.status()["error"], mention); time.Sleep(100 * time.Millisecond) {
		require.Less(c, time.Since(began), 3*time.Minute, c.status())
	}
}

// holds checks that the table has so many rows, and none twice.
func (c *client) holds(rows int) {
	c.Helper()
	require.Equal(c, []string{fmt.Sprint(rows, "|", rows)}, c.run("SELECT COUNT(*), COUNT(DISTINCT id) FROM t"))
}

// tens is a file with the ten rows from ten times a number on.
func tens(n int) string {
	var content strings.Builder
	content.WriteString("id,note\n")
	for id := 10 * n; id < 10*n+10; id++ {
		fmt.Fprintf(&content, "%d,parcel %d\n", id, id)
	}
	return content.String()
}
