//go:build linux

package faults

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/workload"
)

// variant is what sets a job apart from a quick import of a few files, or a quick index build.
type variant struct {
	name string
	job  int
	// long jobs are under a rate limit throughout, and take several seconds.
	long bool
	// files, if set, is the number of a night's files, and they are in an object store.
	files int
	// swap has statements queue for two more tables just before the fault.
	swap bool
	// large corrections have deletions that shards link as runs. They unpack those of any other.
	large bool
	// sliced index builds take all of their slices, however small.
	sliced bool
	// inline imports are small enough to come through the shards' logs, as they do outside these trials.
	inline bool
	// rows, if set, takes the place of nightRows.
	rows int
	// transformed imports have SET and WHERE.
	transformed bool
	// onExpression has the round's index build be on an expression.
	onExpression bool
	phases       []phase
}

var (
	drafted   = phase{"5 drafted", "after-draft"}
	restamped = phase{"5 restamped", "after-restamp"}
	purging   = phase{"9 removed rows half purged", "mid-purge"}

	draftPhases  = append([]phase{drafted, drafted, restamped, restamped}, everyPhase...)
	deletePhases = []phase{planned, claimed, written, prepared, verified, unlinked, purging}
	heldPhases   = []phase{claimed, written, prepared, verified}
)

// manyFiles is enough for an import to read ahead of its claim.
const manyFiles = 600

var variants = []variant{
	{name: "replacing import", job: workload.Replace, phases: draftPhases},
	{name: "skipping import", job: workload.Skip, phases: draftPhases},
	{name: "DELETE by a condition", job: workload.DeleteWhere, phases: deletePhases},
	{name: "import with replace_where", job: workload.ReplaceWhere, phases: append([]phase{purging}, everyPhase...)},
	{name: "import from a table", job: workload.FromTable, phases: draftPhases},
	{name: "DELETE of a range", job: workload.DeleteRange, phases: deletePhases},
	{name: "import of many objects", job: workload.RacedNight, files: manyFiles, phases: append([]phase{planned, planned, claimed}, everyPhase...)},
	{name: "import before a swap", job: workload.RacedNight, swap: true, phases: heldPhases},
	{name: "long import", job: workload.RacedNight, long: true, phases: []phase{planned, claimed, encoding, encoding, building, written}},
	{name: "long index build", job: workload.IndexBuild, long: true, phases: []phase{claimed, encoding, building}},
	{name: "long import of many objects", job: workload.RacedNight, long: true, files: manyFiles, phases: []phase{listing, planned, claimed, encoding}},
	{name: "large DELETE by a condition", job: workload.DeleteWhere, large: true, phases: append([]phase{purging}, deletePhases...)},
	{name: "large import with replace_where", job: workload.ReplaceWhere, large: true, phases: append([]phase{purging, purging, unlinked}, everyPhase...)},
}

func (v variant) corrects() bool { return v.job >= workload.Replace }

func (v variant) deletes() bool {
	return v.job == workload.DeleteWhere || v.job == workload.DeleteRange
}

// variantKinds meet only the variants, and take every third of their seeds.
var variantKinds = []kind{
	{name: "crash loop", roles: append([]role{coordinator, coordinator}, everyRole...), strike: func(t *trial) { t.crashLoop(true) }},
	{name: "crash loop while starting", roles: everyRole, strike: func(t *trial) { t.crashLoop(false) }},
	{name: "restart with a damaged file", roles: diskRoles, strike: (*trial).damageFile},
}

// drawVariant takes the variants in turn, each with any fault that can strike in one of its phases.
func drawVariant(seed uint64) scenario { return variants[seed%uint64(len(variants))].draw(seed) }

// transforming is drawn beside the others for every transformEvery-th seed, so that their seeds keep their meaning.
var transforming = variant{name: "import with SET and WHERE", job: workload.RacedNight, transformed: true, phases: everyPhase}

const transformEvery = 7

func (v variant) draw(seed uint64) scenario {
	random := rand.New(rand.NewPCG(seed, 2))
	s := scenario{seed: seed, variant: v, job: v.job, nodes: pick(random, clusterSizes)}
	for {
		if s.kind = pick(random, kinds); seed%3 == 0 {
			s.kind = variantKinds[int(seed/3)%len(variantKinds)]
		}
		s.role, s.phase = pick(random, s.kind.roles), pick(random, v.phases)
		anyTime := s.kind.phases == nil || len(s.kind.phases) == len(everyPhase)
		switch {
		case s.kind.wideRows || s.kind.spills:
		case v.large && strings.HasPrefix(s.kind.name, "slow"): // their delay grows with the job, and the manual sets no limit
		case s.kind.name == "flipped bit in a transfer" && v.job != workload.RacedNight: // the others' transfers may all be too short
		case s.role == builder && s.phase != written && s.phase != prepared:
		case s.phase == purging && (seed%2 == 0 || !slices.Contains(mergeKinds, s.kind.name) && s.kind.phases != nil): // even seeds keep old versions
		case anyTime || slices.Contains(s.kind.phases, s.phase):
			return s
		}
	}
}

// crashLoop restarts the victim as a supervisor would, and kills it again: half a second after it serves, or as it starts.
func (t *trial) crashLoop(serves bool) {
	victim, random := t.Member(t.victim), rand.New(rand.NewPCG(t.seed, 3))
	t.Kill(t.victim)
	t.repeat(func() {
		time.Sleep(time.Duration(1+random.IntN(2)) * time.Second)
		_, err := t.Local.Start(victim)
		t.check(err)
		lives := time.Duration(random.Int64N(int64(time.Second)))
		if serves {
			ctx, cancel := context.WithTimeout(t.ctx, 10*time.Second)
			_ = t.Local.Await(ctx, victim) // it is killed either way
			cancel()
			lives = time.Second / 2
		}
		time.Sleep(lives)
		t.check(t.Local.Kill(victim))
	})
	t.heals = append(t.heals, func() { t.Launch(t.victim) })
}

var numbered = regexp.MustCompile(`[0-9a-f]*[0-9][0-9a-f]*`)

// damageFile flips a bit in one of the stopped victim's files, or cuts its tail. Every sort of file has the same chance.
// The next fault might meet a damage that no read has yet found, so in the end the disk is replaced.
func (t *trial) damageFile() {
	t.Kill(t.victim)
	sorts := map[string][]string{}
	require.NoError(t.t, filepath.WalkDir(t.Member(t.victim).DataDir, func(path string, entry fs.DirEntry, err error) error {
		if info, _ := os.Stat(path); err == nil && entry.Type().IsRegular() && info.Size() > 0 {
			sort := numbered.ReplaceAllString(path, "N")
			sorts[sort] = append(sorts[sort], path)
		}
		return err
	}))
	path := pick(t.random, sorts[pick(t.random, slices.Sorted(maps.Keys(sorts)))])
	content, err := os.ReadFile(path)
	require.NoError(t.t, err)
	at := t.random.IntN(1 + len(bytes.TrimRight(content[:len(content)-1], "\x00"))) // not in space that is only reserved
	if t.random.IntN(2) == 0 {
		t.t.Logf("cutting %s from %d bytes to %d", path, len(content), at)
		content = content[:at]
	} else {
		t.t.Logf("flipping a bit in byte %d of %s", at, path)
		content[at] ^= 1 << t.random.IntN(8)
	}
	require.NoError(t.t, os.WriteFile(path, content, 0o600))
	t.Launch(t.victim)
	t.t.Cleanup(t.emptyDisk)
}
