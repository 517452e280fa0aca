package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// Without power a node answers nothing, so each step that waits for it must find that out by itself.
func TestANodeThatAFleetLosesLateInANightCostsSeconds(t *testing.T) {
	t.Parallel()
	const nodes, files, rowsPerFile = 24, 600, 1500
	for _, step := range []string{"before-prepare", "before-publish"} {
		t.Run(step, func(t *testing.T) {
			took := Compute(t, Config{Nodes: nodes, Shards: 2 * nodes}, func(t *testing.T, c *Cluster) time.Duration {
				testhook.Set("always-relay")
				for f := range files {
					c.WriteFile(fmt.Sprintf("night/%05d.csv", f), nightFile(f, rowsPerFile))
				}
				createTable(t, c)
				db, goOn := c.Nodes[0].DB("d"), testhook.Set(step)
				var lostAt time.Time
				time.AfterFunc(3*time.Second, func() {
					c.Nodes[7].LosePower()
					lostAt = time.Now()
					goOn()
				})
				execute(t, db, "IMPORT INTO t FROM 's3://files/night/*.csv'")
				took := time.Since(lostAt)
				require.Equal(t, files*rowsPerFile, count(t, db, "SELECT COUNT(*) FROM t"))
				return took
			})
			t.Log(took)
			require.Less(t, took, 6*time.Second, "in virtual time")
		})
	}
}

// The owners have collected what the lost node made, so only the builds of its own shards need that again.
func TestAFleetBuildsOnWhileALostNodesTasksRunAgain(t *testing.T) {
	t.Parallel()
	const nodes, files, rowsPerFile, stalled = 24, 600, 1500, 15 * time.Second
	restart := func(m *Member) { m.Kill(); m.Start() }
	for name, faults := range map[string]struct {
		first     func(*Member)
		restarted []int
	}{
		"loses power": {(*Member).LosePower, nil},
		"restarts, and then the coordinator does":    {restart, []int{0}},
		"is paused, and one that stands in restarts": {func(m *Member) { m.cluster.Pause(m) }, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			Test(t, Config{Nodes: nodes, Shards: nodes}, func(t *testing.T, c *Cluster) {
				for f := range files {
					c.WriteFile(fmt.Sprintf("night/%05d.csv", f), nightFile(f, rowsPerFile))
				}
				createTable(t, c)
				db, goOn := c.Nodes[12].DB("d"), testhook.Set("after-gather")
				execute(t, c.Nodes[0].DB("d"), "IMPORT INTO t FROM 's3://files/night/*.csv' WITH detached")
				time.Sleep(2 * time.Second)
				c.StallObjects("night", false, stalled)
				faults.first(c.Nodes[7])
				require.Eventually(t, func() bool { return c.Logged("a worker's output is lost") > 0 }, stalled/2, 100*time.Millisecond)
				goOn()
				time.Sleep(stalled / 3)
				require.Equal(t, 1, jobsWhere(t, db, "state = 'running' AND output_files > 0.75 * file_bound"), "before any task could run again")
				for _, node := range faults.restarted {
					restart(c.Nodes[node])
				}
				require.Eventually(t, func() bool { return count(t, db, "SELECT COUNT(*) FROM t") == files*rowsPerFile }, time.Minute, time.Second)
			})
		})
	}
}
