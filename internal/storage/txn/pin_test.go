package txn

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

func TestOnlyADumpThatStillScansKeepsItsPin(t *testing.T) {
	const scans = 5 * time.Hour
	for dump, want := range map[bool]time.Duration{false: MaxAge, true: scans + MaxAge} {
		synctest.Test(t, func(t *testing.T) {
			tx, began, held := Driven(1, nil, nil), time.Now(), make(chan time.Duration, 1)
			if dump {
				tx.KeepWhileScanning()
			}
			go func() {
				tx.pin.hold(t.Context())
				held <- time.Since(began)
			}()
			for time.Since(began) < scans {
				time.Sleep(10 * time.Minute)
				rows := Iterator{pin: tx.pin, key: []byte("a row")}
				_, _, err := rows.Next(t.Context())
				require.NoError(t, err)
			}
			require.InDelta(t, want, <-held, float64(time.Minute))
		})
	}
}

func TestAPinIsTakenOnceTheMetasAreBackAndFollowsItsTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back, tx := time.Now().Add(time.Minute), Driven(1, nil, nil)
		tx.Snapshot(&schema.Table{ID: 7})
		time.AfterFunc(2*time.Minute, func() { tx.At(tx.Savepoint()).Snapshot(&schema.Table{ID: 8}) })
		time.AfterFunc(3*time.Minute, func() { tx.Snapshot(&schema.Table{ID: 7}) })
		time.AfterFunc(4*time.Minute, tx.KeepWhileScanning)
		var taken [][]schema.TableID
		open, end := context.WithCancel(t.Context())
		time.AfterFunc(5*time.Minute, end)
		var released time.Time
		tx.pin.keep(open, func(_ context.Context, tables []schema.TableID) error {
			if time.Now().Before(back) {
				return fault.New(fault.Unavailable, "no metas")
			}
			taken = append(taken, tables)
			return nil
		}, func() { released = time.Now() })
		require.Equal(t, back.Add(4*time.Minute), released, "when the transaction ends")
		require.Equal(t, [][]schema.TableID{{7}, {7, 8}, nil}, taken)
	})
}
