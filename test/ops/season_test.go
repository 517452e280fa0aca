package ops

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/bench"
	"bulkhead/internal/app/shipments"
)

var (
	smallNights = []string{"--rows", "2000", "--files", "10"}
	smallSeason = slices.Concat([]string{"bench", "season", "--batches", "30", "--batch-rows", "1000"},
		[]string{"--reads", "20", "--writes", "20", "--quiet", "500ms"}, smallNights)
)

func season(t *testing.T, exit int, args ...string) bench.Result {
	return decode[bench.Result](start(t, slices.Concat(smallSeason, args)...).exits(exit))
}

func stepNames(result bench.Result) (names []string) {
	for _, step := range result.Season.Steps {
		names = append(names, step.Name)
	}
	return names
}

func TestSeason(t *testing.T) {
	t.Parallel()
	result := season(t, 0, "--nights", "4", "--meta", "1", "--shards", "3")
	require.True(t, result.OK && result.SumsChecked && result.DuplicatesRefused)
	require.Len(t, result.Jobs, 3)
	require.Equal(t, []string{"quiet", "night", "corrections", "expiry", "index"}, stepNames(result))
	steps, whole := result.Season.Steps, result.Season.Whole
	require.Equal(t, []int64{2000, 2000}, []int64{steps[1].Rows, steps[3].Rows})
	require.Positive(t, steps[2].Rows)
	for _, kind := range []bench.Percentiles{whole.Batches, whole.Reads, whole.Inserts, whole.Updates} {
		require.Positive(t, kind.Count)
		require.Empty(t, kind.FirstError)
	}
	require.GreaterOrEqual(t, result.Sums.Rows, int64(6000+100*whole.Batches.Count))
}

func TestSeasonAtRushHour(t *testing.T) {
	t.Parallel()
	result := season(t, 0, "--nights", "3", "--meta", "1", "--shards", "3", "--rush-hour", "--bad-files", "0.2", "--quiet", "1s")
	require.True(t, result.OK && result.SumsChecked)
	require.Equal(t, 30, result.Season.Whole.Batches.Count)
	require.Empty(t, result.Season.Whole.Batches.FirstError)
}

// This is how a fleet is timed: the client reads and writes none of the files.
func TestSeasonFromFilesThatOnlyTheClusterReads(t *testing.T) {
	c := shared.Get(t)
	root := filepath.Join(c.Local.FileRoot, "season")
	args := []string{"--dir", c.Local.Dir(), "--extras", c.URL("season/extras")}
	for night := 1; night <= 3; night++ {
		dir := fmt.Sprint(root, "/", night)
		sums := start(t, append([]string{"bench", "data", dir, "--night", fmt.Sprint(night)}, smallNights...)...).exits(0).stdout.String()
		require.NoError(t, os.WriteFile(dir+".sums", []byte(sums), 0o600))
		args = append(args, "file://"+dir+"/*.csv", "--sums", dir+".sums")
	}
	start(t, slices.Concat(smallSeason, []string{"--nights", "3", "--write-extras", root + "/extras"})...).exits(0)

	result := season(t, 0, append(args, "--overlap", "--database", "season")...)
	require.True(t, result.SumsChecked)
	require.ElementsMatch(t, []string{"quiet", "index", "night", "corrections", "expiry"}, stepNames(result))

	// Corrections that change nothing stand for ones that the cluster has lost.
	const first = "/night3-000000.csv"
	require.NoError(t, os.Remove(root+"/extras/corrections"+first))
	require.NoError(t, os.Link(root+"/3"+first, root+"/extras/corrections"+first))
	require.Contains(t, season(t, 1, append(args, "--database", "uncorrected")...).Error, "the table has")

	args = append(args, "--resent", "file://"+root+"/3"+first)
	season(t, 0, append(args, "--database", "resent")...)
	require.NoError(t, os.WriteFile(root+"/extras/batch-000000.csv", []byte(shipments.Shape{}.Header()), 0o600))
	require.Contains(t, season(t, 1, append(args, "--database", "short_batch")...).Error, "a wrong answer: batch-000000.csv")
}
