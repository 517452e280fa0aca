package dispatch

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
)

// simulate runs units on three one-slot nodes in virtual time, and returns who won each.
func simulate(t *testing.T, hosts [][]placement.NodeID, run func(context.Context, placement.NodeID) error) (map[int]placement.NodeID, error) {
	layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {ID: 1, Live: true}, 2: {ID: 2, Live: true}, 3: {ID: 3, Live: true}, 4: {ID: 4}}}
	winners := map[int]placement.NodeID{}
	err := Work[struct{}]{
		Hosts: hosts,
		Map:   func() (*placement.Map, <-chan struct{}) { return layout, nil },
		Slots: func(*placement.Map) func(placement.Node) int { return func(placement.Node) int { return 1 } },
		Run: func(ctx context.Context, node placement.Node, _ int) (struct{}, error) {
			return struct{}{}, run(ctx, node.ID)
		},
		Done: func(unit int, node placement.NodeID, _ struct{}) error {
			require.NotContains(t, winners, unit)
			winners[unit] = node
			return nil
		},
	}.Do(t.Context())
	return winners, err
}

func TestHungAndFailingNodesDoNotSetThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		winners, err := simulate(t, make([][]placement.NodeID, 50), func(ctx context.Context, node placement.NodeID) error {
			switch node {
			case 1:
				<-ctx.Done()
				return ctx.Err()
			case 2:
				return fault.New(fault.Unavailable, "down")
			}
			time.Sleep(100 * time.Millisecond)
			return nil
		})
		require.NoError(t, err)
		require.Len(t, winners, 50)
		require.Less(t, time.Since(began), 6*time.Second, "in virtual time")
	})
}

func TestUnitsStayOnTheirHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		winners, err := simulate(t, [][]placement.NodeID{{1}, {4, 2}, {3, 4}, {1}}, func(context.Context, placement.NodeID) error { return nil })
		require.NoError(t, err)
		require.Equal(t, map[int]placement.NodeID{0: 1, 1: 2, 2: 3, 3: 1}, winners)
	})
}

func TestRetriesEnd(t *testing.T) {
	for name, c := range map[string]struct {
		err         error
		least, most int
	}{
		"bad input":   {fault.New(fault.BadInput, "no"), 1, 1},
		"unknown":     {errors.New("i/o error"), tries, tries},
		"unreachable": {fault.New(fault.Unavailable, "down"), tries + 1, 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			calls := 0
			_, err := simulate(t, make([][]placement.NodeID, 1), func(context.Context, placement.NodeID) error {
				calls++
				return c.err
			})
			require.ErrorIs(t, err, c.err, name)
			require.True(t, c.least <= calls && calls <= c.most, "%s: %d calls", name, calls)
		})
	}
}

func TestNoLiveHostIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := simulate(t, [][]placement.NodeID{{4}}, nil)
		require.True(t, fault.Is(err, fault.Unavailable), err)
	})
}

// unanswered is a read that the object store leaves waiting until the node gives up.
func unanswered(ctx context.Context) error {
	wait.Sleep(ctx, 30*time.Second)
	return cmp.Or(ctx.Err(), error(fault.New(fault.SourceDown, "no byte for 30 s")))
}

func TestUnitThatOneNodeCannotReadRunsElsewhere(t *testing.T) {
	// With 200 units the others are still busy when the read fails. With 4 they don't wait for that.
	for units, limit := range map[int]time.Duration{200: 105 * time.Second, 4: 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			winners, err := simulate(t, make([][]placement.NodeID, units), func(ctx context.Context, node placement.NodeID) error {
				if node == 1 {
					return unanswered(ctx)
				}
				time.Sleep(time.Second)
				return nil
			})
			require.NoError(t, err)
			require.Len(t, winners, units)
			require.Less(t, time.Since(began), limit, "in virtual time")
		})
	}
}

func TestSourceThatNoNodeCanReadEndsTheWork(t *testing.T) {
	for _, units := range []int{1, 200} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := simulate(t, make([][]placement.NodeID, units), func(ctx context.Context, _ placement.NodeID) error { return unanswered(ctx) })
			require.True(t, fault.Is(err, fault.SourceDown), err)
			require.Less(t, time.Since(began), 40*time.Second, "in virtual time")
		})
	}
}

func TestGuestsDoTheWorkOfSlowHosts(t *testing.T) {
	layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {ID: 1, Live: true}, 2: {ID: 2, Live: true}, 3: {ID: 3, Live: true}}}
	took := map[placement.NodeID]time.Duration{1: 4 * time.Second, 2: time.Second, 3: time.Second}
	hosts := slices.Repeat([][]placement.NodeID{{1}, {2}, {3}}, 9)
	synctest.Test(t, func(t *testing.T) {
		began, done := time.Now(), 0
		prepared := make([]atomic.Bool, len(hosts))
		err := Work[struct{}]{
			Hosts: hosts,
			Map:   func() (*placement.Map, <-chan struct{}) { return layout, nil },
			Slots: func(*placement.Map) func(placement.Node) int { return func(placement.Node) int { return 1 } },
			Guest: func(placement.Node, int) bool { return true },
			Run: func(_ context.Context, node placement.Node, unit int) (struct{}, error) {
				if !prepared[unit].Load() {
					time.Sleep(took[node.ID])
				}
				prepared[unit].Store(true)
				return struct{}{}, nil
			},
			Done: func(unit int, node placement.NodeID, _ struct{}) error {
				require.Equal(t, hosts[unit][0], node, "only a host's result counts")
				done++
				return nil
			},
		}.Do(t.Context())
		require.NoError(t, err)
		require.Equal(t, len(hosts), done)
		require.LessOrEqual(t, time.Since(began), 16*time.Second, "in virtual time; alone, the slow host takes 36 s")
	})
}

// crowded is 30 nodes on one processor, which has four turns.
func crowded() func() (*placement.Map, <-chan struct{}) {
	layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{}}
	for id := range placement.NodeID(30) {
		layout.Nodes[id+1] = placement.Node{ID: id + 1, Live: true, Processors: 1}
	}
	return func() (*placement.Map, <-chan struct{}) { return layout, nil }
}

// inCrowd returns how many units each node won, and the most that ran at once.
func inCrowd(t *testing.T, hosts [][]placement.NodeID, stay bool, took func(placement.NodeID) time.Duration) (won map[placement.NodeID]int, most int) {
	var mu sync.Mutex
	won, running := map[placement.NodeID]int{}, 0
	count := func(change int) {
		mu.Lock()
		defer mu.Unlock()
		running += change
		most = max(most, running)
	}
	require.NoError(t, Work[struct{}]{
		Hosts: hosts, Map: crowded(), Stay: stay,
		Slots: func(*placement.Map) func(placement.Node) int { return func(placement.Node) int { return 1 } },
		Run: func(ctx context.Context, node placement.Node, _ int) (struct{}, error) {
			count(1)
			defer count(-1)
			wait.Sleep(ctx, took(node.ID))
			return struct{}{}, ctx.Err()
		},
		Done: func(_ int, node placement.NodeID, _ struct{}) error { won[node]++; return nil },
	}.Do(t.Context()))
	synctest.Wait()
	return won, most
}

func TestCrowdTakesTurns(t *testing.T) {
	second := func(placement.NodeID) time.Duration { return time.Second }
	synctest.Test(t, func(t *testing.T) {
		won, most := inCrowd(t, make([][]placement.NodeID, 60), false, second)
		require.Equal(t, 4, most)
		require.Equal(t, slices.Repeat([]int{2}, 30), slices.Collect(maps.Values(won)), "outputs spread over every node's memory")
	})
	synctest.Test(t, func(t *testing.T) {
		var hosts [][]placement.NodeID
		for group := range placement.NodeID(8) {
			hosts = append(hosts, slices.Repeat([][]placement.NodeID{{3*group + 1, 3*group + 2, 3*group + 3}}, 6)...)
		}
		won, most := inCrowd(t, hosts, true, func(id placement.NodeID) time.Duration { return time.Second + time.Duration(id) })
		require.Equal(t, 4, most)
		require.LessOrEqual(t, len(won), 10, "about one node of each group does its units")
	})
}

func TestHungNodesLoseTheirTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		inCrowd(t, make([][]placement.NodeID, 60), false, func(id placement.NodeID) time.Duration {
			if id <= 4 {
				return time.Hour
			}
			return 100 * time.Millisecond
		})
		require.Less(t, time.Since(began), 10*time.Second, "in virtual time")
	})
}

func TestIdleGuestOvertakesASlowHost(t *testing.T) {
	layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {ID: 1, Live: true}, 2: {ID: 2, Live: true}}}
	for slow, attempts := range map[time.Duration]int64{time.Minute: 5, 3 * time.Second: 3} {
		synctest.Test(t, func(t *testing.T) {
			began, took := time.Now(), map[placement.NodeID]time.Duration{1: slow, 2: time.Second}
			var prepared [3]atomic.Bool
			var runs atomic.Int64
			require.NoError(t, Work[struct{}]{
				// Node 3 stands in for the first unit's other holders, and joins once a guest has done its part.
				Hosts: [][]placement.NodeID{{1, 3}, {2}, {2}},
				Map: func() (*placement.Map, <-chan struct{}) {
					now := &placement.Map{Nodes: maps.Clone(layout.Nodes)}
					now.Nodes[3] = placement.Node{ID: 3, Live: prepared[0].Load()}
					return now, nil
				},
				Slots: func(*placement.Map) func(placement.Node) int { return func(placement.Node) int { return 1 } },
				Guest: func(node placement.Node, unit int) bool { return node.ID == 2 && unit == 0 },
				Run: func(ctx context.Context, node placement.Node, unit int) (struct{}, error) {
					if runs.Add(1); !prepared[unit].Load() {
						wait.Sleep(ctx, took[node.ID])
					}
					prepared[unit].Store(true)
					return struct{}{}, ctx.Err()
				},
				Done: func(int, placement.NodeID, struct{}) error { return nil },
			}.Do(t.Context()))
			require.Less(t, time.Since(began), 6*time.Second, "in virtual time")
			require.Equal(t, attempts, runs.Load(), "only a unit that is far behind runs twice")
		})
	}
}
