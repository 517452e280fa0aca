package catalog_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/metarpc"
)

func TestABacklogCostsTheMetasAFewCallsForEachJob(t *testing.T) {
	t.Parallel()
	const jobs = 150
	meta := catalogtest.Start(t, catalogtest.Options{})
	store := direct(t, meta)
	relay, addr := wiretest.Serve(t, meta.TLS)
	passOnUntil(new(atomic.Bool), relay, store, metarpc.Read)
	passOnUntil(new(atomic.Bool), relay, store, metarpc.Sync)
	passOnUntil(new(atomic.Bool), relay, store, metarpc.Close)
	var tries, underWay atomic.Int64
	var crowded atomic.Bool
	metarpc.Open.Handle(relay, func(ctx context.Context, req metarpc.Request[metarpc.OpenRequest]) (metarpc.Reply[metarpc.Opened], error) {
		defer underWay.Add(-1)
		if tries.Add(1); underWay.Add(1) > jobs/3 {
			crowded.Store(true)
		}
		return metarpc.Open.Call(ctx, store.client, store.addr, req)
	})
	other := meta.Connect(t)
	require.NoError(t, other.Set(t.Context(), func(s *catalog.Settings) { s.StallLimit = time.Hour }))
	table := createTable(t, other)
	holder := holdAlone(t, other, table)
	node, err := catalog.Connect(t.Context(), catalog.Config{Metas: []string{addr}, Client: store.client, Dir: t.TempDir()})
	require.NoError(t, err)
	defer node.Close()

	var holds []catalog.Hold
	for range jobs {
		holds = append(holds, submit(t, other, table))
	}
	var waiters errgroup.Group
	for _, hold := range holds {
		waiters.Go(func() error {
			if _, _, err := node.Claim(t.Context(), hold, catalog.Claim{Table: table.ID, Generation: table.Generation}); err != nil {
				return err
			}
			return other.Cancel(t.Context(), hold.Job)
		})
		waiters.Go(func() error {
			_, err := node.Await(t.Context(), hold.Job)
			return err
		})
	}
	awaitWaiters(t, other, jobs)
	require.NoError(t, other.Cancel(t.Context(), holder.ID))
	require.NoError(t, waiters.Wait())
	require.Less(t, tries.Load(), int64(5*jobs))
	require.False(t, crowded.Load())
}
