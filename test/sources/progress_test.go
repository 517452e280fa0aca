package sources_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestProgressMovesWithinATask(t *testing.T) {
	const rows = 400_000
	c := connect(t, testcluster.Start(t, testcluster.Options{}), notes, "SET GLOBAL bulk_rate_limit = 300000")
	content := gzipped(t, numbered(0, rows))
	id := c.load(c.write("one-task.csv.gz", content), "detached")["job_id"]
	figure := func(column string) float64 {
		value, err := strconv.ParseFloat(c.job("SHOW IMPORT JOB %s", id)[column], 64)
		require.NoError(t, err)
		return value
	}
	for column, atTheEnd := range map[string]float64{"rows": rows, "bytes_done": float64(len(content)), "progress": 0.35} {
		first := figure(column)
		require.Eventually(t, func() bool { return figure(column) > first }, time.Minute, 50*time.Millisecond, column)
		require.Less(t, figure(column), atTheEnd, column)
	}

	c.lines("SET GLOBAL bulk_rate_limit = 0")
	require.Eventually(t, func() bool { return figure("progress") == 1 }, time.Minute, 50*time.Millisecond)
	require.Equal(t, []float64{rows, float64(len(content))}, []float64{figure("rows"), figure("bytes_done")})
}

func TestMarkingFilesKeepsToTheRateLimitAndIsNoStall(t *testing.T) {
	t.Parallel()
	const stallLimit = 10 * time.Second
	c := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), keyless,
		"SET GLOBAL bulk_rate_limit = 50000", fmt.Sprint("SET GLOBAL bulk_stall_seconds = ", stallLimit.Seconds()))
	const rows = 24_000 // the limit lets few of them through in a minute
	id := c.load(c.write("a.csv", "id,note\n"+strings.Repeat("1,"+strings.Repeat("x", 40)+strings.Repeat(" ", 1000)+"\n", rows)), "mark_loaded, detached")["job_id"]
	time.Sleep(2 * stallLimit)
	job := c.job("SHOW IMPORT JOB %s", id)
	require.Equal(t, "running", job["state"], job["error"])

	c.lines("SET GLOBAL bulk_rate_limit = 0")
	require.Eventually(t, func() bool { return c.job("SHOW IMPORT JOB %s", id)["finished"] != null }, 2*time.Minute, 50*time.Millisecond)
	require.Equal(t, "1", c.load(c.url("a.csv"), "skip_loaded")["skipped_files"])
}
