package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
	now := time.Now()
	spared, _ := m.Spare(all, len(all), now)
	require.Len(t, spared, 399/crowdedShare)
	markCrowded(m, now, spared...)
	more, _ := m.Spare(all, len(all), now)
	require.Empty(t, more)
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

func markCrowded(m *Map, at time.Time, nodes ...NodeID) {
	for _, id := range nodes {
		node := m.Nodes[id]
		node.Crowded, node.CrowdedAt = true, at.Unix()
		m.Nodes[id] = node
	}
}

func TestAnOldMarkGivesWayToANodeThatIsLateNow(t *testing.T) {
	m, began := fleetOf(399), time.Now()
	for shard := range 399 / crowdedShare { // each is of another group
		markCrowded(m, began.Add(time.Duration(shard)*time.Second), m.Shards[shard].Target[0])
	}
	oldest, stranger, marked, partner := m.Shards[0].Target[0], m.Shards[100].Target[0], m.Shards[5].Target[0], m.Shards[5].Target[1]
	late := []NodeID{stranger, partner, m.Shards[5].Target[2], marked}

	spared, released := m.Spare(late, 4, began.Add(leastMark-2*time.Second))
	require.Empty(t, append(spared, released...))
	spared, released = m.Spare(late, 4, began.Add(2*leastMark))
	require.Equal(t, []NodeID{stranger, partner}, spared)
	require.Equal(t, []NodeID{oldest, marked}, released)
	spared, released = m.Spare(late, 1, began.Add(2*leastMark))
	require.Equal(t, []NodeID{stranger, oldest}, append(spared, released...))
}
