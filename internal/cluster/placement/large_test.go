package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// onHosts puts nodes on so many hosts of one processor, all with the same Machine.
func onHosts(nodes, hosts int) *Map {
	m := &Map{Nodes: map[NodeID]Node{}}
	for i := range nodes {
		m.Nodes[NodeID(i+1)] = Node{ID: NodeID(i + 1), Addr: fmt.Sprintf("host-%d:%d", i%hosts, i), Machine: "rack", Live: true, Processors: 1}
	}
	return m
}

func TestOnlyNodesOfOneHostAreACrowd(t *testing.T) {
	require.Empty(t, onHosts(400, 100).Crowds())
	crowds := onHosts(1000, 100).Crowds()
	require.Len(t, crowds, 100)
	require.Len(t, crowds[0].Nodes, 10)
}

func TestDeputiesAreFewAndLiveAndSharedOut(t *testing.T) {
	m := onHosts(1000, 1000)
	down := m.Nodes[33]
	down.Live = false
	m.Nodes[33] = down
	callers := map[string]int{}
	for self := range NodeID(100) {
		deputies := m.Deputies(self + 100)
		require.Len(t, deputies, 998, "all but the caller and the node that is down")
		distinct := slices.Compact(slices.Sorted(maps.Values(deputies)))
		require.Len(t, distinct, 32)
		for _, deputy := range distinct {
			callers[deputy]++
		}
	}
	require.NotContains(t, callers, down.Addr)
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(callers))), 12)
}
