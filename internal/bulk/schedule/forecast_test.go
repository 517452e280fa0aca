package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/placement"
)

// An owner must not leave its unit to others who would leave it to the owner.
func TestTheLastUnitStartsHoweverSlowItsOwner(t *testing.T) {
	for took := time.Second; took < 3*time.Second; took += 10 * time.Millisecond {
		s := New(new(Backoffs))
		s.SetWorkers([]Worker{{1, 1, 16, true, false}, {2, 2, 16, true, false}, {3, 3, 16, true, false}})
		s.node(1).pace, s.node(2).pace, s.node(3).pace = pace(took), pace(time.Second), pace(time.Second)
		s.Add(Unit{Hosts: []placement.NodeID{1, 2}, Portable: true})
		require.Len(t, s.Start(time.Now()), 1, "its owner takes %v", took)
	}
}

func TestAnIdleFleetStartsWhateverTheForecast(t *testing.T) {
	for seed := range uint64(2000) {
		r, s, now := rand.New(rand.NewPCG(seed, 0)), New(new(Backoffs)), time.Now()
		s.SetWorkers([]Worker{{1, 1, 2, true, false}, {2, 2, 2, true, false}, {3, 3, 2, true, false}})
		s.Add(Unit{Owner: placement.NodeID(r.IntN(4)), Portable: true})
		s.units[0].failedOn, s.units[0].lastFailure = placement.NodeID(r.IntN(4)), now
		for _, n := range s.order {
			n.pace = pace(1 + r.Int64N(10e9))
		}
		require.Len(t, s.Start(now), 1, "seed %d", seed)
	}
}

func TestAUnitRunsAgainSoonerWhenItsMachineHasSlowedDown(t *testing.T) {
	for machines, again := range map[int]int{1: 0, 2: 1} {
		s, now := New(new(Backoffs)), time.Now()
		s.SetWorkers([]Worker{{ID: 1, Slots: 1, Active: true}, {ID: 2, Machine: machines - 1, Slots: 1, Active: true}})
		for range 3 {
			s.Add(Unit{})
		}
		for _, a := range s.Start(now) {
			s.Succeed(a, now.Add(time.Second))
		}
		require.Len(t, s.Start(now.Add(time.Second)), 1)
		require.Empty(t, s.Start(now.Add(2900*time.Millisecond)))
		require.Len(t, s.Start(now.Add(3100*time.Millisecond)), again, "on %d machines", machines)
	}
}

func TestAGuestSparesAnOwnerThatIsSlowAndAnyNearTheEnd(t *testing.T) {
	for name, c := range map[string]struct {
		ownersPace, ends time.Duration
		node             placement.NodeID
		spares           bool
	}{
		"usual":        {1200 * time.Millisecond, 5 * time.Second, 2, false},
		"slow":         {2 * time.Second, 5 * time.Second, 2, true},
		"near the end": {time.Second, time.Second, 2, true},
		"no guest":     {2 * time.Second, time.Second, 1, false},
	} {
		s := New(new(Backoffs))
		s.Add(Unit{Owner: 1, Portable: true})
		s.node(1).pace, s.forecast = pace(c.ownersPace), forecast{pace: pace(time.Second), ends: c.ends}
		require.Equal(t, c.spares, s.sparesOwner(Attempt{0, c.node}, time.Now()), name)
	}
}

func TestALateUnitRunsAgainOnAHostThatIsNotLateItself(t *testing.T) {
	const late, alsoLate, host, nodes = 2, 3, 40, 60
	s, now := New(new(Backoffs)), time.Now()
	s.brief = true
	var workers []Worker
	for id := 1; id <= nodes; id++ {
		workers = append(workers, Worker{ID: placement.NodeID(id), Machine: id, Slots: 2, Active: true})
		s.Add(Unit{Hosts: []placement.NodeID{placement.NodeID(id), alsoLate, host}, Portable: true})
	}
	s.SetWorkers(workers)
	for _, a := range s.Start(now) {
		if a.Node != late && a.Node != alsoLate {
			s.Succeed(a, now.Add(100*time.Millisecond))
		}
	}
	require.ElementsMatch(t, []Attempt{{late - 1, host}, {alsoLate - 1, host}}, s.Start(now.Add(time.Second)))
}

func TestASlowHostRepeatsAUnitOnlyIfNoQuickNodeCan(t *testing.T) {
	const hung, slow, quick = 1, 2, 3
	for _, want := range []placement.NodeID{quick, slow} {
		s, now := New(new(Backoffs)), time.Now()
		s.SetWorkers([]Worker{{hung, 1, 1, true, false}, {slow, 2, 1, true, false}, {quick, 3, 1, true, false}}[:want])
		s.Add(Unit{Hosts: []placement.NodeID{hung, slow}, Portable: true})
		require.Equal(t, []Attempt{{0, hung}}, s.Start(now))
		s.Release(Attempt{0, hung}, now.Add(time.Second))
		s.node(slow).pace, s.node(quick).pace = pace(5*time.Second), pace(time.Second)
		require.Equal(t, []Attempt{{0, want}}, s.Start(now.Add(time.Minute)))
	}
}
