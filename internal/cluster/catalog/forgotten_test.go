package catalog_test

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
)

// directStore is a meta's store, without a catalog's repeats.
type directStore struct {
	client *wire.Client
	addr   string
}

func (s directStore) Read(ctx context.Context, q kv.Query) (kv.Result, error) {
	reply, err := metarpc.Read.Call(ctx, s.client, s.addr, metarpc.Request[kv.Query]{Body: q})
	return reply.Body, err
}

func (s directStore) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	reply, err := metarpc.Commit.Call(ctx, s.client, s.addr, metarpc.Request[kv.Commit]{Body: c})
	return reply.Body, err
}

func passOn[Req, Resp any](server *wire.Server, to directStore, method metarpc.Method[Req, Resp]) {
	method.Handle(server, func(ctx context.Context, req metarpc.Request[Req]) (metarpc.Reply[Resp], error) {
		return method.Call(ctx, to.client, to.addr, req)
	})
}

func TestMigrationWhoseReceiptHasExpiredIsUndecided(t *testing.T) {
	for name, answer := range map[string]error{"the call fails": fault.New(fault.Internal, "no reply"), "its second copy is refused": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meta := catalogtest.Start(t, catalogtest.Options{})
			table := createTable(t, meta.Connect(t))
			store := directStore{wire.NewClient(meta.TLS), meta.Addr}
			defer store.client.Close()
			relay, addr := wiretest.Serve(t, meta.TLS)
			passOn(relay, store, metarpc.Read)
			passOn(relay, store, metarpc.Sync)
			var paused atomic.Bool
			metarpc.Commit.Handle(relay, func(ctx context.Context, req metarpc.Request[kv.Commit]) (metarpc.Reply[kv.Committed], error) {
				reply, err := metarpc.Commit.Call(ctx, store.client, store.addr, req)
				if err != nil || paused.Swap(true) {
					return reply, err
				}
				_, err = kv.Update(ctx, store, func(tx *kv.Tx) error {
					for _, key := range receipts.Old(tx, math.MaxInt64) {
						receipts.Drop(tx, key, reply.Body.Revision+1)
					}
					return nil
				})
				assert.NoError(t, err)
				return metarpc.Reply[kv.Committed]{}, answer
			})
			node, err := catalog.Connect(t.Context(), catalog.Config{Metas: []string{addr}, Client: store.client, Dir: t.TempDir()})
			require.NoError(t, err)
			defer node.Close()

			err = node.Migrate(t.Context(), fence.Truncate(order.NameOf(table)), nil, time.Minute)
			require.ErrorContains(t, err, "may or may not have been made")
		})
	}
}
