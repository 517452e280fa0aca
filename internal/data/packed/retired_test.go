package packed

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
)

func TestFindingTheRunsOfManyRetiredNightsTriesFewPairs(t *testing.T) {
	const retired, kept = 2500, 90
	var retirements []*Retirement
	var runs []*Run
	for night := range int64(retired + kept) {
		ranks := columns.Interval{Least: 10 * night, Most: 10*night + 9}
		runs = append(runs, &Run{Bounds: &columns.Bounds{Payload: []columns.Interval{ranks}}})
		if night < retired && night != 1000 {
			field := RowField{Layout: []columns.Field{columns.Number}}
			retirements = append(retirements, &Retirement{Field: field, Ranks: columns.Intervals{ranks}})
		}
	}
	triesFor := func(runs []*Run) int {
		search := newEndSearch(retirements)
		for _, run := range runs {
			night := run.Bounds.Payload[0].Least / 10
			require.Equal(t, night < retired && night != 1000, search.isEnded(run), night)
		}
		return search.tries
	}
	require.Less(t, triesFor(runs), 5*retired)
	slices.Reverse(runs)
	require.Less(t, triesFor(runs), 5*retired)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	triesFor(runs)
}
