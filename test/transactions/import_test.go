package transactions

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const createTable = "CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(20), UNIQUE KEY by_code (code))"

// Both want the import's seventh row: one its primary key, and one its unique value.
var rivals = map[string]string{
	"primary key": "INSERT INTO t VALUES (7, 'mine')",
	"unique key":  "INSERT INTO t VALUES (1007, 'c7')",
}

func (f *fixture) requireOneWinner(write, load error) {
	f.t.Helper()
	if write == nil {
		require.Equal(f.t, erDuplicate, testcluster.ErrorCode(load), "%v", load)
		f.gives("SELECT COUNT(*) FROM t WHERE id < 2000", "1")
	} else {
		require.Contains(f.t, []int{erDuplicate, erRetry}, testcluster.ErrorCode(write), "%v", write)
		require.NoError(f.t, load)
		f.gives("SELECT COUNT(*) FROM t WHERE id < 2000", "100")
		f.gives("SELECT id FROM t WHERE code = 'c7'", "7")
	}
	require.Equal(f.t, "OK", f.verdict("t"))
}

// inlineAndStaged runs a test with its import's files in the shards' logs, and again with them staged as a night's are.
func inlineAndStaged(t *testing.T, test func(t *testing.T, importOf func(*fixture, int) string)) {
	t.Run("inline", func(t *testing.T) { test(t, (*fixture).importOf) })
	t.Run("staged", func(t *testing.T) { test(t, (*fixture).stagedImportOf) })
}

// stagedImportOf is importOf with a second file, whose rows have high ids and are too many for the logs.
func (f *fixture) stagedImportOf(n int) string {
	f.Hook("few-inline-loads")
	text, noise := []byte("id,code\n"), rand.New(rand.NewPCG(1, 2))
	for id := 1_000_000; id < 1_020_000; id++ {
		text = fmt.Appendf(text, "%d,%016x\n", id, noise.Uint64())
	}
	return f.importOf(n) + ", '" + f.WriteFile(f.database+"-more.csv", text) + "'"
}

func TestWriteAgainstImport(t *testing.T) {
	inlineAndStaged(t, func(t *testing.T, importOf func(*fixture, int) string) {
		for step, writeWins := range map[string]bool{"after-claim": true, "before-prepare": true, "before-publish": false, "before-link": false} {
			for name, rival := range rivals {
				t.Run(step+"/"+name, func(t *testing.T) {
					f := on(t, shared.Get(t), createTable)
					hook := f.Hook(step)
					load := f.background(importOf(f, 100))
					hook.Reached()
					f.exec("INSERT INTO t VALUES (2000, 'other')")
					tx := f.begin(1) // unlike an autocommit statement, it is not retried
					write := run(tx, rival)
					if write == nil {
						write = tx.Commit()
					}
					hook.Release()
					require.Equal(t, writeWins, write == nil, "%v", write)
					f.requireOneWinner(write, <-load)
					f.gives("SELECT code FROM t WHERE id = 2000", "other")
				})
			}
		}
	})
}

func TestLockFromBeforePrepareHoldsTheImport(t *testing.T) {
	inlineAndStaged(t, func(t *testing.T, importOf func(*fixture, int) string) {
		f := on(t, shared.Get(t), createTable)
		tx, write := f.begin(1), make(chan error)
		require.NoError(t, run(tx, rivals["unique key"]))
		committing := f.Hook("after-prewrite")
		go func() { write <- tx.Commit() }()
		committing.Reached()
		prepared := f.Hook("after-prepare")
		load := f.background(importOf(f, 100))
		prepared.Reached()
		prepared.Release()
		committing.Release()
		require.NoError(t, <-write)
		f.requireOneWinner(nil, <-load)
	})
}

func TestTransactionStraddlesPublish(t *testing.T) {
	inlineAndStaged(t, func(t *testing.T, importOf func(*fixture, int) string) {
		for name, rival := range rivals {
			t.Run(name, func(t *testing.T) {
				f := on(t, shared.Get(t), createTable)
				hook := f.Hook("before-publish")
				load := f.background(importOf(f, 100))
				hook.Reached()
				reader, writer := f.begin(1), f.begin(2)
				require.Equal(t, []string{"0"}, f.column(reader, "SELECT COUNT(*) FROM t"))
				require.NoError(t, run(writer, rival))
				hook.Release()
				require.NoError(t, <-load)

				write := writer.Commit()
				require.Equal(t, erRetry, testcluster.ErrorCode(write))
				f.requireOneWinner(write, nil)
				require.Empty(t, f.column(reader, "SELECT id FROM t"))
				require.Empty(t, f.column(reader, "SELECT id FROM t WHERE code = 'c7'"))
				require.NoError(t, reader.Commit())
			})
		}
	})
}

// A load's rows get their version as it is published, so the key's deletion buries none.
func TestKeyThatCameAndWentFailsNoImport(t *testing.T) {
	f := on(t, shared.Get(t), createTable, "CREATE TABLE source LIKE t")
	f.exec(strings.Replace(f.importOf(100), "INTO t", "INTO source", 1))
	for _, statement := range []string{"IMPORT INTO t FROM TABLE source", f.importOf(100)} {
		f.exec("TRUNCATE t")
		hook := f.Hook("before-prepare")
		load := f.background(statement)
		hook.Reached()
		f.exec(rivals["unique key"])
		f.exec("DELETE FROM t")
		hook.Release()
		require.NoError(t, <-load, statement)
		var rows int
		require.NoError(t, f.DB(1).QueryRow("SELECT COUNT(code) FROM "+f.database+".t FORCE INDEX (by_code) WHERE code > ''").Scan(&rows))
		require.Equal(t, 100, rows)
		require.Equal(t, "OK", f.verdict("t"))
	}
}

func TestReadersSeeNoneOrAllAndNeverGoBack(t *testing.T) {
	const rows = 20000
	f := on(t, shared.Get(t), createTable)
	hook := f.Hook("before-link") // so that the readers are the ones who link
	load := f.background(f.importOf(rows))
	var seen atomic.Bool
	var readers sync.WaitGroup
	for reader, query := range []string{
		"SELECT COUNT(*) FROM t",
		"SELECT COUNT(*) FROM t FORCE INDEX (by_code) WHERE code >= 'c'",
		fmt.Sprintf("SELECT COUNT(*) * %d / 4 FROM t WHERE id IN (1, 2, 3, %[1]d)", rows),
	} {
		readers.Go(func() {
			for after := 0; after < 5; {
				var count float64
				wasSeen := seen.Load()
				if !assert.NoError(t, f.dbs[reader].QueryRow(query).Scan(&count)) || !assert.True(t, count == rows || count == 0 && !wasSeen, "%s gave %v", query, count) {
					return
				}
				if count == rows {
					seen.Store(true)
					after++
				}
			}
		})
	}
	readers.Wait()
	hook.Release()
	require.NoError(t, <-load)
}

// Rows that appear after a DELETE's snapshot are phantoms, whether a statement or an import brings them.
func TestADeleteTakesAnImportForAnyOtherWrite(t *testing.T) {
	for level, code := range map[sql.IsolationLevel]int{sql.LevelRepeatableRead: 0, sql.LevelSerializable: erRetry} {
		for _, imports := range []bool{false, true} {
			f := on(t, shared.Get(t), createTable, "INSERT INTO t VALUES (2000, 'old')")
			tx, err := f.dbs[0].BeginTx(t.Context(), &sql.TxOptions{Isolation: level})
			require.NoError(t, err)
			require.NoError(t, run(tx, "DELETE FROM t WHERE id > 0"))
			if imports {
				f.exec(f.importOf(1))
			} else {
				f.exec("INSERT INTO t VALUES (1, 'c1')")
			}
			if err := tx.Commit(); code == 0 {
				require.NoError(t, err)
				f.gives("SELECT id FROM t", "1")
			} else {
				require.Equal(t, code, testcluster.ErrorCode(err))
				f.gives("SELECT id FROM t ORDER BY id", "1", "2000")
			}
		}
	}
}
