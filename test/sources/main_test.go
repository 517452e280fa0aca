// Package sources_test imports files of every kind into real clusters, as a client would.
package sources_test

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

var shared testcluster.Shared

// Most tests only wait for the shared cluster. More than a few at once would overload it.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "6"); err != nil {
		panic(err)
	}
	shared.Main(m)
}

// client has a database of its own, and a folder of that name for its files.
type client struct {
	t       testing.TB
	cluster *testcluster.Cluster
	name    string
	db      *sql.DB
}

func connect(t testing.TB, cluster *testcluster.Cluster, statements ...string) *client {
	cluster = cluster.For(t)
	name := cluster.NewDatabase()
	c := &client{t: t, cluster: cluster, name: name, db: cluster.Open(1, name)}
	for _, statement := range statements {
		c.lines("%s", statement)
	}
	return c
}

func (c *client) write(name, content string) string {
	return c.cluster.WriteFile(c.name+"/"+name, []byte(content))
}

func (c *client) url(pattern string) string { return c.cluster.URL(c.name + "/" + pattern) }

// null is how results show NULL.
const null = "<null>"

func (c *client) query(statement string) (testcluster.Result, error) {
	return testcluster.Query(context.Background(), c.db, statement)
}

// lines runs a statement, and joins each row's values with bars.
func (c *client) lines(format string, args ...any) []string {
	c.t.Helper()
	result, err := c.query(fmt.Sprintf(format, args...))
	require.NoError(c.t, err)
	return result.Lines("|", null)
}

// job runs a statement that returns a job's row.
func (c *client) job(format string, args ...any) map[string]string {
	c.t.Helper()
	result, err := c.query(fmt.Sprintf(format, args...))
	require.NoError(c.t, err)
	require.Len(c.t, result.Rows, 1)
	return result.Records(null)[0]
}

// refused runs a statement that must fail with all of mentions in its message.
func (c *client) refused(statement string, mentions ...string) mysql.MySQLError {
	c.t.Helper()
	_, err := c.query(statement)
	failure, ok := errors.AsType[*mysql.MySQLError](err)
	require.True(c.t, ok, "%s gave %v", statement, err)
	for _, mention := range mentions {
		require.Contains(c.t, failure.Message, mention)
	}
	return *failure
}

func importOf(url, options string) string {
	if options != "" {
		options = " WITH " + options
	}
	return "IMPORT INTO t FROM '" + url + "'" + options
}

func (c *client) load(url, options string) map[string]string {
	c.t.Helper()
	return c.job("%s", importOf(url, options))
}

func (c *client) requireCount(want int) {
	c.t.Helper()
	require.Equal(c.t, []string{fmt.Sprint(want)}, c.lines("SELECT COUNT(*) FROM t"))
}

// numbered is a file of the rows from first to before end, for a table (id, note).
func numbered(first, end int) string {
	var content strings.Builder
	content.WriteString("id,note\n")
	for id := first; id < end; id++ {
		fmt.Fprintf(&content, "%d,parcel %d\n", id, id)
	}
	return content.String()
}

const notes = "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(200))"
