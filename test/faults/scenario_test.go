//go:build linux

package faults

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"

	"bulkhead/test/faults/workload"
)

// phase is the moment of a job at which the fault strikes.
type phase struct {
	name string
	// hook holds the job there. Without one, a rate limit stretches the phase of this name.
	hook string
}

var (
	listing         = phase{"0 submitted", "before-plan"}
	planned         = phase{"1 planned", "before-claim"}
	claimed         = phase{"2 claimed", "after-claim"}
	encoding        = phase{"3 encode", ""}
	building        = phase{"4 build", ""}
	written         = phase{"5 files written", "before-prepare"}
	prepared        = phase{"6 prepared", "after-prepare"}
	verified        = phase{"7 verified", "before-publish"}
	unlinked        = phase{"8 published", "before-link"}
	foreignPrepared = phase{"6 prepared with no replica", "after-foreign-prepare"}
	merging         = phase{"9 runs half merged", "mid-merge"}
	sliceVerified   = phase{"7 slice verified", "before-slice-commit"}
	sliceCommitted  = phase{"8 slice committed", "after-slice-commit"}
	indexFilled     = phase{"9 all slices linked", "before-index-check"}

	everyPhase = []phase{listing, planned, claimed, encoding, building, written, prepared, verified, unlinked}
)

// role is what the victim is to the job.
type role string

const (
	worker         role = "worker"
	builder        role = "builder"
	foreignBuilder role = "builder with no replica"
	leader         role = "shard leader"
	coordinator    role = "coordinator"
	clientNode     role = "client's node"
	electedMeta    role = "elected meta"
	several        role = "several"
)

var (
	nodeRoles = []role{worker, builder, leader, coordinator, clientNode}
	everyRole = append([]role{electedMeta}, nodeRoles...)
	// clusterSizes has one size at which a node holds every shard, and two at which it doesn't.
	clusterSizes = []int{3, 4, 5}
)

// scenario is all that a seed decides.
type scenario struct {
	seed    uint64
	kind    kind
	nodes   int
	job     int // a night, or workload.IndexBuild
	phase   phase
	role    role
	variant variant
}

// draw takes the kinds in turn, so that any len(kinds) seeds in a row have each once.
func draw(seed uint64) scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	turn, position := int(seed)/len(kinds), int(seed)%len(kinds)
	s := scenario{seed: seed, kind: kinds[position], nodes: clusterSizes[(turn+position)%len(clusterSizes)]}
	s.job = pick(random, []int{workload.RacedNight, workload.IndexBuild})
	if s.kind.wideRows {
		s.job = workload.RacedNight
	}
	s.role = pick(random, s.kind.roles)
	// A node is a builder once it is seen to have written a shard's files.
	phases := slices.DeleteFunc(slices.Clone(s.kind.phases), func(p phase) bool { return s.role == builder && p != written && p != prepared })
	if len(phases) == 0 {
		phases = s.kind.phases
	}
	s.phase = pick(random, phases)
	return s
}

// A node builds a shard of which it has no replica only where there are more machines than replicas, and more shards than builders.
const foreignNodes, foreignShards = 6, 48

var foreignKinds = []string{
	"kill", "partition", "pause, wake after the publish", "restart with an empty disk", "kill and restart",
	"pause, wake around the takeover", "partition from one node", "full disk", "slow link", "pause, wake after a cancel",
}

// drawForeign strikes a node that has prepared a shard of which it holds no replica.
func drawForeign(seed uint64) scenario {
	return scenario{seed, kindNamed(foreignKinds[seed%uint64(len(foreignKinds))]), foreignNodes, workload.RacedNight, foreignPrepared, foreignBuilder, variant{}}
}

var mergeKinds = []string{
	"kill and restart", "kill of all members", "restart with an old disk", "full disk",
	"pause, wake around the takeover", "restart with an empty disk", "kill", "orderly stop",
}

// drawMerge strikes a node that is merging the overlapping runs of many nights, just after an import.
func drawMerge(seed uint64) scenario {
	k := kindNamed(mergeKinds[seed%uint64(len(mergeKinds))])
	victim := leader
	if k.mayAbort {
		victim = several
	}
	return scenario{seed, k, clusterSizes[seed%uint64(len(clusterSizes))], workload.RacedNight, merging, victim, variant{}}
}

var sliceKinds = []string{
	"kill of all members", "kill and restart", "pause, wake around the takeover", "restart with an old disk", "partition", "kill", "restart with an empty disk",
}

// drawSliced strikes an index build of eight slices. A night is loaded beside it: just before the fault, or during it.
func drawSliced(seed uint64) scenario {
	random := rand.New(rand.NewPCG(seed, 4))
	k := kindNamed(sliceKinds[seed%uint64(len(sliceKinds))])
	victim := pick(random, slices.DeleteFunc(slices.Clone(k.roles), func(r role) bool { return r == builder }))
	at := []phase{sliceVerified, sliceCommitted, indexFilled}[seed%3]
	return scenario{seed, k, pick(random, clusterSizes), workload.IndexBuild, at, victim, variant{name: "sliced index build", sliced: true}}
}

// drawOnExpression is drawSliced for an index whose values the slices, the rival night and the writers each work out.
func drawOnExpression(seed uint64) scenario {
	s := drawSliced(seed)
	s.variant.name, s.variant.onExpression = "index build on an expression", true
	return s
}

// The last two send a replica a snapshot that has the prepared load's files.
var inlineKinds = []string{
	"kill of all members", "pause, wake around the takeover", "partition", "restart with an empty disk", "restart with an old disk",
}

// drawInline strikes an import that has no files but those in the shards' logs and state.
func drawInline(seed uint64) scenario {
	random := rand.New(rand.NewPCG(seed, 5))
	k := kindNamed(inlineKinds[seed%uint64(len(inlineKinds))])
	victim := pick(random, []role{leader, coordinator})
	if !slices.Contains(k.roles, victim) {
		victim = k.roles[0]
	}
	at := pick(random, []phase{prepared, verified, unlinked})
	return scenario{seed, k, pick(random, clusterSizes), workload.RacedNight, at, victim, variant{name: "inline import", inline: true}}
}

// possible is false of a clock jump where the hook for it is not built.
func (s scenario) possible() bool {
	return runtime.GOARCH == "amd64" || !strings.HasPrefix(s.kind.name, "clock")
}

func kindNamed(name string) kind {
	return kinds[slices.IndexFunc(kinds, func(k kind) bool { return k.name == name })]
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (s scenario) jobName() string {
	if s.variant.name != "" {
		return s.variant.name
	} else if s.job == workload.IndexBuild {
		return "index build"
	}
	return "import"
}

// rival is the other job, which is sent while the first is under way.
func (s scenario) rival() int {
	if s.job == workload.IndexBuild {
		return workload.RacedNight
	}
	return workload.IndexBuild
}

func (s scenario) String() string {
	return fmt.Sprintf("seed %d: %s: %s: %s, at %s, %d nodes", s.seed, s.kind.name, s.role, s.jobName(), s.phase.name, s.nodes)
}
