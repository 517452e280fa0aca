// Package sql_test checks the SQL that clients use, through real clients, on real processes.
package sql_test

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

var shared testcluster.Shared

func TestMain(m *testing.M) { shared.Main(m) }

// client is one connection, whose helpers fail the test on any surprise.
type client struct {
	*sql.Conn
	t        *testing.T
	cluster  *testcluster.Cluster
	database string
}

// connect gives a parallel test a database of its own, and runs the setup statements in it.
func connect(t *testing.T, setup ...string) client {
	t.Parallel()
	cluster := shared.Get(t)
	c := client{t: t, cluster: cluster, database: cluster.NewDatabase()}.on(1)
	c.do(setup...)
	return c
}

// on opens another connection, to the given node.
func (c client) on(node int) client { return c.from(c.cluster.Open(node, c.database)) }

// with opens another connection, with other settings of the driver.
func (c client) with(change func(*mysql.Config)) client { return c.from(c.pool(change)) }

func (c client) pool(change func(*mysql.Config)) *sql.DB {
	config, err := mysql.ParseDSN(c.cluster.DSN(1, c.database))
	require.NoError(c.t, err)
	change(config)
	connector, err := mysql.NewConnector(config)
	require.NoError(c.t, err)
	db := sql.OpenDB(connector)
	c.t.Cleanup(func() { _ = db.Close() })
	return db
}

func (c client) from(db *sql.DB) client {
	conn, err := db.Conn(c.t.Context())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	c.Conn = conn
	return c
}

func (c client) do(statements ...string) {
	c.t.Helper()
	for _, statement := range statements {
		c.exec(statement)
	}
}

func (c client) exec(statement string, args ...any) (affected, insertID int64) {
	c.t.Helper()
	result, err := c.ExecContext(c.t.Context(), statement, args...)
	require.NoError(c.t, err, "%.200s", statement)
	affected, _ = result.RowsAffected()
	insertID, _ = result.LastInsertId()
	return affected, insertID
}

func (c client) affects(want int64, statement string) {
	c.t.Helper()
	affected, _ := c.exec(statement)
	require.Equal(c.t, want, affected, statement)
}

// query returns the rows as "a,b c,d".
func (c client) query(statement string, args ...any) string {
	c.t.Helper()
	result, err := testcluster.Query(c.t.Context(), c.Conn, statement, args...)
	require.NoError(c.t, err, statement)
	return strings.Join(result.Lines(",", "NULL"), " ")
}

func (c client) gives(want, statement string, args ...any) {
	c.t.Helper()
	require.Equal(c.t, want, c.query(statement, args...), statement)
}

// fails requires an error of the given number, and returns its SQLSTATE and its message.
func (c client) fails(code uint16, statement string, args ...any) (state, message string) {
	c.t.Helper()
	_, err := c.ExecContext(c.t.Context(), statement, args...)
	return requireCode(c.t, code, err, statement)
}

func requireCode(t *testing.T, code uint16, err error, about string) (state, message string) {
	t.Helper()
	var sent *mysql.MySQLError
	require.ErrorAs(t, err, &sent, about)
	require.Equal(t, code, sent.Number, "%s: %v", about, err)
	return string(sent.SQLState[:]), sent.Message
}

// checks requires that a table's indexes agree with its rows.
func (c client) checks(table string) {
	c.t.Helper()
	report := c.query("CHECK TABLE " + table)
	require.True(c.t, strings.HasSuffix(report, ",OK"), report)
}

// fill gives a table rows 1 to count, each made by a SELECT list from its number n.
func (c client) fill(table string, count int, list string) {
	c.t.Helper()
	c.exec("INSERT INTO "+table+` WITH RECURSIVE d(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM d WHERE i < 199)
		SELECT `+list+" FROM (SELECT CAST(a.i * 200 + b.i + 1 AS SIGNED) n FROM d a, d b) s WHERE n <= ?", count)
}
