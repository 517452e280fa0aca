package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog/confirmed"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

func TestACommitIsNotToldToTheElectedMetaWhileTheOthersAnswer(t *testing.T) {
	t.Parallel()
	tls := wiretest.TLS(t)
	config := Config{Client: wire.NewClient(tls)}
	var told [3]atomic.Int64
	for i := range told {
		server, addr := wiretest.Serve(t, tls)
		config.Metas = append(config.Metas, addr)
		metarpc.TellConfirmed.Handle(server, func(context.Context, confirmed.News) (int, error) {
			told[i].Add(1)
			return 1, nil
		})
		require.True(t, config.Client.Liveness(addr).Answers(t.Context(), patience))
	}
	metas, err := newRouter(config, &witness{})
	require.NoError(t, err)
	c := &Catalog{life: t.Context(), metas: metas, mirror: newMirror()}
	crowd := fence.NewState() // so large that no round lasts until its hedge
	crowd.Map = &placement.Map{Nodes: map[placement.NodeID]placement.Node{}}
	for id := range placement.NodeID(5 * time.Second / hedgePerNode) {
		crowd.Map.Nodes[id] = placement.Node{}
	}
	c.mirror.state.Store(crowd)
	c.herald.quickest = []string{config.Metas[0], config.Metas[1]}
	for range 20 {
		require.NoError(t, c.tellMostMetas(confirmed.News{}))
	}
	require.Equal(t, []int64{0, 20, 20}, []int64{told[0].Load(), told[1].Load(), told[2].Load()})
}

func TestTheElectedMetaIsNotSparedForOneThatIsSilentOrWasJustOutrun(t *testing.T) {
	addrs, now := []string{"elected", "quick", "other"}, time.Now()
	begins := func(h *herald, at time.Time, heard bool) []string {
		h.quickest = []string{"elected", "quick"}
		h.spare("elected", addrs, at, func(string) bool { return heard })
		return h.quickest
	}
	h := new(herald)
	require.Contains(t, begins(h, now, false), "elected")
	require.Equal(t, []string{"other", "quick"}, begins(h, now, true))
	require.Contains(t, begins(h, now.Add(shunFor/2), true), "elected")
	require.NotContains(t, begins(h, now.Add(shunFor), true), "elected")
}
