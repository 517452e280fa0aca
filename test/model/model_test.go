//go:build testhooks

package model

import (
	"flag"
	"fmt"
	"regexp"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

const defaultSeeds, defaultRounds, seedsForAPair = 48, 16, 4

var (
	firstSeed  = flag.Uint64("seed", 1, "the first seed")
	seeds      = flag.Int("seeds", defaultSeeds, "how many seeds to play")
	rounds     = flag.Int("rounds", defaultRounds, "how many rounds each seed has")
	withFaults = flag.Bool("faults", true, "cause a fault in every third round")
	takenOut   = flag.String("without", "", "a guard of test/mutation to take out, in a build with its overlay")
	chosen     = flag.String("only", "", "a regular expression for the names of the operations to play")
)

func TestEveryOperationBesideEveryOther(t *testing.T) {
	played := where(operations, func(op operation) bool { return regexp.MustCompile(*chosen).MatchString(op.name) })
	total, undecided := newCoverage(), 0
	var mu sync.Mutex
	start := func(t *testing.T, name string, s settings) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			defer func() {
				mu.Lock()
				defer mu.Unlock()
				if t.Skipped() {
					undecided++
				}
			}()
			covered := virtual.Compute(t, s.cluster(), func(t *testing.T, c *virtual.Cluster) coverage {
				testhook.Set(*takenOut)
				return play(t, c, s, func(checker, []*step) {})
			})
			mu.Lock()
			defer mu.Unlock()
			total.merge(covered)
		})
	}
	t.Run("seed", func(t *testing.T) {
		for n := range uint64(*seeds) {
			start(t, fmt.Sprint(*firstSeed+n), settings{seed: *firstSeed + n, rounds: *rounds, faults: *withFaults, operations: played})
		}
	})
	if *seeds**rounds >= defaultSeeds*defaultRounds && *chosen == "" && !t.Failed() {
		// Two quick statements rarely meet by chance. A child has counted no overlap, and so finds its pair here too.
		// A game that is undecided counts for nothing, so its pair is played again with the next seed.
		for seed := *firstSeed; seed < *firstSeed+seedsForAPair; seed++ {
			t.Run(fmt.Sprint("pair-", seed), func(t *testing.T) {
				for _, pair := range total.missedPairs(played) {
					start(t, pair[0].name+"+"+pair[1].name, settings{seed: seed, rounds: defaultRounds, operations: pair[:]})
				}
			})
		}
		assert.Empty(t, total.gaps(played))
	}
	t.Logf("%d seeds are undecided\n%s", undecided, total.table(played))
	assert.LessOrEqual(t, undecided, 2+*seeds/8, "the checker gives up too often")
}

// No statement here removes rows, so the audit must notice any that the history leaves out.
func TestARealHistoryWithoutOneOfItsWritesIsCaught(t *testing.T) {
	t.Parallel()
	adding := regexp.MustCompile(`^(batch|large-import|load-data|also-into|insert)$`)
	s := settings{seed: 1, rounds: 4, operations: where(operations, func(op operation) bool { return adding.MatchString(op.name) })}
	virtual.Test(t, s.cluster(), func(t *testing.T, c *virtual.Cluster) {
		doctored := 0
		play(t, c, s, func(before checker, history []*step) {
			for _, write := range where(history, func(s *step) bool { return adding.MatchString(s.operation) && s.outcome == done }) {
				assert.Error(t, before.add(where(history, func(s *step) bool { return s != write })), write)
				doctored++
			}
		})
		assert.Greater(t, doctored, s.rounds)
	})
}
