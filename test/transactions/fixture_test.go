// Package transactions tests on real processes that transactions are atomic and
// isolated, also while imports and index builds run, and that space comes back.
package transactions

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/test/testcluster"
)

const (
	erDuplicate = 1062
	erRetry     = 1213
)

// Hooks hold the whole cluster, so the tests that share it run one at a time.
var shared = testcluster.Shared{Options: testcluster.Options{Hooks: true}}

func TestMain(m *testing.M) { shared.Main(m) }

// fixture is a database of its own, with a connection pool to each node.
type fixture struct {
	*testcluster.Cluster
	t        *testing.T
	database string
	dbs      []*sql.DB
}

func on(t *testing.T, c *testcluster.Cluster, statements ...string) *fixture {
	f := &fixture{Cluster: c, t: t, database: c.NewDatabase()}
	for node := 1; node <= 3; node++ {
		f.dbs = append(f.dbs, c.Open(node, f.database))
	}
	for _, statement := range statements {
		f.exec(statement)
	}
	return f
}

type execer interface {
	Exec(string, ...any) (sql.Result, error)
}

func run(db execer, statement string, args ...any) error {
	_, err := db.Exec(statement, args...)
	return err
}

func (f *fixture) exec(statement string) {
	f.t.Helper()
	require.NoError(f.t, run(f.dbs[1], statement), statement)
}

func (f *fixture) begin(node int) *sql.Tx {
	tx, err := f.dbs[node].Begin()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = tx.Rollback() })
	return tx
}

// background runs a statement, and returns the channel that gets its error.
func (f *fixture) background(statement string) <-chan error {
	done := make(chan error, 1)
	go func() { done <- run(f.dbs[0], statement) }()
	return done
}

// column returns the first column of a query's rows.
func (f *fixture) column(db sqlclient.Querier, query string) (values []string) {
	f.t.Helper()
	result, err := testcluster.Query(f.t.Context(), db, query)
	require.NoError(f.t, err, query)
	for _, row := range result.Rows {
		require.NotNil(f.t, row[0], query)
		values = append(values, *row[0])
	}
	return values
}

func (f *fixture) gives(query string, want ...string) {
	f.t.Helper()
	require.Equal(f.t, want, f.column(f.dbs[2], query), query)
}

// awaitReplicas returns once all have caught up.
func (f *fixture) awaitReplicas() {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		report, err := sqlclient.Status(f.t.Context(), f.dbs[2])
		return err == nil && report.SafeToRestart
	}, time.Minute, 100*time.Millisecond)
}

// verdict returns what CHECK TABLE says.
func (f *fixture) verdict(table string) string {
	result, err := testcluster.Query(f.t.Context(), f.dbs[2], "CHECK TABLE "+table)
	require.NoError(f.t, err)
	var messages []string
	for _, row := range result.Rows {
		messages = append(messages, *row[3])
	}
	return strings.Join(messages, "\n")
}

// importOf writes rows 1 to n, each with the code "c" + id, and returns the statement that loads them.
func (f *fixture) importOf(n int) string {
	var text strings.Builder
	text.WriteString("id,code\n")
	for id := 1; id <= n; id++ {
		fmt.Fprintf(&text, "%d,c%d\n", id, id)
	}
	return fmt.Sprintf("IMPORT INTO t FROM '%s'", f.WriteFile(f.database+".csv", []byte(text.String())))
}
