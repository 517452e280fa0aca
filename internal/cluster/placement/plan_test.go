package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func fleet(nodes, machines int) map[NodeID]Node {
	all := map[NodeID]Node{}
	for i := range nodes {
		id := NodeID(i + 1)
		all[id] = Node{ID: id, Name: fmt.Sprint("node-", id), Machine: fmt.Sprint(i * machines / nodes), Live: true}
	}
	return all
}

func firstMap(nodes, machines, shards int) *Map {
	m := &Map{Nodes: fleet(nodes, machines)}
	for _, target := range First(m.Nodes, shards) {
		m.Shards = append(m.Shards, Shard{Target: target, Replicas: target, Born: true})
	}
	return m
}

func edit(m *Map, id NodeID, change func(*Node)) {
	node := m.Nodes[id]
	node.ID = id
	change(&node)
	m.Nodes[id] = node
}

// settle applies plans until there is no change, and returns how many replicas had to be copied.
func settle(t require.TestingT, m *Map) (copied int) {
	for rounds := 0; ; rounds++ {
		require.Less(t, rounds, 200, "the plan never ends")
		changes := Plan(m)
		if len(changes) == 0 {
			break
		}
		for shard, target := range changes {
			m.Shards[shard].Target = target
		}
	}
	for i, shard := range m.Shards {
		for _, id := range shard.Target {
			if !slices.Contains(shard.Replicas, id) {
				copied++
			}
		}
		m.Shards[i].Replicas = shard.Target
	}
	return copied
}

type tally struct {
	holds, leads map[NodeID]int
	groups       map[group]bool
}

func count(m *Map) tally {
	c := tally{map[NodeID]int{}, map[NodeID]int{}, map[group]bool{}}
	for _, shard := range m.Shards {
		c.leads[shard.Target[0]]++
		c.groups[groupOf(shard.Target)] = true
		for _, id := range shard.Target {
			c.holds[id]++
		}
	}
	return c
}

func spread(m *Map, counts map[NodeID]int) int {
	var all []int
	for id, node := range m.Nodes {
		if node.Eligible() {
			all = append(all, counts[id])
		}
	}
	return slices.Max(all) - slices.Min(all)
}

func machinesOf(m *Map, ids []NodeID) int {
	machines := map[string]bool{}
	for _, id := range ids {
		machines[m.Nodes[id].Machine] = true
	}
	return len(machines)
}

func TestFirstMapIsEvenAndGrouped(t *testing.T) {
	for _, size := range []struct{ nodes, machines int }{{1, 1}, {2, 1}, {3, 1}, {3, 3}, {4, 4}, {5, 1}, {6, 2}, {9, 3}, {400, 1}, {400, 100}, {400, 400}, {1000, 250}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			m := firstMap(size.nodes, size.machines, max(48, 8*size.nodes))
			for _, shard := range m.Shards {
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(shard.Target))), min(DefaultCopies, size.nodes))
				require.Equal(t, min(DefaultCopies, size.machines), machinesOf(m, shard.Target))
			}
			c := count(m)
			require.LessOrEqual(t, spread(m, c.holds), 2, "a shared machine can rule out the last move")
			require.LessOrEqual(t, spread(m, c.leads), 2)
			require.LessOrEqual(t, len(c.groups), size.nodes/3+24)
			t.Logf("%d groups, leaders within %d", len(c.groups), spread(m, c.leads))
		})
	}
}

func TestAwayNodeIsRebuiltWidelyAndGetsItsGroupBack(t *testing.T) {
	m := firstMap(99, 99, 792)
	before := count(m)

	edit(m, 7, func(n *Node) { n.Live = false })
	require.Empty(t, Plan(m), "a node that has only just gone keeps its replicas")

	edit(m, 7, func(n *Node) { n.Away = true })
	require.Equal(t, 24, settle(t, m))
	require.Zero(t, count(m).holds[7])
	require.LessOrEqual(t, spread(m, count(m).holds), 1)

	edit(m, 7, func(n *Node) { n.Live, n.Away = true, false })
	require.Equal(t, 24, settle(t, m))
	require.Equal(t, before.groups, count(m).groups)
}

func TestThreeAddedNodesMoveOnlyTheirShare(t *testing.T) {
	m := firstMap(30, 30, 264)
	for id := NodeID(31); id <= 33; id++ {
		edit(m, id, func(n *Node) { n.Live, n.Machine = true, fmt.Sprint("new", id) })
	}
	require.Equal(t, 72, settle(t, m))
	c := count(m)
	require.Zero(t, spread(m, c.holds))
	require.LessOrEqual(t, len(c.groups), 16)
	t.Log(len(c.groups), "groups")
}

func TestNoSecondCopyOnAMachineUntilOneOfThreeIsLost(t *testing.T) {
	for _, lose := range []func(*Node){func(n *Node) { n.Away = true }, func(n *Node) { n.GivenUp = true }} {
		m := firstMap(6, 3, 48)
		edit(m, 1, func(n *Node) { n.Live = false })
		edit(m, 2, func(n *Node) { n.Live = false })
		require.Zero(t, settle(t, m))
		edit(m, 1, lose)
		require.Zero(t, settle(t, m), "the machine's other node may be back in a moment")
		edit(m, 2, lose)
		require.Equal(t, 48, settle(t, m))
	}
}

func TestAnyHistoryEndsWholeAndApart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := rapid.IntRange(1, 12).Draw(t, "nodes")
		m := firstMap(nodes, rapid.IntRange(1, nodes).Draw(t, "machines"), rapid.IntRange(1, 60).Draw(t, "shards"))
		for range rapid.IntRange(1, 8).Draw(t, "events") {
			id := NodeID(rapid.IntRange(2, len(m.Nodes)+1).Draw(t, "node"))
			_, known := m.Nodes[id]
			edit(m, id, func(n *Node) {
				switch event := rapid.IntRange(0, 2).Draw(t, "event"); {
				case !known:
					n.Live, n.Machine = true, fmt.Sprint(rapid.IntRange(0, 5).Draw(t, "machine"))
				case event == 0:
					n.Draining = true
				case event == 1:
					n.Live, n.GivenUp = false, true
				}
			})
			settle(t, m)
		}
		open := slices.DeleteFunc(slices.Collect(maps.Keys(m.Nodes)), func(id NodeID) bool { return !m.Nodes[id].Eligible() })
		if len(open) < DefaultCopies {
			return
		}
		for _, shard := range m.Shards {
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(shard.Target))), DefaultCopies)
			require.Subset(t, open, shard.Target)
			require.Equal(t, min(DefaultCopies, machinesOf(m, open)), machinesOf(m, shard.Target))
		}
	})
}

func TestUnsafeToRestart(t *testing.T) {
	m := firstMap(4, 4, 8)
	all := func(NodeID) bool { return true }
	require.Empty(t, m.Unsafe(all))
	require.Equal(t, "node-2 has not caught up", m.Unsafe(func(id NodeID) bool { return id != 2 }))

	edit(m, 2, func(n *Node) { n.Live, n.Away = false, true })
	require.Contains(t, m.Unsafe(all), "node-2 is down")
	settle(t, m)
	require.Empty(t, m.Unsafe(all), "it holds nothing any more")

	m.Shards[0].Replicas = m.Shards[0].Target[:2]
	require.Equal(t, "shard 0 is being placed", m.Unsafe(all))
}

func BenchmarkFirst(b *testing.B) {
	nodes := fleet(1000, 250)
	for b.Loop() {
		First(nodes, 8000)
	}
}

func BenchmarkPlanAtRest(b *testing.B) {
	m := firstMap(1000, 250, 8000)
	for b.Loop() {
		Plan(m)
	}
}
