package metarpc

import (
	"context"
	"net"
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
