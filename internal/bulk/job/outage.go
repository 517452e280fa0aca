package job

import (
	"context"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/store/remote"
)

const (
	probeEvery = 10 * time.Second
	// outageLimit is how long a shard may be out of service before the jobs that wait give up.
	outageLimit = 45 * time.Second
	// leastProbe is what a new coordinator tries in any case, since the last may have been cut off.
	leastProbe = 8 * time.Second
)

var errOutage = fault.New(fault.Unavailable, "a shard has had no leader for too long: see SHOW CLUSTER STATUS")

// watchShards calls giveUp once some shard has been out of service for outageLimit. It probes whatever the job
// does: reading files needs no shard, and the jobs of a queue should wait out an outage together and not in turn.
func (c *coordinator) watchShards(ctx context.Context, takenOver bool, giveUp func()) {
	shards := remote.NewClient(c.Catalog, c.Client)
	for due := takenOver; due || wait.Sleep(ctx, probeEvery); due = false {
		if !c.shardsServe(ctx, shards) {
			giveUp()
			return
		}
	}
}

// shardsServe keeps the outage's length with the job's progress, so that the next coordinator goes on counting.
func (c *coordinator) shardsServe(ctx context.Context, shards *remote.Client) bool {
	began := time.Now().Add(-min(c.progress.now().Outage, outageLimit-leastProbe))
	ctx, cancel := context.WithDeadline(ctx, began.Add(outageLimit))
	defer cancel()
	probe := func(ctx context.Context, addr string, ids []int) (err error) {
		for i := 0; i < len(ids) && err == nil; i++ {
			_, err = remote.LeaderCall.Call(ctx, c.Client, addr, ids[i])
		}
		c.noteReach(addr, err)
		return err
	}
	served := make(chan struct{})
	go func() {
		for c.lacksLeases() || shards.OnShards(ctx, nil, probe) != nil {
			if !wait.Sleep(ctx, time.Second) {
				return
			}
		}
		close(served)
	}()
	for {
		select {
		case <-served:
			c.progress.noteOutage(0)
			return true
		case <-ctx.Done():
			return false
		case <-time.After(time.Second):
			c.progress.noteOutage(time.Since(began))
		}
	}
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
