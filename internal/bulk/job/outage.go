package job

import (
	"context"
	"math/rand/v2"
	"slices"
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

// watchShards tells the stall clock while some shard is out of service. It probes whatever the job does:
// reading files needs no shard, and the jobs of a queue should wait out an outage together and not in turn.
func (c *coordinator) watchShards(ctx context.Context, takenOver bool) {
	shards := remote.NewClient(c.Catalog, c.Client)
	probe := func(ctx context.Context, addr string, ids []int) error {
		_, err := remote.ProbeCall.Call(ctx, c.Client, addr, ids)
		c.noteReach(addr, err)
		return err
	}
	for due := takenOver; due || c.probes.awaitDue(ctx); due = false {
		began := time.Now()
		out, served := context.WithCancel(ctx)
		go func() {
			defer served()
			for (c.lacksLeases() || shards.OnShards(ctx, nil, probe) != nil) && ctx.Err() == nil {
				wait.Sleep(ctx, time.Second)
			}
		}()
		for pause := time.Second; wait.Sleep(out, pause); pause = deadline.Probe {
			layout, _ := c.Catalog.Map()
			cause := fault.From(explainOutage(layout, c.blameFullDisks(out, errOutage)))
			c.progress.noteOutage(cause.Kind, cause.Message)
		}
		if ctx.Err() == nil {
			c.progress.noteOutage("", "")
			c.probes.passedAt.Store(&began)
		}
	}
}

// probes lets one job's probe count for all that the node coordinates. A backlog of batches would each call every shard.
type probes struct {
	// passedAt is when the last probe began that found all shards in service.
	passedAt atomic.Pointer[time.Time]
}

// awaitDue returns at most a deadline.Probe after the call or after passedAt. Each caller returns at another moment of
// that time's second half, so that the first one's probe has usually passed before the others are due.
func (p *probes) awaitDue(ctx context.Context) bool {
	for pause := deadline.Probe; pause > 0; {
		if !wait.Sleep(ctx, pause) {
			return false
		}
		passed := p.passedAt.Load()
		if passed == nil {
			break
		}
		pause = deadline.Probe - rand.N(deadline.Probe/2) - time.Since(*passed)
	}
	return true
}

// lacksLeases reports whether most holders of some shard have no lease. They may well answer, but they get neither work nor files.
func (c *coordinator) lacksLeases() bool {
	layout, _ := c.Catalog.Map()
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

// explainOutage replaces the last refusal of some replica, which is only a symptom, with what an operator must repair.
func explainOutage(layout *placement.Map, cause error) error {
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
