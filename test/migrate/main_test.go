// Package migrate_test runs schema changes and account statements on real processes, alone and against imports.
package migrate_test

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// Hooks hold every job of a node, so the tests run one at a time.
var shared = testcluster.Shared{Options: testcluster.Options{Hooks: true}}

func TestMain(m *testing.M) { shared.Main(m) }

// world is a test's own database on the shared cluster.
type world struct {
	*testcluster.Cluster
	t        *testing.T
	database string
}

func newWorld(t *testing.T) *world {
	c := shared.Get(t)
	return &world{Cluster: c, t: t, database: c.NewDatabase()}
}

// client is one session.
type client struct {
	t    *testing.T
	conn *sql.Conn
}

func (w *world) connect(node int) client { return w.session(w.Open(node, w.database)) }

func (w *world) session(db *sql.DB) client {
	conn, err := db.Conn(w.t.Context())
	require.NoError(w.t, err)
	w.t.Cleanup(func() { _ = conn.Close() })
	return client{w.t, conn}
}

func (c client) try(query string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	_, err := c.conn.ExecContext(ctx, query)
	return err
}

func (c client) exec(queries ...string) {
	c.t.Helper()
	for _, query := range queries {
		require.NoError(c.t, c.try(query), query)
	}
}

// start runs a statement that is expected to wait.
func (c client) start(query string) <-chan error {
	done := make(chan error, 1)
	go func() { done <- c.try(query) }()
	return done
}

func (c client) refuse(query string, code uint16, mention string) {
	c.t.Helper()
	requireError(c.t, c.try(query), code, mention)
}

func requireError(t *testing.T, err error, code uint16, mention string) {
	t.Helper()
	require.Equal(t, int(code), testcluster.ErrorCode(err), "%v", err)
	require.ErrorContains(t, err, mention)
}

func (c client) table(query string) testcluster.Result {
	c.t.Helper()
	result, err := testcluster.Query(c.t.Context(), c.conn, query)
	require.NoError(c.t, err, query)
	return result
}

// text returns a query's result with commas between cells and semicolons between rows.
func (c client) text(query string) string {
	c.t.Helper()
	return strings.Join(c.table(query).Lines(",", "NULL"), ";")
}

func (c client) want(query, want string) {
	c.t.Helper()
	require.Equal(c.t, want, c.text(query), query)
}

type record = map[string]string

// records returns the rows of a query by column name, leaving out those of other databases.
func (w *world) records(c client, query string) (records []record) {
	w.t.Helper()
	for _, r := range c.table(query).Records("NULL") {
		if database, ok := r["database_name"]; !ok || database == w.database {
			records = append(records, r)
		}
	}
	return records
}

func (w *world) until(what string, done func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		require.True(w.t, time.Now().Before(deadline), "still waiting for %s", what)
	}
}

// await returns a job's row once it has ended.
func (w *world) await(c client, id string) (job record) {
	w.t.Helper()
	w.until("job "+id, func() bool {
		job = w.records(c, "SHOW IMPORT JOB "+id)[0]
		return job["state"] != "running"
	})
	return job
}

// awaitQueue returns the waiters once there are n.
func (w *world) awaitQueue(c client, n int) (waiters []record) {
	w.t.Helper()
	w.until(fmt.Sprint(n, " waiters"), func() bool {
		waiters = w.records(c, "SHOW IMPORT QUEUE")
		return len(waiters) == n
	})
	return waiters
}

func (c client) checkTable(name string) {
	c.t.Helper()
	require.Regexp(c.t, `^[^;]*,check,status,OK$`, c.text("CHECK TABLE "+name))
}

// createParcels makes the table that most tests change, with the rows 1 and 2.
func (c client) createParcels() {
	c.t.Helper()
	c.exec(`CREATE TABLE parcels (id INT PRIMARY KEY, code VARCHAR(12) NOT NULL, kg SMALLINT NOT NULL, note VARCHAR(20), KEY by_kg (kg))`,
		`INSERT INTO parcels VALUES (1, 'P1', 1, 'old'), (2, 'P2', 2, NULL)`)
}

// night writes a file of 500 parcels with ids from first, and returns the statement that imports it.
func (w *world) night(first int) string {
	csv := []byte("id,code,kg\n")
	for id := first; id < first+500; id++ {
		csv = fmt.Appendf(csv, "%d,P%d,%d\n", id, id, id%10)
	}
	return fmt.Sprintf("IMPORT INTO parcels FROM '%s'", w.WriteFile(fmt.Sprintf("%s/%d.csv", w.database, first), csv))
}

// correction is a night that needs its table to itself.
func (w *world) correction(first int) string {
	return w.night(first) + fmt.Sprintf(" WITH replace_where = 'id >= %d'", first)
}

// holdImport starts an import on node 1, and returns once it has stopped at the hook.
func (w *world) holdImport(hook string) (job string, release func()) {
	w.t.Helper()
	held := w.Hook(hook, "node-1")
	job = w.records(w.connect(1), w.night(1000)+" WITH detached")[0]["job_id"]
	held.Reached()
	return job, held.Release
}
