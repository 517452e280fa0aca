package job

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
)

const (
	// cutOffAfter is how long nodes must be out of reach before the coordinator suspects itself.
	cutOffAfter = 5 * time.Second
	// reachSample is how many it asks, beside those that calls have missed.
	reachSample = 32
	// maxHandOvers bounds those with no progress between them, when the fault is evidently not the coordinator's.
	maxHandOvers = 2
)

func (s *Service) noteReach(addr string, err error) {
	if errors.Is(err, wire.ErrUnreachable) {
		s.lookout.unreached.Store(addr, true)
		s.doubtReach()
	}
}

// doubtReach has watchReach look. A call to this node's own replica misses no node, but waits for a leader.
func (s *Service) doubtReach() { wait.Nudge(s.lookout.missed) }

// watchReach has all jobs handed over if, after a failed call, this node stays cut off. It asks the nodes
// itself, since a small job's last unit goes to only a few, and waits for each in turn.
func (s *Service) watchReach(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.lookout.missed:
		}
		for since := time.Now(); s.lookout.hasJobs() && s.isCutOff(ctx) && wait.Sleep(ctx, ReportEvery); {
			if time.Since(since) > cutOffAfter {
				for _, stepAside := range s.lookout.jobs.Range {
					stepAside.(func())()
				}
			}
		}
	}
}

// isCutOff reports whether this node misses most of the live nodes, or most of those that hold some shard.
func (s *Service) isCutOff(ctx context.Context) bool {
	layout, _ := s.Catalog.Map()
	sampled := 0
	asked := layout.Addrs(func(n placement.Node) bool {
		if !n.Live || n.ID == s.Node {
			return false
		}
		sampled++
		_, suspect := s.lookout.unreached.Load(n.Addr)
		return sampled <= reachSample || suspect
	})
	missed := maps.Clone(asked)
	for node := range wire.Survey(ctx, s.Client, worker.Space, asked, struct{}{}) {
		s.lookout.unreached.Delete(asked[node])
		delete(missed, node)
	}
	return 2*len(missed) > len(asked) || slices.ContainsFunc(layout.Shards, func(shard placement.Shard) bool {
		reached := slices.DeleteFunc(slices.Clone(shard.Holders()), func(id placement.NodeID) bool { return missed[id] != "" })
		return 2*len(reached) < len(shard.Holders())
	})
}
