package job

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
)

// restarts follows a job of node 1 through restarts of a cluster's nodes.
type restarts struct {
	job    catalog.Job
	layout placement.Map
}

func newRestarts(nodes int) *restarts {
	r := &restarts{job: catalog.Job{Coordinator: 1}, layout: placement.Map{Nodes: map[placement.NodeID]placement.Node{}}}
	for id := range placement.NodeID(nodes) {
		r.layout.Nodes[id+1] = placement.Node{ID: id + 1, Live: true}
	}
	return r
}

func (r *restarts) restart(id placement.NodeID) {
	if r.job.Coordinator == id {
		next := r.layout.Nodes[successorsOf(r.job, &r.layout)[0]]
		r.job.Former = append(r.job.Former, r.job.Lease())
		r.job.Coordinator, r.job.Incarnation = next.ID, next.Incarnation
	}
	node := r.layout.Nodes[id]
	node.Incarnation++
	r.layout.Nodes[id] = node
}

func TestARollingRestartTakesAJobOverTwiceAtMost(t *testing.T) {
	const nodes = 24
	order := make([]placement.NodeID, nodes)
	for i := range order {
		order[i] = placement.NodeID(i + 1)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		r := newRestarts(nodes)
		for _, id := range order {
			r.restart(id)
		}
		require.LessOrEqual(t, len(r.job.Former), 2, order)
		random.Shuffle(nodes, func(a, b int) { order[a], order[b] = order[b], order[a] })
	}
}

func TestAJobLeavesTwoNodesThatKeepCrashing(t *testing.T) {
	r := newRestarts(3)
	for range 3 {
		r.restart(1)
		r.restart(2)
	}
	require.EqualValues(t, 3, r.job.Coordinator)
}
