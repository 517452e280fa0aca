package shard

import (
	"slices"

	"bulkhead/internal/data/packed"
)

const (
	// Upkeep is behind once a read of one key asks more lanes than calmLanes by themselves, and far behind at twice as many.
	calmLanes = 2 * maxRecentLanes
	// It is also behind once the disk's room is less than this inverse share of what the store takes.
	calmRoomShare = 4
)

// Pressure says how far upkeep has fallen behind, from 0 to 1: as reads deepen, as flushed files pile up, or as room runs out.
func (m *Machine) Pressure() float64 {
	deepest := 0
	for _, s := range m.held() {
		s.mu.RLock()
		runs := s.runs
		s.mu.RUnlock()
		for _, lanes := range runs {
			if len(lanes) > max(deepest, calmLanes) {
				deepest = max(deepest, len(m.looseLanes(lanes)))
			}
		}
	}
	store := m.db.Metrics()
	calmSublevels := m.options.L0CompactionThreshold // twice the depth at which Pebble begins
	pressure := max(float64(deepest)/calmLanes-1, float64(store.Levels[0].Sublevels)/float64(calmSublevels)-1, 0)
	if room, err := m.room(); err == nil {
		pressure = max(pressure, 1-calmRoomShare*float64(room)/float64(store.DiskSpaceUsage()+1))
	}
	return min(pressure, 1)
}

// looseLanes leaves out those of an index that are meant to stay apart, and that a union filter covers.
func (m *Machine) looseLanes(lanes []packed.Lane) []packed.Lane {
	runs := slices.Concat(lanes...)
	apart := m.keptApart(runs)
	return packed.Arrange(slices.DeleteFunc(runs, func(run *packed.Run) bool { return apart[run] && m.unions.cover(run) }))
}
