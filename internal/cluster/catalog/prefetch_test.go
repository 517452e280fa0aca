package catalog_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// traffic is the calls that a relay has passed on, and the bytes of their replies.
type traffic struct{ calls, bytes atomic.Int64 }

func passOnCounting[Req, Resp any](sum *traffic, relay *wire.Server, to directStore, method metarpc.Method[Req, Resp]) {
	method.Handle(relay, func(ctx context.Context, req metarpc.Request[Req]) (metarpc.Reply[Resp], error) {
		reply, err := method.Call(ctx, to.client, to.addr, req)
		encoded, _ := wire.Marshal(reply)
		sum.calls.Add(1)
		sum.bytes.Add(int64(len(encoded)))
		return reply, err
	})
}

func runBatch(t *testing.T, node *catalog.Catalog, table *schema.Table, label string) {
	ctx := t.Context()
	asked := catalog.Job{Kind: catalog.Import, Database: table.Database, TableName: table.Name, Shared: true, Label: label}
	job, _, err := node.Submit(ctx, asked)
	require.NoError(t, err)
	claimed, _, err := node.ClaimWithPlan(ctx, job.Hold(), catalog.Claim{Table: table.ID, Generation: table.Generation}, []byte("plan"))
	require.NoError(t, err)
	job = *claimed
	var staged placement.ShardSet
	staged.Add(0)
	require.NoError(t, node.Publish(ctx, job.Hold(), catalog.Publication{Staged: staged}))
	ended, err := node.Await(ctx, job.ID)
	require.NoError(t, err)
	ending, err := node.Outcome(ctx, table.ID, job.Version)
	require.NoError(t, err)
	require.Equal(t, fence.Ending{Outcome: fence.Committed, Version: ended.Version}, ending)
	require.NoError(t, node.Settle(ctx, job.ID))
	require.True(t, node.HasEnded(job.ID, job.Version))
}

func TestABatchTakesEightCallsHoweverLongTheQueueIs(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	store, other := direct(t, meta), meta.Connect(t)
	relay, addr := wiretest.Serve(t, meta.TLS)
	var sum traffic
	passOn(relay, store, metarpc.Sync)
	passOnCounting(&sum, relay, store, metarpc.Read)
	passOnCounting(&sum, relay, store, metarpc.Open)
	passOnCounting(&sum, relay, store, metarpc.Close)
	busy := createTable(t, other)
	table := busy.Clone()
	table.Name = "batches"
	table, err := other.CreateTable(t.Context(), table)
	require.NoError(t, err)
	node, err := catalog.Connect(t.Context(), catalog.Config{Metas: []string{addr}, Client: store.client, Dir: t.TempDir()})
	require.NoError(t, err)
	defer node.Close()

	batches := 0
	cost := func() (calls, bytes int64) {
		for range 3 { // the first ones learn which keys a batch reads, and bring the news
			sum.calls.Store(0)
			sum.bytes.Store(0)
			batches++
			runBatch(t, node, table, fmt.Sprint(batches))
		}
		return sum.calls.Load(), sum.bytes.Load()
	}
	calls, alone := cost()
	require.EqualValues(t, 8, calls)

	for range 100 {
		hold := submit(t, other, busy)
		_, err := kv.Update(t.Context(), store, func(tx *kv.Tx) error {
			_, err := fence.ClaimTable(tx, hold, catalog.Claim{Table: busy.ID, Generation: busy.Generation}, time.Now())
			return err
		})
		require.NoError(t, err)
	}
	calls, beside := cost()
	require.EqualValues(t, 8, calls)
	require.InEpsilon(t, alone, beside, 0.2)
}
