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
	// A node is late if it takes over lateFactor times as long as nine in ten, and over leastLate. When a night keeps all
	// busy, the median one is still quick, and a bar by that would be passed by dozens in turn.
	lateFactor, leastLate = 2.5, 250 * time.Millisecond
	// Each tick adds one to the score of a node that is late, and keeps keptScore of the rest. Two of seven pass markingScore.
	keptScore, markingScore = 0.9, 1.5
	// Where many are full none may stand out so. The last then gets lastScore, if it stands out from half of them.
	lastScore = 0.5
	// markEvery spaces the changes of the map. After each, every shard's next read must ask a majority.
	markEvery = 3 * time.Second
	// mostMarked bounds the nodes of one change, since few can be marked in all.
	mostMarked = 4
)

// lateness has the nodes that a loader's ticks have waited for, by their addresses.
type lateness struct {
	mu       sync.Mutex
	records  map[string]record
	markedAt time.Time
}

type record struct {
	score float64
	// lateAt is the end of the last tick that has added to it. One that was under way by then has met the same stall.
	lateAt time.Time
}

// note takes a tick that has just ended. It returns the nodes that were late in that and keep being so, the worst first.
func (l *lateness) note(began time.Time, times []stageTimes) (late []string) {
	own := map[string]time.Duration{}
	for _, t := range times {
		if t.Led {
			own[t.Addr] = max(own[t.Addr], t.own())
		}
	}
	if len(own) == 0 {
		return nil
	}
	records := map[string]record{}
	for addr, r := range l.records {
		if r.score *= keptScore; r.score > markingScore/10 {
			records[addr] = r
		}
	}
	sorted := slices.Sorted(maps.Values(own))
	barAbove := func(percent int) time.Duration {
		return max(time.Duration(lateFactor*float64(sorted[(len(own)-1)*percent/100])), leastLate)
	}
	for addr, took := range own {
		points := 1.0
		if isLast := took > sorted[max(len(own)-2, 0)]; took <= barAbove(90) && isLast && took > barAbove(50) {
			points = lastScore
		} else if took <= barAbove(90) {
			continue
		}
		if r := records[addr]; !began.Before(r.lateAt) {
			records[addr] = record{r.score + points, time.Now()}
		}
		if records[addr].score >= markingScore {
			late = append(late, addr)
		}
	}
	l.records = records
	slices.SortFunc(late, func(a, b string) int {
		return cmp.Or(cmp.Compare(records[b].score, records[a].score), cmp.Compare(own[b], own[a]))
	})
	return late
}

func (s *Service) passLateLeaders(began time.Time, times []stageTimes) {
	if testhook.On("no-slow-verdict") {
		return
	}
	s.lateness.mu.Lock()
	defer s.lateness.mu.Unlock()
	late := s.lateness.note(began, times)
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
	nodes, released := layout.Spare(nodes, mostMarked, time.Now())
	if len(nodes) == 0 {
		return
	}
	s.lateness.markedAt = time.Now()
	new(goroutines.Group).Go(func() error {
		ctx, cancel := context.WithTimeout(s.Life, markEvery)
		defer cancel()
		err := s.Catalog.MarkCrowded(ctx, nodes, released) // or a later tick tries again
		for i := 0; i < len(nodes) && err == nil; i++ {
			slog.Info("ticks keep waiting for a node, so others will lead its shards", "node", layout.Nodes[nodes[i]].Name)
		}
		return err
	})
}
