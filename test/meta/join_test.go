package meta

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"bulkhead/test/testcluster"
)

const clusterHeader = "X-Etcd-Cluster-ID"

func (c *cluster) raftAddr(name string) string {
	addr := netip.MustParseAddrPort(c.Member(name).Advertise)
	return netip.AddrPortFrom(addr.Addr(), addr.Port()+1).String()
}

func (c *cluster) memberTLS() *tls.Config {
	config, err := c.Local.Certs().Member()
	require.NoError(c.t, err)
	return config
}

// askMembers asks what a joining etcd asks to learn its own id. Like that one, it takes any list for an answer.
func (c *cluster) askMembers(name string) (members []membership.Member, clusterID string) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: c.memberTLS(), DisableKeepAlives: true}}
	response, err := client.Get("https://" + c.raftAddr(name) + "/members")
	require.NoError(c.t, err)
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&members) != nil {
		return nil, ""
	}
	return members, response.Header.Get(clusterHeader)
}

func (c *cluster) awaitMembers(name string, count int) (members []membership.Member, clusterID string) {
	for began := time.Now(); len(members) != count; time.Sleep(20 * time.Millisecond) {
		require.Less(c.t, time.Since(began), patience, "%s lists %v", name, members)
		members, clusterID = c.askMembers(name)
	}
	return members, clusterID
}

func TestAMetaListsTheMembersOnlyIfItIsCurrent(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 3, Nodes: 1, Shards: 2, Hooks: true})
	c.Kill("meta-1")
	joining := c.Hook("before-catching-up", "meta-1")
	c.Launch("meta-1")
	joining.Reached()
	c.awaitMembers("meta-2", 3)

	c.Freeze("meta-3")
	members, _ := c.askMembers("meta-1")
	assert.Empty(t, members, "it may still be going through the members of the past")
	members, _ = c.askMembers("meta-2")
	assert.Empty(t, members, "no majority says that it has applied the last admission")
}

// The test answers in meta-1's place, as a meta of 0.6.0 does halfway through the log: with itself twice, and no meta-2.
func TestAMetaThatWasToldNoIDJoinsAnew(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 5, Nodes: 1, Shards: 2, Hooks: true})
	c.Hook("before-removing-absent-metas", c.names...)
	c.Kill("meta-2")
	admitted, started := c.Hook("before-etcd", "meta-2"), c.Hook("before-catching-up", "meta-2")
	c.Launch("meta-2")
	admitted.Reached()
	c.Kill("meta-1")

	members, clusterID := c.awaitMembers("meta-3", 5)
	own := slices.IndexFunc(members, func(m membership.Member) bool { return m.PeerURLs[0] == "https://"+c.raftAddr("meta-2") })
	members[own].PeerURLs[0] = "https://" + c.raftAddr("meta-1")
	asked := make(chan struct{}, 1)
	routes := http.NewServeMux()
	routes.HandleFunc("/members", func(w http.ResponseWriter, _ *http.Request) {
		select {
		case asked <- struct{}{}:
		default:
		}
		w.Header().Set(clusterHeader, clusterID)
		assert.NoError(t, json.NewEncoder(w).Encode(members))
	})
	listener, err := tls.Listen("tcp", c.raftAddr("meta-1"), c.memberTLS())
	for began := time.Now(); err != nil; time.Sleep(20 * time.Millisecond) { // a killed process closes its ports last
		require.Less(t, time.Since(began), patience, err)
		listener, err = tls.Listen("tcp", c.raftAddr("meta-1"), c.memberTLS())
	}
	standIn := &http.Server{Handler: routes, ReadTimeout: patience}
	defer standIn.Close()
	go func() { _ = standIn.Serve(listener) }() // which ends with Close

	admitted.Release()
	started.Reached()
	require.Len(t, asked, 1)
	require.NoError(t, standIn.Close())
	started.Release()
	c.Launch("meta-1")
	c.requireWhole()
}
