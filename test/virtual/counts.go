package virtual

// Syncs counts those of the stores and logs of the member's present process.
func (m *Member) Syncs() int64 { return m.process.Load().disk.syncs.Load() }

// Packets counts the writes to all connections that have led to the member.
func (m *Member) Packets() int64 {
	f := m.cluster.fabric
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.packetsTo[m.ip]
}
