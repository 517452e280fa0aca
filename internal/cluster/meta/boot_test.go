package meta

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

func waiting(name string, term, index uint64) metarpc.Status {
	return metarpc.Status{Name: name, Live: true, Phase: metarpc.Waiting, Copy: metarpc.Copy{Log: metarpc.LogPosition{LastTerm: term, LastIndex: index}}}
}

func full(s metarpc.Status) metarpc.Status {
	s.Full = true
	return s
}

func voting(name string) metarpc.Status {
	return metarpc.Status{Name: name, Live: true, Phase: metarpc.Voting}
}

func silent(name string) metarpc.Status { return metarpc.Status{Name: name} }

func TestFounder(t *testing.T) {
	for _, c := range []struct {
		why, want string
		givenUp   []string
		metas     []metarpc.Status
	}{
		{"a tie goes to the first", "a", nil, []metarpc.Status{waiting("a", 0, 0), waiting("b", 0, 0)}},
		{"the term counts before the index", "b", nil, []metarpc.Status{waiting("a", 2, 90), waiting("b", 3, 41), waiting("c", 3, 40)}},
		{"or to the first that has room", "b", nil, []metarpc.Status{full(waiting("a", 2, 9)), waiting("b", 2, 9)}},
		{"but a full disk may have more", "a", nil, []metarpc.Status{full(waiting("a", 2, 9)), waiting("b", 2, 8)}},
		{"a silent one may have more", "", nil, []metarpc.Status{waiting("a", 2, 9), waiting("b", 2, 9), silent("c")}},
		{"a running one may have more", "", []string{"b"}, []metarpc.Status{waiting("a", 2, 9), voting("b")}},
		{"nobody waits for one that was given up", "a", []string{"b"}, []metarpc.Status{waiting("a", 2, 9), silent("b")}},
		{"but it counts if it answers", "b", []string{"b"}, []metarpc.Status{waiting("a", 2, 9), waiting("b", 2, 10)}},
	} {
		got, _ := founder(c.metas, c.givenUp)
		require.Equal(t, c.want, got, c.why)
	}
}

func TestQuorumLost(t *testing.T) {
	all := []string{"a", "b", "c"}
	cut := []metarpc.Status{voting("a"), waiting("b", 1, 1), silent("c")}
	require.False(t, quorumLost(cut, all, nil), "c may only be paused")
	require.True(t, quorumLost(cut, all, []string{"c"}))
	require.True(t, quorumLost(cut, []string{"a", "b"}, nil))
	require.True(t, quorumLost([]metarpc.Status{voting("a"), waiting("b", 1, 1), waiting("c", 0, 0)}, all, nil))

	restarted := metarpc.Status{Name: "b", Live: true, Phase: metarpc.Starting}
	require.False(t, quorumLost([]metarpc.Status{voting("a"), restarted}, []string{"a", "b"}, nil), "b may be founding the catalog")
	restarted.Checking = true
	require.True(t, quorumLost([]metarpc.Status{voting("a"), restarted}, []string{"a", "b"}, nil))
}

func TestLeases(t *testing.T) {
	var l chart
	renew := func(process topology.Lease, now time.Duration, brief bool) uint64 {
		number, _ := l.polled(metarpc.Poll{Lease: process, Brief: brief}, now, time.Time{})
		return number
	}
	node := placement.Node{ID: 1, Incarnation: 7, Live: true}
	key := topology.Lease{Node: 1, Incarnation: 7}
	at := func(seconds int) [2]bool {
		nodes := map[placement.NodeID]placement.Node{1: node}
		verdict := l.examine(examination{nodes: nodes, now: time.Duration(seconds) * time.Second, rebuildAfter: time.Minute})[1]
		node.Live, node.Away = verdict.live, verdict.away
		return [2]bool{node.Live, node.Away}
	}
	live, lost, away := [2]bool{true, false}, [2]bool{}, [2]bool{false, true}
	require.Equal(t, live, at(0))
	renew(topology.Lease{Node: 1, Incarnation: 6}, 5*time.Second, false)
	require.Equal(t, [][2]bool{live, lost, lost, away}, [][2]bool{at(3), at(4), at(63), at(64)})

	first := renew(key, 100*time.Second, false)
	second := renew(key, 101*time.Second, false)
	l.hungUp(key, first, 101*time.Second)
	require.Equal(t, live, at(103), "it had polled again")
	l.hungUp(key, second, 103*time.Second)
	require.Equal(t, lost, at(104))

	renew(key, 150*time.Second, true)
	require.Equal(t, [][2]bool{live, lost}, [][2]bool{at(152), at(153)}, "a coordinator is missed sooner")

	l.nodes = 400
	renew(key, 200*time.Second, false)
	require.Equal(t, [][2]bool{live, lost}, [][2]bool{at(209), at(210)}, "a crowd gets longer")
}

func TestBadConfigIsRefused(t *testing.T) {
	peers := map[string]string{"a": "127.0.0.1:0"}
	for _, config := range []Config{
		{Name: "b", Peers: peers, ExpectNodes: 1},
		{Name: "a", Peers: peers},
		{Name: "a", Peers: peers, ExpectNodes: 1, Shards: placement.MostShards + 1},
		{Name: "a", Peers: map[string]string{"a": "127.0.0.1:0", "b": "127.0.0.1:0"}, ExpectNodes: 1},
	} {
		err := Run(context.Background(), config)
		require.True(t, fault.Is(err, fault.BadInput), err)
	}
}

// Whether a disk has room changes while its meta waits, so each of two may find itself the better.
func TestTwoMetasThatChooseThemselvesDoNotBothFound(t *testing.T) {
	certs := pki.Dir(t.TempDir())
	require.NoError(t, certs.Create(nil))
	config, err := certs.Member()
	require.NoError(t, err)
	rival, rivalAddr := wiretest.Serve(t, config)
	own, ownAddr := wiretest.Serve(t, config)
	b, _, err := newServer(Config{Name: "b", Dir: t.TempDir(), Certs: certs, ExpectNodes: 1, Peers: map[string]string{"a": rivalAddr, "b": ownAddr}})
	require.NoError(t, err)
	b.handle(own)

	// Meta a gets room just after its second answer, and founds if b still waits.
	var asked atomic.Int32
	var rivalFounded atomic.Bool
	metarpc.Describe.Handle(rival, func(context.Context, struct{}) (metarpc.Status, error) {
		if asked.Add(1) == 2 && b.status().Phase == metarpc.Waiting {
			rivalFounded.Store(true)
		}
		return full(waiting("a", 0, 0)), nil
	})
	how, err := b.awaitStart(t.Context())
	require.NoError(t, err)
	require.True(t, how.found)
	require.False(t, rivalFounded.Load())
}
