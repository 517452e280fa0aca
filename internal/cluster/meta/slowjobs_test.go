package meta

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

func TestAJobIsNotBlamedForItsCoordinatorsOwnFaults(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		slow   []placement.NodeID
		blamed int
	}{
		"the fourth bears it":            {nil, 0},
		"the others are slow without it": {[]placement.NodeID{1, 2, 3, 4}, 0},
		"one is slow without it":         {[]placement.NodeID{2, 4}, 2},
		"the slowness follows it":        {[]placement.NodeID{4}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			watch, state := &slownessWatch{term: electTerm(t, newStore(t))}, fence.NewState()
			job := fence.Job{Database: "db", TableName: "t", Coordinator: 1}
			state.Jobs, state.Map.Nodes = []*fence.Job{&job}, map[placement.NodeID]placement.Node{}
			slowDown := func(tx *kv.Tx, nodes ...placement.NodeID) {
				topology.ChangeNodes(tx, func(n *placement.Node) {
					n.Live, n.Slow = true, slices.Contains(nodes, n.ID)
					state.Map.Nodes[n.ID] = *n
				})
			}
			require.NoError(t, watch.update(func(tx *kv.Tx) (err error) {
				topology.Join(tx, []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}})
				require.NoError(t, tables.CreateDatabase(tx, tables.Database{Name: "db"}))
				_, err = tables.Create(tx, &schema.Table{Database: "db", Name: "t"})
				require.NoError(t, err)
				job, _, err = fence.Submit(tx, "token", job, time.Now())
				return err
			}))
			for range 3 {
				require.NoError(t, watch.update(func(tx *kv.Tx) (err error) {
					slowDown(tx, job.Coordinator)
					job, err = fence.Adopt(tx, job.Hold(), job.Coordinator+1)
					slowDown(tx, c.slow...)
					return err
				}))
			}
			blamedAt := func(moment time.Duration) int {
				for ; watch.clock.now() < moment; watch.clock.advance(tickEvery) {
					require.NoError(t, watch.clearJobs(state))
				}
				require.NoError(t, watch.update(func(tx *kv.Tx) (err error) {
					job, err = fence.FindJob(tx, job.ID)
					return err
				}))
				return job.SlowCoordinators
			}
			require.Equal(t, 3, blamedAt(verdictsSettle-time.Second))
			require.Equal(t, c.blamed, blamedAt(verdictsSettle+time.Second))
		})
	}
}
