package transactions

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/rowqueue"
	"bulkhead/test/testcluster"
)

// commit runs statements in a transaction, which the row queues hear of.
func (f *fixture) commit(statements ...string) {
	tx := f.begin(1)
	for _, statement := range statements {
		require.NoError(f.t, run(tx, statement))
	}
	require.NoError(f.t, tx.Commit())
}

// overtaken returns a transaction whose snapshot is from before a rival's commit.
func (f *fixture) overtaken(first string, rivals ...string) *sql.Tx {
	tx := f.begin(0)
	require.NoError(f.t, run(tx, first))
	f.commit(rivals...)
	return tx
}

const readAnother = "SELECT balance FROM account WHERE id = 9"

func TestARepeatedTryLeavesNoVariableBehind(t *testing.T) {
	for query, want := range map[string]string{
		"SELECT balance INTO @v FROM account WHERE id = 0 AND balance = 100 FOR UPDATE": "1",
		"SELECT @v + balance INTO @V FROM account WHERE id = 0 FOR UPDATE":              "102",
	} {
		f := bank(t, shared.Get(t))
		tx := f.overtaken(readAnother, addOne)
		require.NoError(t, run(tx, "SET @v = 1"))
		require.NoError(t, run(tx, query))
		require.Equal(t, []string{want}, f.column(tx, "SELECT @v"), query)
		require.NoError(t, tx.Commit())
	}
}

func TestEveryWayToLockARowCatchesUp(t *testing.T) {
	for _, test := range [][2]string{
		{readAnother, "SELECT n FROM c WHERE id = 1 FOR UPDATE OF c"},
		{readAnother, "SELECT id FROM c WHERE code = 5 FOR UPDATE"},
		{readAnother, "SET @n = (SELECT n FROM c WHERE id = 1 FOR UPDATE)"},
		{"INSERT INTO log VALUES (1)", "UPDATE c SET n = n WHERE id = 1"},
	} {
		const count = "UPDATE c SET n = n + 1 WHERE id = 1"
		f := bank(t, shared.Get(t))
		f.exec("CREATE TABLE c (id INT PRIMARY KEY, code INT UNIQUE, n INT)")
		f.exec("CREATE TABLE log (n INT)")
		f.exec("INSERT INTO c VALUES (1, 5, 0)")
		tx := f.overtaken(test[0], count)
		require.NoError(t, run(tx, test[1]))
		require.Equal(t, []string{"1"}, f.column(tx, "SELECT n FROM c WHERE id = 1"), test)
		require.NoError(t, run(tx, count))
		require.NoError(t, tx.Commit(), test)
	}
}

func TestWaysNotToWaitAreRefused(t *testing.T) {
	tx := bank(t, shared.Get(t)).begin(0)
	for _, clause := range []string{"NOWAIT", "SKIP LOCKED", "OF account NOWAIT", "OF account SKIP LOCKED"} {
		require.Equal(t, 1235, testcluster.ErrorCode(run(tx, firstBalance+" FOR UPDATE "+clause)), clause)
	}
}

// The queues keep the commits of all rows in 65,536 slots, so about 50 of these 960 rows share one with a changed row.
func TestWritesOfOtherRowsDoNotMoveASnapshot(t *testing.T) {
	const batch, own, rows = 60, 960, 4500
	f := on(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, n INT)",
		"INSERT INTO t (n) VALUES (0)"+strings.Repeat(", (0)", rows-1))
	change := func(from int) string {
		ids := fmt.Sprint(from + batch)
		for id := from + 1; id < from+batch; id++ {
			ids += fmt.Sprint(",", id)
		}
		return "UPDATE t SET n = 1 WHERE id IN (" + ids + ")"
	}
	tx := f.begin(0)
	require.NoError(t, run(tx, "START TRANSACTION WITH CONSISTENT SNAPSHOT"))
	for from := own; from < rows; from += batch {
		f.commit(change(from))
	}
	for from := 0; from < own; from += batch {
		require.NoError(t, run(tx, change(from)))
	}
	require.Equal(t, []string{fmt.Sprint(own)}, f.column(tx, "SELECT SUM(n) FROM t"))
}

func TestASnapshotDoesNotMovePastASchemaThatItHasShown(t *testing.T) {
	const columns = "SELECT COUNT(*) FROM information_schema.columns WHERE table_schema = DATABASE()"
	f := bank(t, shared.Get(t))
	tx := f.begin(0)
	require.NoError(t, run(tx, readAnother))
	shown := f.column(tx, columns)
	f.exec("ALTER TABLE transfer ADD note INT")
	f.commit(addOne)
	require.NoError(t, run(tx, addOne))
	require.Equal(t, shown, f.column(tx, columns))
}

func TestPreparingNeverEndsATransaction(t *testing.T) {
	f := bank(t, shared.Get(t))
	tx, err := f.dbs[0].BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelReadCommitted})
	require.NoError(t, err)
	defer func() { _ = tx.Rollback() }()
	require.NoError(t, run(tx, addOne))
	f.exec("ALTER TABLE account ADD note INT")
	prepared, err := tx.Prepare(addOne)
	require.NoError(t, err)
	defer prepared.Close()
	require.NoError(t, run(tx, "PREPARE s FROM '"+addOne+"'"))
	require.Equal(t, erRetry, testcluster.ErrorCode(run(tx, addOne)))
	require.NoError(t, tx.Commit())
	require.Equal(t, []string{"100"}, f.column(f.begin(0), firstBalance))
}

func TestASnapshotStaysWithASchemaThatItHasShown(t *testing.T) {
	const count = "(SELECT COUNT(*) FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'transfer')"
	for _, look := range []string{"SET @c = " + count, "SELECT " + count + " INTO @c FROM account WHERE id = 9"} {
		f := bank(t, shared.Get(t))
		tx := f.begin(0)
		require.NoError(t, run(tx, readAnother))
		require.NoError(t, run(tx, look))
		f.exec("ALTER TABLE transfer ADD note INT")
		f.commit(addOne)
		require.NoError(t, run(tx, addOne))
		require.Equal(t, []string{"0"}, f.column(tx, "SELECT @c - "+count), look)
		require.NoError(t, tx.Rollback())
	}
}

func TestALongRowCatchesUpForUpdate(t *testing.T) {
	f := on(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, n INT, doc LONGTEXT)", "INSERT INTO t VALUES (1, 0, REPEAT('x', 1100000))")
	tx := f.overtaken("SELECT n FROM t WHERE id = 9", "UPDATE t SET n = 1 WHERE id = 1")
	var n int
	require.NoError(t, tx.QueryRow("SELECT n, doc FROM t WHERE id = 1 FOR UPDATE").Scan(&n, new(string)))
	require.Equal(t, 1, n)
}

func TestBackupsAndTheirLikeCommitNothing(t *testing.T) {
	c := shared.Get(t)
	f, folder := bank(t, c), c.URL("never-written")
	tx := f.begin(0)
	require.NoError(t, run(tx, addOne))
	for _, statement := range []string{
		"EXPORT INTO '" + folder + "/' FROM TABLE account", "BACKUP TABLE account TO '" + folder + "'",
		"RESTORE TABLE account AS earlier FROM '" + folder + "' WITH dry_run", "UNDO IMPORT JOB 999999",
	} {
		require.Equal(t, 1179, testcluster.ErrorCode(run(tx, statement)), statement)
	}
	require.Equal(t, []string{"101"}, f.column(tx, firstBalance))
	require.NoError(t, tx.Rollback())
	require.Equal(t, []string{"100"}, f.column(f.begin(0), firstBalance))
}

func TestADuplicateThatKeptAWriteOutMustLastUntilCommit(t *testing.T) {
	const remove = "DELETE FROM account WHERE id = 0"
	for _, statement := range []string{
		"INSERT IGNORE INTO account (id, balance) VALUES (0, 5)",
		"UPDATE IGNORE account SET id = 0 WHERE id = 1",
		"INSERT INTO account (id, balance) VALUES (0, 5)",
	} {
		f := bank(t, shared.Get(t))
		tx := f.begin(0)
		require.NoError(t, run(tx, "INSERT INTO transfer (id) VALUES (1)"))
		require.Contains(t, []int{0, 1062}, testcluster.ErrorCode(run(tx, statement)))
		f.exec(remove)
		require.Equal(t, erRetry, testcluster.ErrorCode(tx.Commit()), statement)
	}
}

func TestReadsAfterADuplicateAreLocking(t *testing.T) {
	f := bank(t, shared.Get(t))
	tx := f.begin(0)
	require.Equal(t, 1062, testcluster.ErrorCode(run(tx, "INSERT INTO account (id, balance) VALUES (0, 5)")))
	f.exec("INSERT INTO transfer (id) VALUES (1)")
	require.Empty(t, f.column(tx, "SELECT id FROM transfer"))
	require.NoError(t, run(tx, "INSERT INTO transfer (id) VALUES (2)"))
	require.Equal(t, erRetry, testcluster.ErrorCode(tx.Commit()))
}

// However long the queue, a count of rows is told only at the statement's turn, and so only one client is told 1.
func TestAWriteInALongQueueAnswersAtItsTurn(t *testing.T) {
	const clients, claim = 8, "UPDATE account SET balance = 0 WHERE id = 0 AND balance = 100"
	f := bank(t, shared.Get(t))
	for range 20 {
		f.exec("UPDATE account SET balance = 100 WHERE id = 0")
		began, holder := time.Now(), f.begin(0)
		require.NoError(t, run(holder, claim))
		told := make(chan int64)
		for range clients {
			tx := f.begin(1)
			go func() {
				count := int64(1) // an error is as wrong as a claim
				if result, err := tx.Exec(claim); err == nil {
					count, _ = result.RowsAffected()
				}
				_ = tx.Rollback()
				told <- count
			}()
		}
		time.Sleep(300 * time.Millisecond)
		require.NoError(t, holder.Commit())
		var claims int64
		for range clients {
			claims += <-told
		}
		if time.Since(began) < rowqueue.Lapse { // or else the holder may have lost its place
			require.Zero(t, claims)
			return
		}
	}
	t.Skip("the machine is too slow for a holder to keep its place")
}
