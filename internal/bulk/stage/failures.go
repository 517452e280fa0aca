package stage

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
)

// maxSlowRounds bounds how often work is done again for a node's slowness, since serving it may be what slows each down.
const maxSlowRounds = 2

// pullFailed is the Failed of builds, which pull from other workers.
func (o *buildOrders) pullFailed(began *placement.Map) func(placement.NodeID, error) error {
	complaints := map[placement.NodeID][]placement.NodeID{}
	return func(node placement.NodeID, err error) error {
		if missing, ok := errors.AsType[*worker.Missing](err); ok {
			return o.missing(missing, node, complaints)
		}
		return o.Failed(node, err, began)
	}
}

// missing gives up a worker's outputs once it is clear that the fault is not the one builder's.
func (o *buildOrders) missing(m *worker.Missing, builder placement.NodeID, complaints map[placement.NodeID][]placement.NodeID) error {
	l := o.Load
	if o.mender.isMending(m.Node) {
		return o.mender.postpone(m.Node)
	}
	if !slices.Contains(complaints[m.Node], builder) {
		complaints[m.Node] = append(complaints[m.Node], builder)
	}
	layout, _ := l.Catalog.Map()
	if !m.Gone && len(complaints[m.Node]) < 2 && layout.Nodes[m.Node].Live {
		return nil
	}
	l.noteLoss(layout.Nodes[m.Node], m.Cause)
	l.Results.Forget(m.Node)
	if m.Slow {
		l.slowRounds[l.rounds] = true
	}
	if !m.Gone || m.Slow {
		l.Fleet.Suspend(m.Node, time.Now())
	}
	o.mender.mend(m.Node)
	return o.mender.postpone(m.Node)
}

// forgetLostNodes gives up the outputs of all nodes that have no lease or have restarted. Builders would miss
// them one node to a round, and a round that waits for a shard without a majority takes many seconds.
func (l *Load) forgetLostNodes(ctx context.Context) {
	layout, _ := l.Catalog.Map()
	restarted := l.Fleet.Restarted()
	held := wire.Survey(ctx, l.Client, worker.Inventory, layout.Addrs(func(n placement.Node) bool { return n.Live && slices.Contains(restarted, n.ID) }), l.Order)
	for _, source := range l.Results.Sources() {
		node := layout.Nodes[source.Producer.Node]
		results, answered := held[node.ID]
		if !node.Live {
			l.noteLoss(node, "it has no lease")
			l.Results.Forget(node.ID)
		} else if answered && !slices.ContainsFunc(results, func(r plan.Result) bool { return r.Producer == source.Producer }) {
			l.noteLoss(node, "it has restarted")
			l.Results.ForgetWhere(func(p plan.Producer) bool { return p == source.Producer })
		}
	}
}

func (l *Load) noteLoss(node placement.Node, cause string) {
	l.Log.Warn("a worker's output is lost; its tasks run again", "node", node.Name, "cause", cause)
	l.lost[node.ID] = true
}
