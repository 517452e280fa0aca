package replica

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/replica/membership"
)

// CheckRoom gives fault.NoSpace on a leader if most of the shard's disks are too full
// for new rows. Were those proposed, they would wait for room with their outcome unknown.
func (h *Host) CheckRoom(shard int) error {
	g := h.group(shard)
	if g == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	hasRoom := func(id membership.ID) bool {
		return !g.followers[id].full && (id != g.verdict.ID || !h.rowRoom.Full())
	}
	if !g.leads() || g.log.Config.Majority(hasRoom) {
		return nil
	}
	var names []string
	for _, id := range g.log.Config.Voters {
		if !hasRoom(id) {
			names = append(names, h.layout.Load().Nodes[id.Node()].Name)
		}
	}
	return fault.New(fault.NoSpace, "the disk is full on %v: free some space or drop a table, and try again", names)
}

// full reports whether the disk is too full for rows, or has lately refused a file.
func (h *Host) full() bool { return h.rowRoom.Full() || h.files.Full() }

// awaitsRoom reports whether this replica's writes are held up by a full disk.
func (g *group) awaitsRoom() bool { return (g.applying || g.log.Writing()) && g.host.logRoom.Full() }
