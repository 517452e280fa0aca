package ops

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestBatchesThatALoaderRefusesAreCounted(t *testing.T) {
	const rows, burst = 3000, 32 // which fill several ticks of so small a table
	s := newSession(t, testcluster.Start(t, testcluster.Options{Shards: 1, Hooks: true}))
	s.Hook("always-group")
	held, db := s.Hook("before-group"), s.Open(1, s.database)
	var refused atomic.Int64
	var sending sync.WaitGroup
	for i := 0; refused.Load() == 0; i++ {
		require.Less(t, i, 10*burst, "none is refused")
		if i >= burst {
			time.Sleep(time.Second / 2)
		}
		url := s.file(i*rows+1, (i+1)*rows)
		sending.Go(func() {
			if _, err := db.Exec(fmt.Sprintf("IMPORT INTO t FROM '%s'", url)); err != nil && assert.ErrorContains(t, err, "(53000)") {
				refused.Add(1)
			}
		})
	}
	held.Release()
	sending.Wait()
	_, metrics := get(t, s.Node(1), "/metrics", s.Local.MonitorPassword)
	require.Contains(t, metrics, fmt.Sprintf(`bulkhead_admission_refused_total{queue="batches"} %d`+"\n", refused.Load()))
}
