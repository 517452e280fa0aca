// Package catalogtest runs a real meta inside a test's process.
package catalogtest

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/meta"
)

// Options size the shard map, which is made once Nodes have joined. They default to 4 shards and 1 node.
type Options struct{ Shards, Nodes int }

// Meta is a cluster's only meta. It stops when the test ends.
type Meta struct {
	Addr string
	// TLS is a member's configuration, for both ends.
	TLS *tls.Config

	sent atomic.Int64
}

// Sent is how many bytes the meta has sent to its callers.
func (m *Meta) Sent() int64 { return m.sent.Load() }

type countingListener struct {
	net.Listener
	sent *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, l.sent}, err
}

type countingConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c countingConn) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// New starts a meta and connects to it.
func New(t testing.TB) *catalog.Catalog { return Start(t, Options{}).Connect(t) }

// Start starts a meta.
func Start(t testing.TB, options Options) *Meta {
	certs := pki.Dir(t.TempDir())
	require.NoError(t, certs.Create(nil))
	config, err := certs.Member()
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	if options.Shards == 0 {
		options.Shards = 4
	}

	m := &Meta{Addr: listener.Addr().String(), TLS: config}
	dir := t.TempDir()
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() {
		done <- meta.Serve(ctx, countingListener{listener, &m.sent}, meta.Config{
			Name: "meta", Dir: dir, Certs: certs, Peers: map[string]string{"meta": m.Addr},
			Shards: options.Shards, ExpectNodes: max(1, options.Nodes),
		})
	}()
	t.Cleanup(func() {
		stop()
		require.NoError(t, <-done)
	})
	return m
}

// Connect returns a catalog for one more node, which is closed when the test ends.
func (m *Meta) Connect(t testing.TB) *catalog.Catalog {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := wire.NewClient(m.TLS)
	c, err := catalog.Connect(ctx, catalog.Config{Metas: []string{m.Addr}, Client: client, Dir: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, c.Close())
		client.Close()
	})
	return c
}
