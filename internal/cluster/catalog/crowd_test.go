package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// A meta that is busy with a thousand nodes would be finished by each asking all three.
// So would one that they have yet to hear from.
func TestBusyMetaOfALargeClusterIsAskedOnce(t *testing.T) {
	t.Parallel()
	for nodes, wantAsked := range map[int64]int64{3: 3, 1000: 1, 0: 1} {
		tls := wiretest.TLS(t)
		config := Config{Client: wire.NewClient(tls), Dir: t.TempDir()}
		var asked atomic.Int64
		for range 3 {
			server, addr := wiretest.Serve(t, tls)
			config.Metas = append(config.Metas, addr)
			metarpc.Read.Handle(server, func(context.Context, metarpc.Request[kv.Query]) (metarpc.Reply[kv.Result], error) {
				asked.Add(1)
				time.Sleep(4 * hedgeAfter)
				return metarpc.Reply[kv.Result]{}, nil
			})
		}
		r, err := newRouter(config, &witness{})
		require.NoError(t, err)
		r.joined.Store(nodes)
		_, err = r.Read(t.Context(), kv.Query{})
		require.NoError(t, err)
		require.Equal(t, wantAsked, asked.Load(), "%d nodes", nodes)
	}
}
