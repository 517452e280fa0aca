package remote

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/shard"
)

// silentFirst has three nodes, of which the first answers no ping until it is healed.
// The second is stuck, and the third names the shards' leader as the test says.
func silentFirst(t *testing.T, leader func() placement.NodeID) (c *Client, m *placement.Map, heal func()) {
	config := wiretest.TLS(t)
	c, m = threeNodes()
	c.wire = wire.NewClient(config)
	t.Cleanup(c.wire.Close)
	for id, node := range m.Nodes {
		var server *wire.Server
		server, node.Addr = wiretest.Serve(t, config)
		if id == 1 {
			link := wiretest.NewLink(t, node.Addr)
			node.Addr, heal = link.Addr, link.Hold()
			t.Cleanup(heal)
		}
		m.Nodes[id] = node
		LeaderCall.Handle(server, func(ctx context.Context, _ int) (placement.NodeID, error) {
			if id != 3 {
				<-ctx.Done()
				return 0, ctx.Err()
			}
			return leader(), nil
		})
	}
	return c, m, heal
}

// visited calls shard 0, which the first node never answers, and lists the addresses that were tried.
func visited(t *testing.T, c *Client, m *placement.Map) (addrs []string) {
	require.NoError(t, c.OnShards(t.Context(), []int{0}, func(ctx context.Context, addr string, _ []int) error {
		if addrs = append(addrs, addr); addr != m.Nodes[1].Addr {
			return nil
		}
		<-ctx.Done()
		return errors.New("cut short")
	}))
	return addrs
}

func TestCallLeavesACrowdedNodeOnlyForAnotherLeader(t *testing.T) {
	var asked atomic.Int32
	c, m, _ := silentFirst(t, func() placement.NodeID {
		if asked.Add(1) > 1 {
			return 3
		}
		time.Sleep(slow) // it is as slow towards its followers
		return 1
	})
	require.Equal(t, []string{m.Nodes[1].Addr, m.Nodes[3].Addr}, visited(t, c, m))
	require.EqualValues(t, 2, asked.Load(), "the first answer named the silent node")
	require.Contains(t, c.group(m, []int{0}, nil), placement.NodeID(3))
}

func TestCallsGoRoundACutLinkUntilItHeals(t *testing.T) {
	c, m, heal := silentFirst(t, func() placement.NodeID { return 1 })
	require.Equal(t, []string{m.Nodes[1].Addr, m.Nodes[3].Addr}, visited(t, c, m))

	m.Shards = append(m.Shards, m.Shards[0]) // another shard of that leader, which no call has met
	require.Equal(t, map[placement.NodeID][]int{3: {0, 3}}, c.group(m, []int{0, 3}, nil))
	heal()
	require.Eventually(t, func() bool { return len(c.group(m, []int{0, 3}, nil)[1]) == 2 }, time.Minute, 10*time.Millisecond)
}

func TestFollowerThatAnswersAProposalKeepsTheDetour(t *testing.T) {
	config := wiretest.TLS(t)
	c, m, _ := silentFirst(t, func() placement.NodeID { return 1 })
	c.wire = wire.NewClient(config)
	t.Cleanup(c.wire.Close)
	server, addr := wiretest.Serve(t, config)
	m.Nodes[3] = placement.Node{ID: 3, Addr: addr, Live: true}
	ProposeCall.Handle(server, func(context.Context, Proposal) (Led[shard.Result], error) { return Led[shard.Result]{Leader: 1}, nil })
	c.detour(1, 3)
	_, err := c.Propose(t.Context(), Proposal{})
	require.NoError(t, err)
	require.Contains(t, c.group(m, []int{0}, nil), placement.NodeID(3))
}

// changingMap is a directory whose verdicts a test can change.
type changingMap struct{ atomic.Pointer[placement.Map] }

func (d *changingMap) Map() (*placement.Map, <-chan struct{}) { return d.Load(), nil }

func TestCallLeavesANodeThatIsCalledSlowOnceAnotherLeads(t *testing.T) {
	var asked atomic.Int32
	c, m, heal := silentFirst(t, func() placement.NodeID {
		if asked.Add(1) > 1 {
			return 3
		}
		return 1
	})
	heal() // it answers every ping
	directory, later := new(changingMap), &placement.Map{Nodes: maps.Clone(m.Nodes), Shards: m.Shards}
	later.Nodes[1] = placement.Node{ID: 1, Addr: m.Nodes[1].Addr, Live: true, Slow: true}
	directory.Store(m)
	c.directory = directory

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, c.OnShards(ctx, []int{0}, func(ctx context.Context, addr string, _ []int) error {
		if addr == m.Nodes[1].Addr {
			directory.Store(later)
			<-ctx.Done()
		}
		return ctx.Err()
	}))
	require.Contains(t, c.group(later, []int{0}, nil), placement.NodeID(3))
}
