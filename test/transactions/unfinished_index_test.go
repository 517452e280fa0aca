package transactions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

var buildSteps = []string{"after-claim", "before-prepare", "before-publish", "before-link"}

// Each gives row 7's value to row 101, and then writes row 7.
var rewrites = map[string][]string{
	"update":            {"INSERT INTO t (id, code) VALUES (101, 'c7')", "UPDATE t SET n = n + 1 WHERE id = 7"},
	"replace":           {"REPLACE INTO t VALUES (101, 'c7', 0), (7, 'c7', 1)"},
	"delete and insert": {"UPDATE t SET id = 101, code = 'c7' WHERE id = 8", "DELETE FROM t WHERE id = 7", "INSERT INTO t VALUES (7, 'c7', 1)"},
	"change and back":   {"INSERT INTO t VALUES (101, 'c7', 0)", "UPDATE t SET code = 'x' WHERE id = 7", "UPDATE t SET code = 'c7' WHERE id = 7"},
	"after a savepoint": {"INSERT INTO t VALUES (101, 'c7', 0)", "SAVEPOINT s", "DELETE FROM t WHERE id = 101", "ROLLBACK TO s", "REPLACE INTO t VALUES (7, 'c7', 1)"},
}

func TestNoWriteTakesAnotherRowsUnfinishedEntry(t *testing.T) {
	for _, step := range buildSteps {
		for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
			for name, statements := range rewrites {
				t.Run(fmt.Sprint(step, "/", level, "/", name), func(t *testing.T) {
					f := on(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(20), n INT NOT NULL DEFAULT 0)",
						"INSERT INTO t (id, code) VALUES (6, 'c6'), (7, 'c7'), (8, 'c8')")
					hook := f.Hook(step)
					build := f.background(createIndex)
					hook.Reached()
					written := f.script(append(append([]string{"SET TRANSACTION ISOLATION LEVEL " + level, "BEGIN"}, statements...), "COMMIT"))
					require.Contains(t, []int{0, erRetry, erDuplicate}, testcluster.ErrorCode(written), written)
					hook.Release()

					holders := f.column(f.dbs[1], "SELECT id FROM t WHERE CONCAT(code, '') = 'c7'")
					if built := <-build; len(holders) > 1 {
						require.Equal(t, erDuplicate, testcluster.ErrorCode(built), "rows %v have one value", holders)
					} else {
						require.NoError(t, built)
						f.requireExactIndex()
					}
				})
			}
		}
	}
}

// script runs statements on one connection, up to the first error.
func (f *fixture) script(statements []string) error {
	conn, err := f.dbs[1].Conn(f.t.Context())
	require.NoError(f.t, err)
	defer conn.Close()
	for _, statement := range statements {
		if _, err := conn.ExecContext(f.t.Context(), statement); err != nil {
			_, failure := conn.ExecContext(f.t.Context(), "ROLLBACK")
			require.NoError(f.t, failure)
			return err
		}
	}
	return nil
}

func TestUnfinishedIndexDecidesNoWrite(t *testing.T) {
	for _, migration := range []string{"ADD UNIQUE INDEX by_code (code)", "ADD COLUMN c INT NOT NULL, ADD UNIQUE INDEX (c)"} {
		t.Run(migration, func(t *testing.T) {
			f := on(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(20), ref INT UNIQUE)", "INSERT INTO t VALUES (1, 'twice', 1), (2, 'twice', 2)")
			hook := f.Hook("after-claim")
			build := f.background("ALTER TABLE t " + migration)
			hook.Reached()
			f.exec("INSERT INTO t VALUES (3, 'a', 3)")
			for _, statement := range []string{
				"INSERT INTO t VALUES (4, 'a', 4)",
				"REPLACE INTO t VALUES (4, 'a', 4)",
				"INSERT IGNORE INTO t VALUES (4, 'a', 4)",
				"INSERT INTO t VALUES (4, 'a', 4) ON DUPLICATE KEY UPDATE code = 'overwritten'",
			} {
				require.Equal(t, erRetry, testcluster.ErrorCode(f.transaction([]string{statement})), statement)
			}
			// A finished index decides as ever, though the unfinished one has the value too.
			require.Equal(t, erDuplicate, testcluster.ErrorCode(f.transaction([]string{"INSERT INTO t VALUES (4, 'a', 3)"})))
			f.exec("REPLACE INTO t VALUES (5, 'a', 3)")

			waiting := f.background("REPLACE INTO t VALUES (6, 'a', 6)")
			hook.Release()
			require.Equal(t, erDuplicate, testcluster.ErrorCode(<-build))
			require.NoError(t, <-waiting)
			f.gives("SELECT CONCAT(id, code) FROM t ORDER BY id", "1twice", "2twice", "5a", "6a")
		})
	}
}
