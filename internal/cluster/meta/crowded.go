package meta

import (
	"time"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// crowdedFor is the longest that a loader's mark lasts. Only by leading again can a node show that it has recovered,
// and one that has not then holds up a few ticks. So the marks that are half as old end at the same time.
const crowdedFor = 10 * time.Minute

type crowdingWatch struct {
	*term
	since map[placement.NodeID]time.Duration
}

func (w *crowdingWatch) clearMarks(state *fence.State) error {
	now, since, isDue := w.clock.now(), map[placement.NodeID]time.Duration{}, false
	var old []placement.NodeID
	for id, node := range state.Map.Nodes {
		if !node.Crowded {
			continue
		}
		began, seen := w.since[id]
		if !seen {
			began = now
		}
		if since[id], isDue = began, isDue || now-began >= crowdedFor; now-began >= crowdedFor/2 {
			old = append(old, id)
		}
	}
	if w.since = since; !isDue {
		return nil
	}
	return w.update(func(tx *kv.Tx) error {
		topology.MarkCrowded(tx, nil, old, time.Now())
		return nil
	})
}
