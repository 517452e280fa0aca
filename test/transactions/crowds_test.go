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

	"bulkhead/test/testcluster"
)

const firstBalance = "SELECT balance FROM account WHERE id = 0"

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

// The next writer gets a row before its holder's commit is decided. Here such holders die.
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
