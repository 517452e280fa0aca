//go:build testhooks

package order

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/testcluster"
	"bulkhead/test/virtual"
)

const (
	nightRows = 12_000
	// Batches have ids from here on, and meet the condition of every removal.
	firstBatchID = 1_000_000
)

type fixture struct {
	*virtual.Cluster
	t     *testing.T
	db    *sql.DB
	files int
}

// run has a night in t, which job 1 has loaded, and another in source.
func run(t *testing.T, body func(*fixture)) {
	runWith(t, []string{"write-as-job", "delete-as-job"}, body)
}

func runWith(t *testing.T, hooks []string, body func(*fixture)) {
	t.Parallel()
	virtual.Test(t, virtual.Config{}, func(t *testing.T, c *virtual.Cluster) {
		for _, hook := range hooks {
			testhook.Set(hook)
		}
		f := &fixture{Cluster: c, t: t, db: c.Nodes[0].DB("")}
		f.exec("CREATE DATABASE d")
		f.db = c.Nodes[0].DB("d")
		f.exec("CREATE TABLE t (id INT PRIMARY KEY, night INT, code VARCHAR(40), KEY (code))", "CREATE TABLE u LIKE t", "CREATE TABLE source LIKE t")
		f.exec("IMPORT INTO t FROM "+f.file(0, nightRows), "IMPORT INTO source FROM "+f.file(nightRows, nightRows))
		f.exec("SET GLOBAL bulk_rate_limit = 2000")
		body(f)
	})
}

func (f *fixture) exec(statements ...string) {
	f.t.Helper()
	for _, statement := range statements {
		_, err := f.db.Exec(statement)
		require.NoError(f.t, err, statement)
	}
}

func (f *fixture) rows(query string) []map[string]string {
	f.t.Helper()
	result, err := testcluster.Query(f.t.Context(), f.db, query)
	require.NoError(f.t, err, query)
	return result.Records("")
}

func (f *fixture) file(firstID, rows int) string {
	var text strings.Builder
	text.WriteString("id,night,code\n")
	for id := firstID; id < firstID+rows; id++ {
		fmt.Fprintf(&text, "%d,1,%x\n", id, uint64(id)*0x9E3779B97F4A7C15)
	}
	f.files++
	f.WriteFile(fmt.Sprint(f.files, ".csv"), text.String())
	return fmt.Sprintf("'file://%d.csv'", f.files)
}

// send gives a statement the time to take its place, and returns the channel of its outcome.
func (f *fixture) send(statement string) chan error {
	done := make(chan error, 1)
	go func() {
		_, err := f.db.Exec(statement)
		done <- err
	}()
	time.Sleep(2 * time.Second)
	return done
}

// sendBatches has one of each kind confirmed, and returns how many rows they brought to t.
func (f *fixture) sendBatches() int {
	kinds := []string{"", " WITH on_duplicate = 'replace'", " WITH on_duplicate = 'skip'", " WITH skip_loaded", " ALSO INTO u FROM " + f.file(firstBatchID, 1)}
	for i, rest := range kinds {
		f.exec("IMPORT INTO t FROM " + f.file(firstBatchID+i, 1) + rest)
	}
	return len(kinds)
}

// finish lifts the rate limit, and requires that every wait ends.
func (f *fixture) finish(batchRows int) {
	f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
	time.Sleep(time.Minute)
	require.Empty(f.t, f.rows("SHOW IMPORT JOBS WHERE state = 'running'"))
	require.Empty(f.t, f.rows("SHOW IMPORT QUEUE"))
	require.Len(f.t, f.rows(fmt.Sprint("SELECT id FROM t WHERE night = 1 AND id >= ", firstBatchID)), batchRows)
	require.Equal(f.t, "OK", f.rows("CHECK TABLE t")[0]["Msg_text"])
}

func TestBatchesPassALongJobAndAllThatWaitForIt(t *testing.T) {
	for name, long := range map[string]func(*fixture) string{
		"import": func(f *fixture) string { return "IMPORT INTO t FROM " + f.file(nightRows, nightRows) },
		"correction": func(f *fixture) string {
			return "IMPORT INTO t FROM " + f.file(1, nightRows) + " WITH on_duplicate = 'replace'"
		},
		"replacement": func(f *fixture) string {
			return "IMPORT INTO t FROM " + f.file(nightRows, nightRows) + " WITH replace_where = 'night = 1'"
		},
		"copy":           func(*fixture) string { return "IMPORT INTO t FROM TABLE source" },
		"update of keys": func(*fixture) string { return "UPDATE t SET id = -1 - id WHERE night = 1" },
		"delete":         func(*fixture) string { return "DELETE FROM t WHERE night = 1" },
		"undo":           func(*fixture) string { return "UNDO IMPORT JOB 1" },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(f *fixture) {
				sent := []chan error{f.send(long(f))}
				sent = append(sent, f.send("IMPORT INTO t FROM "+f.file(firstBatchID-1, 1)+" WITH replace_where = 'night = 1'"))
				sent = append(sent, f.send("UPDATE t SET night = 2 WHERE night = 1"), f.send("CREATE INDEX by_night ON t (night)"))
				batchRows := f.sendBatches()
				for i, done := range sent {
					require.Empty(f.t, done, "statement %d has ended too soon to prove anything", i)
				}
				f.finish(batchRows)
				for _, done := range sent {
					require.NoError(f.t, <-done)
				}
				require.Equal(f.t, []map[string]string{{"id": fmt.Sprint(firstBatchID - 1), "night": "2"}},
					f.rows(fmt.Sprint("SELECT id, night FROM t WHERE id < ", firstBatchID)))
			})
		})
	}
}

func TestABatchWaitsBehindWhatTakesTheNameEvenDuringABuild(t *testing.T) {
	for _, statement := range []string{"TRUNCATE t", "RENAME TABLE t TO old, u TO t", "ALTER TABLE t RENAME TO old", "DROP TABLE t", "DROP DATABASE d"} {
		t.Run(statement, func(t *testing.T) {
			run(t, func(f *fixture) {
				build, migration := f.send("CREATE UNIQUE INDEX by_code ON t (code)"), f.send(statement)
				batch := f.send("IMPORT INTO t FROM " + f.file(firstBatchID, 1))
				queue := f.rows("SHOW IMPORT QUEUE")
				require.NotEmpty(f.t, queue)
				require.Empty(f.t, batch)
				for _, waiter := range queue {
					require.Equal(f.t, "3", waiter["waiting_for"], waiter["statement"])
				}
				f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
				require.NoError(f.t, <-build)
				require.NoError(f.t, <-migration)
				if err := <-batch; strings.Contains(statement, "TRUNCATE") || strings.Contains(statement, "u TO t") {
					require.NoError(f.t, err)
					f.finish(1)
				} else {
					require.Contains(f.t, []int{1049, 1146}, testcluster.ErrorCode(err))
				}
			})
		})
	}
}

func TestNoCrowdOfOthersTakesTheBatchesSeats(t *testing.T) {
	const crowd = 20
	for name, statement := range map[string]func(f *fixture, i int) string{
		"long imports": func(f *fixture, i int) string {
			return "IMPORT INTO t FROM " + f.file(nightRows+1000*i, 1000) + " WITH detached"
		},
		"batches of keys that are going": func(f *fixture, i int) string {
			return "IMPORT INTO t FROM " + f.file(i, 1) + " WITH detached, on_duplicate = 'replace'"
		},
		"such batches for two tables": func(f *fixture, i int) string {
			return "IMPORT INTO t FROM " + f.file(i, 1) + " WITH detached, on_duplicate = 'replace' ALSO INTO u FROM " + f.file(i, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(f *fixture) {
				expiry := f.send("DELETE FROM t WHERE night = 1")
				for i := range crowd {
					f.exec(statement(f, i))
				}
				time.Sleep(5 * time.Second)
				batchRows := f.sendBatches()
				require.Greater(f.t, len(f.rows("SHOW IMPORT JOBS WHERE state = 'running'")), crowd)
				f.finish(batchRows)
				require.NoError(f.t, <-expiry)
				require.Empty(f.t, f.rows("SHOW IMPORT JOBS WHERE state <> 'succeeded'"))
				require.GreaterOrEqual(f.t, len(f.rows("SELECT id FROM t")), crowd+batchRows)
			})
		})
	}
}
