package placement

import "net"

// Host identifies a computer. Its nodes share a link, and a disk if their device numbers are equal.
//
// It is found out, and never taken from the Zone and Machine labels, which only say what fails together.
// Neither of its parts is enough alone: virtual machines that were cloned while running have one boot id,
// and computers behind one proxy have one address.
type Host struct{ bootID, address string }

// Host returns the computer that the node runs on.
func (n Node) Host() Host {
	address, _, _ := net.SplitHostPort(n.Addr)
	return Host{n.BootID, address}
}

// CPUSet identifies the processors of one host that some nodes compete for.
type CPUSet struct {
	host     Host
	affinity string
}

// CPUSet returns the processors that the node runs on.
func (n Node) CPUSet() CPUSet { return CPUSet{n.Host(), n.Affinity} }

// OwnCores is a node's cores, divided by the number of live nodes that run on the same processors.
// It rounds down, and so is 0 where there are more nodes than cores.
func (m *Map) OwnCores(id NodeID) int {
	own, sharing := m.Nodes[id].CPUSet(), 0
	for _, node := range m.Nodes {
		if node.Live && node.CPUSet() == own {
			sharing++
		}
	}
	return m.Nodes[id].Cores / max(sharing, 1)
}

// DefaultShards is the shard count for a cluster of these nodes: 8 for each core, but 2 to 8 for each node, and at least 48.
// A core builds one shard at a time, so with fewer it would idle longer for the last. More cost a load files and syncs.
func DefaultShards(nodes []Node) (shards int) {
	sharing := map[Host]int{}
	for _, node := range nodes {
		sharing[node.Host()]++
	}
	for _, node := range nodes {
		shards += min(max(8*max(node.Processors, node.Cores)/sharing[node.Host()], 2), 8)
	}
	return max(48, shards)
}
