package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMachinesThatAreAddedAtOnceGetTheirReplicas(t *testing.T) {
	for added := 1; added <= 4; added++ {
		m := firstMap(3, 1, 12)
		for i := range added {
			edit(m, NodeID(4+i), func(n *Node) { n.Machine, n.Live = fmt.Sprint("new-", i), true })
		}
		settle(t, m)
		for _, shard := range m.Shards {
			require.Equal(t, min(1+added, Copies), machinesOf(m, shard.Target))
		}
	}
}

func TestNodeIsDrainedThoughItsShardsCannotYetBeSpread(t *testing.T) {
	m := firstMap(4, 1, 12)
	edit(m, 5, func(n *Node) { n.Machine = "down" })
	edit(m, 6, func(n *Node) { n.Machine = "down too" })
	edit(m, 1, func(n *Node) { n.Draining = true })
	settle(t, m)
	require.Zero(t, count(m).holds[1])
}
