package schedule

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/cluster/placement"
)

// listed runs units on nodes of one slot, which take so long for each. It returns who won each, and the number of lists.
// A node for which takes gives 0 is lost a second after each list reaches it.
func listed(t *testing.T, nodes, units int, takes func(placement.NodeID) time.Duration) (winners map[int]placement.NodeID, lists int) {
	_, layout := fleetOf(nodes, nodes)
	var mu sync.Mutex
	withdrawn, slots := map[uint64][]int{}, map[placement.NodeID]chan struct{}{}
	for id := range layout.Nodes {
		slots[id] = make(chan struct{}, 1)
	}
	items := make([]int, units)
	for i := range items {
		items[i] = i
	}
	winners = map[int]placement.NodeID{}
	send := func(ctx context.Context, node placement.Node, header worklist.Header, items []int, report func([]worklist.Event[placement.NodeID])) error {
		mu.Lock()
		lists++
		mu.Unlock()
		took := takes(node.ID)
		if took == 0 {
			wait.Sleep(ctx, time.Second)
			return fault.New(fault.Unavailable, "it is lost")
		}
		slots[node.ID] <- struct{}{}
		defer func() { <-slots[node.ID] }()
		for place := range items {
			mu.Lock()
			skips := slices.Contains(withdrawn[header.ID], place)
			mu.Unlock()
			if !skips && wait.Sleep(ctx, took) {
				report([]worklist.Event[placement.NodeID]{{Item: place, Result: node.ID, Ran: took}})
			}
		}
		return ctx.Err()
	}
	amend := func(_ context.Context, _ placement.Node, a worklist.Amendment) error {
		mu.Lock()
		defer mu.Unlock()
		withdrawn[a.ID] = append(withdrawn[a.ID], a.Withdrawn...)
		return nil
	}
	require.NoError(t, Work[int, placement.NodeID]{
		Fleet: new(Fleet), Items: items, Lists: &Lists[int, placement.NodeID]{Send: send, Amend: amend},
		Map:   func() (*placement.Map, <-chan struct{}) { return layout, nil },
		Slots: func(int) int { return 1 },
		Place: func(items []int) []Unit { return make([]Unit, len(items)) },
		Done: func(unit int, node placement.NodeID) ([]int, error) {
			require.NotContains(t, winners, unit)
			winners[unit] = node
			return nil, nil
		},
	}.Do(t.Context()))
	require.Len(t, winners, units)
	return winners, lists
}

func TestANodeGetsFewListsHoweverManyItsUnits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 20
		began := time.Now()
		_, lists := listed(t, nodes, 40*nodes, func(placement.NodeID) time.Duration { return time.Second })
		require.LessOrEqual(t, lists, 8*nodes)
		require.LessOrEqual(t, time.Since(began), 41*time.Second, "in virtual time")
	})
}

func TestANodeThatIsSlowOrLostGivesBackItsList(t *testing.T) {
	for name, took := range map[string]time.Duration{"slow": 7 * time.Second, "hung": time.Hour, "lost": 0} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			listed(t, 5, 100, func(node placement.NodeID) time.Duration {
				if node == 3 {
					return took
				}
				return time.Second
			})
			require.LessOrEqual(t, time.Since(began), 26*time.Second, "in virtual time, with a node that is %s; the others need 25 s", name)
		})
	}
}
