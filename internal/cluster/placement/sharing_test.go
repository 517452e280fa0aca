package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoresAreSharedByComputerAndNotByLabel(t *testing.T) {
	own := Node{Live: true, Cores: 16, Addr: "a:1", BootID: "boot", Affinity: "all", Machine: "m", Zone: "z"}
	for name, c := range map[string]struct {
		other func(*Node)
		want  int
	}{
		"the same processors":       {func(n *Node) { n.Addr = "a:2" }, 8},
		"the same, by other labels": {func(n *Node) { n.Machine, n.Zone = "n", "y" }, 8},
		"a node that is down":       {func(n *Node) { n.Live = false }, 16},
		"pinned to others":          {func(n *Node) { n.Affinity = "others" }, 16},
		"a cloned virtual machine":  {func(n *Node) { n.Addr = "b:1" }, 16},
		"behind one proxy":          {func(n *Node) { n.BootID = "other" }, 16},
	} {
		other := own
		c.other(&other)
		m := Map{Nodes: map[NodeID]Node{1: own, 2: other}}
		require.Equal(t, c.want, m.OwnCores(1), name)
	}
}

func TestDefaultShardsFollowTheCores(t *testing.T) {
	for _, c := range []struct{ hosts, each, cores, want int }{
		{3, 1, 1, 48}, {1, 3, 32, 48}, {400, 1, 1, 3200}, {400, 1, 32, 3200},
		{100, 4, 1, 800}, {100, 4, 2, 1600}, {100, 10, 1, 2000},
	} {
		var nodes []Node
		for i := range c.hosts * c.each {
			host := i / c.each
			nodes = append(nodes, Node{Addr: fmt.Sprintf("host-%d:%d", host, i), Machine: fmt.Sprint("zone-", host%3), Cores: c.cores})
		}
		require.Equal(t, c.want, DefaultShards(nodes), c)
	}
}
