package transactions

import (
	"context"
	"database/sql"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// overtake runs statements in a transaction that postpones its wait, and then has a rival commit another.
func (f *fixture) overtake(level sql.IsolationLevel, rivals string, statements ...string) *sql.Tx {
	defer f.Hook("crowded-rows", "node-1").Release()
	tx, err := f.dbs[0].BeginTx(f.t.Context(), &sql.TxOptions{Isolation: level})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = tx.Rollback() })
	for _, statement := range statements {
		require.NoError(f.t, run(tx, statement))
	}
	rival := f.begin(1)
	require.NoError(f.t, run(rival, rivals))
	require.NoError(f.t, rival.Commit())
	return tx
}

const (
	firstBalance = "SELECT balance FROM account WHERE id = 0"
	copyBalance  = "INSERT INTO line SELECT 2, balance FROM account WHERE id = 0"
)

func bankWithLines(t *testing.T) *fixture {
	f := bank(t, shared.Get(t))
	f.exec("CREATE TABLE line (id INT PRIMARY KEY AUTO_INCREMENT, n INT UNIQUE)")
	return f
}

func TestPostponedStatementsAreRepeatedAtTheirTurn(t *testing.T) {
	for _, level := range []sql.IsolationLevel{sql.LevelReadCommitted, sql.LevelRepeatableRead, sql.LevelSerializable} {
		f := bankWithLines(t)
		tx := f.overtake(level, addOne, "INSERT INTO line VALUES (1, 1)", addOne, copyBalance, addOne)
		prepared, err := tx.Prepare("UPDATE account SET balance = balance + ? WHERE id = ?")
		require.NoError(t, err)
		defer prepared.Close()
		for id, amount := range []string{"10", "20"} {
			_, err := prepared.Exec(amount, id)
			require.NoError(t, err)
		}
		require.NoError(t, tx.Commit(), level)
		f.gives("SELECT balance FROM account WHERE id < 2 ORDER BY id", "113", "120")
		f.gives("SELECT n FROM line ORDER BY n", "1", "102")
		require.Equal(t, "OK", f.verdict("line"))
	}
}

func TestARepeatedStatementKeepsItsTime(t *testing.T) {
	f := bank(t, shared.Get(t))
	f.exec("CREATE TABLE scan (id INT PRIMARY KEY, sent DATETIME(6), noted DATETIME(6) DEFAULT NOW(6))")
	const scan = "INSERT INTO scan (id, sent) VALUES (%d, NOW(6))"
	tx := f.overtake(sql.LevelRepeatableRead, addOne, addOne, fmt.Sprintf(scan, 1))
	answered := f.column(f.dbs[0], "SELECT CONCAT(NOW(6))")[0]
	require.Equal(t, []string{"1"}, f.column(tx, "SELECT NOW(6) > '"+answered+"'"))
	require.NoError(t, run(tx, fmt.Sprintf(scan, 2)))
	require.NoError(t, tx.Commit())
	f.gives("SELECT GREATEST(sent, noted) < '"+answered+"' FROM scan ORDER BY id", "1", "0")
}

func TestNothingOfAPostponedStatementShowsBeforeItsTurn(t *testing.T) {
	for name, then := range map[string]func(*fixture, *sql.Tx){
		"a read": func(f *fixture, tx *sql.Tx) {
			got := f.column(tx, "SELECT CONCAT(balance, ' ', ROW_COUNT()) FROM account WHERE id = 0")
			require.Equal(f.t, []string{"102 1"}, got)
		},
		"a variable": func(f *fixture, tx *sql.Tx) {
			require.NoError(f.t, run(tx, "SET @b = ("+firstBalance+")"))
			require.Equal(f.t, []string{"102"}, f.column(tx, "SELECT @b"))
		},
		"an insert id": func(f *fixture, tx *sql.Tx) {
			result, err := tx.Exec("UPDATE account SET balance = LAST_INSERT_ID(balance) WHERE id = 0")
			require.NoError(f.t, err)
			id, _ := result.LastInsertId()
			require.EqualValues(f.t, 102, id)
		},
		"a duplicate": func(f *fixture, tx *sql.Tx) { require.NoError(f.t, run(tx, copyBalance)) },
		"a new id": func(f *fixture, tx *sql.Tx) {
			require.NoError(f.t, run(tx, "INSERT INTO line (n) VALUES (1)"))
			require.Equal(f.t, []string{"102"}, f.column(tx, "SELECT id FROM line WHERE n = 1"))
		},
		"a savepoint": func(f *fixture, tx *sql.Tx) {
			for _, statement := range []string{"SAVEPOINT s", addOne, "ROLLBACK TO s"} {
				require.NoError(f.t, run(tx, statement))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := bankWithLines(t)
			f.exec("INSERT INTO line VALUES (101, 101)")
			tx := f.overtake(sql.LevelRepeatableRead, addOne, addOne)
			then(f, tx)
			require.NoError(t, tx.Commit())
			f.gives(firstBalance, "102")
		})
	}
}

func TestAPostponedTransactionCommitsOnlyWhatItsClientWasTold(t *testing.T) {
	const empty = "UPDATE account SET balance = balance - 100 WHERE id = 0 AND balance >= 100"
	for name, statements := range map[string][]string{
		"another count":   {empty, "INSERT INTO line VALUES (1, 1)"},
		"a later error":   {addOne, "INSERT INTO line VALUES (1, 1)", copyBalance},
		"an earlier read": {firstBalance, "UPDATE account SET balance = 101 WHERE id = 0", "INSERT INTO line VALUES (1, 1)"},
	} {
		f := bankWithLines(t)
		tx := f.overtake(sql.LevelRepeatableRead, empty, statements...)
		require.Equal(t, erRetry, testcluster.ErrorCode(tx.Commit()), name)
		f.gives(firstBalance, "0")
		f.gives("SELECT COUNT(*) FROM line", "0")
	}
}

func TestWritersThatKeepOneOrderNeverDeadlock(t *testing.T) {
	const clients, each, rows = 8, 6, 6
	f := bank(t, shared.Get(t))
	f.contend(clients, each, sql.LevelRepeatableRead, func(tx *sql.Tx, client int) (err error) {
		if client%2 == 0 { // this one takes each row as it comes to it
			err = run(tx, firstBalance+" FOR UPDATE")
		}
		for id := 0; id < rows && err == nil; id++ {
			err = run(tx, "UPDATE account SET balance = balance + 1 WHERE id = ?", id)
		}
		if err == nil {
			err = run(tx, "SELECT 1")
		}
		assert.NotContains(t, fmt.Sprint(err), "Deadlock")
		return err
	})
	f.gives(firstBalance, fmt.Sprint(100+clients*each))
}

// The next writer is told of a holder's row before that is decided. Here such holders die.
func TestACrowdedCounterCountsOnlyWhatWasCommitted(t *testing.T) {
	const clients, each = 12, 12
	t.Parallel()
	f := bank(t, testcluster.Start(t, testcluster.Options{Hooks: true}))
	var ids, confirmed atomic.Int64
	count := func(db *sql.DB) {
		tx, err := db.Begin()
		if err != nil {
			return
		}
		defer func() { _ = tx.Rollback() }()
		const record = "INSERT INTO transfer (id) VALUES (?)"
		if run(tx, addOne) == nil && run(tx, record, ids.Add(1)) == nil && tx.Commit() == nil {
			confirmed.Add(1)
		}
	}
	var running sync.WaitGroup
	var goal atomic.Int64
	goal.Store(math.MaxInt64)
	for client := range clients {
		running.Go(func() {
			for confirmed.Load() < goal.Load() && t.Context().Err() == nil {
				count(f.dbs[1+client%2])
			}
		})
	}
	for range 2 {
		stamped := f.Hook("before-decision", "node-1")
		dying, died := context.WithCancel(t.Context())
		running.Go(func() {
			for dying.Err() == nil {
				count(f.dbs[0])
			}
		})
		stamped.Reached()
		died()
		f.Kill("node-1")
		stamped.Release()
		f.Restart("node-1")
	}
	goal.Store(confirmed.Load() + each)
	running.Wait()
	f.gives("SELECT COUNT(*) + 100 FROM transfer", f.column(f.dbs[1], firstBalance)...)
	f.gives(fmt.Sprint("SELECT COUNT(*) >= ", confirmed.Load(), " FROM transfer"), "1")
}
