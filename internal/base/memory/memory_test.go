package memory

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const mib = 1 << 20

func running(b *Budget) *Account {
	a := b.NewAccount()
	a.SetRunning(true)
	return a
}

func TestWorkThatFitsAloneFinishesWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(10 * mib)
		var all sync.WaitGroup
		for range 50 {
			all.Go(func() {
				a := running(b)
				for kept := int64(0); kept < 9*mib; time.Sleep(time.Millisecond) {
					if err := a.Grow(t.Context(), mib/2); errors.Is(err, ErrBusy) {
						a.Shrink(kept)
						kept = 0
					} else if kept += mib / 2; err != nil {
						t.Error(err)
					}
					if b.mu.Lock(); b.used > b.limit {
						t.Errorf("%d bytes are used", b.used)
					}
					b.mu.Unlock()
				}
				a.Shrink(9 * mib)
			})
		}
		started := time.Now()
		all.Wait()
		require.Less(t, time.Since(started), patience, "nobody waited in vain")
		require.Zero(t, b.used)
		require.Empty(t, b.holders)
	})
}

func TestRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(10 * mib)
		open, other := running(b), running(b)
		require.ErrorContains(t, open.Grow(t.Context(), 11*mib), "needs more than")
		require.NoError(t, open.Grow(t.Context(), 9*mib))

		open.SetRunning(false)
		started := time.Now()
		require.ErrorIs(t, other.Grow(t.Context(), 2*mib), ErrBusy)
		require.Equal(t, longestPause, time.Since(started), "a quiet transaction is not waited for")
		require.NoError(t, other.Grow(t.Context(), step), "small statements go on")

		open.SetRunning(true)
		open.SetIdle(true)
		time.AfterFunc(time.Second, func() { open.Shrink(9 * mib) })
		require.NoError(t, other.Grow(t.Context(), 2*mib), "a result on its way is")
	})
}

func TestSlowWorkTurnsNobodyAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(16 * mib)
		slow, guest, large, small := running(b), b.NewGuest(), running(b), running(b)
		require.NoError(t, slow.Grow(t.Context(), 9*mib))
		require.True(t, guest.TryGrow(2*mib))
		time.AfterFunc(time.Hour, func() { slow.Shrink(9 * mib) })
		time.AfterFunc(2*time.Hour, func() { guest.Shrink(2 * mib) })
		started, waited := time.Now(), make(chan error)
		go func() { waited <- large.Grow(t.Context(), 15*mib) }()
		synctest.Wait()

		require.NoError(t, small.Grow(t.Context(), mib))
		require.Zero(t, time.Since(started), "a small one passes both")
		small.Shrink(mib)
		require.NoError(t, <-waited)
	})
}

func TestASlowClientTurnsNobodyAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(10 * mib)
		sending, other := running(b), running(b)
		require.NoError(t, sending.Grow(t.Context(), 6*mib))
		go func() {
			for range 100 {
				sending.SetIdle(true)
				time.Sleep(patience / 2)
				sending.SetIdle(false)
			}
			sending.Shrink(6 * mib)
		}()
		require.NoError(t, other.Grow(t.Context(), 6*mib))
	})
}

func TestIdleWorkKeepsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(10 * mib)
		open, stalled, other := running(b), running(b), running(b)
		require.NoError(t, open.Grow(t.Context(), mib))
		open.SetRunning(false)
		open.SetIdle(true) // while its answer is sent
		open.SetIdle(false)
		require.NoError(t, stalled.Grow(t.Context(), 6*mib))

		stalled.SetIdle(true)
		started := time.Now()
		require.ErrorIs(t, other.Grow(t.Context(), 5*mib), ErrBusy)
		require.Equal(t, patience, time.Since(started))
	})
}

func TestLargeCommitsTakeTurns(t *testing.T) {
	b := NewBudget(3 << 20)
	done := func(context.Context) error { return nil }
	require.NoError(t, b.NewAccount().Commit(t.Context(), 1<<30, func(ctx context.Context) error {
		brief, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		require.ErrorIs(t, b.NewAccount().Commit(brief, 1<<20, done), context.DeadlineExceeded)
		return b.NewAccount().Commit(ctx, 100, done)
	}))
	require.NoError(t, b.NewAccount().Commit(t.Context(), 1<<20, done))
}

func TestBusyOwnerOfLastingBytesHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(10 * mib)
		owner, large := running(b), running(b)
		require.NoError(t, owner.Grow(t.Context(), 2*mib))
		owner.Retain(2 * mib)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				owner.SetRunning(false)
				owner.SetRunning(true)
			}
		}()
		require.NoError(t, large.Grow(ctx, 6*mib))
		require.ErrorIs(t, large.Grow(ctx, 3*mib), ErrBusy)
		cancel()
		time.Sleep(time.Second)
	})
}

func TestNobodyWaitsForWhatAnEvictedStatementKeeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(10 * mib)
		oldest, evicted := running(b), running(b)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.NoError(t, oldest.Grow(ctx, 8*mib))
		require.NoError(t, evicted.Grow(ctx, mib))
		var tries sync.WaitGroup
		tries.Go(func() {
			for errors.Is(evicted.Grow(ctx, mib), ErrBusy) {
				evicted.Persist()
				time.Sleep(time.Second)
			}
		})
		require.ErrorIs(t, oldest.Grow(ctx, 3*mib/2), ErrBusy)
		oldest.Shrink(8 * mib)
		tries.Wait()
		require.NoError(t, ctx.Err())
	})
}

func TestAStatementKeepsItsAgeWhileItHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(10 * mib)
		long, short := running(b), running(b)
		require.NoError(t, long.Grow(t.Context(), mib))
		long.Shrink(mib) // as between two passes, or when it is evicted
		require.NoError(t, short.Grow(t.Context(), 4*mib))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.NoError(t, long.Grow(ctx, 5*mib), "only the oldest grows past half")

		long.Shrink(5 * mib)
		long.SetRunning(false)
		long.SetRunning(true)
		require.ErrorIs(t, long.Grow(ctx, 5*mib), context.DeadlineExceeded, "its next statement is the younger")
	})
}

func TestAStatementThatHasSentRowsIsNotEvictedForOneThatCanWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(10 * mib)
		oldest, sorting, streaming := running(b), running(b), running(b)
		require.NoError(t, oldest.Grow(t.Context(), mib))
		require.NoError(t, sorting.Grow(t.Context(), 3*mib))
		require.NoError(t, streaming.Grow(t.Context(), mib/4))
		require.NoError(t, oldest.Grow(t.Context(), 5*mib))
		streaming.SentRows()
		sorted, streamed := make(chan error, 1), make(chan error, 1)
		go func() {
			sorted <- sorting.Grow(t.Context(), mib)
			sorting.Shrink(3 * mib)
		}()
		go func() {
			streamed <- streaming.Grow(t.Context(), 3*mib)
			streaming.Shrink(mib / 4)
		}()
		synctest.Wait()
		require.NoError(t, oldest.Grow(t.Context(), 2*mib))
		require.ErrorIs(t, <-sorted, ErrEvicted)
		oldest.Shrink(oldest.kept)
		require.NoError(t, <-streamed)
	})
}

func TestTheOldestTakesAllWithoutEvictingTheLittleOfOneThatHasSentRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(10 * mib)
		oldest, streaming := running(b), running(b)
		require.NoError(t, oldest.Grow(t.Context(), mib))
		require.NoError(t, streaming.Grow(t.Context(), mib/4))
		streaming.SentRows()
		streamed := make(chan error, 1)
		go func() {
			streamed <- streaming.Grow(t.Context(), 5*mib)
			streaming.Shrink(mib / 4)
		}()
		synctest.Wait()
		require.NoError(t, oldest.Grow(t.Context(), 9*mib))
		oldest.Shrink(10 * mib)
		require.NoError(t, <-streamed)
	})
}
