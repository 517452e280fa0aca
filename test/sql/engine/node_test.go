package engine_test

import (
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/upload"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/gateway"
	"bulkhead/internal/sql/statement"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/txn"
)

const (
	password = "for the test"
	memory   = 256 << 20
)

// startNode starts a cluster of one node.
func startNode(t testing.TB, options ...func(*gateway.Config)) (*gateway.Gateway, *tls.Config) {
	meta := catalogtest.Start(t, catalogtest.Options{Shards: 4, Nodes: 1})
	cat := meta.Connect(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, client := wire.NewServer(meta.TLS), wire.NewClient(meta.TLS)

	id, err := cat.Join(t.Context(), placement.Node{Name: "node", Addr: listener.Addr().String(), Cores: 2, Memory: memory})
	require.NoError(t, err)
	for m, changed := cat.Map(); len(m.Shards) == 0; m, changed = cat.Map() {
		<-changed
	}
	shards, err := store.Open(store.Config{Node: id, Dir: t.TempDir(), Memory: memory, Catalog: cat, Server: server, Client: client})
	require.NoError(t, err)
	uploads, err := upload.New(upload.Config{Node: id, Dir: t.TempDir(), Catalog: cat, Server: server, Client: client})
	require.NoError(t, err)
	loads, err := bulk.New(job.Config{
		Node: id, Dir: t.TempDir(), Memory: memory, Catalog: cat, Store: shards,
		Sources: source.New(source.Config{OpenHeld: uploads.Open}), Server: server, Client: client,
	})
	require.NoError(t, err)
	loads.Recheck = statement.Recheck
	config := gateway.Config{
		Node: id, Catalog: cat, Txns: txn.NewClient(cat, client), Store: shards, Bulk: loads, Server: server, Client: client,
		Admin: admin.Config{RootPassword: password, Uploads: uploads}, TLS: pki.Public(meta.TLS), MaxStatement: 1 << 20,
	}
	for _, option := range options {
		option(&config)
	}
	g, err := gateway.New(t.Context(), config)
	require.NoError(t, err)

	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() { _ = server.Serve(listener) }()
	go func() { loads.Run(ctx); close(stopped) }()
	t.Cleanup(func() {
		g.Close()
		stop()
		<-stopped
		server.Close()
		require.NoError(t, shards.Close())
		client.Close()
	})
	return g, meta.TLS
}
