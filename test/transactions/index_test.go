package transactions

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const (
	createPlainTable = "CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(20))"
	createIndex      = "CREATE UNIQUE INDEX by_code ON t (code)"
	listIndexes      = "SELECT DISTINCT index_name FROM information_schema.statistics WHERE table_schema = DATABASE() ORDER BY 1"
)

func (f *fixture) requireExactIndex() {
	f.t.Helper()
	require.Equal(f.t, "OK", f.verdict("t"))
	const entries = "SELECT CONCAT(code, '=', id) FROM t %s"
	require.ElementsMatch(f.t, f.column(f.dbs[1], fmt.Sprintf(entries, "WHERE CONCAT(code, '') <> ''")),
		f.column(f.dbs[2], fmt.Sprintf(entries, "FORCE INDEX (by_code) WHERE code >= ''")))
}

func TestHarmlessWritesDuringABuild(t *testing.T) {
	for _, step := range buildSteps {
		t.Run(step, func(t *testing.T) {
			f := on(t, shared.Get(t), createPlainTable)
			f.exec(f.importOf(100))
			hook := f.Hook(step)
			build := f.background(createIndex)
			hook.Reached()
			for _, statement := range []string{
				"INSERT INTO t VALUES (101, 'new'), (102, NULL), (103, NULL)",
				"DELETE FROM t WHERE id = 1",
				"INSERT INTO t VALUES (104, 'c1')",
				"UPDATE t SET code = 'moved' WHERE id = 2",
				"UPDATE t SET code = 'c2' WHERE id = 3",
				"UPDATE t SET id = 105 WHERE id = 4",
				"REPLACE INTO t VALUES (5, 'c5')",
				"UPDATE t SET code = NULL WHERE id = 6",
				"DELETE FROM t WHERE id IN (7, 102)",
			} {
				f.exec(statement)
			}
			hook.Release()
			require.NoError(t, <-build)
			f.requireExactIndex()
			f.gives("SELECT id FROM t WHERE code IN ('c1', 'c2', 'c3', 'c4', 'c5', 'c6', 'c7') ORDER BY code", "104", "3", "105", "5")
		})
	}
}

// Each gives row 7's value to a second row, at least for a moment.
var duplicates = map[string][][]string{
	"a second row":                    {{"INSERT INTO t VALUES (101, 'c7')"}},
	"an update":                       {{"UPDATE t SET code = 'c7' WHERE id = 8"}},
	"a second row comes and goes":     {{"INSERT INTO t VALUES (101, 'c7')"}, {"DELETE FROM t WHERE id = 101"}},
	"the same, in one transaction":    {{"INSERT INTO t VALUES (101, 'c7')", "DELETE FROM t WHERE id = 101"}},
	"a second row outlives the first": {{"INSERT INTO t VALUES (101, 'c7')"}, {"DELETE FROM t WHERE id = 7"}},
}

func (f *fixture) transaction(statements []string) error {
	tx := f.begin(1)
	for _, statement := range statements {
		if err := run(tx, statement); err != nil {
			return err
		}
	}
	return tx.Commit()
}

func TestDuplicateBeforePrepareFailsTheBuild(t *testing.T) {
	for name, transactions := range duplicates {
		t.Run(name, func(t *testing.T) {
			f := on(t, shared.Get(t), createPlainTable)
			f.exec(f.importOf(100))
			hook := f.Hook("before-prepare")
			build := f.background(createIndex)
			hook.Reached()
			for _, statements := range transactions {
				require.NoError(t, f.transaction(statements))
			}
			hook.Release()
			require.Equal(t, erDuplicate, testcluster.ErrorCode(<-build))
			f.gives(listIndexes, "PRIMARY")
			f.exec("INSERT INTO t VALUES (102, 'c9')")

			f.exec("DELETE FROM t WHERE id > 100 OR id = 8")
			f.exec(createIndex)
			f.requireExactIndex()
		})
	}
}

func TestDuplicateAfterPrepareFailsTheWrite(t *testing.T) {
	f := on(t, shared.Get(t), createPlainTable)
	f.exec(f.importOf(100))
	hook := f.Hook("before-publish")
	build := f.background(createIndex)
	hook.Reached()
	for name, transactions := range duplicates {
		require.Equal(t, erRetry, testcluster.ErrorCode(f.transaction(transactions[0])), name)
	}
	hook.Release()
	require.NoError(t, <-build)
	f.requireExactIndex()
}

func TestWriterFromBeforeTheBuildMustRetry(t *testing.T) {
	f := on(t, shared.Get(t), createPlainTable)
	tx := f.begin(1)
	require.NoError(t, run(tx, "INSERT INTO t VALUES (1, 'a')"))
	f.exec(createIndex)
	require.Equal(t, erRetry, testcluster.ErrorCode(tx.Commit()))
	f.requireExactIndex()
}

func TestBuildsUnderRandomWritesAreExact(t *testing.T) {
	const rows = 3000
	f := on(t, shared.Get(t), createPlainTable)
	f.exec(f.importOf(rows))
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var writes atomic.Int64
	for writer := range 6 {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(2, uint64(writer)))
			for ctx.Err() == nil {
				// A row's values all name it, so no two rows ever share one.
				id := 1 + random.IntN(rows/10)
				statement := []string{
					"DELETE FROM t WHERE id = %[1]d AND %[2]d >= 0",
					"REPLACE INTO t VALUES (%[1]d, 'c%[1]d-%[2]d')",
					"UPDATE t SET code = IF(%[2]d = 0, NULL, 'c%[1]d') WHERE id = %[1]d",
				}[random.IntN(3)]
				if err := run(f.dbs[writer%3], fmt.Sprintf(statement, id, random.IntN(3))); testcluster.ErrorCode(err) != erRetry {
					assert.NoError(t, err)
					writes.Add(1)
				}
			}
		})
	}
	for round := range 5 {
		goal := writes.Load() + 50
		require.Eventually(t, func() bool { return writes.Load() >= goal }, time.Minute, time.Millisecond)
		if round > 0 {
			f.exec("ALTER TABLE t DROP INDEX by_code, DROP INDEX local")
		}
		f.exec("ALTER TABLE t ADD UNIQUE INDEX by_code (code), ADD INDEX local (code, id)")
		require.Equal(t, "OK", f.verdict("t"))
	}
	stop()
	writers.Wait()
	f.requireExactIndex()
}
