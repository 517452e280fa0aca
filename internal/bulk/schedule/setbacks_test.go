package schedule

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

var errHungUp = fault.New(fault.Unavailable, "%w: it closed the connection", wire.ErrUnreachable)

// after ends an attempt with err once it has run for so long.
func after(ctx context.Context, length time.Duration, err error) error {
	wait.Sleep(ctx, length)
	return cmp.Or(ctx.Err(), err)
}

func TestLongUnitOutlivesRestartsInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := 0
		_, err := simulate(t, [][]placement.NodeID{{1}}, func(ctx context.Context, _ placement.NodeID) error {
			if calls++; calls <= 6 {
				return after(ctx, 25*time.Second, errHungUp)
			}
			return nil
		})
		require.NoError(t, err)
	})
}

func TestUnitThatKillsEveryNodeEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := simulate(t, make([][]placement.NodeID, 1), func(ctx context.Context, _ placement.NodeID) error {
			return after(ctx, 25*time.Second, errHungUp)
		})
		require.ErrorIs(t, err, errHungUp)
	})
}

func TestFailuresBesideAHealthyAttemptDoNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		winners, err := simulate(t, make([][]placement.NodeID, 1), func(ctx context.Context, node placement.NodeID) error {
			if node == 1 {
				return after(ctx, 5*time.Minute, nil)
			}
			return errHungUp
		})
		require.NoError(t, err)
		require.EqualValues(t, 1, winners[0])
	})
}

func TestLostNodesDoNotUseUpAUnitsOwnTries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := []error{errHungUp, errHungUp, errors.New("i/o error"), nil}
		_, err := simulate(t, [][]placement.NodeID{{1}}, func(context.Context, placement.NodeID) (err error) {
			err, outcomes = outcomes[0], outcomes[1:]
			return err
		})
		require.NoError(t, err)
	})
}

func TestUnitsFollowTheirShardsToNewNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, first := fleetOf(6, 6)
		for i := range first.Shards {
			first.Shards[i].Target = []placement.NodeID{1, 2, 3}
		}
		moved := &placement.Map{Nodes: maps.Clone(first.Nodes)}
		for range first.Shards {
			moved.Shards = append(moved.Shards, placement.Shard{Target: []placement.NodeID{4, 5, 6}})
		}
		for _, old := range first.Shards[0].Target {
			moved.Nodes[old] = placement.Node{ID: old}
		}
		var layout atomic.Pointer[placement.Map]
		layout.Store(first)
		time.AfterFunc(time.Second, func() { layout.Store(moved) })

		done := 0
		err := Work[int, struct{}]{
			Fleet: fleet, Items: []int{0, 1, 2, 3, 4, 5, 6, 7},
			Map:   func() (*placement.Map, <-chan struct{}) { return layout.Load(), nil },
			Slots: func(int) int { return 1 },
			Place: func(shards []int) (units []Unit) {
				for _, shard := range shards {
					unit := fleet.Hosted(shard)
					unit.Light = shard == 0
					units = append(units, unit)
				}
				return units
			},
			Run: func(ctx context.Context, node placement.Node, _ int, _ func()) (struct{}, error) {
				if node.ID <= 3 {
					return struct{}{}, after(ctx, 2*time.Second, errHungUp)
				}
				return struct{}{}, nil
			},
			Done: func(int, struct{}) ([]int, error) { done++; return nil, nil },
		}.Do(t.Context())
		require.NoError(t, err)
		require.Equal(t, 8, done)
	})
}

func TestWorkEndsAtOnceWithoutANodeThatItNeeds(t *testing.T) {
	layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {ID: 1, Live: true}, 2: {ID: 2}}}
	for host := range layout.Nodes { // one is out of reach, and the other has no lease
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := inLayout(t, layout, []Unit{{Hosts: []placement.NodeID{host}, Needs: host}}, func(context.Context, placement.NodeID) error { return errHungUp })
			require.True(t, fault.Is(err, fault.Unavailable), err)
			require.Less(t, time.Since(began), time.Second, "in virtual time")
		})
	}
}

func TestUnitsThatAnUnwellNodeMissesWaitForABusyOne(t *testing.T) {
	for _, miss := range []error{errHungUp, fault.New(fault.NotLeader, "it is catching up"), errors.New("input/output error")} {
		synctest.Test(t, func(t *testing.T) {
			winners, err := simulate(t, make([][]placement.NodeID, 7), func(ctx context.Context, node placement.NodeID) error {
				if node == 2 {
					return miss
				}
				return after(ctx, 5*time.Minute, nil)
			})
			require.NoError(t, err)
			require.Len(t, winners, 7)
		})
	}
}

func TestWorkEndsIfEveryBusyNodeMisses(t *testing.T) {
	_, layout := fleetOf(100, 100)
	synctest.Test(t, func(t *testing.T) {
		began, miss := time.Now(), fault.New(fault.Unavailable, "a shard is out")
		_, err := inLayout(t, layout, make([]Unit, 500), func(ctx context.Context, node placement.NodeID) error {
			return after(ctx, time.Duration(node)*100*time.Millisecond, miss)
		})
		require.ErrorIs(t, err, miss)
		require.Less(t, time.Since(began), 2*patience, "in virtual time")
	})
}

func TestAUnitThatFailsOnEveryNodeEndsBesideBusyOnes(t *testing.T) {
	_, layout := fleetOf(100, 100)
	synctest.Test(t, func(t *testing.T) {
		began, bug := time.Now(), errors.New("a bug")
		_, err := inLayout(t, layout, make([]Unit, 500), func(ctx context.Context, node placement.NodeID) error {
			return after(ctx, time.Duration(node)*100*time.Millisecond, bug)
		})
		require.ErrorIs(t, err, bug)
		require.Less(t, time.Since(began), 2*patience, "in virtual time")
	})
}

func TestWorkEndsIfEveryOwnerKeepsFailing(t *testing.T) {
	fleet, layout := fleetOf(3, 3)
	synctest.Test(t, func(t *testing.T) {
		began, full := time.Now(), fault.New(fault.NoSpace, "the disk is full")
		var units []Unit
		for shard := range layout.Shards {
			units = append(units, fleet.Hosted(shard))
		}
		_, err := inLayout(t, layout, units, func(ctx context.Context, _ placement.NodeID) error {
			if time.Since(began) > 10*patience {
				return fault.New(fault.BadInput, "the work goes on")
			}
			return after(ctx, 7*time.Second, full)
		})
		require.ErrorIs(t, err, full)
	})
}
