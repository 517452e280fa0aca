package job

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/deadline"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// A member learns its cluster's version as it starts, and these tests start none.
func init() { compat.Reach(compat.Newest) }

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

func TestAJobThatSlowsEachCoordinatorDownComesToRest(t *testing.T) {
	r, store := newRestarts(5), new(kv.Memory)
	apply := func(transition func(*kv.Tx) error) {
		_, err := kv.Update(t.Context(), store, transition)
		require.NoError(t, err)
	}
	apply(func(tx *kv.Tx) (err error) {
		var nodes []placement.Node
		for id := range r.layout.Nodes {
			nodes = append(nodes, placement.Node{Name: fmt.Sprint(id)})
		}
		topology.Join(tx, nodes)
		require.NoError(t, tables.CreateDatabase(tx, tables.Database{Name: "db"}))
		_, err = tables.Create(tx, &schema.Table{Database: "db", Name: "t"})
		require.NoError(t, err)
		r.job, _, err = fence.Submit(tx, "token", catalog.Job{Database: "db", TableName: "t", Coordinator: 1}, time.Now())
		return err
	})
	require.False(t, orphaned(r.job, &r.layout))
	for range 20 {
		apply(func(tx *kv.Tx) error {
			topology.ChangeNodes(tx, func(n *placement.Node) {
				n.Slow = n.ID == r.job.Coordinator
				r.layout.Nodes[n.ID] = *n
			})
			return nil
		})
		if orphaned(r.job, &r.layout) {
			apply(func(tx *kv.Tx) (err error) {
				r.job, err = fence.Adopt(tx, r.job.Hold(), successorsOf(r.job, &r.layout)[0])
				return err
			})
		}
	}
	require.Len(t, r.job.Former, maxSlowCoordinators)

	// The first turns out to be slow without the job, which then may leave the fourth.
	fourth := r.job.Coordinator
	r.layout.Nodes[1] = placement.Node{ID: 1, Live: true, Slow: true, Incarnation: r.layout.Nodes[1].Incarnation}
	apply(func(tx *kv.Tx) (err error) {
		fence.LowerSlowCoordinators(tx, r.job.Hold(), r.job.MayHaveSlowed(&r.layout))
		r.job, err = fence.FindJob(tx, r.job.ID)
		return err
	})
	require.True(t, orphaned(r.job, &r.layout))
	require.NotContains(t, []placement.NodeID{1, fourth}, successorsOf(r.job, &r.layout)[0])
}

func TestASlowNodeIsTheLastSuccessor(t *testing.T) {
	r := newRestarts(3)
	r.layout.Nodes[2] = placement.Node{ID: 2, Live: true, Slow: true}
	require.Equal(t, []placement.NodeID{3, 2}, successorsOf(r.job, &r.layout))
}

func TestOnlyTheSlowCoordinatorOfAFleetGetsRespite(t *testing.T) {
	small, fleet := newRestarts(24), newRestarts(400)
	require.Zero(t, respite(small.job, &small.layout))
	require.Equal(t, 12*time.Second, respite(fleet.job, &fleet.layout))
	require.Less(t, respite(fleet.job, &fleet.layout)+successors*heirDelay, deadline.Stall/2, "or the job would be aborted first")
	fleet.layout.Nodes[1] = placement.Node{ID: 1}
	require.Zero(t, respite(fleet.job, &fleet.layout), "it has no lease")
}
