package job

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/slowlink"
)

// maxSlowRounds bounds how often work is done again for a node's slowness, since serving it may be what slows each down.
const maxSlowRounds = 2

// A job whose coordinator hears nothing of the source for sourceSilence is handed over, once.
const sourceSilence = 10 * time.Second

var errCutOff = errors.New("the coordinator is cut off from most nodes, or from the source")

// failed notices the failures that retrying within this round cannot get past.
func (c *coordinator) failed(node placement.NodeID, err error, began *placement.Map) error {
	c.log.Warn("a worker failed; trying again", "node", began.Nodes[node].Name, "error", err)
	layout, _ := c.Catalog.Map()
	if fault.Is(err, fault.NotLeader) && !slices.EqualFunc(layout.Shards, began.Shards, sameReplicas) {
		return schedule.Drain
	}
	if fault.Is(err, fault.SourceDown) {
		c.progress.beat() // the next node may wait as long, and a stall would hide the cause
	}
	if slowlink.Refused(err) {
		c.fleet.Suspend(node, time.Now())
	}
	c.noteReach(layout.Nodes[node].Addr, err)
	return nil
}

// failedOffShards is the Failed of work that needs no shard, so that moved ones are no reason to drain.
func (c *coordinator) failedOffShards(began *placement.Map) func(placement.NodeID, error) error {
	return func(node placement.NodeID, err error) error {
		_ = c.failed(node, err, began)
		return nil
	}
}

func sameReplicas(a, b placement.Shard) bool { return slices.Equal(a.Replicas, b.Replicas) }

// pullFailed is the Failed of work that pulls from other workers.
func (l *load) pullFailed(began *placement.Map) func(placement.NodeID, error) error {
	complaints := map[placement.NodeID][]placement.NodeID{}
	return func(node placement.NodeID, err error) error {
		if missing, ok := errors.AsType[*worker.Missing](err); ok {
			return l.missing(missing, node, complaints)
		}
		return l.failed(node, err, began)
	}
}

// missing gives up a worker's outputs once it is clear that the fault is not the one builder's.
func (l *load) missing(m *worker.Missing, builder placement.NodeID, complaints map[placement.NodeID][]placement.NodeID) error {
	if !slices.Contains(complaints[m.Node], builder) {
		complaints[m.Node] = append(complaints[m.Node], builder)
	}
	layout, _ := l.Catalog.Map()
	if !m.Gone && len(complaints[m.Node]) < 2 && layout.Nodes[m.Node].Live {
		return nil
	}
	l.noteLoss(layout.Nodes[m.Node], m.Cause)
	l.results.Forget(m.Node)
	if m.Slow {
		l.slowRounds[l.rounds] = true
	}
	if !m.Gone || m.Slow {
		l.fleet.Suspend(m.Node, time.Now())
	}
	return schedule.Abandon
}

// forgetLostNodes gives up the outputs of all nodes that have no lease or have restarted. Builders would miss
// them one node to a round, and a round that waits for a shard without a majority takes many seconds.
func (l *load) forgetLostNodes(ctx context.Context) {
	layout, _ := l.Catalog.Map()
	restarted := l.fleet.Restarted()
	held := wire.Survey(ctx, l.Client, worker.Inventory, layout.Addrs(func(n placement.Node) bool { return n.Live && slices.Contains(restarted, n.ID) }), l.order)
	for _, source := range l.results.Sources() {
		node := layout.Nodes[source.Producer.Node]
		results, answered := held[node.ID]
		if !node.Live {
			l.noteLoss(node, "it has no lease")
			l.results.Forget(node.ID)
		} else if answered && !slices.ContainsFunc(results, func(r plan.Result) bool { return r.Producer == source.Producer }) {
			l.noteLoss(node, "it has restarted")
			l.results.ForgetWhere(func(p plan.Producer) bool { return p == source.Producer })
		}
	}
}

func (l *load) noteLoss(node placement.Node, cause string) {
	l.log.Warn("a worker's output is lost; its tasks run again", "node", node.Name, "cause", cause)
	l.lost[node.ID] = true
}
