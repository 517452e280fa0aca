// Package loader loads the batches of a busy table as one. A load costs each node that it reaches much the same, however
// few rows it brings, and on a fleet it takes as long as its round trips do. So gateways read their batches, and hand the
// rows to one node for each table. That loads all that are waiting in a tick: see tick.go.
//
// A loader never fails a batch. Whatever is in the way of one, it sends that away to be an ordinary job, which waits
// or fails as any does. Once a loader is behind, another takes the batches that it turns away.
package loader

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// Service is one node's loader, and its part in the ticks of any.
type Service struct {
	*job.Service
	tables codecs

	mu    sync.Mutex
	lines map[schema.TableID]*line
}

// New registers its calls on the node's server.
func New(runner *job.Service) *Service {
	s := &Service{Service: runner, lines: map[schema.TableID]*line{}}
	Load.Handle(runner.Server, s.load)
	stageCall.Handle(runner.Server, s.stage)
	return s
}

// room is how many bytes of rows a tick takes.
func (s *Service) room(shards int) int64 {
	const memoryShare, perShard = 16, 32 << 10
	return min(max(worker.InlineLimit(shards), perShard*int64(shards)), s.Memory/memoryShare)
}

// LargestBatch bounds an input that gains by a tick. A larger one costs by its rows, which all nodes can share.
func (s *Service) LargestBatch(shards int) int64 {
	const perShard = 96 << 10
	return min(perShard*int64(shards), s.room(shards), job.BatchBytes)
}

// NodeFor returns a table's loader, but none that the caller has tried. Those at work come first, and in the same order
// for all callers, so that a second one stops as soon as the first keeps up.
func (s *Service) NodeFor(table schema.TableID, tried []placement.NodeID) placement.Node {
	layout, _ := s.Catalog.Map()
	ticking := s.Catalog.TickingNodes(table)
	chosen, highest := layout.Nodes[s.Node], uint64(0)
	for id, node := range layout.Nodes {
		rank := xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, uint64(id)), uint64(table)) >> 1
		if slices.Contains(ticking, id) {
			rank |= 1 << 63
		}
		if rank > highest && node.Prompt() && !slices.Contains(tried, id) {
			chosen, highest = node, rank
		}
	}
	return chosen
}

func (s *Service) load(ctx context.Context, batch Batch) (Answer, error) {
	m, err := newMember(batch)
	if err != nil {
		return Answer{}, err
	}
	if !s.join(m) {
		return Answer{Outcome: Full}, nil
	}
	if m.isJob() {
		slog.Info("waiting for a tick", "job", batch.Member.Hold.Job)
	}
	select {
	case <-m.answered:
		return m.answer, m.doubt
	case <-ctx.Done():
		m.hasLeft.Store(true)
		return Answer{}, ctx.Err()
	}
}

// join reports false if it turns a batch away. Seats bound those that are jobs.
func (s *Service) join(m *member) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.lines[m.Table]
	if l == nil {
		l = s.newLine(m)
		s.lines[m.Table] = l
		go l.serve(s.Life)
	} else if !m.isJob() && l.turnsAway(m) {
		return false
	}
	l.add(m)
	return true
}
