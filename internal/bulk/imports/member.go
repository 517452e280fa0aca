package imports

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// This is a batch's side of a group: see group.go.

const (
	// A group takes three writes of the catalog and a copy of the rows. That pays once it may spare so many shards a load.
	leastSparedShards = 96
	// A batch with more than mostGroupedPerShard bytes for each shard costs by its rows, which a group would not change.
	mostGroupedPerShard = 16 << 10
	// After maxGroups have failed it, the cause is probably the batch's own, such as an output that is lost.
	maxGroups = 3
)

// tryInGroup reports whether a group has published the load. If not, the job goes on by itself.
func (c *importing) tryInGroup(ctx context.Context, l *stage.Load, guard *reloadGuard) (published bool, _ error) {
	if !l.Order.Batch || !c.Job.MayJoinGroup() || c.Spec.Options.MarkLoaded || c.ahead != nil || !c.hasCompany(l) {
		return false, nil
	}
	c.Resumed = false // to read a batch again costs less than to ask all nodes what they have of it
	if err := l.Encode(ctx); err != nil {
		return false, err
	}
	totals, table := l.Totals, l.Plan.Table
	if totals.Bytes == 0 || totals.Bytes > mostGroupedPerShard*int64(table.Shards) || len(totals.BadRows) > 0 {
		return false, nil
	}
	// A known file is judged by its rows, once those are staged.
	if !guard.isClear() {
		return false, ctx.Err()
	}
	publication, err := c.conclude(ctx, l, guard, totals.Keys)
	if err != nil {
		return false, err
	}
	c.Progress.Enter(job.PhaseBuild)
	return c.apply(ctx, applicant{
		Member: fence.Member{Hold: c.Hold, Publication: c.Completed(publication)},
		Table:  table.ID, Shards: table.Shards,
		Encoded: worker.Encoded{Job: c.Hold.Job, Encoding: l.Order.Encoding, Sources: l.Results.Sources()},
		Rows:    totals.Rows, Bytes: totals.Bytes, Longest: totals.Longest,
	})
}

// apply goes from group to group. Those that fail during an outage don't count, since the batch would fail alone too.
func (c *importing) apply(ctx context.Context, a applicant) (published bool, _ error) {
	var failed []placement.NodeID
	for len(failed) < maxGroups {
		node := c.groupingNode(failed)
		waiting, giveUp := context.WithCancel(ctx)
		go c.watchFellows(waiting, a.Table, giveUp)
		published, err := joinGroup.Call(waiting, c.Client, node.Addr, a)
		giveUp()
		if err == nil || ctx.Err() != nil {
			return published, err
		}
		c.Log.Info("applying to another group", "error", fault.From(err).Kind)
		if !c.InOutage() {
			failed = append(failed, node.ID)
		}
		for again := true; again; again = c.InOutage() {
			if !wait.Sleep(ctx, job.ReportEvery) {
				return false, ctx.Err()
			}
		}
	}
	waiting, done := context.WithCancel(ctx)
	defer done()
	go c.watchFellows(waiting, a.Table, func() {})
	return false, c.service.awaitTurnAlone(ctx, a.Hold)
}

// watchFellows counts it as a waiting batch's progress whenever one of those is done that now share its table.
// It calls stuck if none is for a long time, and no outage explains that.
func (c *importing) watchFellows(ctx context.Context, table schema.TableID, stuck func()) {
	fellows := c.Catalog.Batches(table)
	for moved := time.Now(); wait.Sleep(ctx, c.StallLimit()/30); {
		present, before := c.Catalog.Batches(table), len(fellows)
		fellows = slices.DeleteFunc(fellows, func(job uint64) bool { return !slices.Contains(present, job) })
		switch {
		case len(fellows) < before:
			c.Progress.Beat()
			moved = time.Now()
		case c.InOutage():
			moved = time.Now()
		case time.Since(moved) > c.StallLimit()/2:
			stuck()
		}
	}
}

// hasCompany reports whether enough other jobs have the table. A long one counts, since it needs the cores.
func (c *importing) hasCompany(l *stage.Load) bool {
	others := 0
	for _, job := range c.Catalog.Claimed() {
		if job.ID != c.Job.ID && job.Table == c.Job.Table && isAtWork(job) {
			others++
		}
	}
	return others*l.Plan.Table.Shards >= leastSparedShards || testhook.On("always-group")
}

func isAtWork(job *fence.Job) bool { return job.Claimed && !job.Ended() && !job.Paused }

// groupingNode forms the table's groups, unless it has failed to. Nodes that disagree on it only make them smaller.
// They take turns, or one of them would end its part of each night last.
func (c *importing) groupingNode(failed []placement.NodeID) placement.Node {
	const jobsInATurn = 64
	turn := uint64(c.Job.Table) << 32
	if jobs, _ := c.Catalog.Unsettled(); len(jobs) < jobsInATurn { // a backlog spans many turns, whose nodes would each get a few
		turn += c.Job.ID / jobsInATurn
	}
	layout, _ := c.Catalog.Map()
	chosen, highest := layout.Nodes[c.Node], uint64(0)
	for id, node := range layout.Nodes {
		rank := xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, uint64(id)), turn)
		if node.Prompt() && rank > highest && !slices.Contains(failed, id) {
			chosen, highest = node, rank
		}
	}
	return chosen
}
