// Package transactions tests on real processes that transactions are atomic and
// isolated, also while imports and index builds run, and that space comes back.
package transactions

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/testcluster"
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

type querier interface {
	Query(string, ...any) (*sql.Rows, error)
}

// column returns the first column of a query's rows.
func (f *fixture) column(db querier, query string) (values []string) {
	f.t.Helper()
	rows, err := db.Query(query)
	require.NoError(f.t, err, query)
	defer rows.Close()
	for rows.Next() {
		var value string
		require.NoError(f.t, rows.Scan(&value))
		values = append(values, value)
	}
	require.NoError(f.t, rows.Err())
	return values
}

func (f *fixture) gives(query string, want ...string) {
	f.t.Helper()
	require.Equal(f.t, want, f.column(f.dbs[2], query), query)
}

// verdict returns what CHECK TABLE says.
func (f *fixture) verdict(table string) string {
	rows, err := f.dbs[2].Query("CHECK TABLE " + table)
	require.NoError(f.t, err)
	defer rows.Close()
	var messages []string
	for rows.Next() {
		var ignored, text string
		require.NoError(f.t, rows.Scan(&ignored, &ignored, &ignored, &text))
		messages = append(messages, text)
	}
	require.NoError(f.t, rows.Err())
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

// code returns an error's MySQL number, 0 for nil, and -1 for any other error.
func code(err error) int {
	if server, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return int(server.Number)
	} else if err != nil {
		return -1
	}
	return 0
}
