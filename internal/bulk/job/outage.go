package job

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/store/remote"
)

var errOutage = fault.New(fault.Unavailable, "a shard has had no leader for too long: see SHOW CLUSTER STATUS")

// lookout is what a node finds out about the cluster for all the jobs that it coordinates. If each asked for itself,
// a backlog would call every shard and node hundreds of times, just when they can least bear it.
type lookout struct {
	// begun is nudged for each new coordinator, takenOver for one that must not wait for the next probe, and missed
	// when a call has failed in a way that this node may be to blame for.
	begun, takenOver, missed chan struct{}
	// unreached has the addresses of the nodes that a call has missed.
	unreached sync.Map
	// jobs has, for each *progress, the function that makes its coordinator hand the job over.
	jobs sync.Map
	// outage is set while some shard is known to be out of service.
	outage atomic.Bool
}

func newLookout() *lookout {
	return &lookout{begun: make(chan struct{}, 1), takenOver: make(chan struct{}, 1), missed: make(chan struct{}, 1)}
}

// cover has a job told of outages, until the function that it returns is called.
func (l *lookout) cover(job *Progress, takenOver bool, stepAside func()) (done func()) {
	l.jobs.Store(job, stepAside)
	if wait.Nudge(l.begun); takenOver {
		wait.Nudge(l.takenOver)
	}
	return func() { l.jobs.Delete(job) }
}

func (l *lookout) hasJobs() bool {
	for range l.jobs.Range {
		return true
	}
	return false
}

// tell notes an outage, or with no cause its end.
func (l *lookout) tell(kind fault.Kind, cause string) {
	l.outage.Store(cause != "")
	for job := range l.jobs.Range {
		job.(*Progress).noteOutage(kind, cause)
	}
}

// awaitDue returns when the next probe is due, or reports that ctx has ended. A node without jobs makes none.
func (l *lookout) awaitDue(ctx context.Context) bool {
	for ctx.Err() == nil {
		if !l.hasJobs() {
			select {
			case <-l.begun:
			case <-ctx.Done():
			}
			continue
		}
		select {
		case <-l.takenOver:
		case <-time.After(deadline.Probe - probeRest):
		case <-ctx.Done():
		}
		if l.hasJobs() {
			break
		}
	}
	return ctx.Err() == nil
}

// probeRest is the least time between two probes.
const probeRest = time.Second

// watchShards tells the jobs' stall clocks while some shard is out of service. It probes whatever they do:
// reading files needs no shard, and the jobs of a queue should wait out an outage together and not in turn.
func (s *Service) watchShards(ctx context.Context) {
	shards := remote.NewClient(s.Catalog, s.Client)
	probe := func(ctx context.Context, addr string, ids []int) error {
		_, err := remote.ProbeCall.Call(ctx, s.Client, addr, ids)
		s.noteReach(addr, err)
		return err
	}
	for ; s.lookout.awaitDue(ctx); wait.Sleep(ctx, probeRest) {
		out, served := context.WithCancel(ctx)
		go func() {
			defer served()
			for (s.lacksLeases() || shards.OnShards(ctx, nil, probe) != nil) && ctx.Err() == nil && s.lookout.hasJobs() {
				wait.Sleep(ctx, probeRest)
			}
		}()
		for pause := time.Second; wait.Sleep(out, pause); pause = deadline.Probe {
			s.doubtReach() // the outage may be only this node's
			layout, _ := s.Catalog.Map()
			if cause := fault.From(ExplainOutage(layout, s.blameFullDisks(out, errOutage))); out.Err() == nil {
				s.lookout.tell(cause.Kind, cause.Message)
			}
		}
		if ctx.Err() == nil {
			s.lookout.tell("", "")
		}
	}
}

// lacksLeases reports whether most holders of some shard have no lease. They may well answer, but they get neither work nor files.
func (s *Service) lacksLeases() bool {
	layout, _ := s.Catalog.Map()
	return slices.ContainsFunc(layout.Shards, func(shard placement.Shard) bool {
		return 2*len(holdersDown(layout, shard)) > len(shard.Holders())
	})
}

func holdersDown(layout *placement.Map, shard placement.Shard) (names []string) {
	for _, holder := range shard.Holders() {
		if node := layout.Nodes[holder]; !node.Live {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return names
}

// ExplainOutage replaces the last refusal of some replica, which is only a symptom, with what an operator must repair.
func ExplainOutage(layout *placement.Map, cause error) error {
	if !fault.Is(cause, fault.Unavailable, fault.NotLeader) {
		return cause
	}
	for id, shard := range layout.Shards {
		if down := holdersDown(layout, shard); 2*len(down) >= len(shard.Holders()) {
			return fault.New(fault.Unavailable, "shard %d has lost its majority: %s %s down",
				id, english.WordSeries(down, "and"), english.PluralWord(len(down), "is", "are"))
		}
	}
	if fault.Is(cause, fault.NotLeader) {
		return errOutage
	}
	return cause
}

// InOutage reports whether some shard is known to be out of service.
func (s *Service) InOutage() bool { return s.lookout.outage.Load() }
