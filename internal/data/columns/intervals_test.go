package columns

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The ranks lie at both ends of their range, where a step past an interval would overflow.
func TestIntervalsMatchSetsOfRanks(t *testing.T) {
	const span = 40
	random := rand.New(rand.NewPCG(1, 2))
	for _, base := range []int64{math.MinInt64, -span / 2, math.MaxInt64 - span + 1} {
		draw := func() (some []Interval) {
			for range random.IntN(6) {
				least := random.Int64N(span)
				some = append(some, Interval{Least: base + least, Most: base + min(least+random.Int64N(8), span-1)})
			}
			return some
		}
		for range 500 {
			all, holes := draw(), draw()
			left := Unite(slices.Clone(all)).Without(Unite(slices.Clone(holes)))
			require.Equal(t, left, Unite(slices.Clone(left)))
			for i := range int64(span) {
				rank := Interval{Least: base + i, Most: base + i}
				want := slices.ContainsFunc(all, rank.Overlaps) && !slices.ContainsFunc(holes, rank.Overlaps)
				require.Equal(t, want, left.Covers(rank))
				require.Equal(t, want, left.Overlaps(rank))
				require.Equal(t, want, left.ShareOf(rank) == 1)
			}
		}
	}
}

func TestNoSetCoversAnUnknownValueOrNull(t *testing.T) {
	require.False(t, Intervals{Everything}.Covers(Everything))
	require.False(t, Intervals{Everything}.Covers(Nothing))
}

func TestTheWidestIntervalsStayInOrder(t *testing.T) {
	set := Intervals{{Least: 0, Most: 3}, {Least: 5, Most: 5}, {Least: 7, Most: math.MaxInt64}}
	require.Equal(t, Intervals{set[0], set[2]}, set.Widest(2))
}
