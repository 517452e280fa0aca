package loader

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// A slow tick does not show whether its loader or a shard is to blame. So its loader races a few other nodes at a fixed
// piece of work, and hands the table over if it loses by far. When all are overloaded none does, and nothing moves.
// A loader's own work slows it in a race, and a handover costs a large cluster seconds. So one with relays does not
// count the time that it has waited for its slowest node.

const (
	raceCall = wire.Method[struct{}, time.Duration]("loader.race")
	// succeedCall tells a node that a table's batches are coming.
	succeedCall = wire.Method[schema.TableID, struct{}]("loader.succeed")

	raceEvery, longestRace, racers = 10 * time.Second, 2 * time.Second, 4
	// A loader loses if it takes over losingFactor times as long as the winner, and over leastLosing.
	losingFactor, leastLosing = 4, 100 * time.Millisecond
	// A successor stands for successionKept, after which the table's first node may have recovered.
	successionKept = 5 * time.Minute
)

type post struct {
	table schema.TableID
	node  placement.NodeID
}

type succession struct {
	to    placement.NodeID
	since time.Time
}

// successions has the handovers that this node has made or heard of.
type successions struct {
	mu      sync.Mutex
	known   map[post]succession
	racedAt time.Time
}

// of is 0 for a loader that has not handed the table over.
func (s *successions) of(table schema.TableID, node placement.NodeID) placement.NodeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.known[post{table, node}]; time.Since(known.since) < successionKept {
		return known.to
	}
	return 0
}

// note forgets the successor's own handover, so that none leads in a circle. From is 0 if it is not known.
func (s *successions) note(table schema.TableID, from, to placement.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.known, func(p post, known succession) bool {
		return p == post{table, to} || time.Since(known.since) >= successionKept
	})
	if from != 0 {
		s.known[post{table, from}] = succession{to, time.Now()}
	}
}

func (s *successions) startRace() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.racedAt) < raceEvery {
		return false
	}
	s.racedAt = time.Now()
	return true
}

// nodeFor returns a table's loader, but none that the caller has tried. Those at work come first, and in the same order
// for all callers, so that a table soon has only one again.
func (s *Service) nodeFor(table schema.TableID, tried []placement.NodeID) placement.Node {
	layout, _ := s.Catalog.Map()
	ticking := s.Catalog.TickingNodes(table)
	mayServe := func(id placement.NodeID) bool {
		node, exists := layout.Nodes[id]
		return exists && s.isPrompt(node) && !node.Draining && !slices.Contains(tried, id)
	}
	chosen, highest := s.Node, uint64(0)
	for id, node := range layout.Nodes {
		rank := rankOf(id, uint64(table)) >> 2
		if slices.Contains(ticking, id) {
			rank |= 1 << 63
		} else if !node.Crowded { // one at work may be so by that work, as any other would then be
			rank |= 1 << 62
		}
		if rank > highest && mayServe(id) {
			chosen, highest = id, rank
		}
	}
	for next := s.successions.of(table, chosen); mayServe(next); next = s.successions.of(table, chosen) {
		chosen, tried = next, append(slices.Clip(tried), chosen)
	}
	return layout.Nodes[chosen]
}

// race times some 20 ms of a core's work, which is more than a scheduler or a quota gives in one go.
func (s *Service) race(ctx context.Context, _ struct{}) (time.Duration, error) {
	const rounds = 10_000
	layout, _ := s.Catalog.Map()
	began, block := time.Now(), make([]byte, 64<<10)
	testhook.Wait(ctx, "slow-loader-"+layout.Nodes[s.Node].Name)
	for i := 0; i < rounds && ctx.Err() == nil; i++ {
		block[0] = byte(xxh3.Hash(block))
	}
	return time.Since(began), ctx.Err()
}

func (s *Service) succeed(_ context.Context, table schema.TableID) (struct{}, error) {
	s.successions.note(table, 0, s.Node)
	s.successions.startRace() // and runs none, since any node would lose one while it takes over a backlog
	return struct{}{}, nil
}

// handOverIfSlow reports whether it has.
func (s *Service) handOverIfSlow(table schema.TableID) bool {
	if testhook.On("no-slow-verdict") || !s.successions.startRace() {
		return false
	}
	winner, lost := s.runRace()
	if !lost {
		return false
	} else if _, err := succeedCall.Call(s.Life, s.Client, winner.Addr, table); err != nil {
		return false
	}
	slog.Info("handing a table's batches to a faster loader", "table", table, "to", winner.Name)
	s.successions.note(table, s.Node, winner.ID)
	return true
}

// runRace calls no other node if this one is quick.
func (s *Service) runRace() (winner placement.Node, lost bool) {
	ctx, cancel := context.WithTimeout(s.Life, longestRace)
	defer cancel()
	own, _ := s.race(ctx, struct{}{}) // which has taken at least that long after an error
	if own <= leastLosing {
		return winner, false
	}
	layout, _ := s.Catalog.Map()
	others := slices.DeleteFunc(slices.Collect(maps.Values(layout.Nodes)), func(n placement.Node) bool { return n.ID == s.Node || !s.hasTime(n) })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	ctx, cancel = context.WithTimeout(s.Life, longestRace)
	defer cancel()
	var first sync.Once
	var running goroutines.Group
	for _, node := range others[:min(len(others), racers)] {
		running.Go(func() error {
			took, err := raceCall.Call(ctx, s.Client, node.Addr, struct{}{})
			if err == nil && losingFactor*took < own {
				first.Do(func() { winner, lost = node, true })
				cancel()
			}
			return err
		})
	}
	_ = running.Wait() // one that does not answer has not won
	return winner, lost
}
