// Package loader loads the batches of a busy table as one. A load costs each node that it reaches much the same, however
// few rows it brings, and on a fleet it takes as long as its round trips do. So gateways read their batches, and hand the
// rows to one node for each table. That loads all that are waiting in a tick: see tick.go.
//
// A loader never fails a batch. Whatever is in the way of one, it sends that away to be an ordinary job, which waits
// or fails as any does. Two loaders for one table only make the ticks smaller.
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
	const memoryShare = 16
	return min(worker.InlineLimit(shards), s.Memory/memoryShare)
}

// LargestBatch bounds an input that gains by a tick. A larger one costs by its rows, which all nodes can share.
func (s *Service) LargestBatch(shards int) int64 {
	const perShard = 96 << 10
	return min(perShard*int64(shards), s.room(shards), job.BatchBytes)
}

// NodeFor returns a table's loader. That is the one at work, unless it has failed the caller.
func (s *Service) NodeFor(table schema.TableID, failed []placement.NodeID) placement.Node {
	layout, _ := s.Catalog.Map()
	suits := func(node placement.Node) bool { return node.Prompt() && !slices.Contains(failed, node.ID) }
	if ticking := layout.Nodes[s.Catalog.TickingNode(table)]; suits(ticking) {
		return ticking
	}
	chosen, highest := layout.Nodes[s.Node], uint64(0)
	for id, node := range layout.Nodes {
		if rank := xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, uint64(id)), uint64(table)); rank > highest && suits(node) {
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
		return Answer{Outcome: Queue}, nil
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

// join reports false if there is no memory for a batch that could wait as a job. Seats bound those that already are.
func (s *Service) join(m *member) bool {
	const waitingTicks = 4
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.lines[m.Table]
	if l == nil {
		l = s.newLine(m)
		s.lines[m.Table] = l
		go l.serve(s.Life)
	} else if !m.isJob() && l.waitingBytes() > waitingTicks*l.room {
		return false
	}
	l.add(m)
	return true
}
