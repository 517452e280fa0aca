package catalog_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

func TestALateCopyOfARefusedTryTakesNoLock(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	rival, store := meta.Connect(t), direct(t, meta)
	_, err := rival.Join(t.Context(), placement.Node{Name: "rival", Machine: "rival", Addr: "127.0.0.1:1", Cores: 1})
	require.NoError(t, err)

	var first sync.Once
	late := make(chan metarpc.Request[kv.Commit], 1)
	relay, addr := wiretest.Serve(t, meta.TLS)
	passOnUntil(new(atomic.Bool), relay, store, metarpc.Read)
	passOnUntil(new(atomic.Bool), relay, store, metarpc.Sync)
	metarpc.Commit.Handle(relay, func(ctx context.Context, req metarpc.Request[kv.Commit]) (metarpc.Reply[kv.Committed], error) {
		first.Do(func() {
			late <- req
			_, err := rival.TakeLock(ctx, catalog.LockRequest{Name: "night", Token: "rival"}, 1, 0)
			assert.NoError(t, err)
		})
		return metarpc.Commit.Call(ctx, store.client, store.addr, req)
	})
	node, err := catalog.Connect(t.Context(), catalog.Config{Metas: []string{addr}, Client: store.client, Dir: t.TempDir()})
	require.NoError(t, err)
	defer node.Close()
	taken, err := node.TakeLock(t.Context(), catalog.LockRequest{Name: "night", Token: "loser"}, 1, 0)
	require.NoError(t, err)
	require.False(t, taken)

	_, err = kv.Update(t.Context(), store, func(tx *kv.Tx) error {
		for i := range 5000 { // so that the meta forgets who has lost to whom
			tx.Put("other/"+kv.Number(uint64(i)), true)
		}
		return nil
	})
	require.NoError(t, err)
	rival.ReleaseLock("night", "rival")
	_, err = metarpc.Commit.Call(t.Context(), store.client, store.addr, <-late)
	require.NoError(t, err)
	locks, err := store.Read(t.Context(), kv.Query{Span: kv.Span{Key: "lock/night"}})
	require.NoError(t, err)
	require.Empty(t, locks.Entries)
}
