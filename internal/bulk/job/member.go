package job

import (
	"context"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog/fence"
)

// This is a batch's side of a group: see group.go.

const (
	// A group takes three writes of the catalog and a copy of the rows. That pays once it may spare so many shards a load.
	leastSparedShards = 96
	// A batch with more than mostGroupedPerShard bytes for each shard costs by its rows, which a group would not change.
	mostGroupedPerShard = 16 << 10
)

// tryInGroup reports whether a group has published the load. If not, the job goes on by itself.
func (l *load) tryInGroup(ctx context.Context, guard *reloadGuard) (published bool, _ error) {
	if !l.order.Batch || !l.job.MayJoinGroup() || l.resumed || l.ahead != nil || !l.hasCompany() {
		return false, nil
	}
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
	ctx, cancel := context.WithTimeout(ctx, l.stallLimit()/2)
	defer cancel()
	published, err = joinGroup.Call(ctx, l.Client, l.groupingAddr(), applicant{
		Member: fence.Member{Hold: l.hold, Publication: l.completed(publication)},
		Table:  table.ID, Shards: table.Shards,
		Encoded: worker.Encoded{Job: l.hold.Job, Encoding: l.order.Encoding, Sources: l.results.Sources()},
		Rows:    totals.Rows, Bytes: totals.Bytes, Longest: totals.Longest,
	})
	return published && err == nil, nil
}

// hasCompany reports whether enough other jobs have the table. A long one counts, since it needs the cores.
func (l *load) hasCompany() bool {
	jobs, _ := l.Catalog.Unsettled()
	others := 0
	for _, job := range jobs {
		if job.ID != l.job.ID && job.Table == l.job.Table && isAtWork(job) {
			others++
		}
	}
	return others*l.plan.Table.Shards >= leastSparedShards || testhook.On("always-group")
}

func isAtWork(job fence.Job) bool { return job.Claimed && !job.Ended() && !job.Paused }

// groupingAddr is that of the node which forms the table's groups. Nodes that disagree on it only make them smaller.
// They take turns, or one of them would end its part of each night last.
func (l *load) groupingAddr() string {
	const jobsInATurn = 64
	turn := uint64(l.job.Table)<<32 + l.job.ID/jobsInATurn
	layout, _ := l.Catalog.Map()
	chosen, highest := layout.Nodes[l.Node], uint64(0)
	for id, node := range layout.Nodes {
		rank := xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, uint64(id)), turn)
		if node.Prompt() && rank > highest {
			chosen, highest = node, rank
		}
	}
	return chosen.Addr
}
