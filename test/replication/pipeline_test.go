package replication

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// The second file's row is lost, and so is all that the history had of it. Its receipt is kept, and must not vouch for the row.
func TestAPipelineGoesOnAfterItsHistoryHasLostData(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 2, Hooks: true})
	drop := func(n int) { c.WriteFile(fmt.Sprint("drop/", n, ".csv"), fmt.Appendf(nil, "id,code\n%d,c%[1]d\n", n)) }
	await := func(node int, counts string) {
		t.Helper()
		for began := time.Now(); !regexp.MustCompile(counts).MatchString(c.lines(node, "SHOW PIPELINES")[0]); time.Sleep(100 * time.Millisecond) {
			require.Less(t, time.Since(began), patience, c.lines(node, "SHOW PIPELINES"))
		}
	}
	drop(1)
	c.WriteFile("drop/bad.csv", []byte("id,code\nx,x\n"))
	c.exec(1, "CREATE PIPELINE p AS IMPORT INTO t FROM 'file://drop/*.csv'")
	await(1, "running 1 1 0")
	c.exec(1, "PAUSE PIPELINE p")
	c.check(1) // so that every replica has it
	c.Kill("node-1")
	for _, name := range threeNodes[1:] {
		c.Hook("before-recording-logs", name).Reached()
	}
	noting := c.Hook("before-noting-files")
	c.exec(2, "RESUME PIPELINE p")
	drop(2)
	await(2, "running 2 1 0")
	c.Kill("node-2", "node-3")
	noting.Release()
	c.Restart("node-1")
	c.giveUp(1, "node-2", "node-3")
	c.awaitProblem(1, "2 shards have lost confirmed data")
	c.acceptLoss(1)

	const loaded = "SELECT COUNT(*) FROM information_schema.pipeline_files WHERE state = 'loaded'"
	agree := func(files string, rows int) {
		t.Helper()
		await(1, files)
		require.Equal(t, rows, c.count(1))
		require.Equal(t, []string{fmt.Sprint(rows)}, c.lines(1, loaded))
	}
	agree("paused 1 1 1 ", 1)
	require.Empty(t, c.lines(1, "SHOW PIPELINES WHERE error IS NOT NULL"))
	drop(3)
	c.exec(1, "RESUME PIPELINE p")
	agree("running 2 2 0 ", 2)
	c.exec(1, "RETRY PIPELINE p FILE '"+c.URL("drop/2.csv")+"'")
	agree("running 3 1 0 ", 3)
}
