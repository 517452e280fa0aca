package transactions

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const accounts = 20

func bank(t *testing.T, c *testcluster.Cluster) *fixture {
	rows := make([]string, accounts)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, 100)", id)
	}
	return on(t, c, "CREATE TABLE account (id INT PRIMARY KEY, balance INT NOT NULL, KEY (balance))",
		"CREATE TABLE transfer (id BIGINT PRIMARY KEY, source INT, target INT, amount INT)",
		"INSERT INTO account VALUES "+strings.Join(rows, ","))
}

func transfer(db *sql.DB, id int64, random *rand.Rand) error {
	tx, err := db.Begin()
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	from, to, amount := random.IntN(accounts), random.IntN(accounts), 1+random.IntN(9)
	for _, statement := range []string{
		fmt.Sprintf("UPDATE account SET balance = balance - %d WHERE id = %d", amount, from),
		fmt.Sprintf("UPDATE account SET balance = balance + %d WHERE id = %d", amount, to),
		fmt.Sprintf("INSERT INTO transfer VALUES (%d, %d, %d, %d)", id, from, to, amount),
	} {
		if err := run(tx, statement); err != nil {
			return err
		}
	}
	return tx.Commit()
}

func TestTransfersKeepTheTotalWhileNodesDie(t *testing.T) {
	t.Parallel()
	f := bank(t, testcluster.Start(t, testcluster.Options{}))
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	var ids, commits atomic.Int64
	var outcomes sync.Map // the transfers whose outcome the client was told
	for client := range 6 {
		clients.Go(func() {
			db, random := f.dbs[client%3], rand.New(rand.NewPCG(1, uint64(client)))
			for ctx.Err() == nil {
				id := ids.Add(1)
				switch testcluster.ErrorCode(transfer(db, id, random)) {
				case 0:
					commits.Add(1)
					outcomes.Store(fmt.Sprint(id), true)
				case erRetry:
					outcomes.Store(fmt.Sprint(id), false)
				default:
					time.Sleep(20 * time.Millisecond)
				}
				var total int
				if db.QueryRow("SELECT SUM(balance) FROM account").Scan(&total) == nil {
					assert.Equal(t, 100*accounts, total)
				}
			}
		})
	}
	progress := func() {
		goal := commits.Load() + 50
		require.Eventually(t, func() bool { return commits.Load() >= goal }, time.Minute, 10*time.Millisecond)
	}
	progress()
	for _, node := range []string{"node-1", "node-2"} {
		f.Kill(node)
		progress()
		f.Restart(node)
		f.awaitReplicas()
	}
	stop()
	clients.Wait()

	recorded := map[string]bool{}
	for _, id := range f.column(f.dbs[2], "SELECT id FROM transfer") {
		recorded[id] = true
	}
	for id, committed := range outcomes.Range {
		require.Equal(t, committed, recorded[id.(string)], "transfer %s", id)
	}
	f.gives(`SELECT id FROM account a WHERE balance <> 100
		- (SELECT COALESCE(SUM(amount), 0) FROM transfer WHERE source = a.id)
		+ (SELECT COALESCE(SUM(amount), 0) FROM transfer WHERE target = a.id)`)
	require.Equal(t, "OK", f.verdict("account"))
}

func TestGatewayDiesInMidCommit(t *testing.T) {
	for step, total := range map[string]string{"after-prewrite": "2000", "before-decision": "2000", "before-cleanup": "2020"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			f := bank(t, testcluster.Start(t, testcluster.Options{Hooks: true}))
			hook := f.Hook(step, "node-1")
			f.background("UPDATE account SET balance = balance + 1")
			f.Kill(hook.Reached())
			f.gives("SELECT SUM(balance) FROM account", total)
			f.exec("UPDATE account SET balance = 0")
			require.Equal(t, "OK", f.verdict("account"))
		})
	}
}

func TestSlowCommitIsNotTakenForAbandoned(t *testing.T) {
	f := bank(t, shared.Get(t))
	hook := f.Hook("before-decision", "node-1")
	update := f.background("UPDATE account SET balance = balance + 1")
	hook.Reached()
	time.AfterFunc(4*time.Second, hook.Release)
	f.gives("SELECT SUM(balance) FROM account", "2020")
	require.NoError(t, <-update)
}

func TestSnapshotHoldsAndUpdatesAreNotLost(t *testing.T) {
	f := bank(t, shared.Get(t))
	tx := f.begin(0)
	require.Equal(t, []string{"100"}, f.column(tx, "SELECT balance FROM account WHERE id = 1"))
	f.exec("UPDATE account SET balance = 50")
	require.Equal(t, []string{"2000"}, f.column(tx, "SELECT SUM(balance) FROM account"))
	require.NoError(t, run(tx, "UPDATE account SET balance = balance + 1 WHERE id = 1"))
	require.Equal(t, erRetry, testcluster.ErrorCode(tx.Commit()))
	f.gives("SELECT balance FROM account WHERE id = 1", "50")
}

func TestForUpdatePreventsWriteSkew(t *testing.T) {
	for suffix, want := range map[string]int{"": 0, " FOR UPDATE": erRetry} {
		f := bank(t, shared.Get(t))
		first, second := f.begin(0), f.begin(1)
		for id, tx := range []*sql.Tx{first, second} {
			require.Len(t, f.column(tx, "SELECT balance FROM account WHERE id IN (0, 1)"+suffix), 2)
			require.NoError(t, run(tx, "UPDATE account SET balance = balance - 200 WHERE id = ?", id))
		}
		require.NoError(t, first.Commit())
		require.Equal(t, want, testcluster.ErrorCode(second.Commit()))
	}
}

func TestContendedCounterLosesNothing(t *testing.T) {
	f := bank(t, shared.Get(t))
	var clients sync.WaitGroup
	for client := range 6 {
		clients.Go(func() {
			for done := 0; done < 20; {
				if err := run(f.dbs[client%3], "UPDATE account SET balance = balance + 1 WHERE id < 3"); testcluster.ErrorCode(err) != erRetry {
					assert.NoError(t, err)
					done++
				}
			}
		})
	}
	clients.Wait()
	f.gives("SELECT balance FROM account WHERE id < 3", "220", "220", "220")
}

func TestTransactionPastTheLimitIsRefusedAndOneWithinItCommits(t *testing.T) {
	const erTooLarge = 1197
	f := on(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, code MEDIUMTEXT)")
	f.exec(f.importOf(1000))
	// The nodes' 1 GiB allows 102 MiB. At 64 MiB an autocommit write looks for a job.
	const noJob = "UPDATE IGNORE t SET code = REPEAT('x', %d) LIMIT 1000"
	require.Equal(t, erTooLarge, testcluster.ErrorCode(run(f.dbs[0], fmt.Sprintf(noJob, 110_000))))
	tx := f.begin(0)
	err := run(tx, "UPDATE t SET code = REPEAT('x', 110000) LIMIT 1000")
	require.Equal(t, erTooLarge, testcluster.ErrorCode(err))
	require.ErrorContains(t, err, "With autocommit on and no BEGIN, a statement of this kind runs as a job")
	require.NoError(t, tx.Commit())
	f.gives("SELECT MAX(LENGTH(code)) FROM t", "5")

	tx = f.begin(0)
	require.NoError(t, run(tx, "INSERT INTO t SELECT id + 1000000, REPEAT('x', 100000) FROM t"))
	err = run(tx, "INSERT INTO t VALUES (-1, REPEAT('x', 8000000))")
	require.Equal(t, erTooLarge, testcluster.ErrorCode(err))
	require.ErrorContains(t, err, "each statement commits by itself")
	require.NoError(t, tx.Commit())
	f.gives("SELECT SUM(LENGTH(code)) FROM t WHERE id >= 1000000", "100000000")

	f.exec("DELETE FROM t WHERE id >= 1000000")
	f.exec(fmt.Sprintf(noJob, 70_000))
	f.gives("SELECT SUM(LENGTH(code)) FROM t", "70000000")
}

func TestPausedGatewayCannotCommitAfterOthersGaveUpOnIt(t *testing.T) {
	t.Parallel()
	f := bank(t, testcluster.Start(t, testcluster.Options{Hooks: true}))
	tx, commit := f.begin(0), make(chan error)
	require.NoError(t, run(tx, "UPDATE account SET balance = 0"))
	hook := f.Hook("before-decision", "node-1")
	go func() { commit <- tx.Commit() }()
	f.Pause(hook.Reached())
	f.gives("SELECT SUM(balance) FROM account", "2000")
	hook.Release()
	f.Resume("node-1")
	require.Equal(t, erRetry, testcluster.ErrorCode(<-commit))
	f.gives("SELECT SUM(balance) FROM account", "2000")
}

// Replicas hold locks in memory, so a node must not send them ever more before the earlier ones are gone.
func TestALargeCommitWaitsForTheLocksOfEarlierOnesAndASmallOneDoesNot(t *testing.T) {
	t.Parallel()
	f := on(t, testcluster.Start(t, testcluster.Options{Hooks: true}), "CREATE TABLE t (id INT PRIMARY KEY, code MEDIUMTEXT)")
	f.exec(f.importOf(1000))
	// Two of these pass the 153 MiB that nodes of 1 GiB allow together.
	const large = "INSERT INTO t SELECT id + %d, REPEAT('x', 82000) FROM t WHERE id < 1000000"
	first := f.begin(0)
	require.NoError(t, run(first, fmt.Sprintf(large, 1_000_000)))
	hook := f.Hook("before-cleanup", "node-1")
	require.NoError(t, first.Commit())
	hook.Reached()

	second, commit := f.begin(0), make(chan error, 1)
	require.NoError(t, run(second, fmt.Sprintf(large, 2_000_000)))
	go func() { commit <- second.Commit() }()
	require.NoError(t, run(f.dbs[0], "INSERT INTO t VALUES (-1, 'small')"))
	require.Never(t, func() bool { return len(commit) > 0 }, 4*time.Second, 50*time.Millisecond)
	hook.Release()
	require.NoError(t, <-commit)
	f.gives("SELECT COUNT(*) FROM t", "3001")
}
