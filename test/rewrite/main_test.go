// Package rewrite tests the migrations that store every row anew, on real processes.
package rewrite

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

var options = testcluster.Options{Mutable: true, Shards: 4}

// The tests that share this cluster run one after another, since they set its hooks.
var shared = testcluster.Shared{Options: options}

func TestMain(m *testing.M) { shared.Main(m) }

// world is a database of a test's own.
type world struct {
	*testcluster.Cluster
	t        *testing.T
	database string
	db       *sql.DB
}

func newWorld(t *testing.T) *world { return worldIn(t, shared.Get(t)) }

// ownWorld has a cluster of its own too.
func ownWorld(t *testing.T) *world {
	t.Parallel()
	return worldIn(t, testcluster.Start(t, options))
}

func worldIn(t *testing.T, cluster *testcluster.Cluster) *world {
	database := cluster.NewDatabase()
	return &world{cluster, t, database, cluster.Open(1, database)}
}

func (w *world) exec(statements ...string) {
	w.t.Helper()
	for _, statement := range statements {
		_, err := w.db.Exec(statement)
		require.NoError(w.t, err, "%.200s", statement)
	}
}

func (w *world) query(statement string) testcluster.Result {
	w.t.Helper()
	result, err := testcluster.Query(w.t.Context(), w.db, statement)
	require.NoError(w.t, err, statement)
	return result
}

func (w *world) lines(statement string) []string {
	w.t.Helper()
	return w.query(statement).Lines(" ", "NULL")
}

func (w *world) want(statement string, lines ...string) {
	w.t.Helper()
	require.Equal(w.t, lines, w.lines(statement), statement)
}

func (w *world) record(statement string) map[string]string {
	w.t.Helper()
	return w.query(statement).Records("")[0]
}

func (w *world) refuse(statement string, texts ...string) {
	w.t.Helper()
	_, err := w.db.Exec(statement)
	for _, text := range texts {
		require.ErrorContains(w.t, err, text, statement)
	}
}

// check compares the indexes of table t with its rows.
func (w *world) check() {
	w.t.Helper()
	require.Equal(w.t, "OK", w.record("CHECK TABLE t")["Msg_text"])
}

// load returns the statement that imports a new file into t.
func (w *world) load(name string, lines ...string) string {
	return "IMPORT INTO t FROM '" + w.WriteFile(w.database+"/"+name+".csv", []byte(strings.Join(lines, "\n")+"\n")) + "'"
}

// background starts a statement, and returns the function that waits for it.
func (w *world) background(statement string) func() error {
	done := make(chan error, 1)
	go func() {
		_, err := w.db.Exec(statement)
		done <- err
	}()
	return func() error { return <-done }
}

// hold runs a statement as far as a hook. The function that it returns lets it go on, and waits for it.
func (w *world) hold(hook, statement string) (finish func() error) {
	w.t.Helper()
	held := w.Hook(hook)
	wait := w.background(statement)
	held.Reached()
	return func() error {
		held.Release()
		return wait()
	}
}

// lastRewrite returns the row of the latest such job in the database.
func (w *world) lastRewrite() (last map[string]string) {
	w.t.Helper()
	for _, job := range w.query("SHOW IMPORT JOBS").Records("") {
		isLater := len(job["job_id"]) > len(last["job_id"]) ||
			len(job["job_id"]) == len(last["job_id"]) && job["job_id"] > last["job_id"]
		if job["kind"] == "rewrite" && job["database_name"] == w.database && isLater {
			last = job
		}
	}
	require.NotNil(w.t, last)
	return last
}

func (w *world) await(what string, holds func() bool) {
	w.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		require.Less(w.t, time.Since(began), 3*time.Minute, "waiting until %s", what)
	}
}

const rescale = "ALTER TABLE t MODIFY amount DECIMAL(12,3) NOT NULL"

// createParcels makes a table t with so many rows, whose ids count from 1.
func (w *world) createParcels(rows int) {
	w.exec(`CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, code VARCHAR(20), amount DECIMAL(10,2) NOT NULL,
		UNIQUE KEY by_code (code), KEY by_amount (amount))`)
	w.exec(w.parcels("first", 1, rows))
}

// parcels returns the statement that imports those with the ids from first to last.
func (w *world) parcels(name string, first, last int) string {
	lines := []string{"id,code,amount"}
	for id := first; id <= last; id++ {
		lines = append(lines, fmt.Sprintf("%d,c%d,1.25", id, id))
	}
	return w.load(name, lines...)
}
