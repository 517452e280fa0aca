package job

import (
	"context"
	"slices"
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
	probe := func(ctx context.Context, addr string, ids []int) (err error) {
		for i := 0; i < len(ids) && err == nil; i++ {
			_, err = remote.LeaderCall.Call(ctx, c.Client, addr, ids[i])
		}
		c.noteReach(addr, err)
		return err
	}
	for due := takenOver; due || wait.Sleep(ctx, deadline.Probe); due = false {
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
