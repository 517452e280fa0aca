package meta

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
)

func TestAFleetsRecordsAreMadeOnceASecond(t *testing.T) {
	for nodes, want := range map[int]int{3: 100, 100: 10, 400: 5} {
		synctest.Test(t, func(t *testing.T) {
			var instants sync.Map
			var records sync.WaitGroup
			for range 100 {
				records.Go(func() {
					assert.True(t, awaitBeat(t.Context(), nodes))
					instants.Store(time.Now().UnixNano(), true)
				})
				time.Sleep(50*ms - time.Microsecond)
			}
			records.Wait()
			got := 0
			for range instants.Range {
				got++
			}
			require.Equal(t, want, got, "%d nodes", nodes)
		})
	}
}

func TestAnUnhurriedCommitThatIsGivenUpIsNotMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), ms)
		defer cancel()
		storeless := &term{session: &session{server: &server{Config: Config{ExpectNodes: 400}}}}
		_, err := storeless.commit(ctx, kv.Commit{Unhurried: true})
		require.Error(t, err)
	})
}
