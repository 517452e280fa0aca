package job

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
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
func (l *load) tryInGroup(ctx context.Context, guard *reloadGuard) (published bool, _ error) {
	if !l.order.Batch || !l.job.MayJoinGroup() || l.ahead != nil || !l.hasCompany() {
		return false, nil
	}
	l.resumed = false // to read a batch again costs less than to ask all nodes what they have of it
	if err := l.encode(ctx); err != nil {
		return false, err
	}
	totals, table := l.totals, l.plan.Table
	if totals.Bytes == 0 || totals.Bytes > mostGroupedPerShard*int64(table.Shards) || len(totals.BadRows) > 0 {
		return false, nil
	}
	// Any refusal will come again, after that for duplicates, which says more.
	publication, err := l.conclude(ctx, guard, totals.Keys)
	if err != nil || len(guard.found.Rivals) > 0 || !guard.found.IsNew() { // a known file is judged after its keys are checked
		guard.refused = false
		return false, ctx.Err()
	}
	l.progress.enter(phaseBuild)
	return l.apply(ctx, applicant{
		Member: fence.Member{Hold: l.hold, Publication: l.completed(publication)},
		Table:  table.ID, Shards: table.Shards,
		Encoded: worker.Encoded{Job: l.hold.Job, Encoding: l.order.Encoding, Sources: l.results.Sources()},
		Rows:    totals.Rows, Bytes: totals.Bytes, Longest: totals.Longest,
	})
}

// apply goes from group to group. Those that fail during an outage don't count, since the batch would fail alone too.
func (l *load) apply(ctx context.Context, a applicant) (published bool, _ error) {
	var failed []placement.NodeID
	for len(failed) < maxGroups {
		node := l.groupingNode(failed)
		waiting, giveUp := context.WithCancel(ctx)
		go l.watchFellows(waiting, a.Table, giveUp)
		published, err := joinGroup.Call(waiting, l.Client, node.Addr, a)
		giveUp()
		if err == nil || ctx.Err() != nil {
			return published, err
		}
		l.log.Info("applying to another group", "error", fault.From(err).Kind)
		if !l.inOutage() {
			failed = append(failed, node.ID)
		}
		for again := true; again; again = l.inOutage() {
			if !wait.Sleep(ctx, reportEvery) {
				return false, ctx.Err()
			}
		}
	}
	waiting, done := context.WithCancel(ctx)
	defer done()
	go l.watchFellows(waiting, a.Table, func() {})
	return false, l.awaitTurnAlone(ctx, a.Hold)
}

// watchFellows counts it as a waiting batch's progress whenever one of those is done that now share its table.
// It calls stuck if none is for a long time, and no outage explains that.
func (c *coordinator) watchFellows(ctx context.Context, table schema.TableID, stuck func()) {
	fellows := c.Catalog.Batches(table)
	for moved := time.Now(); wait.Sleep(ctx, c.stallLimit()/30); {
		present, before := c.Catalog.Batches(table), len(fellows)
		fellows = slices.DeleteFunc(fellows, func(job uint64) bool { return !slices.Contains(present, job) })
		switch {
		case len(fellows) < before:
			c.progress.beat()
			moved = time.Now()
		case c.inOutage():
			moved = time.Now()
		case time.Since(moved) > c.stallLimit()/2:
			stuck()
		}
	}
}

// hasCompany reports whether enough other jobs have the table. A long one counts, since it needs the cores.
func (l *load) hasCompany() bool {
	others := 0
	for _, job := range l.Catalog.Claimed() {
		if job.ID != l.job.ID && job.Table == l.job.Table && isAtWork(job) {
			others++
		}
	}
	return others*l.plan.Table.Shards >= leastSparedShards || testhook.On("always-group")
}

func isAtWork(job *fence.Job) bool { return job.Claimed && !job.Ended() && !job.Paused }

// groupingNode forms the table's groups, unless it has failed to. Nodes that disagree on it only make them smaller.
// They take turns, or one of them would end its part of each night last.
func (l *load) groupingNode(failed []placement.NodeID) placement.Node {
	const jobsInATurn = 64
	turn := uint64(l.job.Table) << 32
	if jobs, _ := l.Catalog.Unsettled(); len(jobs) < jobsInATurn { // a backlog spans many turns, whose nodes would each get a few
		turn += l.job.ID / jobsInATurn
	}
	layout, _ := l.Catalog.Map()
	chosen, highest := layout.Nodes[l.Node], uint64(0)
	for id, node := range layout.Nodes {
		rank := xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, uint64(id)), turn)
		if node.Prompt() && rank > highest && !slices.Contains(failed, id) {
			chosen, highest = node, rank
		}
	}
	return chosen
}
