// Package feeds_test tries changefeeds, on real clusters with a real S3 server and on the virtual clock.
package feeds_test

import (
	"database/sql"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/feedreader"
	"bulkhead/test/testcluster"
	"bulkhead/test/virtual"
)

const patience = 3 * time.Minute

// client runs statements in one database, and fails its test on an error that it does not expect.
type client struct {
	t  *testing.T
	db *sql.DB
	// store is a bucket's URL, and dir the folder with its objects.
	store, dir string
}

// onVirtual runs a test on a cluster with the virtual clock.
func onVirtual(t *testing.T, config virtual.Config, test func(client, *virtual.Cluster)) {
	t.Parallel()
	virtual.Test(t, config, func(t *testing.T, cluster *virtual.Cluster) {
		c := client{t, cluster.Nodes[0].DB(""), "s3://" + virtual.Bucket + "/", cluster.Files}
		c.do("CREATE DATABASE d")
		c.db = cluster.Nodes[0].DB("d")
		test(c, cluster)
	})
}

// spell puts the bucket's URL in the place of each $.
func (c client) spell(statement string) string {
	return strings.ReplaceAll(statement, "'$", "'"+c.store)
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

func (c client) row(statement string) map[string]string {
	c.t.Helper()
	return c.do(statement).Records("")[0]
}

func (c client) refuses(statement, message string) {
	c.t.Helper()
	_, err := testcluster.Query(c.t.Context(), c.db, c.spell(statement))
	require.ErrorContains(c.t, err, message, statement)
}

// feed is one that writes into the folder of its own name.
type feed struct {
	client
	*feedreader.Reader
	name string
}

// create makes a feed of JSON Lines with a step each second, for a table whose key is id. The options begin with a comma.
func (c client) create(name, table, options string) feed {
	c.t.Helper()
	c.do(fmt.Sprintf("CREATE CHANGEFEED %s FOR TABLE %s INTO '$%[1]s' WITH format = 'jsonl', every_seconds = 1%[3]s", name, table, options))
	return feed{c, &feedreader.Reader{Dir: filepath.Join(c.dir, name), Key: []string{"id"}, Inexact: options != ""}, name}
}

func (f feed) status() map[string]string { return f.row("SHOW CHANGEFEEDS LIKE '" + f.name + "'") }

func (f feed) await(what string, holds func(status map[string]string, asked time.Time) bool) map[string]string {
	f.t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		asked := time.Now()
		status := f.status()
		if holds(status, asked) {
			return status
		}
		require.Less(f.t, time.Since(began), patience, "the feed does not %s: %v", what, status)
	}
}

// catchUp waits until the feed has all that came before the call.
func (f feed) catchUp() {
	f.t.Helper()
	wanted := time.Now().Add(time.Millisecond)
	f.await("catch up", func(status map[string]string, asked time.Time) bool {
		require.Equal(f.t, "running", status["state"], status["error"])
		lag, err := strconv.ParseFloat(status["lag_seconds"], 64)
		require.NoError(f.t, err)
		return asked.Add(-time.Duration(lag * float64(time.Second))).After(wanted)
	})
}

// read applies the steps that are there, and returns their changes.
func (f feed) read() (changes []string) {
	f.t.Helper()
	for {
		own, found, err := f.Next()
		require.NoError(f.t, err)
		if !found {
			return changes
		}
		changes = append(changes, own...)
	}
}

// changes returns all that the feed has to say so far.
func (f feed) changes() []string {
	f.t.Helper()
	f.catchUp()
	return f.read()
}

// after runs statements while the feed is paused, and returns the changes that it then writes.
func (f feed) after(statements ...string) []string {
	f.t.Helper()
	f.do("PAUSE CHANGEFEED " + f.name)
	f.do(statements...)
	f.do("RESUME CHANGEFEED " + f.name)
	return f.changes()
}

func (f feed) fails(cause string) {
	f.t.Helper()
	status := f.await("fail", func(status map[string]string, _ time.Time) bool { return status["state"] == "failed" })
	require.Contains(f.t, status["error"], cause)
}

// gives requires that the steps so far add up to a query's rows, which hold only numbers and plain text.
func (f feed) gives(query string) {
	f.t.Helper()
	var wanted, got []string
	for _, record := range f.do(query).Records("") {
		row := feedreader.Row{}
		for name, value := range record {
			if value != "" {
				row[name] = value
			}
		}
		wanted = append(wanted, row.String())
	}
	for _, row := range f.Rows {
		got = append(got, strings.ReplaceAll(row.String(), `"`, ""))
	}
	require.Len(f.t, got, len(wanted))
	require.Equal(f.t, slices.Sorted(slices.Values(wanted)), slices.Sorted(slices.Values(got)))
}

// awaitTidy waits until the feed's folder has only its steps.
func (f feed) awaitTidy() {
	f.t.Helper()
	f.await("remove its strays", func(map[string]string, time.Time) bool {
		strays, err := f.Audit()
		require.NoError(f.t, err)
		return len(strays) == 0
	})
}

const parcels = "CREATE TABLE t (id BIGINT PRIMARY KEY, night INT, code VARCHAR(600), KEY (night))"

// night is a CSV file of rows with so many bytes in their codes.
func night(number, from, to, width int) string {
	var text strings.Builder
	text.WriteString("id,night,code\n")
	for id := from; id < to; id++ {
		fmt.Fprintf(&text, "%d,%d,c%0*d\n", id, number, width, id)
	}
	return text.String()
}
