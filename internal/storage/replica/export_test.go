package replica

// LoggedMembers is the version of the latest members in a shard's log, committed or not.
func (h *Host) LoggedMembers(shard int) (version uint64) {
	g := h.group(shard)
	if g == nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, config := range append(g.pendingConfigs(), g.log.Config) {
		version = max(version, config.Version)
	}
	return version
}
