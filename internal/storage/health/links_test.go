package health

import (
	"testing"

	"github.com/stretchr/testify/require"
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
