package virtual

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
)

// batchCosts are those of a stream of batches, in counts that do not depend on the machine.
type batchCosts struct {
	// RoundTrips is the longest wait of a batch, in the delays of a message and its answer.
	RoundTrips    float64
	CatalogWrites int64
	Sent          wire.Traffic
}

const (
	costedNodes, costedShards = 12, 96
	costedRows                = 1000
)

// batchFile has random keys. A tenth of its rows are those of the batch that it corrects, unless that is negative.
func batchFile(number, corrects int) string {
	text := nightFile(number, costedRows)
	if corrects < 0 {
		return text
	}
	return text + strings.Join(strings.SplitAfter(nightFile(corrects, costedRows), "\n")[1:][:costedRows/10], "")
}

// costsOfBatches sends so many, evenly spaced and through the nodes in turn, once a few have opened the connections.
func costsOfBatches(t *testing.T, batches int, every, roundTrip time.Duration, correcting bool) batchCosts {
	const warm = costedNodes
	spent := Compute(t, Config{Nodes: costedNodes, Shards: costedShards}, func(t *testing.T, c *Cluster) (spent batchCosts) {
		createTable(t, c)
		send := func(number, corrects int) {
			name, options := fmt.Sprintf("batch-%d.csv", number), ""
			if c.WriteFile(name, batchFile(number, corrects)); corrects >= 0 {
				options = ", on_duplicate = 'replace'"
			}
			_, err := c.Nodes[number%costedNodes].DB("d").Exec(fmt.Sprintf("IMPORT INTO t FROM 'file://%s' WITH label = '%[1]s'%s", name, options))
			require.NoError(t, err)
		}
		for number := range warm {
			send(number, -1)
		}
		time.Sleep(20 * time.Second)
		for _, from := range c.Members() {
			for _, to := range c.Members() {
				if from != to {
					c.Delay(from, to, roundTrip/2)
				}
			}
		}
		before, writes := wire.Sent(), catalog.JobWrites()
		waits := make([]time.Duration, batches)
		var sending sync.WaitGroup
		for i := range batches {
			corrects := -1
			if correcting && i < warm {
				corrects = i
			}
			sending.Go(func() {
				began := time.Now()
				send(warm+i, corrects)
				waits[i] = time.Since(began)
			})
			time.Sleep(every)
		}
		sending.Wait()
		time.Sleep(3 * time.Second)
		spent.Sent, spent.CatalogWrites = wire.Sent().Plus(-1, before), catalog.JobWrites()-writes
		for _, wait := range waits {
			spent.RoundTrips = max(spent.RoundTrips, float64(wait)/float64(cmp.Or(roundTrip, time.Millisecond)))
		}
		require.Equal(t, (warm+batches)*costedRows, count(t, c.Nodes[0].DB("d"), "SELECT COUNT(*) FROM t"))
		return spent
	})
	t.Logf("%+v", spent)
	return spent
}

func TestABatchWithCorrectionsTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	spent := costsOfBatches(t, 1, 0, 20*time.Millisecond, true)
	require.LessOrEqual(t, spent.RoundTrips, 28.0)
	require.LessOrEqual(t, spent.CatalogWrites, int64(3), "its tick is opened, published and settled")
	require.LessOrEqual(t, spent.Sent.Messages, int64(1800))
}

func TestBatchesThatComeTogetherShareTheirWritesAndMessages(t *testing.T) {
	t.Parallel()
	const batches, ticks = 60, 8
	spent := costsOfBatches(t, batches, 50*time.Millisecond, 0, true)
	require.LessOrEqual(t, spent.CatalogWrites, int64(ticks+4), "one for each tick, and some to begin and end")
	require.LessOrEqual(t, spent.Sent.Calls, int64(35*batches))
	require.LessOrEqual(t, spent.Sent.Messages, int64(180*batches))
}
