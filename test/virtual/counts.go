package virtual

// Syncs counts those of the stores and logs of the member's present process.
func (m *Member) Syncs() int64 { return m.process.Load().disk.syncs.Load() }

// BytesRead counts those that the member's present process has read from its stores' files.
func (m *Member) BytesRead() int64 { return m.process.Load().disk.bytesRead.Load() }

// Packets counts the writes to all connections that have led to the member.
func (m *Member) Packets() int64 {
	f := m.cluster.fabric
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.packetsTo[m.ip]
}

// BytesReceived sums up those Packets.
func (m *Member) BytesReceived() int64 {
	f := m.cluster.fabric
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bytesTo[m.ip]
}
