package schedule

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
)

// inLayout runs units on one-slot nodes in virtual time, and returns who won each.
func inLayout(t *testing.T, layout *placement.Map, units []Unit, run func(context.Context, placement.NodeID) error) (map[int]placement.NodeID, error) {
	winners, items := map[int]placement.NodeID{}, make([]int, len(units))
	for i := range items {
		items[i] = i
	}
	err := Work[int, placement.NodeID]{
		Fleet: new(Fleet), Items: items,
		Map:   func() (*placement.Map, <-chan struct{}) { return layout, nil },
		Slots: func(int) int { return 1 },
		Place: func([]int) []Unit { return units },
		Run: func(ctx context.Context, node placement.Node, _ int, _ func()) (placement.NodeID, error) {
			return node.ID, run(ctx, node.ID)
		},
		Done: func(unit int, node placement.NodeID) ([]int, error) {
			require.NotContains(t, winners, unit)
			winners[unit] = node
			return nil, nil
		},
	}.Do(t.Context())
	return winners, err
}

// simulate has three live nodes, and a fourth that is down.
func simulate(t *testing.T, hosts [][]placement.NodeID, run func(context.Context, placement.NodeID) error) (map[int]placement.NodeID, error) {
	layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {ID: 1, Live: true}, 2: {ID: 2, Live: true}, 3: {ID: 3, Live: true}, 4: {ID: 4}}}
	units := make([]Unit, len(hosts))
	for i := range units {
		units[i].Hosts = hosts[i]
	}
	return inLayout(t, layout, units, run)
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

// fleetOf has one-core machines, and four shards for each node.
func fleetOf(nodes, machines int) (*Fleet, *placement.Map) { return fleetWith(nodes, machines, 4) }

func fleetWith(nodes, machines, shardsPerNode int) (*Fleet, *placement.Map) {
	layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{}}
	for i := range nodes {
		id := placement.NodeID(i + 1)
		layout.Nodes[id] = placement.Node{ID: id, Live: true, Cores: 1, Processors: 1, BootID: strconv.Itoa(i % machines)}
	}
	for _, target := range placement.First(layout.Nodes, shardsPerNode*nodes) {
		layout.Shards = append(layout.Shards, placement.Shard{Target: target})
	}
	fleet := &Fleet{Coordinator: 1}
	fleet.Update(layout, time.Now())
	return fleet, layout
}

func builds(fleet *Fleet) (units []Unit) {
	for shard, owner := range fleet.Owners() {
		units = append(units, Unit{Hosts: fleet.Hosted(shard).Hosts, Owner: owner, Portable: true})
	}
	return units
}

func TestSlowMachinesBuildLess(t *testing.T) {
	fleet, layout := fleetOf(1000, 1000)
	synctest.Test(t, func(t *testing.T) {
		began, units := time.Now(), builds(fleet)
		var runs atomic.Int64
		winners, err := inLayout(t, layout, units, func(ctx context.Context, node placement.NodeID) error {
			runs.Add(1)
			wait.Sleep(ctx, map[bool]time.Duration{true: 2500 * time.Millisecond, false: time.Second}[node%10 == 0])
			return ctx.Err()
		})
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(began), 5500*time.Millisecond, "in virtual time; alone, a slow machine takes 10 s")
		require.EqualValues(t, len(units), runs.Load(), "nothing runs twice")
		moved := 0
		for unit, node := range winners {
			if node != units[unit].Owner {
				moved++
			}
		}
		require.Less(t, moved, len(units)/10)
	})
}

func TestASlowNodeLeavesTheLastUnitsToOthers(t *testing.T) {
	_, layout := fleetOf(4, 4)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := inLayout(t, layout, make([]Unit, 14), func(ctx context.Context, node placement.NodeID) error {
			wait.Sleep(ctx, map[bool]time.Duration{true: 3500 * time.Millisecond, false: time.Second}[node == 4])
			return ctx.Err()
		})
		require.NoError(t, err)
		require.Equal(t, 5*time.Second, time.Since(began), "in virtual time; a second unit of its own would end at 7 s")
	})
}

func TestAFastNodeHelpsBeforeItHasDoneItsOwn(t *testing.T) {
	s, now := New(new(Backoffs)), time.Now()
	s.SetWorkers([]Worker{{ID: 1, Slots: 1, Active: true}, {ID: 2, Machine: 1, Slots: 1, Active: true}})
	const each = 20
	for unit := range 2 * each {
		s.Add(Unit{Owner: placement.NodeID(1 + unit/each), Portable: true})
	}
	first := s.Start(now)
	fast, slow := first[0], first[1]
	for second := 1; fast.Unit < each; second++ {
		require.Less(t, second, each/2)
		if now = now.Add(time.Second); second%4 == 0 {
			s.Succeed(slow, now)
			slow = s.StartOn(2, now)[0]
		}
		s.Succeed(fast, now)
		fast = s.Start(now)[0]
	}
}

func TestAMachineWorksThroughOneNodeForEachProcessor(t *testing.T) {
	fleet, layout := fleetOf(400, 100)
	require.Len(t, fleet.Active(), 99, "the coordinator's machine is left alone")
	owned, foreign := map[placement.NodeID]int{}, 0
	for shard, owner := range fleet.Owners() {
		if owned[owner]++; !slices.Contains(layout.Shards[shard].Target, owner) {
			foreign++
		}
	}
	require.ElementsMatch(t, fleet.Active(), slices.Collect(maps.Keys(owned)))
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(owned))), 17)
	require.Less(t, foreign, 1600/3)

	lost := layout.Nodes[fleet.Active()[5]]
	lost.Live = false
	later, before := &placement.Map{Nodes: maps.Clone(layout.Nodes), Shards: layout.Shards}, fleet.Active()
	later.Nodes[lost.ID] = lost
	fleet.Update(later, time.Now())
	require.Len(t, fleet.Active(), 99)
	require.Len(t, slices.DeleteFunc(fleet.Active(), func(id placement.NodeID) bool { return slices.Contains(before, id) }), 1)

	small, _ := fleetOf(25, 25)
	require.Len(t, small.Active(), 25)
}

func TestNodesOfAMachineShareItsSlots(t *testing.T) {
	fleet, layout := fleetOf(30, 3)
	synctest.Test(t, func(t *testing.T) {
		var units []Unit
		for shard := range layout.Shards {
			units = append(units, fleet.Hosted(shard))
		}
		var running [3]atomic.Int64
		winners, err := inLayout(t, layout, units, func(_ context.Context, node placement.NodeID) error {
			defer running[(node-1)%3].Add(-1)
			if running[(node-1)%3].Add(1) > 1 {
				return fault.New(fault.BadInput, "two at once")
			}
			time.Sleep(time.Second)
			return nil
		})
		require.NoError(t, err)
		for unit, node := range winners {
			require.Contains(t, units[unit].Hosts, node)
		}
	})
}

func TestLightUnitLeavesAReplicaThatIsBehind(t *testing.T) {
	_, layout := fleetOf(3, 3)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		winners, err := inLayout(t, layout, slices.Repeat([]Unit{{Hosts: []placement.NodeID{1, 2, 3}, Light: true}}, 20), func(_ context.Context, node placement.NodeID) error {
			if time.Sleep(time.Second); node == 1 {
				return fault.New(fault.NotLeader, "it is catching up")
			}
			return nil
		})
		require.NoError(t, err)
		require.Len(t, winners, 20)
		require.Less(t, time.Since(began), 2500*time.Millisecond, "in virtual time")
	})
}

func TestAbandonWaitsOnlyForReleasedAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {ID: 1, Live: true}, 2: {ID: 2, Live: true}, 3: {ID: 3, Live: true}}}
		began, done := time.Now(), []string(nil)
		err := Work[string, bool]{
			Fleet: new(Fleet), Items: []string{"fails", "hangs", "stages"},
			Map:   func() (*placement.Map, <-chan struct{}) { return layout, nil },
			Slots: func(int) int { return 1 },
			Place: func(items []string) []Unit { return make([]Unit, len(items)) },
			Run: func(ctx context.Context, _ placement.Node, item string, release func()) (bool, error) {
				if item == "stages" {
					release()
				}
				wait.Sleep(ctx, map[string]time.Duration{"fails": 100 * time.Millisecond, "hangs": time.Hour, "stages": 300 * time.Millisecond}[item])
				if item == "fails" {
					return false, fault.New(fault.Unavailable, "a source is lost")
				}
				return true, ctx.Err()
			},
			Done:   func(item string, _ bool) ([]string, error) { done = append(done, item); return nil, nil },
			Failed: func(placement.NodeID, error) error { return Abandon },
		}.Do(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{"stages"}, done)
		require.Equal(t, 300*time.Millisecond, time.Since(began))
	})
}

func TestADrainWaitsOnlyForHealthyNodes(t *testing.T) {
	for name, sicken := range map[string]func(*Fleet, *placement.Map){
		"no lease":  func(_ *Fleet, layout *placement.Map) { layout.Nodes[3] = placement.Node{ID: 3} },
		"suspended": func(fleet *Fleet, _ *placement.Map) { fleet.Suspend(3, time.Now()) },
	} {
		synctest.Test(t, func(t *testing.T) {
			layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {ID: 1, Live: true}, 2: {ID: 2, Live: true}, 3: {ID: 3, Live: true}}}
			takes := map[placement.NodeID]time.Duration{1: time.Second, 2: 2 * time.Second, 3: time.Hour}
			fleet, began := new(Fleet), time.Now()
			var done []placement.NodeID
			err := Work[placement.NodeID, struct{}]{
				Fleet: fleet, Items: []placement.NodeID{1, 2, 3},
				Map:   func() (*placement.Map, <-chan struct{}) { return layout, nil },
				Slots: func(int) int { return 1 },
				Place: func(hosts []placement.NodeID) (units []Unit) {
					for host := range slices.Chunk(hosts, 1) {
						units = append(units, Unit{Hosts: host})
					}
					return units
				},
				Run: func(ctx context.Context, node placement.Node, _ placement.NodeID, _ func()) (struct{}, error) {
					wait.Sleep(ctx, takes[node.ID])
					return struct{}{}, ctx.Err()
				},
				Done: func(host placement.NodeID, _ struct{}) ([]placement.NodeID, error) {
					done = append(done, host)
					sicken(fleet, layout)
					return nil, Drain
				},
			}.Do(t.Context())
			require.NoError(t, err, name)
			require.Equal(t, []placement.NodeID{1, 2}, done, name)
			require.Equal(t, takes[2], time.Since(began), name)
		})
	}
}

func TestSlowNodeGetsOnlyWhatNoOtherCanTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {ID: 1, Live: true, Slow: true}, 2: {ID: 2, Live: true}, 3: {ID: 3}}}
		both, alone := []placement.NodeID{1, 2}, []placement.NodeID{1, 3}
		units := []Unit{{}, {}, {Hosts: both}, {Hosts: both, Light: true}, {Hosts: alone, Portable: true}, {Hosts: alone}, {Hosts: alone[:1], Needs: alone[0]}}
		winners, err := inLayout(t, layout, units, func(context.Context, placement.NodeID) error {
			time.Sleep(time.Second)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, map[int]placement.NodeID{0: 2, 1: 2, 2: 2, 3: 2, 4: 2, 5: 1, 6: 1}, winners)
	})
}

func TestNodeWhoseInputNoOtherHostReachesHostsNothingMore(t *testing.T) {
	hosts := []placement.NodeID{1, 2, 3}
	layout := &placement.Map{
		Nodes:  map[placement.NodeID]placement.Node{1: {ID: 1, Live: true}, 2: {ID: 2, Live: true}, 3: {ID: 3, Live: true}},
		Shards: []placement.Shard{{Replicas: hosts, Target: hosts}},
	}
	synctest.Test(t, func(t *testing.T) {
		fleet, began := &Fleet{}, time.Now()
		fleet.Suspend(1, began)
		var ranOn placement.NodeID
		work := func(needs placement.NodeID, outcome error) error {
			return Work[int, int]{
				Fleet: fleet, Map: func() (*placement.Map, <-chan struct{}) { return layout, nil }, Slots: func(int) int { return 1 }, Items: []int{0},
				Place: func([]int) []Unit {
					unit := fleet.Hosted(0)
					unit.Needs = needs
					return []Unit{unit}
				},
				Run: func(_ context.Context, node placement.Node, _ int, _ func()) (int, error) {
					ranOn = node.ID
					return 0, outcome
				},
				Done: func(int, int) ([]int, error) { return nil, nil },
			}.Do(t.Context())
		}
		require.ErrorIs(t, work(1, errHungUp), errHungUp)
		require.Less(t, time.Since(began), 5*time.Second, "in virtual time: it does not wait to try the node itself")

		time.Sleep(time.Hour)
		require.NoError(t, work(0, nil))
		require.NotEqual(t, placement.NodeID(1), ranOn)
	})
}

func TestReplicaThatIsCutOffFromItsLeaderCostsAJobOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, layout := fleetOf(3, 3)
		cutOff := fleet.Hosted(0).Owner
		round := func(hangs func(placement.NodeID) bool) time.Duration {
			began := time.Now()
			require.NoError(t, Work[int, int]{
				Fleet: fleet, Items: []int{0, 1, 2},
				Map:   func() (*placement.Map, <-chan struct{}) { return layout, nil },
				Slots: func(int) int { return 2 },
				Place: func([]int) []Unit { return []Unit{fleet.Hosted(0), fleet.Hosted(1), fleet.Hosted(2)} },
				Run: func(ctx context.Context, node placement.Node, shard int, _ func()) (int, error) {
					if shard == 0 && hangs(node.ID) {
						<-ctx.Done()
						return 0, ctx.Err()
					}
					time.Sleep(10 * time.Millisecond)
					return 0, nil
				},
				Done: func(int, int) ([]int, error) { return nil, nil },
			}.Do(t.Context()))
			return time.Since(began)
		}
		isCutOff := func(id placement.NodeID) bool { return id == cutOff }
		require.Greater(t, round(isCutOff), overdueSlack)
		time.Sleep(time.Hour)
		require.Less(t, round(isCutOff), 2*tick, "in virtual time")
		fleet.Suspend(cutOff%3+1, time.Now())
		require.Less(t, round(func(id placement.NodeID) bool { return id != cutOff }), 2*overdueSlack, "it is still a last resort")
	})
}

func TestHeldUnitsRunOnceUnlessTheyThenHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {ID: 1, Live: true}, 2: {ID: 2, Live: true}}}
		held, began := make(chan struct{}), time.Now()
		time.AfterFunc(time.Minute, func() { close(held) })
		var attempts atomic.Int64
		require.NoError(t, Work[int, int]{
			Fleet: new(Fleet), Items: make([]int, 6), Held: held,
			Map:   func() (*placement.Map, <-chan struct{}) { return layout, nil },
			Slots: func(int) int { return 1 },
			Place: func(items []int) []Unit { return slices.Repeat([]Unit{{Owner: 1, Portable: true}}, len(items)) },
			Run: func(ctx context.Context, _ placement.Node, _ int, release func()) (int, error) {
				hangs := attempts.Add(1) == 1
				time.Sleep(time.Second)
				release()
				<-held
				if hangs {
					<-ctx.Done()
				}
				return 0, ctx.Err()
			},
			Done: func(int, int) ([]int, error) { return nil, nil },
		}.Do(t.Context()))
		require.EqualValues(t, 7, attempts.Load())
		require.Less(t, time.Since(began), time.Minute+10*time.Second, "in virtual time")
	})
}

func TestBriefWorkDoesNotWaitForOneSlowMachineOfMany(t *testing.T) {
	fleet, layout := fleetWith(400, 400, 8)
	synctest.Test(t, func(t *testing.T) {
		began, shards := time.Now(), make([]int, len(layout.Shards))
		var runs atomic.Int64
		err := Work[int, int]{
			Fleet: fleet, Items: shards, Brief: true,
			Map:   func() (*placement.Map, <-chan struct{}) { return layout, nil },
			Slots: func(int) int { return 8 },
			Place: func([]int) (units []Unit) {
				for shard := range shards {
					units = append(units, fleet.Hosted(shard))
				}
				return units
			},
			Run: func(ctx context.Context, node placement.Node, _ int, _ func()) (int, error) {
				runs.Add(1)
				wait.Sleep(ctx, map[bool]time.Duration{true: 3 * time.Second, false: 100 * time.Millisecond}[node.ID == 7])
				return 0, ctx.Err()
			},
			Done: func(int, int) ([]int, error) { return nil, nil },
		}.Do(t.Context())
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(began), 450*time.Millisecond, "in virtual time")
		require.LessOrEqual(t, runs.Load(), int64(len(shards)+8), "only that machine's units run twice")
	})
}
