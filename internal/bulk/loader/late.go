package loader

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/placement"
)

// A tick waits for the leader of every shard, and among hundreds of machines a few are always short of processor time.
// They answer the metas in time, and can do their share of a night. So the loader has only their leads moved.

const (
	// A node is late if it takes over lateFactor times as long as the median one, and over leastLate.
	lateFactor, leastLate = 3, 250 * time.Millisecond
	// Each tick adds one to the score of a node that is late, and keeps keptScore of the rest. Two of three pass markingScore.
	keptScore, markingScore = 0.75, 1.5
	// markEvery spaces the changes of the map. After each, every shard's next read must ask a majority.
	markEvery = 3 * time.Second
)

// lateness has the nodes that a loader's ticks have waited for, by their addresses.
type lateness struct {
	mu       sync.Mutex
	scores   map[string]float64
	markedAt time.Time
}

// note takes a tick's times. It returns the nodes that were late in that and keep being so, the latest first.
func (l *lateness) note(times []stageTimes) (late []string) {
	own := map[string]time.Duration{}
	for _, t := range times {
		if t.Led {
			own[t.Addr] = max(own[t.Addr], t.own())
		}
	}
	if len(own) == 0 {
		return nil
	}
	scores := map[string]float64{}
	for addr, score := range l.scores {
		if score *= keptScore; score > markingScore/10 {
			scores[addr] = score
		}
	}
	bar := max(lateFactor*slices.Sorted(maps.Values(own))[len(own)/2], leastLate)
	for addr, took := range own {
		if took <= bar {
			continue
		} else if scores[addr]++; scores[addr] >= markingScore {
			late = append(late, addr)
		}
	}
	l.scores = scores
	slices.SortFunc(late, func(a, b string) int { return cmp.Compare(own[b], own[a]) })
	return late
}

func (s *Service) passLateLeaders(times []stageTimes) {
	if testhook.On("no-slow-verdict") {
		return
	}
	s.lateness.mu.Lock()
	defer s.lateness.mu.Unlock()
	late := s.lateness.note(times)
	if len(late) == 0 || time.Since(s.lateness.markedAt) < markEvery {
		return
	}
	layout, _ := s.Catalog.Map()
	var nodes []placement.NodeID
	for _, addr := range late {
		for id, node := range layout.Nodes {
			if node.Addr == addr && node.Live {
				nodes = append(nodes, id)
			}
		}
	}
	if nodes = layout.Spare(nodes); len(nodes) == 0 {
		return
	}
	s.lateness.markedAt = time.Now()
	new(goroutines.Group).Go(func() error {
		ctx, cancel := context.WithTimeout(s.Life, markEvery)
		defer cancel()
		err := s.Catalog.MarkCrowded(ctx, nodes) // or a later tick tries again
		for i := 0; i < len(nodes) && err == nil; i++ {
			slog.Info("ticks keep waiting for a node, so others will lead its shards", "node", layout.Nodes[nodes[i]].Name)
		}
		return err
	})
}
