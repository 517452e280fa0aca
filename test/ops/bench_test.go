package ops

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/bench"
	"bulkhead/internal/app/local"
	"bulkhead/internal/app/shipments"
)

func TestDemo(t *testing.T) {
	t.Parallel()
	out := start(t, "demo", "--rows", "50000", "--files", "100").exits(0).stdout.String()
	require.Contains(t, out, "published 50,000 rows from 100 files")
	require.Contains(t, out, "The table has 50,100 rows")
	require.Regexp(t, `1062.*by_invoice`, out)
	require.Regexp(t, `oslo/2.csv +failed: .*line 2`, out)
	require.Contains(t, out, "The table has 50,400 rows")
}

func TestBench(t *testing.T) {
	t.Parallel()
	result := decode[bench.Result](start(t, "bench", "run", "--rows", "20000", "--files", "30", "--traffic", "50", "--race", "--store", "--meta", "1", "--shards", "6").exits(0))
	require.True(t, result.OK && result.SumsChecked && result.DuplicatesRefused)
	require.EqualValues(t, 40_000, result.Sums.Rows)
	require.Len(t, result.Jobs, 3)
	for _, job := range result.Jobs {
		require.Positive(t, job.CPUSeconds, job.Name)
		require.NotEmpty(t, job.Phases, job.Name)
	}
	second := result.Jobs[1]
	require.InDelta(t, float64(second.Bytes)/float64(second.Rows), second.Costs.StoreBytes, 0.01, "each byte is read once")
	require.InDelta(t, 1.2, second.Costs.RequestsPerFile, 0.2)
	require.Positive(t, second.Costs.MessagesPerMillion)
	require.Positive(t, result.Idle.Inserts.Count)
	require.Zero(t, result.Idle.Inserts.Errors+result.Idle.Reads.Errors)
}

func TestThrowawayClusterDiesWithItsCommand(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends a child with its parent")
	}
	t.Parallel()
	work := t.TempDir()
	run := start(t, "bench", "run", "--rows", "100", "--files", "1", "--traffic", "1", "--meta", "1", "--shards", "3", "--work", work)
	run.says("100 rows in")
	dirs, err := filepath.Glob(filepath.Join(work, "*", "cluster"))
	require.NoError(t, err)
	c := load(t, dirs[0])
	running := func(m *local.Member) bool {
		pid, err := c.Running(m)
		return pid != 0 || err != nil
	}
	require.True(t, slices.ContainsFunc(c.Members, running))
	require.NoError(t, run.Process.Kill())
	require.Eventually(t, func() bool { return !slices.ContainsFunc(c.Members, running) }, 30*time.Second, 20*time.Millisecond)
}

func TestBenchInEveryShapeAndFormat(t *testing.T) {
	c := shared.Get(t)
	for i, shape := range shipments.ShapeNames() {
		format := shipments.Formats[i%len(shipments.Formats)]
		t.Run(shape+"."+format, func(t *testing.T) {
			run := start(t, "bench", "run", "--rows", "1000", "--files", "3", "--shape", shape, "--format", format, "--dir", c.Local.Dir(), "--database", shape)
			result := decode[bench.Result](run.exits(0))
			require.True(t, result.SumsChecked)
			require.EqualValues(t, 2000, result.Sums.Rows)
		})
	}
}

func TestBenchNoticesWrongSums(t *testing.T) {
	c := shared.Get(t)
	data := func(dir, seed string) string {
		return start(t, "bench", "data", filepath.Join(c.Local.FileRoot, dir), "--rows", "100", "--files", "2", "--seed", seed).exits(0).stdout.String()
	}
	data("loaded", "1")
	sums := filepath.Join(t.TempDir(), "sums")
	require.NoError(t, os.WriteFile(sums, []byte(data("other", "2")), 0o600))
	run := start(t, "bench", "run", c.URL("loaded/*.csv"), "--sums", sums, "--dir", c.Local.Dir()).exits(1)
	require.Contains(t, decode[bench.Result](run).Error, "the table has")
}
