package wire_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
)

func TestOnlyTheLatestProcessOfTheSameEraIsHeard(t *testing.T) {
	config := wiretest.TLS(t)
	clientOf := func(who wire.Identity) *wire.Client {
		client := wire.NewClient(config)
		client.Identify(func() wire.Identity { return who }, func(node uint32) uint64 { return map[uint32]uint64{3: 7}[node] })
		t.Cleanup(client.Close)
		return client
	}
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, addr := wire.NewServer(config), l.Addr().String()
	clientOf(wire.Identity{Era: "now", Node: 1, Start: 1}).Pair(server, addr, 1<<20)
	echoes(server)
	go func() { _ = server.Serve(l) }()
	defer server.Close()
	requireRefused := func(client *wire.Client) {
		t.Helper()
		_, err := echo.Call(t.Context(), client, addr, "hello")
		require.ErrorIs(t, err, wire.ErrUnreachable)
	}

	old := clientOf(wire.Identity{Era: "now", Node: 2, Start: 1})
	requireEcho(t, old, addr)
	requireRefused(clientOf(wire.Identity{Era: "other", Node: 2, Start: 9}))
	requireEcho(t, old, addr)

	requireEcho(t, clientOf(wire.Identity{Era: "now", Node: 2, Start: 2}), addr)
	requireRefused(old)
	requireRefused(clientOf(wire.Identity{Era: "now", Node: 2, Start: 1}))
	requireRefused(clientOf(wire.Identity{Era: "now", Node: 3, Start: 6}))
}
