package wait

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMutexExcludesAndLetsAVirtualClockMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu Mutex
		var holders sync.WaitGroup
		began := time.Now()
		for range 10 {
			holders.Go(func() {
				mu.Lock()
				defer mu.Unlock()
				time.Sleep(time.Second)
			})
		}
		synctest.Wait()
		require.False(t, mu.TryLock())
		holders.Wait()
		require.Equal(t, 10*time.Second, time.Since(began))
		require.True(t, mu.TryLock())
	})
}
