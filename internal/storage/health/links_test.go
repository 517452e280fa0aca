package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

func TestNoRestartIsSafeWhileAReplicaGetsNoWrites(t *testing.T) {
	for want, answer := range map[string]Answer{
		"node b cannot reach node c":                      {Replicas: []Replica{{Counts: true}}, Unreached: ids{3}},
		"b, shard 0: it has no leader":                    {Replicas: []Replica{{Counts: true, Problem: "it has no leader"}}},
		"c, shard 0: it does not keep up with its leader": {Replicas: []Replica{{Counts: true, Leads: true, Behind: ids{3}}}},
	} {
		c := newCluster()
		c.answers[2] = answer
		report := Assess(c.layout, c.metas, c.answers)
		require.Equal(t, want, report.Unsafe)
		require.False(t, report.SafeToRestart || report.Healthy, want)
	}
}

func TestNoRestartIsSafeWhileANodeIsCutOffFromAMeta(t *testing.T) {
	c := newCluster()
	c.metas = append(c.metas, metarpc.Status{Name: "n", Live: true, Quorate: true}, metarpc.Status{Name: "o", Live: true, Quorate: true})
	c.answers[2] = Answer{Replicas: []Replica{{Counts: true}}, MissesMetas: true, ReachedMetas: []string{"m", "o"}}
	report := Assess(c.layout, c.metas, c.answers)
	require.Equal(t, "node b cannot reach meta n", report.Unsafe)
	require.False(t, report.Healthy)

	c.answers[2] = Answer{Replicas: []Replica{{Counts: true}}, MissesMetas: true, ReachedMetas: []string{"m", "n", "o"}}
	require.True(t, Assess(c.layout, c.metas, c.answers).SafeToRestart, "what it misses is no meta that works")
}

func TestNoRestartIsSafeBesideANodeThatAnswersWithoutALease(t *testing.T) {
	c := newCluster()
	c.layout.Nodes[2] = placement.Node{ID: 2, Name: "b"}
	report := Assess(c.layout, c.metas, c.answers)
	require.False(t, report.SafeToRestart)
	require.Equal(t, []string{"node b has no lease"}, report.Problems)
}

func TestNoRestartIsSafeWithTwoReplicasAmongMoreNodes(t *testing.T) {
	c := newCluster()
	c.layout.Shards[0].Replicas, c.layout.Shards[0].Target = ids{1, 2}, ids{1, 2}
	c.layout.Nodes[3], c.layout.Nodes[4] = placement.Node{ID: 3, GivenUp: true}, placement.Node{ID: 4, Away: true}
	c.answers = map[placement.NodeID]Answer{1: c.answers[1], 2: c.answers[2]}
	report := Assess(c.layout, c.metas, c.answers)
	require.Equal(t, []ShardState{Degraded}, report.Shards)
	require.Contains(t, report.Unsafe, "shard 0 has only 2 of 3 replicas")

	c.layout.Nodes[4] = placement.Node{ID: 4, GivenUp: true}
	require.Contains(t, Assess(c.layout, c.metas, c.answers).Unsafe, "shard 0 has only 2 of 3 replicas", "a restart would stop it")

	delete(c.layout.Nodes, 3)
	delete(c.layout.Nodes, 4)
	require.True(t, Assess(c.layout, c.metas, c.answers).SafeToRestart, "a cluster that was made with two nodes expects no better")
}

func TestANodeIsNotDrainedWhileItHoldsAJobsFile(t *testing.T) {
	c := newCluster()
	node := c.layout.Nodes[4]
	node.Draining = true
	c.layout.Nodes[4] = node
	for holds, want := range map[bool]MemberState{true: Draining, false: Drained} {
		c.answers[4] = Answer{HoldsFiles: holds}
		require.Equal(t, want, Assess(c.layout, c.metas, c.answers).Nodes[3].State)
	}
}

func TestAnOvertaxedNodeIsNoProblemOnceItHasLeft(t *testing.T) {
	for _, node := range []placement.Node{{Live: true}, {Draining: true}, {GivenUp: true}} {
		c := newCluster()
		c.metas[0].Elected = true
		node.ID, node.Name, node.Overtaxed = 4, "d", true
		if c.layout.Nodes[4] = node; !node.Live {
			delete(c.answers, 4)
		}
		report := Assess(c.layout, c.metas, c.answers)
		require.Equal(t, !node.Live, report.Healthy, report.Problems)
	}
}
