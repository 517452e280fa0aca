package meta

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// BenchmarkRushHour has 400 catalog clients make the calls of 10,000 reads and 5,000 writes a second, whether or not
// the metas keep up. The latencies are from when each was due.
func BenchmarkRushHour(b *testing.B) {
	const nodes, perSecond, length = 400, 15_000, 5 * time.Second
	c := start(b, 3)
	tls, err := c.Local.Certs().Member()
	require.NoError(b, err)
	clients := make([]*catalog.Catalog, nodes)
	for i := range clients {
		clients[i] = c.connect(catalog.Config{Metas: c.config.Metas, Client: wire.NewClient(tls), Dir: b.TempDir()})
		assert.NoError(b, actAsWrite(b, clients[i], 0))
	}
	for b.Loop() {
		before, began := c.metasCPU(), time.Now()
		took := make([]time.Duration, int(perSecond*length.Seconds()))
		var statements sync.WaitGroup
		for n := range took {
			due := began.Add(time.Duration(n) * time.Second / perSecond)
			time.Sleep(time.Until(due))
			statements.Go(func() {
				client := clients[rand.N(nodes)]
				_, _, err := client.Now(b.Context())
				if err == nil && n%3 == 0 {
					err = actAsWrite(b, client, n)
				}
				assert.NoError(b, err)
				took[n] = time.Since(due)
			})
		}
		statements.Wait()
		used := c.metasCPU()
		for i := range used {
			used[i] = (used[i] - before[i]) / time.Since(began).Seconds()
		}
		slices.Sort(took)
		b.ReportMetric(slices.Max(used), "busiest-meta-cores")
		b.ReportMetric(float64(took[len(took)*99/100].Microseconds())/1e3, "p99-ms")
	}
}

func actAsWrite(b *testing.B, client *catalog.Catalog, n int) error {
	shard := rand.N(2)
	if _, _, _, err := client.CommitStamp(b.Context(), catalog.RowLocks{Written: []uint32{rand.Uint32()}}, []metarpc.Slot{metarpc.Slot(n)}); err != nil {
		return err
	}
	client.HearCommitted(shard, placement.Position{Term: 1, Index: uint64(n + 1)})
	return client.Announce()
}

// metasCPU is in seconds.
func (c *cluster) metasCPU() (used []float64) {
	for _, m := range c.Local.Metas() {
		process, err := procfs.NewProc(m.PID)
		require.NoError(c.t, err)
		stat, err := process.Stat()
		require.NoError(c.t, err)
		used = append(used, stat.CPUTime())
	}
	return used
}
