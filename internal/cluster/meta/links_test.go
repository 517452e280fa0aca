package meta

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

func TestNoRestartIsSafeWhileTwoMetasAreCutApart(t *testing.T) {
	const nowhere = "127.0.0.1:0"
	for name, cut := range map[string]func(*server){
		"nothing": nil,
		"calls":   func(s *server) { s.Peers["c"] = nowhere },
		"raft":    func(s *server) { s.raftURLs()["c"] = "https://" + nowhere },
	} {
		t.Run(name, func(t *testing.T) {
			tls := wiretest.TLS(t)
			client := wire.NewClient(tls)
			defer client.Close()
			listeners, peers := map[string]net.Listener{}, map[string]string{}
			for _, name := range []string{"a", "b", "c"} {
				listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
				require.NoError(t, err)
				listeners[name], peers[name] = listener, listener.Addr().String()
			}
			for name, listener := range listeners {
				s := &server{Config: Config{Name: name, Peers: map[string]string{}}, client: client}
				s.roster.Store(&roster{topology.Roster{Peers: s.Peers}, map[string]string{}})
				for peer, addr := range peers {
					s.Peers[peer], s.raftURLs()[peer] = addr, "https://"+addr
				}
				if name == "b" && cut != nil {
					cut(s)
				}
				calls := wire.NewServer(tls)
				defer calls.Close()
				metarpc.TryLinks.Handle(calls, s.tryLinks)
				metarpc.RunsSteadily.Handle(calls, runsSteadily)
				metarpc.Describe.Handle(calls, func(context.Context, struct{}) (metarpc.Status, error) {
					return metarpc.Status{Name: name, Peers: peers, Quorate: true}, nil
				})
				go func() { _ = calls.Serve(listener) }()
			}
			want := "b cannot reach c"
			if cut == nil {
				want = ""
			}
			require.EventuallyWithT(t, func(c *assert.CollectT) {
				metas, err := metarpc.Survey(t.Context(), client, []string{peers["a"], peers["b"], peers["c"]})
				require.NoError(c, err)
				require.Equal(c, want, metarpc.Unsafe(metas))
			}, time.Minute, 20*time.Millisecond)
		})
	}
}
