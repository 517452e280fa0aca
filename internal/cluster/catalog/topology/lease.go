package topology

import (
	"bulkhead/internal/cluster/placement"
)

// Lease ties a record to one run of a node's process. The zero Lease never lapses.
type Lease struct {
	Node        placement.NodeID
	Incarnation uint64
}

// Lapsed reports whether the process has restarted or is out of touch.
func (l Lease) Lapsed(m *placement.Map) bool { return l.LapsedFor(m.Nodes[l.Node]) }

// LapsedFor is Lapsed, given its node's record.
func (l Lease) LapsedFor(node placement.Node) bool {
	return l != Lease{} && (!node.Live || node.Incarnation != l.Incarnation)
}

// IsOver is LapsedFor, except for a process that is out of touch for a moment and may go on.
func (l Lease) IsOver(node placement.Node) bool {
	return l.LapsedFor(node) && (node.Incarnation != l.Incarnation || node.Away || node.GivenUp)
}
