//go:build linux

package faults

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"testing"

	"bulkhead/test/faults/workload"
)

// batchRows keep these trials cheap, since the clients read the whole table again and again.
const batchRows = 1200

// TestPromisesHoldForInlineImports gives an import that comes through the shards' logs each kind of fault that
// TestPromisesHoldUnderFaults gives only to one that stages files.
func TestPromisesHoldForInlineImports(t *testing.T) {
	t.Parallel()
	needNamespaces(t)
	selected := regexp.MustCompile(*only)
	var (
		lanes   sync.WaitGroup
		results results
	)
	for _, nodes := range clusterSizes {
		queue := make(chan scenario, *faults)
		for i := *faults - 1; i >= 0; i-- {
			s, applies := drawAnyInline(*firstSeed + uint64(i))
			if applies && s.nodes == nodes && selected.MatchString(s.String()) && s.possible() {
				queue <- s
			}
		}
		close(queue)
		lanes.Go(func() {
			for len(queue) > 0 && t.Context().Err() == nil {
				t.Run("cluster", func(t *testing.T) { results.work(t, startCluster(t, nodes), queue) })
			}
		})
	}
	lanes.Wait()
	fmt.Printf("\n%s\n%s\n", results.byKind.Table("Fault of an inline import"), results.byPhase.Table("Phase"))
}

// drawAnyInline takes the kinds in turn, as draw does. Those that damage a job's files don't apply, since it has none,
// and drawInline has the inlineKinds.
func drawAnyInline(seed uint64) (s scenario, applies bool) {
	s = draw(seed)
	needsFiles := s.kind.wideRows || s.kind.spills || s.kind.name == "flipped bit in a staged file"
	if needsFiles || slices.Contains(inlineKinds, s.kind.name) {
		return s, false
	}
	random := rand.New(rand.NewPCG(seed, 6))
	s.job, s.variant = workload.RacedNight, variant{name: "inline import", inline: true}
	if s.kind.name != "flipped bit in a transfer" { // which needs a long one
		s.variant.rows = batchRows
	}
	// Until its files are written, it is like any other import.
	phases := slices.DeleteFunc(slices.Clone(s.kind.phases), func(p phase) bool {
		return p != written && p != prepared && (s.role == builder || p != verified && p != unlinked)
	})
	if len(phases) > 0 {
		s.phase = pick(random, phases)
	}
	return s, true
}
