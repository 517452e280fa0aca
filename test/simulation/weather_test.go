package simulation

import (
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"
)

// weather is one schedule's mix of faults and clients. A rare race needs a few steps to
// go wrong together while the rest go right, so each schedule has weak steps of its own.
type weather struct {
	isWeak func(step string) bool
	// ordinary and weak are the chances that a step goes wrong.
	ordinary, weak float64
	// longest bounds a pause, and how late a request can be.
	longest int
	// The mean ticks between two of each.
	writes, reads, imports, builds, migrations, interrupts, nodeFaults, safePoints, upkeeps int
	// These are 0 in a schedule that has none.
	corrections, twins, rewrites, cancelledPasses int
	// retention is how many revisions the table's safe point lies below the floor.
	retention int64
}

// The schedules from firstBasicSeed to the groups' have only the first six themes, or in half of them none.
// So new themes take no schedules from those.
const firstBasicSeed = 250_000_000

func someTheme(r *rand.Rand, seed uint64) int {
	const themes, basic, none = 12, 6, -1
	theme := r.IntN(themes)
	if theme >= basic && seed >= firstBasicSeed && seed < firstGroupSeed {
		return none
	}
	return theme
}

// someWeather takes its weak steps at random or, under most themes, from around one part of the protocol.
func someWeather(r *rand.Rand, seed uint64) weather {
	salt, oneIn := r.Uint64(), pick[uint64](r, 4, 10)
	w := weather{
		isWeak:   func(step string) bool { return xxh3.HashStringSeed(step, salt)%oneIn == 0 },
		ordinary: pick(r, 0, 0.003, 0.015), weak: pick(r, 0.1, 0.35), longest: pick(r, 100, 400, 1200),
		writes: pick(r, 25, 60), reads: 120, imports: pick(r, 350, 900), builds: pick(r, 400, 1200),
		migrations: pick(r, 400, 1500), interrupts: pick(r, 500, 2500), nodeFaults: pick(r, 300, 2500),
		safePoints: pick(r, 150, 1000), upkeeps: pick(r, 60, 300),
	}
	around := func(steps ...string) {
		w.isWeak = func(step string) bool { return slices.Contains(steps, step) }
		w.ordinary, w.weak, w.longest = 0.002, 0.4, pick(r, 200, 600)
	}
	switch someTheme(r, seed) {
	case 0: // the fence
		around("claim", "claim is late", "claim is not answered", "publish", "publish is late", "publish is not answered", "a coordinator's lease")
		w.interrupts = 300
	case 1: // staging
		around("build is late", "prepare", "prepare is late", "prepare is not answered", "an entry is lost", "decide", "a crash after a link")
		w.imports, w.builds = 300, 300
	case 2, 3: // commits that straggle while old versions and records are collected
		around("prewrite", "decide is not answered", "resolve", "status", "a rebuild under a waiter")
		w.safePoints, w.upkeeps, w.reads = 50, 30, 600
		w.imports, w.builds, w.migrations = 2500, 2500, 2500
	case 4: // corrections among writers
		around("restamp", "restamp is late", "restamp is not answered", "prepare", "publish", "prewrite", "decide", "a coordinator's lease")
		w.corrections, w.imports, w.builds, w.migrations = 300, 2500, 2500, 2500
	case 5: // and among any other faults, while their deletions are purged
		w.corrections, w.safePoints, w.upkeeps = 400, 60, 30
	case 6: // loads and writers between and inside the slices of a build, while old versions are collected
		around("begin a step", "begin a step is late", "commit a slice", "commit a slice is late", "build", "end", "prewrite")
		w.builds, w.imports, w.corrections, w.migrations, w.safePoints, w.upkeeps = 400, 500, 500, 2500, 60, 30
	case 7: // and among any other faults
		w.builds, w.imports, w.corrections, w.migrations = 400, 500, 700, 1500
	case 8: // readers that begin during a correction, and read after its deletions could have been purged
		around("scan", "publish")
		w.corrections, w.reads, w.safePoints, w.upkeeps, w.builds, w.migrations, w.longest = 300, 40, 60, 30, 2500, 2500, 1200
	case 9: // imports that want each other's keys
		around("contend", "contend is late", "outwait", "publish", "prepare is late", "end", "a coordinator's lease")
		w.twins, w.imports, w.interrupts, w.builds, w.migrations = 400, 300, 200, 1500, 2500
	case 10: // and many imports beside deletions, builds and any other faults
		w.twins, w.imports, w.corrections, w.builds, w.safePoints, w.upkeeps = 900, 200, 500, 700, 60, 30
	case 11: // commits that straggle while their records are collected, though old versions are kept, as is usual
		around("prewrite", "prewrite is late", "decide is late")
		w.retention, w.writes, w.safePoints, w.upkeeps = 100, 25, 50, 30
		w.imports, w.builds, w.migrations = 900, 2500, 2500
	}
	return w
}

// firstRewriteSeed begins the schedules that have rewrites too.
const firstRewriteSeed = 1_000_000_000

func (w *weather) addRewrites(r *rand.Rand) {
	w.rewrites, w.cancelledPasses = pick(r, 400, 900), pick(r, 400, 2500)
	if r.IntN(2) == 0 { // they get as far as the swap while the faults last, and old versions are collected
		steps := []string{"begin a pass is answered", "submit a pass is late", "freeze", "swap", "swap is late", "decide"}
		w.isWeak = func(step string) bool { return slices.Contains(steps, step) }
		w.ordinary, w.weak, w.longest = 0.002, 0.3, 200
		w.imports, w.corrections, w.builds, w.migrations, w.interrupts = 700, 700, 2500, 2500, 2500
		w.safePoints, w.upkeeps = 60, 30
	}
}

// strikes reports whether the named step goes wrong this time.
func (w *world) strikes(step string) bool {
	switch {
	case w.calm():
		return false
	case w.weather.isWeak(step):
		return w.chance(w.weather.weak)
	}
	return w.chance(w.weather.ordinary)
}

func (w *world) pause() int { return 1 + w.rand.IntN(w.weather.longest) }
