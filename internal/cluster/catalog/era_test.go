package catalog_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// The metas that were given up may still serve the other node.
func TestNodeThatFollowsTheSurvivingMetaLeavesThoseThatDoNot(t *testing.T) {
	t.Parallel()
	const greet = wire.Method[struct{}, struct{}]("greet")
	meta := catalogtest.Start(t, catalogtest.Options{Nodes: 2})
	join := func(name, metaAddr string) (*catalog.Catalog, *wire.Client, string) {
		l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server, client := wire.NewServer(meta.TLS), wire.NewClient(meta.TLS)
		node, err := catalog.Connect(t.Context(), catalog.Config{Metas: []string{metaAddr}, Client: client, Dir: t.TempDir()})
		require.NoError(t, err)
		t.Cleanup(func() {
			require.NoError(t, node.Close())
			server.Close()
			client.Close()
		})
		_, err = node.Join(t.Context(), placement.Node{Name: name, Addr: l.Addr().String()})
		require.NoError(t, err)
		client.Pair(server, l.Addr().String(), 1<<20)
		node.Introduce(server)
		greet.Handle(server, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil })
		go func() { _ = server.Serve(l) }()
		return node, client, l.Addr().String()
	}
	store := directStore{wire.NewClient(meta.TLS), meta.Addr}
	defer store.client.Close()
	survivor, survivorAddr := wiretest.Serve(t, meta.TLS)
	passOn(survivor, store, metarpc.Sync)
	passOn(survivor, store, metarpc.Join)
	var founded atomic.Bool
	metarpc.Read.Handle(survivor, func(ctx context.Context, req metarpc.Request[kv.Query]) (metarpc.Reply[kv.Result], error) {
		reply, err := metarpc.Read.Call(ctx, store.client, store.addr, req)
		if founded.Load() {
			reply.Seen.Era, reply.Seen.Revision, reply.Alone = "alone", reply.Seen.Revision+1000, true
		}
		return reply, err
	})
	_, _, other := join("a", meta.Addr)
	node, client, _ := join("b", survivorAddr)
	_, err := greet.Call(t.Context(), client, other, struct{}{})
	require.NoError(t, err)

	founded.Store(true)
	_, err = node.HolderOf(t.Context(), "any lock")
	require.NoError(t, err)
	_, err = greet.Call(t.Context(), client, other, struct{}{})
	require.ErrorContains(t, err, "it follows another catalog")
}
