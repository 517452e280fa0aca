package rowqueue

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	held    = Outcome{Held: true}
	waiting = Outcome{}
)

func withQueues(t *testing.T, test func(t *testing.T, q *Queues, take func(Owner, ...Row) Outcome)) {
	synctest.Test(t, func(t *testing.T) {
		q := new(Queues)
		test(t, q, func(owner Owner, rows ...Row) Outcome {
			return q.Take(t.Context(), Request{Owner: owner, Rows: rows})
		})
		time.Sleep(2 * Lapse)
		synctest.Wait()
		require.Empty(t, q.rows, "nothing outlasts its owners")
		require.Empty(t, q.owners)
	})
}

func TestWaitersGetARowInTheirOrder(t *testing.T) {
	withQueues(t, func(t *testing.T, q *Queues, take func(Owner, ...Row) Outcome) {
		require.Equal(t, held, take(1, 7))
		require.Equal(t, held, take(1, 7, 8), "a repeat changes nothing")
		require.Equal(t, waiting, take(2, 7))
		require.Equal(t, waiting, take(3, 7))
		q.Leave(Departure{Owner: 1, Rows: []Row{7, 8}, Commit: 50})
		require.Equal(t, waiting, take(3, 7))
		require.Equal(t, Outcome{Held: true, LastCommit: 50, SureCommit: 50}, take(2, 7))
		q.Leave(Departure{Owner: 2, Rows: []Row{7}})
		require.Equal(t, Outcome{Held: true, LastCommit: 50, SureCommit: 50}, take(3, 7), "a rollback is no commit")
		require.Equal(t, held, take(3, 9))
	})
}

func TestAQuietHolderLosesItsRowButItsCommitCounts(t *testing.T) {
	withQueues(t, func(t *testing.T, q *Queues, take func(Owner, ...Row) Outcome) {
		take(1, 7)
		began := time.Now()
		for !take(2, 7).Held {
			require.LessOrEqual(t, time.Since(began), Lapse)
		}
		require.Equal(t, Lapse, time.Since(began))
		q.Leave(Departure{Owner: 1, Rows: []Row{7}, Commit: 50})
		require.Equal(t, waiting, take(3, 7), "the late one does not free what another holds")
		require.Equal(t, Outcome{Held: true, LastCommit: 50, SureCommit: 50}, take(2, 7))
	})
}

func TestTheWaitThatClosesACircleIsADeadlock(t *testing.T) {
	withQueues(t, func(t *testing.T, q *Queues, take func(Owner, ...Row) Outcome) {
		for owner := range 3 {
			take(Owner(owner), Row(owner))
		}
		require.Equal(t, waiting, take(0, 1))
		require.Equal(t, waiting, take(1, 2))
		require.Equal(t, waiting, take(9, 0), "it only waits behind them")
		require.Equal(t, Outcome{Deadlock: true}, take(2, 0))
		q.Leave(Departure{Owner: 2})
		require.Equal(t, held, take(1, 2))
	})
}

func TestNoRowHasTwoHoldersAndNobodyWaitsForALapse(t *testing.T) {
	withQueues(t, func(t *testing.T, q *Queues, take func(Owner, ...Row) Outcome) {
		var holders [5]atomic.Uint64
		var deadlocks atomic.Int64
		transact := func(owner Owner, rows []int) {
			defer q.Leave(Departure{Owner: owner})
			for _, row := range rows {
				outcome := waiting
				for began := time.Now(); outcome == waiting; outcome = take(owner, Row(row)) {
					assert.Less(t, time.Since(began), Lapse)
				}
				if outcome.Deadlock {
					deadlocks.Add(1)
					return
				}
				assert.Zero(t, holders[row].Swap(uint64(owner)))
				defer holders[row].Store(0)
				time.Sleep(time.Millisecond)
			}
		}
		var clients sync.WaitGroup
		for client := range uint64(8) {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(1, client))
				for n := range uint64(200) {
					transact(Owner(1+client+8*n), random.Perm(len(holders))[:3])
				}
			})
		}
		clients.Wait()
		require.Positive(t, deadlocks.Load())
	})
}

func TestACommitToAnotherRowOfTheSlotIsNotSure(t *testing.T) {
	withQueues(t, func(t *testing.T, q *Queues, take func(Owner, ...Row) Outcome) {
		q.Leave(Departure{Owner: 1, Rows: []Row{7}, Commit: 50})
		require.Equal(t, Outcome{Held: true, LastCommit: 50, SureCommit: 50}, take(2, 7))
		require.Equal(t, Outcome{LastCommit: 50, Held: true}, take(3, 7+commitSlots))
	})
}
