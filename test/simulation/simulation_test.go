package simulation

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to run")
	schedules = flag.Uint64("schedules", 0, "how many seeds to run; by default 128 for each core")
)

// explore runs count seeds on all cores, and shows each world to visit, until one fails.
// It returns the lowest seed that does, with its world.
func explore(t *testing.T, first, count uint64, visit func(*world)) (seed uint64, failed *world) {
	var mu sync.Mutex
	next, end := first, first+count
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		dir := t.TempDir()
		workers.Go(func() {
			mu.Lock()
			defer mu.Unlock()
			for next < end {
				mine := next
				next++
				mu.Unlock()
				w := simulate(t.Context(), mine, dir)
				mu.Lock()
				if visit(w); w.failure != nil && mine < end {
					end, failed = mine, w
				}
			}
		})
	}
	workers.Wait()
	return end, failed
}

// mustHappen is what the schedules would prove little without.
var mustHappen = []string{
	"import succeeded", "import cancelled", "import failed: duplicate", "import failed: corrupt",
	"index_build succeeded", "index_build cancelled", "index_build failed: duplicate", "index_build failed: corrupt",
	"re-plan", "re-plan on another table", "tables swapped", "migration lost its place", "takeover", "coordinator fenced", "write met a staged key", "transaction taken for abandoned", "reader too old",
	"blind insert confirmed", "actor killed", "request late or lost", "reply lost", "replica crashed", "replica rebuilt",
	"run with a rewritten page", "run unpacked", "run merged",
	"row deleted by a load", "row replaced", "row skipped", "draft kept",
	"load published beside a build", "load gave way", "build waited for a load", "build ended beside a load",
	"build paused", "build taken over with slices done", "check found a duplicate",
	"delete succeeded", "load overtook another", "import waited for a rival", "import was found by an earlier rival", "twin lost",
	"import met a removal", "import began again behind a rival", "later row spared by a removal", "later row kept by a correction",
	"batch published before an earlier removal", "batch waited for a migration",
}

var mustHappenInRewrites = []string{
	"rewrite succeeded", "rewrite cancelled", "rewrite_pass succeeded", "rewrite_pass cancelled", "copied row removed",
	"pass left out", "rewrite tried again", "rewrite waited for a load",
}

func TestSchedules(t *testing.T) { runSchedules(t, *firstSeed, 128, mustHappen) }

func TestBasicThemes(t *testing.T) {
	runSchedules(t, firstBasicSeed+*firstSeed, 64, []string{"import succeeded", "index_build succeeded"})
}

func TestRewrites(t *testing.T) {
	runSchedules(t, firstRewriteSeed+*firstSeed, 16, mustHappenInRewrites)
}

func runSchedules(t *testing.T, first, perCore uint64, mustHappen []string) {
	count := *schedules
	if count == 0 {
		count = perCore * uint64(runtime.GOMAXPROCS(0))
	}
	totals := map[string]int{}
	seed, failed := explore(t, first, count, func(w *world) {
		for what, n := range w.counts {
			totals[what] += n
		}
		for _, t := range w.transactions {
			if t.confirmed {
				totals["transaction confirmed"]++
			}
		}
		totals["schedule"]++
		totals["step"] += len(w.trace)
		totals["snapshot read"] += len(w.readings)
	})
	if failed != nil {
		var trace strings.Builder
		for _, s := range failed.trace {
			fmt.Fprintf(&trace, "%6d  actor %-4d %s\n", s.at, s.actor, s.what)
		}
		if count == 1 {
			t.Log("\n" + trace.String())
		}
		t.Fatalf("%v\nFor its steps, add: -run TestSchedules -schedules 1 -seed %d", failed.failure, seed)
	}
	for _, what := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d  %s", totals[what], what)
	}
	if *schedules == 0 {
		require.Subset(t, slices.Collect(maps.Keys(totals)), mustHappen)
	}
}

func TestASeedRepeatsItself(t *testing.T) {
	dir := t.TempDir()
	var last *world
	for seed := range uint64(12) {
		first, second := simulate(t.Context(), seed, dir), simulate(t.Context(), seed, dir)
		require.NoError(t, first.failure)
		require.Equal(t, first.trace, second.trace, "seed %d", seed)
		require.Equal(t, first.history, second.history, "seed %d", seed)
		require.Equal(t, first.logs, second.logs, "seed %d", seed)
		if last != nil {
			require.NotEqual(t, last.trace, first.trace)
		}
		last = first
	}
}
