package metarpc

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
)

func TestMetaThatWakesWithoutItsVoteIsNoVoter(t *testing.T) {
	tls := wiretest.TLS(t)
	client := wire.NewClient(tls)
	defer client.Close()
	outsiders := map[string][]string{"a": {"c"}, "b": {"c"}, "c": nil}
	listeners, peers := map[string]net.Listener{}, map[string]string{}
	for name := range outsiders {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[name], peers[name] = listener, listener.Addr().String()
	}
	for name, listener := range listeners {
		calls := wire.NewServer(tls)
		defer calls.Close()
		Describe.Handle(calls, func(context.Context, struct{}) (Status, error) {
			return Status{Name: name, Peers: peers, Quorate: true, Outsiders: outsiders[name]}, nil
		})
		RunsSteadily.Handle(calls, func(context.Context, struct{}) (bool, error) { return true, nil })
		go func() { _ = calls.Serve(listener) }()
	}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		metas, err := Survey(t.Context(), client, []string{peers["a"], peers["b"], peers["c"]})
		require.NoError(c, err)
		require.Equal(c, "c has not caught up", Unsafe(metas))
	}, time.Minute, 20*time.Millisecond)
}

func TestNeitherOfTwoMetasCanRestart(t *testing.T) {
	up := Status{Live: true, Quorate: true}
	require.Contains(t, Unsafe([]Status{up, up}), "add a third")
	require.Empty(t, Unsafe([]Status{up, up, up}))
}

func TestAClosedPortIsToldFromSilence(t *testing.T) {
	client := wire.NewClient(wiretest.TLS(t))
	defer client.Close()
	// A socket that is bound and does not listen refuses connections, and keeps other tests off its port.
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Close(socket)) }()
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := syscall.Getsockname(socket)
	require.NoError(t, err)
	addr := fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
	require.Eventually(t, func() bool { return Ask(t.Context(), client, []string{addr})[0].Refused }, 20*time.Second, 20*time.Millisecond)
}
