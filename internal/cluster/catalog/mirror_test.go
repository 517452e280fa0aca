package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

func TestAPollSaysHowLongItsNodeHasRested(t *testing.T) {
	t.Parallel()
	tls := wiretest.TLS(t)
	server, addr := wiretest.Serve(t, tls)
	node, err := wire.Marshal(placement.Node{ID: 1})
	require.NoError(t, err)
	rests := make(chan time.Duration, 1)
	metarpc.Sync.Handle(server, func(ctx context.Context, r metarpc.Request[metarpc.Poll]) (reply metarpc.Reply[metarpc.Changes], _ error) {
		select {
		case rests <- r.Body.Rested:
		case <-ctx.Done():
		}
		if reply.Body.Revision = r.Body.After + 1; r.Body.After == 0 {
			reply.Body.Blocks = append(reply.Body.Blocks, metarpc.Pack([]kv.Entry{{Key: topology.NodeKey(1), Value: node, Revision: 1}}))
		}
		return reply, nil
	})
	metas, err := newRouter(Config{Client: wire.NewClient(tls), Metas: []string{addr}}, &witness{})
	require.NoError(t, err)
	c := &Catalog{life: t.Context(), metas: metas, mirror: newMirror(), silence: time.NewTicker(patience)}
	c.isolation.news = time.NewTicker(patience)
	go c.follow()
	require.Equal(t, []time.Duration{0, pacePerNode, 0}, []time.Duration{<-rests, <-rests, <-rests})
}
