package transactions

import (
	"database/sql"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// A transaction loses its place if it is held up for some seconds, so on a crowded machine a few may still get 1213.
// These tests therefore require the right rows every time, and the waiting most of the time.

const addOne = "UPDATE account SET balance = balance + 1 WHERE id = 0"

// contend has each client commit a transaction so many times, and returns how often one had to be repeated.
func (f *fixture) contend(clients, each int, level sql.IsolationLevel, transact func(tx *sql.Tx, client int) error) int {
	once := func(client int) error {
		tx, err := f.dbs[client%len(f.dbs)].BeginTx(f.t.Context(), &sql.TxOptions{Isolation: level})
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }()
		if err := transact(tx, client); err != nil {
			return err
		}
		return tx.Commit()
	}
	var retries atomic.Int64
	var running sync.WaitGroup
	for client := range clients {
		running.Go(func() {
			for done := 0; done < each; {
				if err := once(client); testcluster.ErrorCode(err) == erRetry {
					retries.Add(1)
				} else if done++; !assert.NoError(f.t, err) {
					return
				}
			}
		})
	}
	running.Wait()
	return int(retries.Load())
}

// readAndWrite adds one to account 0 in the client, which loses an update unless the read is protected.
func readAndWrite(tx *sql.Tx, query string) error {
	var balance int
	if err := tx.QueryRow(query).Scan(&balance); err != nil {
		return err
	}
	return run(tx, "UPDATE account SET balance = ? WHERE id = 0", balance+1)
}

func after(first string, then func(*sql.Tx) error) func(*sql.Tx, int) error {
	return func(tx *sql.Tx, client int) error {
		if err := run(tx, first, client+1); err != nil {
			return err
		}
		return then(tx)
	}
}

func TestWritersOfAHotRowWaitTheirTurn(t *testing.T) {
	const clients, each = 8, 15
	update := func(tx *sql.Tx) error { return run(tx, addOne) }
	lock := func(tx *sql.Tx) error { return readAndWrite(tx, "SELECT balance FROM account WHERE id = 0 FOR UPDATE") }
	for name, test := range map[string]struct {
		level    sql.IsolationLevel
		transact func(*sql.Tx, int) error
	}{
		"update":               {sql.LevelRepeatableRead, after("SELECT ?", update)},
		"for update":           {sql.LevelRepeatableRead, after("SELECT ?", lock)},
		"after its own row":    {sql.LevelRepeatableRead, after("UPDATE account SET balance = balance + 1 WHERE id = ?", update)},
		"serializable":         {sql.LevelSerializable, after("SELECT balance FROM account WHERE id = ?", lock)},
		"read committed scans": {sql.LevelReadCommitted, after("SELECT SUM(balance) + ? FROM account", lock)},
		"upsert": {sql.LevelRepeatableRead, func(tx *sql.Tx, _ int) error {
			return run(tx, "INSERT INTO account (id, balance) VALUES (0, 0) ON DUPLICATE KEY UPDATE balance = balance + 1")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := bank(t, shared.Get(t))
			retries := f.contend(clients, each, test.level, test.transact)
			f.gives("SELECT balance FROM account WHERE id = 0", fmt.Sprint(100+clients*each))
			t.Log(retries, "retries")
			require.Less(t, retries, clients*each/2, "without a queue there are several for each commit")
			require.Equal(t, "OK", f.verdict("account"))
		})
	}
}

func TestALockedParentKeepsItsChildrenFromRacing(t *testing.T) {
	const clients, each = 6, 10
	f := bank(t, shared.Get(t))
	f.exec("CREATE TABLE line (client INT, n INT, PRIMARY KEY (client, n))")
	retries := f.contend(clients, each, sql.LevelRepeatableRead, func(tx *sql.Tx, client int) error {
		if err := run(tx, "SELECT id FROM account WHERE id = 0 FOR UPDATE"); err != nil {
			return err
		}
		return run(tx, "INSERT INTO line SELECT ?, COUNT(*) FROM line", client)
	})
	f.gives("SELECT COUNT(DISTINCT n) FROM line", fmt.Sprint(clients*each))
	require.Less(t, retries, clients*each/2)
}

func TestWaitingNeverMixesTwoSnapshots(t *testing.T) {
	for _, read := range []string{
		"SELECT balance FROM account WHERE id = 1", "SELECT MIN(balance) FROM account", "SELECT balance FROM account WHERE id > 0 LIMIT 1",
	} {
		f := bank(t, shared.Get(t))
		late, rival := f.begin(0), f.begin(1)
		require.Equal(t, []string{"100"}, f.column(late, read))
		require.NoError(t, run(rival, "UPDATE account SET balance = 50 WHERE id IN (0, 1)"))
		require.NoError(t, rival.Commit())
		require.NoError(t, run(late, addOne))
		require.Equal(t, []string{"100"}, f.column(late, read))
		require.Equal(t, erRetry, testcluster.ErrorCode(late.Commit()))
		f.gives("SELECT balance FROM account WHERE id = 0", "50")
	}
}

func TestPlainReadsAndCrossedWritesLoseNoUpdateAcrossAnElection(t *testing.T) {
	const clients, each = 6, 10
	t.Parallel()
	f := bank(t, testcluster.Start(t, testcluster.Options{}))
	var started atomic.Int64
	underway := make(chan struct{})
	transfer := func(tx *sql.Tx, client int) error {
		if started.Add(1) == clients*each/2 {
			close(underway)
		}
		steps := []func() error{
			func() error { return readAndWrite(tx, "SELECT balance FROM account WHERE id = 0") },
			func() error { return run(tx, "UPDATE account SET balance = balance - 1 WHERE id = 1") },
		}
		if err := steps[client%2](); err != nil {
			return err
		}
		return steps[1-client%2]()
	}
	var running sync.WaitGroup
	running.Go(func() { f.contend(clients, each, sql.LevelRepeatableRead, transfer) })
	<-underway
	f.Restart("meta-1")
	running.Wait()
	f.gives("SELECT balance FROM account WHERE id < 2", fmt.Sprint(100+clients*each), fmt.Sprint(100-clients*each))
}
