package stage

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/placement"
)

// One node to a round would take a job past its 2 minutes.
func TestOutputsOfAllLostNodesAreGivenUpAtOnce(t *testing.T) {
	t.Parallel()
	const lost = 3
	meta := catalogtest.Start(t, catalogtest.Options{})
	cat := meta.Connect(t)
	tasks, nodes := make([]plan.Task, 1+lost), make([]placement.NodeID, 1+lost)
	for i := range nodes {
		node := cat
		if i > 0 {
			node = meta.Connect(t)
			node.DropLease()
		}
		id, err := node.Join(t.Context(), placement.Node{Name: fmt.Sprint("node-", i), Addr: fmt.Sprint("127.0.0.1:", 1+i), Cores: 1})
		require.NoError(t, err)
		tasks[i].ID, nodes[i] = i, id
	}
	require.Eventually(t, func() bool {
		m, _ := cat.Map()
		live := m.Addrs(func(n placement.Node) bool { return n.Live })
		return len(m.Nodes) == len(nodes) && len(live) == 1 && live[nodes[0]] != ""
	}, time.Minute, 10*time.Millisecond)
	c := &job.Coordinator{Service: &job.Service{Config: job.Config{Catalog: cat}}, Log: slog.New(slog.DiscardHandler), Fleet: new(schedule.Fleet)}
	l := &Load{Pipeline: &Pipeline{Coordinator: c}, Results: plan.NewResults(tasks), lost: map[placement.NodeID]bool{}}
	for i, node := range nodes {
		l.Results.Accept(plan.Result{Task: i, Bytes: 1, Producer: plan.Producer{Node: node}})
	}

	l.forgetLostNodes(t.Context())
	require.Len(t, l.lost, lost)
	require.Len(t, l.Results.Sources(), 1)
	require.Equal(t, nodes[0], l.Results.Sources()[0].Producer.Node)
}
