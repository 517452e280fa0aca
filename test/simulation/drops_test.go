package simulation

import (
	"errors"
	"slices"
	"testing"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
)

// firstDropSeed begins the schedules in which a TRUNCATE or a RENAME outwaits a build. In the others it mostly gives up first.
const firstDropSeed = 750_000_000

func TestDropsBehindBuilds(t *testing.T) {
	runSchedules(t, firstDropSeed+*firstSeed, 2, []string{"drop outwaited a build", "import succeeded"})
}

func (a *actor) addDrops(seed uint64) {
	if seed < firstDropSeed || seed >= firstRewriteSeed {
		return
	}
	a.weather.builds, a.weather.imports, a.weather.migrations = 400, 200, 2500
	a.spawn(func(a *actor) {
		for ; !a.calm(); a.sleep(pollEvery) {
			if slices.ContainsFunc(a.fence.unsettled, fence.Job.ReservesTable) {
				a.dropPatiently()
			}
		}
	})
}

func (a *actor) dropPatiently() {
	err := a.migrate(pick(a.rand, fence.Truncate(theName), swap), deadline)
	if err == nil {
		a.count("drop outwaited a build")
	} else if !errors.Is(err, errDropped) {
		a.expect(err, fault.LockWait, fault.NotFound, fault.BadInput)
	}
}
