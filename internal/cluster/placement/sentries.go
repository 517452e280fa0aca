package placement

// IsSentry reports whether a node is among the first live ones of its zone, by whose silence that is found lost.
func (m *Map) IsSentry(id NodeID) bool {
	const sentries = 3
	zone, before := m.Nodes[id].Zone, 0
	for _, other := range m.Nodes {
		if other.ID < id && other.Live && other.Zone == zone {
			before++
		}
		if zone == "" || before == sentries {
			return false
		}
	}
	return zone != ""
}

// InLostZones returns the addresses of the nodes whose zone has several, and none with a lease.
func (m *Map) InLostZones() map[NodeID]string {
	nodes, stands := map[string]int{}, map[string]bool{"": true}
	for _, node := range m.Nodes {
		nodes[node.Zone]++
		stands[node.Zone] = stands[node.Zone] || node.Live
	}
	return m.Addrs(func(node Node) bool { return nodes[node.Zone] > 1 && !stands[node.Zone] && !node.GivenUp })
}
