package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func fleetOf(size int) *Map {
	m := &Map{Nodes: map[NodeID]Node{}}
	for id := range NodeID(size) {
		m.Nodes[id+1] = Node{ID: id + 1, Live: true, Zone: fmt.Sprint(id % 3), Machine: fmt.Sprint(id)}
	}
	for _, target := range First(m.Nodes, 8*size) {
		m.Shards = append(m.Shards, Shard{Target: target})
	}
	return m
}

func TestCrowdedNodesLeadNothingAndNoPartnerLeadsTwiceItsShare(t *testing.T) {
	m := fleetOf(399)
	var all []NodeID
	for _, node := range m.SortedNodes() {
		all = append(all, node.ID)
	}
	spared := m.Spare(all)
	require.Len(t, spared, 399/crowdedShare)
	for _, id := range spared {
		node := m.Nodes[id]
		node.Crowded = true
		m.Nodes[id] = node
	}
	require.Empty(t, m.Spare(all))
	leads := map[NodeID]int{}
	for shard, place := range m.Shards {
		leaders := m.Leaders(shard)
		require.ElementsMatch(t, place.Target, leaders)
		require.False(t, slices.Contains(spared, leaders[0]) || slices.Contains(spared, leaders[1]))
		leads[leaders[0]]++
	}
	for id, count := range leads {
		require.Less(t, count, 16, "node %d", id)
	}
}
