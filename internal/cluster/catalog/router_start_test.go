package catalog

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog/metarpc"
)

func TestNobodyWaitsForAMetaThatHasLongBeenSilent(t *testing.T) {
	tls := wiretest.TLS(t)
	client := wire.NewClient(tls)
	defer client.Close()
	var addrs []string
	for _, state := range []string{"silent", "waiting", "serving"} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		addrs = append(addrs, listener.Addr().String())
		if state != "silent" {
			calls := wire.NewServer(tls)
			defer calls.Close()
			metarpc.Describe.Handle(calls, func(context.Context, struct{}) (metarpc.Status, error) {
				return metarpc.Status{Quorate: state == "serving"}, nil
			})
			go func() { _ = calls.Serve(listener) }()
		}
	}
	r, err := newRouter(Config{Metas: addrs, Client: client}, &witness{})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		r.findServing(t.Context())
		_, first := r.preferred()
		metas := metarpc.AskThoseAround(t.Context(), client, addrs)
		return first == 2 && metas[0].Silence == "no sign of life" && metas[1].Live && metas[2].Live
	}, time.Minute, time.Millisecond)
}
